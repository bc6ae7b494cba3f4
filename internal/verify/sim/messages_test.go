package sim

import (
	"flag"
	"os"
	"runtime"
	"testing"
)

var messagesSeed = flag.Uint64("sim.messages", 0, "the one seed that TestSeedsWithMessages runs, with a trace")

func TestSeedsWithMessages(t *testing.T) {
	for _, sweep := range []struct {
		name  string
		seeds int
		Options
		paths []string
	}{
		{"plain", 150, Options{}, []string{"a message is logged again", "a leader inherits messages", "a command waits for a reply", "a write is answered with a reply"}},
		{"eras", 60, Options{Successions: true}, []string{"a recheck is logged"}},
		{"sleep", 40, Options{Sleep: true, Successions: true}, []string{pathAllAsleep}},
	} {
		t.Run(sweep.name, func(t *testing.T) {
			seeds := Range{1, max(int(scaled(sweep.seeds)), 20)}
			if sweep.Messages = true; *messagesSeed != 0 {
				seeds, sweep.Trace, sweep.paths = Range{*messagesSeed, 1}, os.Stdout, nil
			}
			tally := Sweep(t.Context(), seeds, runtime.GOMAXPROCS(0), sweep.Options, func(seed uint64, r Result) {
				if r.Failure != nil {
					t.Errorf("seed %d: %s", seed, verdict(r.Failure))
				}
			})
			t.Logf("%d seeds logged %d messages", tally.Seeds, tally.Paths["a message is logged"].Times)
			for _, path := range sweep.paths {
				if tally.Paths[path].Times == 0 {
					t.Errorf("in no seed does this happen: %s", path)
				}
			}
		})
	}
}
