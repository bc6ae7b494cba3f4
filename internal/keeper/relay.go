package keeper

import (
	"github.com/ferrybook/mayfly/internal/proto/group"
	"github.com/ferrybook/mayfly/internal/proto/mail"
	"github.com/ferrybook/mayfly/mailbox"
)

// A group client may have no mailbox server in common with any worker of a group, while the keeper hears
// both. Nothing is wrong with those workers, and to move them on a group client's word would let one deaf
// gateway upset every group. So the keeper passes the calls on, and their replies back, as a follower
// would (see node/relay.go). It keeps nothing, and to either end it is no different from slow mail.

// maxRelayed is how many requests are passed on between two ticks, which makes 1,000 a second.
// The rest are lost letters: the staffing comes first.
const maxRelayed = 200

func (k *Keeper) relayRequest(r *mail.Request) {
	g := k.staffed(r.Group)
	if g == nil || k.relayed >= maxRelayed {
		return
	}
	var leader group.Node
	var term uint64
	for _, n := range g.Nodes() {
		if report := g.nodes[n-1].report; report != nil && report.Role == mail.Leader && report.Term > term {
			leader, term = n, report.Term
		}
	}
	if leader != 0 {
		k.relayed++
		k.out.Send(g.Slot(leader).Address(), r)
	}
}

func (k *Keeper) relayReply(r *mail.Reply) {
	if g := k.staffed(r.Group); g != nil {
		groupClient := mailbox.Address{Lane: g.Crew.Lane(), Name: r.GroupClient}
		r.GroupClient, r.From = "", mail.ViaKeeper
		k.out.Send(groupClient, r)
	}
}

// staffed returns a group if it is in one of this keeper's buckets, or else nil.
func (k *Keeper) staffed(id group.ID) *crewGroup {
	if d := k.idleGroups; d != nil && d.awake[id] != nil {
		return d.awake[id]
	}
	if c := k.crews[k.byID[id].Crew]; c != nil {
		return c.byID[id]
	}
	return nil
}
