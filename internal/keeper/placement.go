package keeper

import (
	"slices"

	"github.com/ferrybook/mayfly/internal/health"
	"github.com/ferrybook/mayfly/internal/proto/group"
	"github.com/ferrybook/mayfly/internal/proto/mail"
)

// When a record moves, its group stays in its crew. The node becomes a newcomer, so its running worker is
// offered the new record: see offer.go. The other nodes hear of the move from that one.

// Place tells the keeper where a group's records are, the catalog's too. It keeps a later placement that it knows.
func (k *Keeper) Place(g group.Group) {
	if c := k.place(g.ID, g.Placement()); c != nil {
		k.resettle([]*crew{c})
	}
}

// place returns the crew that has to be settled again, if any.
func (k *Keeper) place(id group.ID, p *group.Placement) *crew {
	was, listed := k.byID[id]
	if !listed || p.Generation() <= was.Generation() {
		return nil
	}
	g := was.In(p)
	k.byID[id] = g
	k.shards.Replace(was.Shards, g.Shards)
	if staffed := k.staffed(id); staffed != nil {
		g.Crew, g.Moves = staffed.Crew, staffed.Moves
	} else {
		//guard:sleeper-is-woken-to-finish-a-move skip
		k.doubtSoon(id, 0)
	}
	c := k.crews[g.Crew]
	if c == nil || c.byID[id] == nil {
		return nil
	}
	c.byID[id].Group = g
	c.needs(slices.Max(g.Shards))
	for i := range g.Size() {
		if s, n := &c.slots[i], &c.byID[id].nodes[i]; g.Born[i] != was.Born[i] {
			s.admit(n)
			s.newcomers++
			n.newcomer, n.closedAt = new(newcomer), 0 // its counter stays, so that its incarnations go on rising
		}
	}
	return c
}

// followWorker takes up the placements in a report. Workers may know of a move while the catalog is down.
func (k *Keeper) followWorker(r *mail.Report) {
	var moved []*crew
	for i := range r.Nodes {
		if n := &r.Nodes[i]; n.Placement != nil {
			if c := k.place(n.Group, n.Placement); c != nil {
				moved = append(moved, c)
			}
		}
	}
	k.resettle(moved)
}

// runsOldRecord reports whether a report of one of the slot's nodes is from before its record's last move.
func (s *slot) runsOldRecord(r *mail.NodeReport) bool {
	return r.Born < s.crew.byID[r.Group].Born[s.Node-1]
}

// Reaches reports whether all of a group's workers know a shard. Those that do not soon hear of it retire early.
func (k *Keeper) Reaches(g group.Group, shard int) bool {
	c := k.crews[g.Crew]
	if c == nil {
		return true // its own keeper replaces them once it hears of the move
	}
	c.needs(shard)
	ignorant := func(w *worker) bool { return w.has > 0 && !w.knows(shard) }
	return c.count(func(s *slot) bool { return slices.ContainsFunc(s.workers, ignorant) }) == 0
}

func (w *worker) knows(shard int) bool { return w.Shards == 0 || shard < w.Shards }

// outgrown reports whether the slot's worker should retire, since its crew needs a shard that it does not know.
func (s *slot) outgrown() bool {
	c := s.crew
	return !s.holder.knows(c.lastShard) && min(s.holder.Age, s.holder.heard-c.lastShardSince) >= health.Absence
}

// needs notes a shard that the crew's workers must know.
func (c *crew) needs(shard int) {
	if shard > c.lastShard {
		c.lastShard, c.lastShardSince = shard, c.bucket.loop.Now()
	}
}
