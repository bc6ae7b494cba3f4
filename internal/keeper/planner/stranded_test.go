package planner

import (
	"errors"
	"fmt"
	"slices"
	"testing"
)

// Bug K123. The route has a record on each of five machines, and each of the four that are left has a shard to spare.
func TestFiveMachinesWithTwoShardsEachHeal(t *testing.T) {
	play := func(machines int) error {
		c := newCluster(10, 1, 1, 1)
		for n := range c.Shards {
			s := &c.Shards[n]
			s.Host, s.Silent, s.Answers = fmt.Sprint("host", n%machines), n%5 == 0, n%5 != 0
		}
		if c.settle(t); slices.ContainsFunc(c.Groups[1].Shards, func(n int) bool { return c.Shards[n].Silent }) {
			return errors.New("a record stays on the dead machine")
		}
		return nil
	}
	if err := play(10); err != nil {
		t.Error(err)
	}
	if err := play(5); err != nil {
		t.Error(err)
	}
}

func TestARebuildDoublesUpOnlyAsALastResort(t *testing.T) {
	for name, tc := range map[string]struct {
		hosts string // of each shard; the route has the first five
		down  int
	}{
		"a sixth machine is only restarting": {"abcdebf", 6},
		"a machine would have a majority":    {"abbccbc", 0},
	} {
		c := newCluster(len(tc.hosts), 1, 1, 1)
		for n := range c.Shards {
			s := &c.Shards[n]
			s.Host, s.Silent, s.Answers = tc.hosts[n:n+1], n == 0, n != 0 && n != tc.down
		}
		for i := range c.Groups {
			c.Groups[i].Shards = []int{0, 1, 2, 3, 4}
		}
		if moves, waiting := Plan(*c); len(moves) > 0 || waiting == nil {
			t.Errorf("%s: there are %d moves, and the wait is %v", name, len(moves), waiting)
		}
	}
}
