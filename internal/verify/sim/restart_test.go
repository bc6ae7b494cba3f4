package sim

import (
	"slices"
	"testing"
	"time"

	"github.com/ferrybook/mayfly/ferrybook/ledger"
	"github.com/ferrybook/mayfly/internal/base/delay"
	"github.com/ferrybook/mayfly/internal/proto/state"
)

// restartEverything returns how long after its new keeper started the last route of a cluster with a real
// catalog had written, and how many workers that took. The shards are back so much later than the keeper.
func restartEverything(t *testing.T, seed uint64, shardsAfter time.Duration) (took time.Duration, workers int) {
	return restartBy(t, seed, shardsAfter, delay.Latency{P50: 10 * ms, P99: 80 * ms}, restartAll)
}

// crashEverything is restartAll, after which each disk is known to be whole.
func crashEverything(w *world) {
	w.killWorkers()
	for _, s := range w.shards {
		w.crash(s)
	}
}

func restartBy(t *testing.T, seed uint64, shardsAfter time.Duration, store delay.Latency, restart func(*world)) (took time.Duration, workers int) {
	w := newWorld(newDice(seed), plan{
		sizes: slices.Repeat([]int{5}, 8), nodesPerWorker: 8, keepers: 1, scale: 1, catalog: true, wary: true,
		retention: time.Hour, lifetime: time.Hour, coldStart: 200 * ms, storeDelay: store, mailDelay: ms,
	}, options())
	w.startKeeper(0, w.newHost("keeper1"))
	w.useCatalog()
	w.recoverCatalog()
	everywhere := func(c ledger.Command) {
		var ops []*operation
		for _, r := range w.routes {
			r.opened = 1
			ops = append(ops, r.operation("s1", c))
			w.begin(ops[len(ops)-1], w.gateways[0], func() {})
		}
		w.await(2*recovery, ops)
	}
	everywhere(open)
	w.runFor(10*time.Second, nil)

	old, before := w.keepers[0], w.started
	old.kill()
	restart(w)
	w.runFor(2*time.Second, func() bool { return w.keepers[0] != old })
	began := w.now
	for _, s := range w.shards {
		s.down = began + shardsAfter
	}
	everywhere(hold)
	took, workers = w.now-began, w.started-before

	w.recover()
	w.readBack()
	if f := w.finish().Failure; f != nil {
		t.Fatalf("seed %d: %s", seed, verdict(f))
	}
	return took, workers
}

// The routes' workers start beside the catalog's, and none is started only to lose its bids.
func TestARestartOfEverythingTakesOneRoundOfStarts(t *testing.T) {
	for _, c := range []struct{ shardsAfter, median time.Duration }{{0, 1500 * ms}, {1200 * ms, 2500 * ms}} {
		var times []time.Duration
		for seed := range uint64(9) {
			took, workers := restartEverything(t, seed, c.shardsAfter)
			if times = append(times, took.Round(ms)); workers > 10 {
				t.Errorf("seed %d: %d workers were started for ten slots", seed, workers)
			}
		}
		if slices.Sort(times); times[len(times)/2] > c.median {
			t.Errorf("with the shards %v late, restarts took %v", c.shardsAfter, times)
		}
	}
}

// Bug BJ1. Where each store call is slow, the catalog's own rejoin and election came before those of the routes.
func TestRoutesOnWholeDisksRestartBesideTheCatalog(t *testing.T) {
	var times []time.Duration
	for seed := range uint64(9) {
		took, _ := restartBy(t, seed, 0, delay.Latency{P50: 120 * ms, P99: 250 * ms}, crashEverything)
		times = append(times, took.Round(ms))
	}
	if slices.Sort(times); times[len(times)/2] > 2800*ms {
		t.Errorf("restarts took %v", times)
	}
}

// A tallied ledger counts the commands that it runs.
type tallied struct {
	ledger.Ledger
	runs *int
}

func (m tallied) Apply(tx state.Tx, command []byte) []byte {
	*m.runs++
	return m.Ledger.Apply(tx, command)
}

// Bug BA1. A shard's restart had every leader run its log again, which for a slow machine took seconds.
func TestALeaderThatIsElectedAgainAfterARejoinReplaysNothing(t *testing.T) {
	play(t, func(s *stage) {
		var runs int
		s.program = programOf(tallied{runs: &runs})
		s.replace(s.current[A:]...)
		s.openSailing()
		s.must("a seat is held", s.ask(0, "s1", hold))
		term := s.term(A)
		s.restart(E)
		s.must("E rejoins", func() bool { return s.term(A) > term && s.trusted(E)() })
		runs = 0
		held := s.ask(0, "s1", hold)
		s.campaign(s.current[A], held)
		s.must("another is held", held)
		if runs != 1 {
			t.Errorf("%d commands were run for one hold", runs)
		}
	})
}
