package sim

import (
	"runtime"
	"testing"
)

// Bugs BD2 and BE1.
func TestSeedsWithReaders(t *testing.T) {
	seeds := Range{1, max(int(scaled(60)), 30)}
	tally := Sweep(t.Context(), seeds, runtime.GOMAXPROCS(0), Options{Sleep: true, Readers: true}, func(seed uint64, r Result) {
		if r.Failure != nil {
			t.Errorf("seed %d: %s", seed, verdict(r.Failure))
		}
	})
	if tally.Paths[pathExportPassesPage].Seeds == 0 {
		t.Error("no export met a page with no entry")
	}
}
