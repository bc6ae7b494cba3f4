package sim

import (
	"flag"
	"os"
	"runtime"
	"testing"
)

var sleepSeed = flag.Uint64("sim.sleeper", 0, "the one seed that TestSeedsWithSleep runs, with a trace")

func TestSeedsWithSleep(t *testing.T) {
	for _, sweep := range []struct {
		name  string
		seeds int
		Options
	}{
		{"plain", 300, Options{}},
		{"errands", 150, Options{Errands: true}},
		{"successions", 40, Options{Successions: true}},
		{"healing", 30, Options{Healing: true}},
	} {
		t.Run(sweep.name, func(t *testing.T) {
			seeds := Range{1, max(int(scaled(sweep.seeds)), 5)}
			if sweep.Sleep = true; *sleepSeed != 0 {
				seeds, sweep.Trace = Range{*sleepSeed, 1}, os.Stdout
			}
			tally := Sweep(t.Context(), seeds, runtime.GOMAXPROCS(0), sweep.Options, func(seed uint64, r Result) {
				if r.Failure != nil {
					t.Errorf("seed %d: %s", seed, verdict(r.Failure))
				}
			})
			t.Logf("%d seeds: nodes fell asleep %d times, and all routes in %d", tally.Seeds, tally.Paths[pathFallsAsleep].Times, tally.Paths[pathAllAsleep].Seeds)
			if tally.Seeds >= 30 && tally.Paths[pathAllAsleep].Seeds == 0 {
				t.Error("they never all slept")
			}
		})
	}
}
