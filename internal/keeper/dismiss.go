package keeper

import (
	"slices"

	"github.com/ferrybook/mayfly/internal/health"
	"github.com/ferrybook/mayfly/internal/keeper/plan"
	"github.com/ferrybook/mayfly/internal/proto/group"
	"github.com/ferrybook/mayfly/internal/proto/mail"
	"github.com/ferrybook/mayfly/internal/records"
	"github.com/ferrybook/mayfly/store"
)

// The order of places says who is to make room. This file sees to it that nobody does who may be the last to know of a write.

// knowsFor is how long such a finding stands. Other workers are asked meanwhile.
const knowsFor = 30 * health.Tick

// dismiss sends workers away: at once if their groups serve without them, and otherwise after a look at the records.
func (k *Keeper) dismiss(dismissals []plan.Dismissal) {
	if len(dismissals) > 0 {
		k.opt.Logger.Warn("the launchers have no room for all routes: workers give up their places", "workers", len(dismissals))
	}
	var crews []*crew
	needed := map[*crew][]*slot{}
	for _, d := range dismissals {
		s := k.slot(d.Slot)
		if s.leaving = k.loop.Now() + health.Absence; s.holder != nil {
			s.holder.dismissed = true
		}
		if !d.Needed && !k.remembers(s, func(*crewGroup) bool { return false }) {
			k.sendAway(s, false, s.crew.groups)
		} else if needed[s.crew] = append(needed[s.crew], s); len(needed[s.crew]) == 1 {
			crews = append(crews, s.crew)
		}
	}
	for _, c := range crews {
		k.readRecords(c, c.groups, map[group.ID]bool{}, needed[c])
	}
}

// readRecords reads a crew's records, and then sends away those of some workers whose writes are all on a majority of them.
// A disk that has gone back unseen may have left one of the others as the last to know (bug A120).
//
// A worker that has never been a member goes anyway. It has only read a disk, as every worker has after a power cut.
// covered gathers the groups for which nobody need stay: see records.Provisioner.FindScarce.
func (k *Keeper) readRecords(c *crew, unread []*crewGroup, covered map[group.ID]bool, slots []*slot) {
	const atOnce = 32
	for _, s := range slots {
		s.leaving = k.loop.Now() + health.Absence
	}
	unread = slices.DeleteFunc(slices.Clone(unread), func(g *crewGroup) bool { return !slices.ContainsFunc(g.nodes[:], node.wasMember) })
	if len(unread) == 0 {
		for _, s := range slots {
			k.sendNeededAway(s, covered)
		}
		k.reconcile(c)
		return
	}
	batch, reader := unread[:min(len(unread), atOnce)], records.Provisioner{Loop: c.bucket.loop, Shards: k.opt.Shards}
	waiting := len(batch)
	for _, g := range batch {
		reader.FindScarce(g.Group, k.answering(g), func(knowing []group.Node, isCovered bool) {
			if covered[g.ID] = isCovered; !isCovered && k.mayBeCovered(g) {
				for i, shard := range g.Shards {
					if k.missesShard(&g.nodes[i], shard) {
						g.nodes[i].knowsUntil = k.loop.Now() + knowsFor
					}
				}
			}
			for _, id := range knowing {
				//guard:worker-keeps-its-place-until-a-majority-holds-its-writes n.wasMember() => false
				if n := &g.nodes[id-1]; n.wasMember() {
					n.knowsUntil = k.loop.Now() + knowsFor
				}
			}
			if waiting--; waiting == 0 && k.judges() && len(k.shortage.wants)+k.queue.pressing > 0 {
				k.readRecords(c, unread[len(batch):], covered, slots)
			}
		})
	}
}

// answering returns the nodes whose shards are not dead.
func (k *Keeper) answering(g *crewGroup) []group.Node {
	return slices.DeleteFunc(slices.Clone(g.Nodes()), func(n group.Node) bool { return k.shards.Shard(g.Shard(n)).Dead() })
}

// mayBeCovered reports whether readRecords could find a group so.
func (k *Keeper) mayBeCovered(g *crewGroup) bool {
	return records.MayCover(g.Group, len(k.answering(g))) && slices.ContainsFunc(g.nodes[:], node.wasMember)
}

func (n node) wasMember() bool { return n.report != nil && n.report.BytesToVote != 0 }

// remembers reports whether a slot's worker may be the last to know of some write, and so must keep its place.
// It has had a record that it no longer reaches, and that shard may come back empty. The worker then leaves a
// saved tail (bug A24), unless the other records cover that one. Or readRecords has found too few records with its writes.
// Once the group serves without it, a majority of other records has all that it knows.
func (k *Keeper) remembers(s *slot, covered func(*crewGroup) bool) bool {
	return slices.ContainsFunc(s.crew.groups, func(g *crewGroup) bool {
		if !g.Has(s.Node) {
			return false
		}
		n, own := &g.nodes[s.Node-1], plan.Set(1)<<(s.Node-1)
		//guard:last-worker-to-know-of-write-keeps-its-place false
		return (k.missesShard(n, g.Shard(s.Node)) && !covered(g) || n.hasClaimed() && k.loop.Now() < n.knowsUntil) && (k.voting(g)&^own).Len() < g.Quorum()
	})
}

// missesShard reports whether a node's worker has had a record that it no longer reaches.
func (k *Keeper) missesShard(n *node, shard int) bool {
	return n.hasClaimed() && (n.report.ShardSilent || k.shards.Shard(shard).Dead())
}

// sendNeededAway follows the reading of the records.
func (k *Keeper) sendNeededAway(s *slot, covered map[group.ID]bool) {
	if s.staff == 0 || k.remembers(s, func(g *crewGroup) bool { return covered[g.ID] }) {
		s.leaving = 0
		return
	}
	// Nodes that have lost their shards would otherwise wait for a write.
	k.sendAway(s, false, slices.DeleteFunc(slices.Clone(s.crew.groups), func(g *crewGroup) bool {
		return !g.Has(s.Node) || !covered[g.ID] || !k.missesShard(&g.nodes[s.Node-1], g.Shard(s.Node))
	}))
	//guard:worker-that-is-needed-asks-its-shard-before-it-makes-room true => false
	k.sendAway(s, true, s.crew.groups)
}

// sendAway asks a slot's workers to give up some groups, as a successor would. See mail.HandoverRequest for needed.
func (k *Keeper) sendAway(s *slot, needed bool, groups []*crewGroup) {
	leave := &mail.HandoverRequest{Upto: map[group.ID]store.Incarnation{}, Needed: needed}
	for _, g := range groups {
		if n := s.node(g.ID); n != nil {
			leave.Upto[g.ID] = n.reported + 1
		}
	}
	if len(leave.Upto) > 0 {
		k.out.Send(s.Address(), leave)
	}
}
