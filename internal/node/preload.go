package node

import "github.com/ferrybook/mayfly/internal/base/memory"

// Preload implements [memory.Chain], for what a booking will need of the node. It changes nothing.
func (n *Node) Preload(depth int) (more bool) {
	switch depth {
	case 0:
		memory.Preload(n)
		return true
	case 1:
		memory.Preload(n.tenure)
		return n.member != nil
	}
	l, a := n.member.leader, n.member.applier
	switch {
	case l == nil:
		return false
	case depth == 2:
		memory.Preload(l)
		memory.Preload(a)
		return true
	case depth == 3:
		if len(a.uncommitted) > 0 {
			memory.Preload(a.uncommitted[0])
		}
		if reads := l.readIndex.evaluated; len(reads) > 0 {
			memory.Preload(reads[0].Request)
			memory.PreloadList(reads[0].outcome.Answer)
		}
		if len(l.tail.watches) > 0 && len(a.uncommitted) > 0 {
			memory.Preload(l.tail.watches[0].Request)
		}
	case depth == 4 && len(a.uncommitted) > 0:
		w := &a.uncommitted[0].fewWrites[0]
		memory.Preload(w.request)
		memory.PreloadList(w.outcome.Answer)
	}
	return a.state.Preload(depth - 3)
}
