package placement

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/ferrybook/mayfly/internal/proto/group"
)

func TestNoSeriesOfMovesPutsMoreOnSomeShardsThanWasForeseen(t *testing.T) {
	const shards = 12
	reached := 0
	for seed := range uint64(1000) {
		dice := rand.New(rand.NewPCG(seed, 0))
		c, hosts, zones := newCluster(shards, 1, 1, 1), 1+dice.IntN(shards), 1+dice.IntN(4)
		c.Databases = dice.IntN(6)
		for n := range c.Shards {
			c.Shards[n].Host, c.Shards[n].Zone, c.Shards[n].Draining = fmt.Sprint(n%hosts), fmt.Sprint(n%hosts%zones), dice.IntN(6) == 0
		}
		g, p, some := &c.Groups[1], newPlan(*c), dice.Perm(shards)[:1+dice.IntN(5)]
		g.Shards = dice.Perm(shards)[:3+2*dice.IntN(2)]
		foreseen, most := c.MostOn(g.Entry.Group, some), 0
		for range 500 {
			r, to := record{g, group.Node(1 + dice.IntN(g.Size()))}, &p.shards[dice.IntN(shards)]
			if to.open() && p.keepsApart(r, to, Drain) {
				g.Group = g.With(group.Record{Node: r.node, Shard: to.number})
			}
			most = max(most, len(slices.DeleteFunc(slices.Clone(some), func(n int) bool { return !slices.Contains(g.Shards, n) })))
		}
		if most > foreseen {
			t.Fatalf("seed %d: %d records are where at most %d could be", seed, most, foreseen)
		}
		if most == foreseen {
			reached++
		}
	}
	if t.Logf("%d walks of 1,000 reached the bound", reached); reached < 500 {
		t.Error("the bound is too loose")
	}
}
