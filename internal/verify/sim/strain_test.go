package sim

import (
	"runtime"
	"testing"
)

func TestSeedsThatStrainTheKeepers(t *testing.T) {
	opt := options()
	opt.Strain = true
	tally := Sweep(t.Context(), Range{1, int(scaled(defaultSeeds / 40))}, runtime.GOMAXPROCS(0), opt, func(seed uint64, r Result) {
		if f := r.Failure; f != nil {
			t.Errorf("seed %d: %s\n  replay: go run ./internal/verify/sim/soak -strain -replay %[1]d", seed, verdict(f))
		}
	})
	for _, name := range strainNames() {
		if tally.Seeds >= 100 && tally.Faults[name].Times == 0 {
			t.Errorf("no seed had the fault %q", name)
		}
	}
}
