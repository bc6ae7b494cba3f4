package node

import "slices"

// reloadsAtOnce is how many of a worker's nodes may be reading their logs for a second time, after a shard has restarted. All at once, most reads
// would time out in the shard's queue and be made again, and it would do nothing else. See journal/bugs/a400-a-backlog-fills-the-link.md.
const reloadsAtOnce = 96

// A line has a worker's nodes take turns.
type line []place // the first are having theirs

type place struct {
	node  *Node
	begin func()
}

// join calls begin in the node's turn, which lasts until it leaves.
func (l *line) join(n *Node, atOnce int, begin func()) {
	if *l = append(*l, place{n, begin}); len(*l) <= atOnce {
		begin()
	}
}

// leave takes a node out of the line, if it is there.
func (l *line) leave(n *Node, atOnce int) {
	i := slices.IndexFunc(*l, func(each place) bool { return each.node == n })
	if i < 0 {
		return
	}
	if *l = slices.Delete(*l, i, i+1); i < atOnce && len(*l) >= atOnce {
		(*l)[atOnce-1].begin()
	}
}
