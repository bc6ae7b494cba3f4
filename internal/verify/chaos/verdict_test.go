package chaos

import (
	"encoding/json"
	"io"
	"net/http"
	"net/http/httptest"
	"strings"
	"sync/atomic"
	"testing"

	"github.com/ferrybook/mayfly/internal/daemon/admin"
	"github.com/ferrybook/mayfly/internal/verify/bench"
	"github.com/ferrybook/mayfly/internal/verify/check"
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

func TestAFaultWhoseTurnNeverCameIsSkipped(t *testing.T) {
	asked := []fault{{name: "storm"}, {name: "mayhem"}, {name: "mayhem"}}
	got := unreached(asked, []Outcome{{Fault: "storm"}})
	if len(got) != 1 || got[0].Fault != "mayhem" || got[0].Skipped == "" {
		t.Errorf("the faults that were not reached are %+v", got)
	}
}

func TestAFaultThatReachedNoProcessIsSkipped(t *testing.T) {
	emptyAdmin := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, _ *http.Request) { io.WriteString(w, "{}") }))
	defer emptyAdmin.Close()
	target := &bench.Target{Admin: emptyAdmin.Listener.Addr().String(), Routes: 1, Gateways: []string{"unused"}}
	if err := target.Connect(t.Context()); err != nil {
		t.Fatal(err)
	}
	r := run{Config: Config{Progress: io.Discard}, target: target, load: new(bench.Load)}
	outcome, err := r.try(t.Context(), fault{name: "miss", run: func(t *trial) { t.kill([]string{"gone"}) }})
	if err != nil || !strings.Contains(outcome.Skipped, "reached no process") {
		t.Errorf("the outcome is %+v (%v)", outcome, err)
	}
}

// Bug QI2.
func TestAPauseLastsOnlyWhileItsProcessIsStopped(t *testing.T) {
	var gone atomic.Bool
	server := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		var s admin.Signals
		if json.NewDecoder(r.Body).Decode(&s); gone.Load() {
			s.IDs = nil
		}
		json.NewEncoder(w).Encode(admin.Signalled{Signalled: s.IDs})
	}))
	defer server.Close()
	target := &bench.Target{Admin: server.Listener.Addr().String(), Routes: 1, Gateways: []string{"unused"}}
	if err := target.Connect(t.Context()); err != nil {
		t.Fatal(err)
	}
	one := []string{"one"}
	for name, c := range map[string]struct {
		meanwhile func(*trial)
		lasts     bool
	}{
		"left alone":           {func(*trial) {}, true},
		"beside another kill":  {func(t *trial) { t.kill([]string{"other"}) }, true},
		"killed and restarted": {func(t *trial) { t.kill(one) }, false},
		"ended":                {func(*trial) { gone.Store(true) }, false},
		"woken before":         {func(t *trial) { t.pause(one); t.undo[0](); t.undo, t.woke = t.undo[1:], 0 }, false},
	} {
		gone.Store(false)
		tr := &trial{run: &run{target: target, load: new(bench.Load)}, ctx: t.Context()}
		tr.pause(one)
		c.meanwhile(tr)
		if tr.heal(); tr.err != nil || (tr.woke != 0) != c.lasts {
			t.Errorf("%s: the pause has lasted until %v (%v)", name, tr.woke, tr.err)
		}
	}
}
