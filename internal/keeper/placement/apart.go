package placement

import (
	"cmp"
	"slices"

	"github.com/ferrybook/mayfly/internal/proto/group"
	"github.com/ferrybook/mayfly/internal/proto/members"
)

func (c Cluster) sites() members.Sites {
	shards := make([]members.Shard, len(c.Shards))
	for n, s := range c.Shards {
		shards[n] = s.Shard
	}
	return members.SitesOf(shards, c.Databases)
}

// keepsApart reports whether a group could still lose any machine, zone and database that it can now, with a record on another
// shard. A move that is not needed puts no more records together at all. MostOn rests on this.
func (p *plan) keepsApart(r record, to *shard, why Cause) bool {
	if slices.Contains(r.Shards, to.number) {
		return false
	}
	var room [group.MaxNodes]int
	others := slices.Delete(append(room[:0], r.Shards...), int(r.node)-1, int(r.node))
	may, would := p.sites.Company(r.Shard(r.node), others), p.sites.Company(to.number, others)
	if why != Even {
		may.InZone = max(may.InZone, r.Size()/2)
		for i, n := range others {
			may.InDatabase = max(may.InDatabase, p.sites.Company(n, others[:i]).InDatabase)
		}
	}
	//guard:move-respects-machines may.OnHost => may.OnHost+1
	//guard:move-respects-zones may.InZone => may.InZone+1
	//guard:move-respects-databases may.InDatabase => may.InDatabase+1
	return would.OnHost <= may.OnHost && would.InZone <= may.InZone && would.InDatabase <= may.InDatabase
}

// Crowded returns what tells whether a group's shards are closer together than a new group's would be, if all were up.
func (c Cluster) Crowded() func(shards []int) bool {
	sites, fresh := c.sites(), map[int][]int{}
	return func(shards []int) bool {
		best, known := fresh[len(shards)]
		if !known {
			best = sites.Place(len(shards), func(n int) members.Offer { return members.Offer{Closed: c.Shards[n].Draining} })
			fresh[len(shards)] = best
		}
		return best != nil && slices.Max(shards) < len(sites) && sites.Crowding(shards).Worse(sites.Crowding(best))
	}
}

// part moves a record of each group that is crowded. That move, or the next, leaves it less so, and evening out never undoes one.
func (p *plan) part() {
	crowded := p.Crowded()
	open, _ := p.openShards()
	for i := 0; i < len(p.Groups) && p.Allowance > 0; i++ {
		//guard:crowded-records-are-parted crowded(g.Shards) => crowded(g.Shards) && false
		if g := &p.Groups[i]; crowded(g.Shards) && !g.Moving() && !g.Unborn() {
			r, to := p.parting(g, open)
			if to == nil && p.Databases > 1 {
				r, to = p.sidestep(g, open)
			}
			if to != nil && !to.busy() {
				p.move(r, to, Part)
			}
		}
	}
}

// parting returns the move that leaves a group the least crowded, or no shard if none would help.
func (p *plan) parting(g *Group, open []*shard) (best record, refuge *shard) {
	least := p.sites.Crowding(g.Shards)
	relief := func(r record, to *shard) float64 { return p.shards[r.Shard(r.node)].level[count] - to.level[count] }
	for i, n := range g.Nodes() {
		r, shards := record{g, n}, slices.Clone(g.Shards)
		for _, to := range open {
			if !p.free(r) || !p.keepsApart(r, to, Part) || !p.hasRoom(r, to) {
				continue
			}
			shards[i] = to.number
			c := p.sites.Crowding(shards)
			if least.Worse(c) || refuge != nil && c == least &&
				cmp.Or(first(!to.Shunned, !refuge.Shunned), first(to.serves(r), refuge.serves(best)), cmp.Compare(relief(best, refuge), relief(r, to))) < 0 {
				best, refuge, least = r, to, c
			}
		}
	}
	return best, refuge
}

// sidestep returns a move that leaves a group as crowded as it is, but makes way for a parting.
func (p *plan) sidestep(g *Group, open []*shard) (record, *shard) {
	for _, wanted := range p.Fresh(g.Size(), g.Shards) {
		for _, n := range g.Nodes() {
			r, to, after := record{g, n}, &p.shards[wanted], *g
			if !to.open() || !p.free(r) || !p.keepsApart(r, to, Part) || !p.hasRoom(r, to) {
				continue
			}
			after.Group = g.With(group.Record{Node: n, Shard: wanted})
			if _, next := p.parting(&after, open); next != nil && p.sites.Crowding(after.Shards) == p.sites.Crowding(g.Shards) {
				return r, to
			}
		}
	}
	return record{}, nil
}
