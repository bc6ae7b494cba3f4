package node

import (
	"github.com/ferrybook/mayfly/internal/proto/mail"
	"github.com/ferrybook/mayfly/mailbox"
)

// A courier and a leader may have no mailbox server in common, while both reach the
// followers. Nothing is wrong with the leader then, and nobody would replace it. So
// the courier names a follower, which passes the request on and the reply back. It
// keeps nothing, and to either end it is no different from slow mail.

// asksRelay reports whether a request is for this node to pass on.
func (m *member) asksRelay(r *mail.Request) bool { return r.Via == m.cfg.Self && m.leader == nil }

func (m *member) relayRequest(r *mail.Request) {
	//guard:relayed-reply-names-its-own-courier m.reached("request relayed") => m.relayFor = r.Courier
	m.reached("request relayed")
	m.cfg.Outbox.Send(m.peers[m.replica.Leader].address, r)
}

// RelayReply passes a reply on to its courier.
func (n *Node) RelayReply(r *mail.Reply) {
	//guard:relayed-reply-names-its-own-courier n.relayFor
	courier := r.Courier
	r.Courier, r.From = "", n.cfg.Self
	n.cfg.Outbox.Send(n.courierAddress(courier), r)
}

// reply answers a request by the way that it came.
func (m *member) reply(request *mail.Request, r mail.Reply) {
	//guard:request-is-for-group-and-not-its-number m.cfg.Group.ID => request.Group
	r.Group, r.Serial, r.Tag, r.From = m.cfg.Group.ID, request.Serial, request.Tag, m.cfg.Self
	r.Leader, r.Term, r.Lag = m.replica.Leader, m.replica.Term, m.job.Loop.Lag()
	to := m.courierAddress(request.Courier)
	switch {
	case request.Via == mail.ViaKeeper:
		to, r.Courier = m.cfg.Group.Crew.Keeper(), request.Courier
	case request.Via != m.cfg.Self && m.cfg.Group.Has(request.Via):
		to, r.Courier = m.peers[request.Via].address, request.Courier
	}
	m.cfg.Outbox.SendReply(to, &r)
}

func (n *Node) courierAddress(courier string) mailbox.Address {
	return mailbox.Address{Lane: n.cfg.Group.Crew.Lane(), Name: courier}
}
