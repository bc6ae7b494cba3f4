package keeper

import (
	"math/bits"
	"slices"

	"github.com/ferrybook/mayfly/internal/proto/group"
)

// A sleeper counts as serving only on this keeper's own evidence: it has seen the group serve, or has read its
// records and found them caught up, and most of its shards have run ever since. Only the views depend on this.

// An unknown is what has yet to be found out about a group. A check that finds nothing amiss ends it.
type unknown struct {
	records uint8 // a bit for each node whose record may have to catch up
	served  bool  // the group has been seen to since
}

func everyRecord(g group.Group) uint8 { return 1<<g.Size() - 1 }

// distrust replaces a group's unknown, so that a check which began earlier does not end it.
func (r *rounds) distrust(id group.ID, records uint8) {
	if u := r.unknowns[id]; u != nil {
		records |= u.records
	}
	r.unknowns[id] = &unknown{records: records}
}

// distrustShard follows a restart of a shard.
func (k *Keeper) distrustShard(shard int) {
	for id, g := range k.byID {
		if i := slices.Index(g.Shards, shard); i >= 0 && !g.IsCatalog() {
			k.idleGroups.rounds.distrust(id, 1<<i)
		}
	}
}

// untried reports whether nothing shows that a group could serve if it were woken. A keeper that abstains leaves that to its stand-in.
func (k *Keeper) untried(g group.Group) bool {
	if k.idleGroups == nil || k.hearing.abstaining {
		return false
	}
	u := k.idleGroups.rounds.unknowns[g.ID]
	//guard:untried-sleeper-does-not-count-as-serving u != nil => u != nil && false
	return u != nil && !u.served && g.Size()-bits.OnesCount8(u.records|k.silentRecords(g)) < g.Quorum()
}

func (k *Keeper) silentRecords(g group.Group) (records uint8) {
	for i, shard := range g.Shards {
		if k.isSilent(shard) {
			records |= 1 << i
		}
	}
	return records
}

// noteService takes in whether a group that is awake serves.
func (k *Keeper) noteService(g *crewGroup) {
	r := &k.idleGroups.rounds
	switch _, _, serving := g.lead(k.loop.Now()); {
	case serving && r.unknowns[g.ID] != nil:
		r.unknowns[g.ID].served = true
	case !serving && !k.passesForAsleep(g) && !k.untried(g.Group):
		r.distrust(g.ID, everyRecord(g.Group))
	}
}

// countSleepers completes a summary that has counted the groups which are shown as awake.
func (k *Keeper) countSleepers(s *Summary) {
	d, untried, shutOut := k.idleGroups, 0, k.shutOut()
	for id := range d.rounds.unknowns {
		g := d.awake[id]
		if g == nil || g.round || k.passesForAsleep(g) {
			s.Unchecked++
		}
		if g == nil && !shutOut[id] && k.untried(k.byID[id]) {
			untried++
		}
	}
	if untried > 0 {
		s.Down[NoWorker] += untried
	}
	if len(shutOut) > 0 {
		s.Down[NoPlace] += len(shutOut)
	}
	for _, m := range d.troubles {
		s.addMessages(m)
	}
	down := untried + len(shutOut)
	s.Asleep, s.Unchecked = s.Listed-s.Groups-down, max(s.Unchecked, d.rounds.unchecked())
	s.Groups, s.Serving, s.Ready = s.Listed, s.Serving+s.Asleep, s.Ready && down == 0 && k.loop.Now() >= d.opens
	if k.hearing.abstaining { // and does not watch the shards
		return
	}
	for _, shard := range d.rounds.shards {
		s.Boots = append(s.Boots, shard.boot)
	}
}
