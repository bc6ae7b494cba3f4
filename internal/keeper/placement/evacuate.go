package placement

import (
	"cmp"
	"fmt"
	"slices"

	"github.com/ferrybook/mayfly/internal/catalog"
	"github.com/ferrybook/mayfly/internal/proto/group"
	"github.com/ferrybook/mayfly/internal/proto/members"
)

// evacuate plans the moves off shards that are silent or draining, and reports whether there are any, now or soon.
func (p *plan) evacuate() (pending bool) {
	open, mean := p.openShards()
	for _, r := range p.evacuees() {
		if p.Allowance <= 0 {
			return true
		}
		if !p.free(r) {
			p.noteWait(r)
			continue
		}
		why := Drain
		if !p.shards[r.Shard(r.node)].Answers {
			why = Rebuild
		}
		switch to := p.refuge(r, why, open, mean); {
		case to == nil:
			p.noteWait(r)
		case to.busy():
			pending = true
		default:
			pending = true
			p.move(r, to, why)
		}
	}
	return pending
}

// evacuees returns the records that must move. Those of the groups that are nearest to losing their quorum come first,
// then the catalog's, which every rejoin needs, and then the small ones, which makes the most groups whole soonest.
func (p *plan) evacuees() (records []record) {
	margins := map[group.ID]int{}
	for _, s := range p.shards {
		if s.leaving() {
			records = append(records, s.records...)
		}
	}
	for _, r := range records {
		margins[r.ID] = -r.Quorum()
		for _, n := range r.Shards {
			if p.shards[n].Answers {
				margins[r.ID]++
			}
		}
	}
	slices.SortStableFunc(records, func(a, b record) int {
		//guard:weakest-routes-are-rebuilt-first margins[a.ID]-margins[b.ID] => 0
		return cmp.Or(margins[a.ID]-margins[b.ID], first(a.IsCatalog(), b.IsCatalog()),
			first(p.shards[a.Shard(a.node)].Silent, p.shards[b.Shard(b.node)].Silent), cmp.Compare(a.Bytes, b.Bytes))
	})
	return records
}

// refuge returns the best shard for a record that must move, or nil if none may take it.
func (p *plan) refuge(r record, why Cause, open []*shard, mean measures) (best *shard) {
	_, most := mean.band(countBand)
	suits := func(s *shard) bool { return s.serves(r) && s.level[count]+1 <= most }
	weight, unit := r.measures(), mean.unit()
	for _, s := range open {
		if best != nil && cmp.Or(first(!s.Shunned, !best.Shunned), first(suits(s), suits(best)), cmp.Compare(weight.strain(s.level, unit), weight.strain(best.level, unit))) >= 0 {
			continue
		}
		if p.keepsApart(r, s, why) && p.hasRoom(r, s) {
			best = s
		}
	}
	return best
}

// noteWait says why a record stays where it must not, unless that is only because its group is being moved.
func (p *plan) noteWait(r record) {
	if p.waiting != nil || r.Moving() && !p.free(r) || p.planned[r.ID] {
		return
	}
	why := "no other shard answers that is not draining, and would keep the route's records apart"
	switch {
	case r.Size() == 1:
		why = catalog.ErrOnlyCopy.Error()
	case r.Unready:
		why = "too few of its other records have caught up"
	case slices.ContainsFunc(p.shards, func(s shard) bool { return s.open() && p.keepsApart(r, &s, Drain) }):
		why = "no shard that may take it has the room"
	}
	p.waiting = fmt.Errorf("the record of %s cannot leave %s: %s", r.Name, members.ID(members.Store, r.Shard(r.node)), why)
}

// Stranded returns an error if a record on one of some shards has nowhere to go, however long it waits.
func Stranded(c Cluster, shards ...int) error {
	p := newPlan(c)
	open, mean := p.openShards()
	for _, n := range shards {
		for _, r := range p.shards[n].records {
			if r.Size() == 1 || p.refuge(r, Drain, open, mean) == nil {
				p.noteWait(r)
			}
		}
	}
	return p.waiting
}
