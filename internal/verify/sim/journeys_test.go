package sim

import (
	"flag"
	"os"
	"runtime"
	"testing"
)

var journeysSeed = flag.Uint64("sim.journeys", 0, "the one seed that TestSeedsWithJourneys runs, with a trace")

func TestSeedsWithJourneys(t *testing.T) {
	for _, sweep := range []struct {
		name  string
		seeds int
		Options
		paths []string
	}{
		{"plain", 60, Options{}, []string{"journeys: hold_journey leg_refused", "journeys: sell_journey ok", "journeys: change ok", "journeys: refund_journey ok"}},
		{"eras", 40, Options{Successions: true}, []string{"a recheck is logged"}},
		{"sleep", 20, Options{Sleep: true}, []string{pathAllAsleep}},
	} {
		t.Run(sweep.name, func(t *testing.T) {
			seeds := Range{1, max(int(scaled(sweep.seeds)), 20)}
			if sweep.Messages, sweep.Journeys = true, true; *journeysSeed != 0 {
				seeds, sweep.Trace, sweep.paths = Range{*journeysSeed, 1}, os.Stdout, nil
			}
			tally := Sweep(t.Context(), seeds, runtime.GOMAXPROCS(0), sweep.Options, func(seed uint64, r Result) {
				if r.Failure != nil {
					t.Errorf("seed %d: %s", seed, verdict(r.Failure))
				}
			})
			t.Logf("%d seeds sold %d journeys", tally.Seeds, tally.Paths["journeys: sell_journey ok"].Times)
			for _, path := range sweep.paths {
				if tally.Paths[path].Times == 0 {
					t.Errorf("in no seed does this happen: %s", path)
				}
			}
		})
	}
}
