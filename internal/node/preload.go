package node

import (
	"unsafe"

	"github.com/ferrybook/mayfly/internal/base/memory"
	"github.com/ferrybook/mayfly/internal/node/record"
	"github.com/ferrybook/mayfly/internal/proto/mail"
)

// Most nodes are cold when their turn comes, so their memory is asked for beforehand. Each kind of visit has
// a [memory.Chain] of its own, since the processor takes only so many lines at a time. None of this changes anything.

// Expect returns the chain for a message, and its depth.
func (n *Node) Expect(p mail.Purpose) (c memory.Chain, depth int) {
	switch p {
	case mail.ForProof:
		return forProof{n}, 2
	case mail.ForFollower:
		return forFollower{n}, 3
	case mail.ForCall:
		return forCall{n}, 6
	}
	return forLeader{n}, 4
}

func (n *Node) preloadOwn() {
	memory.PreloadStart(n, unsafe.Offsetof(n.cfg)+unsafe.Offsetof(n.cfg.Group)+unsafe.Offsetof(n.cfg.Group.Moves))
}

// preloadProof asks for what it takes to test the claim.
func (t *tenure) preloadProof() {
	if t != nil {
		memory.PreloadStart(t, unsafe.Offsetof(t.access)+unsafe.Offsetof(t.access.Shards))
		t.log.PreloadTest()
		memory.Preload(&t.replica.Status)
		memory.PreloadStart(&t.member, unsafe.Offsetof(t.member.storedRoot))
	}
}

// preloadEntry asks for what it takes to store an entry and acknowledge it.
func (t *tenure) preloadEntry() {
	if t != nil {
		memory.PreloadStart(t, unsafe.Offsetof(t.access)+unsafe.Offsetof(t.access.Shards))
		t.log.PreloadWrite()
		t.job.Preload()
		t.replica.Preload()
		memory.PreloadStart(&t.member, unsafe.Offsetof(t.member.election)+unsafe.Offsetof(t.member.election.probed))
	}
}

// forProof is the chain for a leader's question, and for the verdict that answers it.
type forProof struct{ *Node }

func (n forProof) Preload(depth int) (more bool) {
	if depth == 0 {
		n.preloadOwn()
	} else {
		n.tenure.preloadProof()
	}
	return depth == 0
}

// forFollower is the chain for an append.
type forFollower struct{ *Node }

func (n forFollower) Preload(depth int) (more bool) {
	switch {
	case depth == 0:
		n.preloadOwn()
	case depth == 1:
		memory.Preload(&n.knew)
		n.tenure.preloadEntry()
	case n.log != nil:
		n.log.PreloadEnds()
	}
	return depth < 2
}

// forVerdict is the chain for the verdict on a value. A leader's own is seldom the one that commits.
type forVerdict struct{ *Node }

func (n forVerdict) Preload(depth int) (more bool) {
	if depth == 0 {
		n.preloadOwn()
	} else {
		n.tenure.preloadEntry()
	}
	return depth < record.MemoryDepth-1
}

// forLeader is the chain for a follower's answer.
type forLeader struct{ *Node }

func (n forLeader) Preload(depth int) (more bool) {
	switch {
	case depth == 0:
		n.preloadOwn()
		return true
	case n.tenure == nil:
		return false
	case depth == 1:
		t := n.tenure
		t.log.PreloadTest()
		t.job.Preload()
		t.replica.Preload()
		memory.PreloadStart(&t.member, unsafe.Offsetof(t.member.owed))
		return true
	case !n.leads():
		return false
	case depth == 2:
		n.member.preloadLeader()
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

// forCall is the chain for a request, which goes on into the state.
type forCall struct{ *Node }

func (n forCall) Preload(depth int) (more bool) {
	switch {
	case depth == 0:
		n.preloadOwn()
		return true
	case n.tenure == nil:
		return false
	case depth == 1:
		n.tenure.preloadEntry()
		return true
	case !n.leads():
		return false
	case depth == 2:
		n.member.preloadLeader()
		n.log.PreloadEnds()
		return true
	}
	return n.member.applier.state.Preload(depth - 3)
}

func (m *member) preloadLeader() {
	if l := m.leader; l != nil {
		memory.PreloadStart(l, unsafe.Offsetof(l.jobRoom))
		l.jobRoom.Preload()
		memory.Preload(m.applier)
	}
}

// ExpectTick is Expect for a tick.
func (n *Node) ExpectTick() (c memory.Chain, depth int) { return forTick{n}, 3 }

type forTick struct{ *Node }

func (n forTick) Preload(depth int) (more bool) {
	switch {
	case depth == 0:
		memory.Preload(n.Node)
	case depth == 1:
		memory.Preload(n.tenure)
		memory.Preload(n.tables)
	case n.leads():
		n.member.preloadLeader()
	}
	return depth < 2
}
