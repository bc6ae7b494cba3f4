package placement

import (
	"cmp"
	"math"
	"slices"

	"github.com/ferrybook/mayfly/internal/proto/group"
)

// The shards are evened out in three measures. A move for the count brings that nearer to its band. A move for size or
// load keeps the count in its band, and lowers the sum of the squares of those two. So while the weights
// stand still, no placement comes round again. The margins keep it so while they only waver.

type measure int

const (
	count measure = iota // of records
	size
	load
)

type measures [load + 1]float64

func (w Weight) measures() measures { return measures{count: 1, size: float64(w.Bytes), load: w.Load} }

const (
	// countBand is how far from the mean a shard's count may be.
	countBand = 0.1
	// firstBand is that for a cluster that has never moved a record. Its workers each write to one shard, which is worth something.
	firstBand = 0.25
	// A move for size or load must leave its target this far below what its source had, as a share of the mean.
	margin = 0.15
	// And its record must have this share, to be worth an election.
	leastWorth = 0.02
)

// slight is the size and the load below which a shard hardly notices either.
var slight = measures{count: 1, size: 128 << 20, load: 1000}

// unit returns what differences are compared with, given the mean.
func (mean measures) unit() measures {
	for m := range mean {
		mean[m] = max(mean[m], slight[m])
	}
	return mean
}

// band returns the fewest and the most records that a shard should have.
func (mean measures) band(width float64) (fewest, most float64) {
	return min(math.Floor(mean[count]), (1-width)*mean[count]), max(math.Ceil(mean[count]), (1+width)*mean[count])
}

// strain returns how much a record adds to the sum of squares, on a shard of some level.
func (weight measures) strain(level, unit measures) (sum float64) {
	for m := range weight {
		sum += weight[m] * level[m] / (unit[m] * unit[m])
	}
	return sum
}

// An evening is the part of a plan that evens out.
type evening struct {
	*plan
	open         []*shard
	mean, unit   measures
	fewest, most float64
	tolerance    float64 // how far from the mean a size or a load may be
	leastGap     float64 // between two shards' counts
}

func (p *plan) evenOut() {
	e := evening{plan: p, leastGap: 2, tolerance: margin}
	e.open, e.mean = p.openShards()
	e.unit = e.mean.unit()
	e.fewest, e.most = e.mean.band(countBand)
	// New groups are placed without regard to the catalog's records. That alone is no reason for a cluster's first move.
	if !slices.ContainsFunc(p.Groups, func(g Group) bool { return g.Planned > 0 }) {
		e.leastGap, e.tolerance = e.leastGap+1, firstBand+margin
		e.fewest, e.most = e.mean.band(firstBand)
	}
	e.pass(count, func(from, to *shard) bool {
		return e.countsDiffer(from, to) && from.level[count] > e.mean[count] && to.level[count] < e.mean[count]
	})
	if p.underWay+len(p.moves) == 0 { // zones may keep some shards from ever reaching the mean
		e.pass(count, e.countsDiffer)
	}
	for _, m := range []measure{size, load} {
		e.pass(m, func(from, to *shard) bool {
			return from.level[m]-to.level[m] > margin*e.unit[m] && max(from.level[m]-e.mean[m], e.mean[m]-to.level[m]) > e.tolerance*e.unit[m] &&
				from.level[count]-1 >= e.fewest && to.level[count]+1 <= e.most
		})
	}
}

func (e evening) countsDiffer(from, to *shard) bool {
	//guard:evening-out-comes-to-an-end e.leastGap => 1
	return from.level[count]-to.level[count] >= e.leastGap && (from.level[count] > e.most || to.level[count] < e.fewest)
}

// pass moves records from the shards that have the most of a measure, between any two that are uneven.
func (e evening) pass(m measure, uneven func(from, to *shard) bool) {
	slices.SortStableFunc(e.open, func(a, b *shard) int { return cmp.Compare(a.level[m], b.level[m]) })
	for _, from := range slices.Backward(e.open) {
		for _, to := range e.targets(m, from, uneven) {
			for e.Allowance > 0 && !to.busy() && uneven(from, to) {
				r, ok := e.pick(m, from, to)
				if !ok {
					break
				}
				e.move(r, to, Even)
			}
			if to.busy() {
				break // to go on to the next would spread each worker's records over many shards
			}
		}
	}
}

// targets returns the shards that might relieve one, the best first. In each zone those are the emptiest on a few
// more machines than a group has, which bounds the search.
func (e evening) targets(m measure, from *shard, uneven func(from, to *shard) bool) (targets []*shard) {
	if e.Allowance <= 0 {
		return nil
	}
	partners := map[*shard]bool{} // they have records of one of its workers
	for _, to := range e.open {
		if uneven(from, to) {
			targets = append(targets, to)
			for slot := range from.slots {
				partners[to] = partners[to] || to.slots[slot] > 0
			}
		}
	}
	slices.SortStableFunc(targets, func(a, b *shard) int {
		return cmp.Or(first(!a.Shunned, !b.Shunned), first(partners[a], partners[b]), cmp.Compare(a.level[m], b.level[m]))
	})
	hosts, inZone := map[string]bool{}, map[string]int{}
	return slices.DeleteFunc(targets, func(to *shard) bool {
		if !hosts[to.Host] && inZone[to.Zone] <= group.MaxNodes {
			hosts[to.Host] = true
			inZone[to.Zone]++
		}
		return !hosts[to.Host] && to.Host != from.Host
	})
}

// pick returns the record whose move between two shards does the most good.
func (e evening) pick(m measure, from, to *shard) (best record, ok bool) {
	var highest float64
	for _, r := range from.records {
		weight := r.measures()
		var relief measures // how far the target stays below what the source had
		for _, m := range []measure{size, load} {
			relief[m] = from.level[m] - to.level[m] - weight[m]
		}
		gain := weight.strain(relief, e.unit)
		switch {
		case r.IsCatalog(), r.Moving(), r.Unborn(): // the catalog's records make their machines seeds
		//guard:wavering-load-moves-nothing margin*e.unit[m] => 0
		case m != count && (gain <= 0 || weight[m] < leastWorth*e.unit[m] || relief[m] < margin*e.unit[m]):
		case ok && cmp.Or(first(to.serves(r), to.serves(best)), cmp.Compare(highest, gain)) >= 0:
		case e.free(r) && e.keepsApart(r, to, Even) && e.hasRoom(r, to):
			best, highest, ok = r, gain, true
		}
	}
	return best, ok
}
