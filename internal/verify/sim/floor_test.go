package sim

import (
	"fmt"
	"testing"
)

// The first entry of each route leaps, and so does one after each restart of a keeper, in any weather.
func TestSeedsWhoseIndexesLeap(t *testing.T) {
	opt := options()
	opt.Leaps = true
	for seed := uint64(1); seed <= 16; seed++ {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			r := Run(seed, opt)
			// A run that never has a route has no index to leap, so another seed is run as well.
			for other := seed + 16; r.Failure == nil && r.Paths[pathRouteServes] == 0; other += 16 {
				r = Run(other, opt)
			}
			if r.Failure != nil {
				t.Error(verdict(r.Failure))
			}
			if r.Paths["the index leaps"] == 0 {
				t.Error("no index has leapt")
			}
		})
	}
}
