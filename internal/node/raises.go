package node

import (
	"github.com/ferrybook/mayfly/internal/health"
	"github.com/ferrybook/mayfly/internal/proto/mail"
)

// raisesAtOnce is how many of a worker's nodes may be ending the term of a group that serves without them. All at once, the elections
// and replays would take the crew's cores, and each would last for seconds. See journal/bugs/bj2-a-zones-return-stopped-routes.md.
const raisesAtOnce = 8

// A raise is a rejoin's next step, which ends every term before some one. The zero value is none.
type raise struct {
	term  uint64
	begin func()
}

// awaitRaise begins a raise in the node's turn, or as soon as that would cost its group nothing. The turn lasts until it knows the next leader.
func (n *Node) awaitRaise(term uint64, begin func()) {
	n.leaveRaises()
	if n.log.Head().Term >= term {
		begin()
		return
	}
	n.raise = raise{term, begin}
	n.cfg.Shared.raises.join(n, raisesAtOnce, func() {
		n.raise = raise{}
		n.recordAccess.Loop.After(health.Absence, n.endRaise) // one that is stuck holds up no other
		begin()
	})
}

// hearWhileRejoining looks for a sign that the group has no leader to lose, and may need this node.
func (n *Node) hearWhileRejoining(m *mail.Peer) {
	if m.Signal == mail.SignalAdvanceTerm || m.Signal == mail.SignalRaft && (m.Raft.Type == mail.MsgPreVote || m.Raft.Term >= n.raise.term) {
		n.raiseNow()
	}
}

// raiseNow begins a raise that waits, out of turn.
func (n *Node) raiseNow() {
	if begin := n.raise.begin; begin != nil {
		n.leaveRaises()
		begin()
	}
}

// endRaise passes on the node's turn, unless it waits for another.
func (n *Node) endRaise() {
	if n.raise.begin == nil {
		n.leaveRaises()
	}
}

func (n *Node) leaveRaises() {
	n.raise = raise{}
	n.cfg.Shared.raises.leave(n, raisesAtOnce)
}
