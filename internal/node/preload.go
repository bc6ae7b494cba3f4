package node

import (
	"github.com/ferrybook/mayfly/internal/base/memory"
	"github.com/ferrybook/mayfly/internal/node/record"
)

// These are the depths of a node's two chains.
const (
	Depth     = record.MemoryDepth
	CallDepth = Depth + 3
)

// Preload implements [memory.Chain], for what a message or a verdict will need. It changes nothing.
func (n *Node) Preload(depth int) (more bool) {
	switch {
	case depth == 0:
		memory.Preload(n)
		return true
	case depth == 1:
		memory.Preload(n.tenure)
		return true
	case !n.leads():
		return false
	case depth == 2:
		memory.Preload(n.member.leader)
		memory.Preload(n.member.applier)
		return true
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

func (n *Node) leads() bool { return n.member != nil && n.member.leader != nil }

// Called is a node's chain for a request, which goes on into the state.
type Called struct{ *Node }

// Preload implements [memory.Chain].
func (n Called) Preload(depth int) (more bool) {
	if depth < Depth {
		return n.Node.Preload(depth)
	}
	return n.leads() && n.member.applier.state.Preload(depth-Depth)
}
