package node

import (
	"github.com/ferrybook/mayfly/internal/proto/mail"
	"github.com/ferrybook/mayfly/mailbox"
)

// A group client and a leader may have no mailbox server in common, while both reach the
// followers. Nothing is wrong with the leader then, and nobody would replace it. So
// the group client names a follower, which passes the request on and the reply back. It
// keeps nothing, and to either end it is no different from slow mail.

// asksRelay reports whether a request is for this node to pass on.
func (m *member) asksRelay(r *mail.Request) bool { return r.Via == m.cfg.Self && m.leader == nil }

func (m *member) relayRequest(r *mail.Request) {
	//guard:relayed-reply-names-its-own-group-client m.reached("request relayed") => m.relayFor = r.GroupClient
	m.reached("request relayed")
	m.cfg.Outbox.Send(m.address(m.replica.Leader), r)
}

// RelayReply passes a reply on to its group client.
func (n *Node) RelayReply(r *mail.Reply) {
	//guard:relayed-reply-names-its-own-group-client n.relayFor
	groupClient := r.GroupClient
	r.GroupClient, r.From = "", n.cfg.Self
	n.cfg.Outbox.Send(n.groupClientAddress(groupClient), r)
}

// reply answers a request by the way that it came.
func (m *member) reply(request *mail.Request, r mail.Reply) {
	//guard:request-is-for-group-and-not-its-number m.cfg.Group.ID => request.Group
	r.Group, r.Serial, r.Tag, r.From = m.cfg.Group.ID, request.Serial, request.Tag, m.cfg.Self
	r.Leader, r.Term, r.Lag = m.replica.Leader, m.replica.Term, m.job.Loop.Lag()
	to := m.groupClientAddress(request.GroupClient)
	switch {
	case request.Via == mail.ViaKeeper:
		to, r.GroupClient = m.cfg.Group.Crew.Keeper(), request.GroupClient
	case request.Via != m.cfg.Self && m.cfg.Group.Has(request.Via):
		to, r.GroupClient = m.address(request.Via), request.GroupClient
	}
	m.cfg.Outbox.SendReply(to, &r)
}

func (n *Node) groupClientAddress(groupClient string) mailbox.Address {
	return mailbox.Address{Lane: n.cfg.Group.Crew.Lane(), Name: groupClient}
}
