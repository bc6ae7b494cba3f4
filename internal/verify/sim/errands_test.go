package sim

import (
	"runtime"
	"testing"
)

// Timers, deleted ranges and IDs that expire meet every fault, with leaps of the index as after a restore.
func TestSeedsWithErrands(t *testing.T) {
	opt := options()
	opt.Errands = true
	seeds := int(max(scaled(defaultSeeds/4), 20))
	for i, leaps := range []bool{false, true} {
		opt.Leaps = leaps
		tally := Sweep(t.Context(), Range{uint64(1 + i*seeds), seeds / (1 + 3*i)}, runtime.GOMAXPROCS(0), opt, func(seed uint64, r Result) {
			if f := r.Failure; f != nil {
				t.Errorf("%s\nseed %d, with errands; leaps: %v", verdict(f), seed, leaps)
			}
		})
		for _, path := range []string{"a timer fires", "an ID has expired"} {
			if tally.Paths[path].Times == 0 {
				t.Errorf("in no seed does this happen: %s", path)
			}
		}
	}
}
