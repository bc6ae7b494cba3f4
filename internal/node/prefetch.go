package node

import "github.com/ferrybook/mayfly/internal/base/prefetch"

// prefetch asks for the memory that a booking or a read will need of the node, once a turn.
func (n *Node) prefetch() {
	prefetch.All(n)
	if n.prefetched == n.now() || n.phase != joined {
		return
	}
	n.prefetched = n.now()
	m := n.member
	prefetch.All(n.log)
	prefetch.All(m)
	prefetch.All(m.replica)
	prefetch.All(m.job)
	if m.leader != nil {
		prefetch.All(m.leader)
		prefetch.All(m.applier)
	}
	n.log.Prefetch()
	m.replica.Prefetch()
	if m.leader != nil {
		prefetch.All(m.applier.state)
	}
}
