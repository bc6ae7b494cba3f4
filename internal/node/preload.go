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
	case 2:
		memory.Preload(n.member.leader)
		memory.Preload(n.member.applier)
		return n.member.leader != nil
	}
	l := n.member.leader
	memory.Preload(l.applier.state)
	if reads := l.readIndex.evaluated; len(reads) > 0 {
		memory.Preload(reads[0].Request)
		memory.PreloadList(reads[0].outcome.Answer)
	}
	if entries := l.applier.uncommitted; len(entries) > 0 {
		if memory.Preload(entries[0]); len(l.tail.watches) > 0 {
			memory.Preload(l.tail.watches[0].Request)
		}
	}
	return false
}
