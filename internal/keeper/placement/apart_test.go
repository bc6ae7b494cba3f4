package placement

import (
	"math/rand/v2"
	"strconv"
	"strings"
	"testing"
)

// Bugs MV16, OP7, PR4 and K110.
func TestCrowdedRecordsAreParted(t *testing.T) {
	for name, test := range map[string]struct {
		hosts, zones string // a letter for each shard
		databases    int
		shards       []int
		place        string // likewise
		most         int    // records in one of those
	}{
		"a machine":          {"abcdeabcde", "xxxxxxxxxx", 0, []int{0, 1, 2, 5, 6}, "abcdeabcde", 1},
		"a zone":             {"abcdefghi", "xyzxyzxyz", 0, []int{0, 3, 6, 5, 7}, "xyzxyzxyz", 2},
		"a zone's spellings": {"abcdefg", "xyzxyXz", 0, []int{0, 1, 3, 5, 6}, "xyzxyxz", 2},
		"a database":         {"aaaaaaaaaa", "xxxxxxxxxx", 5, []int{0, 1, 2, 5, 6}, "0123401234", 1},
	} {
		c := newCluster(len(test.hosts), 1, 1, 1)
		for n := range c.Shards {
			c.Shards[n].Host, c.Shards[n].Zone = test.hosts[n:n+1], test.zones[n:n+1]
		}
		g := &c.Groups[1]
		c.Databases, g.Shards = test.databases, test.shards
		if !c.Crowded()(g.Shards) {
			t.Errorf("%s: nothing is reported", name)
		}
		c.settle(t)
		var places string
		for _, n := range g.Shards {
			if places += test.place[n : n+1]; strings.Count(places, test.place[n:n+1]) > test.most {
				t.Errorf("%s: the records stay together on %v", name, g.Shards)
			}
		}
		if c.Crowded()(g.Shards) {
			t.Errorf("%s: %v is still reported", name, g.Shards)
		}
	}
}

func TestPartingAndEveningOutComeToAnEnd(t *testing.T) {
	stuck := 0
	for seed := range uint64(300) {
		dice := rand.New(rand.NewPCG(seed, 0))
		c, hosts := newCluster(12, 1, 20, 20), 5+dice.IntN(8)
		c.Databases = dice.IntN(2) * dice.IntN(6)
		for n := range c.Shards {
			c.Shards[n].Host, c.Shards[n].Zone = strconv.Itoa(n%hosts), strconv.Itoa(n%hosts%3)
		}
		for i := range c.Groups {
			c.Groups[i].Shards = dice.Perm(12)[:5]
		}
		c.settle(t)
		for _, g := range c.Groups {
			if !c.Crowded()(g.Shards) {
				continue
			}
			if stuck++; c.Databases < 2 {
				t.Errorf("seed %d: a route stays on %v", seed, g.Shards)
			}
		}
	}
	t.Logf("%d groups on several databases have no way to be parted that never makes them worse", stuck)
}
