package placement

import (
	"errors"
	"fmt"
	"slices"
	"testing"

	"github.com/ferrybook/mayfly/internal/verify/knownissue"
)

// The route has a record on each of five machines, and each of the four that are left has a shard to spare.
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
	knownissue.Expect(t, "K123", "stays on the dead machine", play(5))
}
