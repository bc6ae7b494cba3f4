package node

import "slices"

// reloadsAtOnce is how many of a worker's nodes may be reading their logs for a second time.
const reloadsAtOnce = 96

// reloads has a worker's nodes take turns to read their logs after a shard has restarted. All at once, most reads would
// time out in the shard's queue and be made again, and it would do nothing else. See journal/bugs/a400-a-backlog-fills-the-link.md.
type reloads struct {
	line []reload // the first are reading
}

type reload struct {
	node *Node
	read func()
}

// join calls read in the node's turn, which lasts until it leaves.
func (r *reloads) join(n *Node, read func()) {
	if r.line = append(r.line, reload{n, read}); len(r.line) <= reloadsAtOnce {
		read()
	}
}

// leave takes a node out of the line, if it is there.
func (r *reloads) leave(n *Node) {
	i := slices.IndexFunc(r.line, func(each reload) bool { return each.node == n })
	if i < 0 {
		return
	}
	if r.line = slices.Delete(r.line, i, i+1); i < reloadsAtOnce && len(r.line) >= reloadsAtOnce {
		r.line[reloadsAtOnce-1].read()
	}
}
