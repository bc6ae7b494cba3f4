package chaos

import (
	"strings"
	"testing"

	"github.com/ferrybook/mayfly/internal/bench"
	"github.com/ferrybook/mayfly/internal/check"
)

func TestTheVerdictClaimsOnlyWhatWasTested(t *testing.T) {
	storm, skipped := Outcome{Fault: "storm"}, Outcome{Fault: "wipe-shards", Skipped: "no disks"}
	for _, c := range []struct {
		name, faults string
		trials       []Outcome
		zombies      int
		want         string
	}{
		{"a set may skip some", "safety", []Outcome{storm, skipped}, 1, "all five promises kept"},
		{"no zombie woke", "storm", []Outcome{storm}, 0, "do not test all of them"},
		{"all were skipped", "safety", []Outcome{skipped}, 1, "no fault was injected"},
		{"a named one was skipped", "storm wipe-shards", []Outcome{storm, skipped}, 1, "wipe-shards was asked for"},
		{"a named one was never reached", "storm mayhem", []Outcome{storm}, 1, "mayhem was asked for"},
	} {
		r := run{Config: Config{Faults: strings.Fields(c.faults)}}
		r.verdict = check.Report{Writes: 2, Logged: 2, Terms: 1, Repeats: 1, Recoveries: 1, Zombies: c.zombies}
		r.doubtSkipped(c.trials)
		result := Result{&bench.Result{Check: &r.verdict}, c.trials}
		if got := result.verdict(); !strings.Contains(got, c.want) {
			t.Errorf("%s: the verdict is %q", c.name, got)
		}
	}
}
