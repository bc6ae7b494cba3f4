package placement

import (
	"slices"

	"github.com/ferrybook/mayfly/internal/proto/group"
	"github.com/ferrybook/mayfly/internal/proto/members"
)

// MostOn bounds how many of a group's records any series of plans could bring onto some shards. It follows from keepsApart,
// under which no machine, zone or database gets more of them than the fullest has now, except that a zone may get a minority.
func (c Cluster) MostOn(g group.Group, shards []int) int {
	shards = slices.DeleteFunc(slices.Clone(shards), func(n int) bool {
		return !slices.Contains(g.Shards, n) && (c.Shards[n].Draining || g.Size() == 1)
	})
	if slices.Max(g.Shards) >= len(c.Shards) { // the list of shards is the older of the two
		return min(len(shards), g.Size())
	}
	sites := c.sites()
	return min(g.Size(),
		mostBy(func(n int) int { return sites[n].Host }, 1, g.Shards, shards),
		mostBy(func(n int) int { return sites[n].Zone }, g.Size()/2, g.Shards, shards),
		mostBy(func(n int) int { return sites[n].Database }, 1, g.Shards, shards))
}

// Fresh returns shards that a group of some size could be given if it were created now, with as many of the
// preferred ones as the rule allows. It returns nil if none could be created.
func (c Cluster) Fresh(size int, preferred []int) []int {
	return c.sites().Place(size, func(n int) members.Offer {
		o := members.Offer{Closed: c.Shards[n].Draining, Down: !c.Shards[n].Answers}
		if !slices.Contains(preferred, n) {
			o.Load = 1
		}
		return o
	})
}

// mostBy is MostOn for one kind of place, each of which may have so many records in any case.
func mostBy(placeOf func(shard int) int, allowed int, present, shards []int) (most int) {
	count := map[int]int{}
	for _, n := range present {
		count[placeOf(n)]++
		allowed = max(allowed, count[placeOf(n)])
	}
	clear(count)
	for _, n := range shards {
		if count[placeOf(n)]++; count[placeOf(n)] <= allowed {
			most++
		}
	}
	return most
}
