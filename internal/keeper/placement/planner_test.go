package placement

import (
	"fmt"
	"math"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/ferrybook/mayfly/internal/catalog"
	"github.com/ferrybook/mayfly/internal/proto/group"
	"github.com/ferrybook/mayfly/internal/proto/members"
)

// newCluster returns shards on a machine each, dealt over some zones, and groups whose crews are dealt over those shards.
func newCluster(shards, zones, groups, crews int) *Cluster {
	c := &Cluster{Even: true, Allowance: time.Second}
	c.grow(shards, zones)
	c.Groups = []Group{{Entry: catalog.Entry{Group: group.Catalog, Stage: catalog.Live}}}
	for i := range groups {
		g := group.Group{ID: group.ID(i + 1), Name: fmt.Sprint("route-", i+1), Crew: group.Crew(i%crews + 1)}
		for n := range group.MaxNodes {
			g.Shards = append(g.Shards, (i%crews*group.MaxNodes+n)%shards)
		}
		c.Groups = append(c.Groups, Group{Entry: catalog.Entry{Group: g, Stage: catalog.Live}})
	}
	return c
}

func (c *Cluster) grow(shards, zones int) {
	for n := len(c.Shards); n < shards; n++ {
		c.Shards = append(c.Shards, Shard{Shard: members.Shard{Host: fmt.Sprint("host", n), Zone: fmt.Sprint(n % zones)}, Answers: true})
	}
}

// weigh gives the routes uneven traffic, and makes one in 25 large.
func (c *Cluster) weigh() {
	for i := 1; i < len(c.Groups); i++ {
		rate := min(2000/float64(i), 100)
		if c.Groups[i].Weight = (Weight{1 << 20, rate, rate}); i%25 == 0 {
			c.Groups[i].Bytes = 200 << 20
		}
	}
}

// settle carries out plans until one is empty, and returns their moves. The checks follow each plan, whose mistakes the next might mend.
func (c *Cluster) settle(t testing.TB, checks ...func()) (all []Move) {
	t.Helper()
	for {
		moves, _ := Plan(*c)
		if all = append(all, moves...); len(moves) == 0 {
			return all
		}
		if len(all) > 10*len(c.Groups) {
			t.Fatalf("it is still moving records after %d moves", len(all))
		}
		for _, m := range moves {
			g := &c.Groups[slices.IndexFunc(c.Groups, func(g Group) bool { return g.ID == m.Entry.ID })]
			if g.Planned != m.Entry.Planned || slices.Contains(g.Shards, m.Shard) || !c.Shards[m.Shard].open() {
				t.Fatalf("the catalog would refuse %+v", m)
			}
			g.Planned++
			g.Group = g.With(group.Record{Node: m.Node, Shard: m.Shard, Born: g.Planned})
		}
		for _, check := range checks {
			check()
		}
	}
}

// company returns how many of a group's records a shard's machine and zone have, if that shard has one of them.
func (p *plan) company(r record, at *shard) (onHost, inZone int) {
	for _, n := range r.Nodes() {
		other := &p.shards[r.Shard(n)]
		if n == r.node || other.Host == at.Host {
			onHost++
		}
		if n == r.node || other.Zone == at.Zone {
			inZone++
		}
	}
	return onHost, inZone
}

// unevenness returns how far from the mean the furthest open shard is, as a share of that.
func (c *Cluster) unevenness(m measure) (worst float64) {
	open, mean := newPlan(*c).openShards()
	for _, s := range open {
		worst = max(worst, math.Abs(s.level[m]/mean[m]-1))
	}
	return worst
}

func TestEightShardsThatGrowToSixteenComeEven(t *testing.T) {
	for _, shape := range []struct{ groups, crews int }{{20, 2}, {20, 20}, {200, 3}, {2000, 4}} {
		c := newCluster(8, 1, shape.groups, shape.crews)
		c.weigh()
		c.grow(16, 1)
		moves, frames := c.settle(t), 0
		for _, s := range newPlan(*c).shards {
			frames += len(s.slots)
		}
		perWorker := float64(frames) / float64((shape.crews+1)*group.MaxNodes)
		t.Logf("%v: %d moves; %.2f, %.2f and %.2f from even; %.1f shards a worker", shape, len(moves), c.unevenness(count), c.unevenness(size), c.unevenness(load), perWorker)
		if c.unevenness(count) > 0.2 || c.unevenness(load) > 0.2 || shape.groups == 2000 && c.unevenness(size) > 0.2 {
			t.Errorf("%v: the shards stay uneven", shape)
		}
		if len(moves) > 3*shape.groups || perWorker > 4 || c.Groups[0].Planned > 0 {
			t.Errorf("%v: too much has moved, or the catalog has", shape)
		}
	}
}

// A zone with few shards has more than their share of the records, whatever is done.
func TestEveningOutEndsThoughTheShardsCannotBeEven(t *testing.T) {
	c := newCluster(6, 3, 101, 101)
	c.grow(13, 1)
	c.settle(t)
	for _, s := range newPlan(*c).shards[6:] {
		if len(s.records) < 15 {
			t.Errorf("the new store-%d has %d records", s.number, len(s.records))
		}
	}
}

func TestLoadThatWaversMovesNothing(t *testing.T) {
	c := newCluster(8, 1, 20, 20)
	for i := range 5 {
		c.Groups[i+1].Load = 1000
	}
	c.grow(16, 1)
	c.settle(t)
	dice := rand.New(rand.NewPCG(1, 1))
	for range 200 {
		for i := range 5 {
			c.Groups[i+1].Load = 950 + 100*dice.Float64()
		}
		if moves := c.settle(t); len(moves) > 0 {
			t.Fatalf("it flaps: %s moves again", moves[0].Entry.Name)
		}
	}
}

func TestANewClusterThatIsNearlyEvenIsLeftAlone(t *testing.T) {
	for _, c := range []*Cluster{newCluster(8, 1, 1, 1), newCluster(12, 3, 2000, 6)} {
		if moves := c.settle(t); len(moves) > 0 {
			t.Errorf("%d records move among %d shards", len(moves), len(c.Shards))
		}
	}
}

func TestShardsThatAreSilentOrDrainingAreEmptied(t *testing.T) {
	c := newCluster(8, 1, 200, 8)
	c.weigh()
	c.Even, c.Shards[1].Draining = false, true
	c.Shards[2].Silent, c.Shards[2].Answers, c.Shards[3].Answers = true, false, false
	before := newPlan(*c).shards
	moves := c.settle(t)
	after := newPlan(*c).shards
	if len(after[1].records)+len(after[2].records) > 0 || len(after[3].records) != len(before[3].records) || len(moves) != len(before[1].records)+len(before[2].records) {
		t.Errorf("after %d moves, the shards have %d, %d and %d records", len(moves), len(after[1].records), len(after[2].records), len(after[3].records))
	}
}

func TestNoMovePutsTooManyRecordsTogether(t *testing.T) {
	for seed := range uint64(30) {
		c, dice := newCluster(9, 3, 45, 9), rand.New(rand.NewPCG(seed, 1))
		c.Shards = append(c.Shards, c.Shards[:dice.IntN(9)]...) // some machines get a second
		check := func() {
			p := newPlan(*c)
			for _, s := range p.shards {
				for _, r := range s.records {
					if onHost, inZone := p.company(r, &s); onHost > 1 || inZone > 2 {
						t.Fatalf("%s has %d records on one machine, and %d in one zone", r.Name, onHost, inZone)
					}
				}
			}
		}
		for range 3 {
			c.Shards[dice.IntN(len(c.Shards))].Silent = true
			c.settle(t, check)
		}
	}
}

func TestNoMovePutsTwoRecordsInOneDatabase(t *testing.T) {
	c := newCluster(5, 1, 20, 4)
	c.grow(10, 1)
	c.Databases, c.Shards[2].Silent = 5, true
	c.settle(t, func() {
		for _, g := range c.Groups {
			databases := map[int]bool{}
			for _, shard := range g.Shards {
				databases[shard%5] = true
			}
			if len(databases) < 5 {
				t.Fatalf("%s is in %d databases, on shards %v", g.Name, len(databases), g.Shards)
			}
		}
	})
	if left := len(newPlan(*c).shards[2].records); left > 0 {
		t.Errorf("%d records stay on the silent shard", left)
	}
}

func TestANewRecordWithNowhereToGoIsReported(t *testing.T) {
	c := newCluster(6, 1, 0, 1)
	c.Groups[0].Joining, c.Shards[1].Silent, c.Shards[5].Draining = 2, true, true
	if _, waiting := Plan(*c); !strings.Contains(fmt.Sprint(waiting), "cannot leave store-1") {
		t.Errorf("a drain waits for good, and it says %v", waiting)
	}
}

func TestAShardGetsNoRecordThatItHasNoRoomFor(t *testing.T) {
	c := newCluster(5, 1, 3, 1)
	c.grow(6, 1)
	c.Even, c.Shards[0].Draining, c.Shards[5].Free = false, true, new(int64(236<<20))
	for i := range 3 {
		c.Groups[i+1].Bytes = 50 << 20
	}
	if moves, waiting := Plan(*c); len(moves) != 3 || !strings.Contains(fmt.Sprint(waiting), "has the room") {
		t.Errorf("%d records are sent to a disk with room for the catalog and two routes: %v", len(moves), waiting)
	}
}

// Bug BF6. The catalog's records weigh nothing here.
func TestANearlyFullShardGetsNoRecord(t *testing.T) {
	c := newCluster(5, 1, 20, 1)
	c.grow(6, 1)
	c.Shards[5].Free = new(int64(0))
	for _, c.Shards[0].Draining = range []bool{false, true} {
		if moves, _ := Plan(*c); len(moves) > 0 {
			t.Errorf("%d records are sent there to %v", len(moves), moves[0].Cause)
		}
	}
}

func TestTheRoutesNearestToLosingTheirQuorumGoFirst(t *testing.T) {
	c := newCluster(10, 1, 20, 2)
	for _, n := range []int{0, 5, 6} {
		c.Shards[n].Silent, c.Shards[n].Answers = true, false
	}
	c.Allowance = 10 * quickestMove
	moves, _ := Plan(*c)
	if len(moves) != 10 || slices.ContainsFunc(moves, func(m Move) bool { return m.Entry.Crew != 2 }) {
		t.Errorf("a route with four records goes before one with three, in %d moves", len(moves))
	}
}

func TestADrainDisturbsLittleOfTheTrafficAtATime(t *testing.T) {
	c := newCluster(8, 1, 2000, 4)
	c.weigh()
	c.Shards[0].Draining = true
	moves, _ := Plan(*c)
	share := 0.0
	for _, m := range moves[1:] { // after the catalog's
		share += c.Groups[m.Entry.ID].Recent / newPlan(*c).traffic
	}
	if share < 0.01 || share > 0.04 {
		t.Errorf("%.1f%% of the traffic meets an election in one second", 100*share)
	}
}

func TestARecordWithNowhereToGoIsReported(t *testing.T) {
	for want, harm := range map[string]func(*Cluster){
		"<nil>":          func(*Cluster) {},
		"no other shard": func(c *Cluster) { c.Shards[5].Silent = true },
		"no other copy":  func(c *Cluster) { c.Groups[1].Shards = []int{0} },
	} {
		c := newCluster(5, 1, 1, 1)
		c.grow(6, 1)
		c.Shards[0].Draining = true
		if harm(c); !strings.Contains(fmt.Sprint(Stranded(*c, 0)), want) {
			t.Errorf("it says %v, and not %q", Stranded(*c, 0), want)
		}
	}
}

func TestANewRecordWhoseShardDiesIsMovedAgain(t *testing.T) {
	c := newCluster(7, 1, 0, 1)
	c.Groups[0].Joining, c.Shards[0].Draining, c.Shards[1].Silent = 2, true, true
	if moves, _ := Plan(*c); len(moves) != 1 || moves[0].Node != 2 {
		t.Errorf("the moves are %+v", moves)
	}
}

// A plan runs on a keeper's loop.
func BenchmarkPlan(b *testing.B) {
	for _, groups := range []int{2000, 20_000} {
		c := newCluster(198, 3, groups, 198)
		c.weigh()
		c.grow(210, 1)
		b.Run(fmt.Sprint(groups, " routes"), func(b *testing.B) {
			for b.Loop() {
				Plan(*c)
			}
		})
	}
}

func TestAShardThatHasFailedAMoveIsTheLastChoice(t *testing.T) {
	c := newCluster(7, 1, 0, 1)
	c.Shards[0].Draining, c.Shards[5].Shunned = true, true
	for _, want := range []int{6, 5} {
		if moves, _ := Plan(*c); len(moves) != 1 || moves[0].Shard != want {
			t.Errorf("the moves are %+v, and not one to store-%d", moves, want)
		}
		c.Shards[6].Answers = false
	}
}
