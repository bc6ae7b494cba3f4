package sim

import (
	"runtime"
	"testing"
)

func TestSeedsOfAFerryLine(t *testing.T) {
	opt := options()
	opt.Line = true
	tally := Sweep(t.Context(), Range{1, int(max(scaled(defaultSeeds/10), 100))}, runtime.GOMAXPROCS(0), opt, func(seed uint64, r Result) {
		if f := r.Failure; f != nil {
			t.Errorf("%s\nseed %d, of a line", verdict(f), seed)
		}
	})
	for _, path := range []string{"hold ok", "hold pool_short", "hold not_selling", "amend ok", "amend pool_short", "alter ok", "alter in_use", "cancel ok"} {
		if tally.Paths["line: "+path].Times == 0 {
			t.Errorf("in no seed does this happen: %s", path)
		}
	}
}
