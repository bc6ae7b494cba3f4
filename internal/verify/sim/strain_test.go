package sim

import (
	"fmt"
	"runtime"
	"slices"
	"testing"
	"time"

	"github.com/ferrybook/mayfly/internal/base/delay"
	"github.com/ferrybook/mayfly/internal/verify/knownissue"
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

// serveBesideACatalog plays a story of three routes and a real catalog, until a seed fails.
func serveBesideACatalog(seeds uint64, story func(w *world)) error {
	for seed := range seeds {
		w := newWorld(newDice(seed), plan{
			sizes: []int{5, 5, 5}, nodesPerWorker: 1, keepers: 1, scale: 1, retention: time.Hour, wary: true, catalog: true,
			lifetime: time.Hour, coldStart: 200 * ms, storeDelay: delay.Latency{P50: 10 * ms, P99: 80 * ms}, mailDelay: ms,
		}, options())
		w.startKeeper(0, w.newHost("keeper1"))
		w.useCatalog()
		w.recoverCatalog()
		w.demandService(true)
		w.runFor(recovery, nil)
		story(w)
		if f := w.result.Failure; f != nil {
			return fmt.Errorf("seed %d: %s", seed, verdict(f))
		}
	}
	return nil
}

// Bug ZL1. Two shards die, and then every worker but theirs, with its place. Those that are left may be the last to know of a write.
func TestTheCatalogHasAPlaceThoughEveryWorkerRemembers(t *testing.T) {
	t.Parallel()
	play := func(die, ownLaunchers bool) error {
		return serveBesideACatalog(3, func(w *world) {
			w.ownLaunchers = ownLaunchers
			kept := w.shards[:2]
			for _, s := range kept {
				if die {
					s.down = forever
				}
			}
			w.runFor(recovery, nil)
			for _, k := range slices.Clone(w.workers) {
				isKept := func(r *route) bool {
					return r.Crew == k.Slot.Crew && slices.Contains(kept, r.member(k.Slot.Node).shard)
				}
				if !slices.ContainsFunc(w.routes, isKept) {
					k.kill()
				}
			}
			w.mostWorkers = len(w.workers)
			w.demandService(false)
		})
	}
	if err := play(false, false); err != nil {
		t.Errorf("where the shards live: %v", err)
	}
	if err := play(true, true); err != nil {
		t.Errorf("on Mayfly's own launchers: %v", err)
	}
	knownissue.Expect(t, "ZL1", "the catalog has no answer", play(true, false))
}

// Bug A131. No worker is cut off. But a route rejoins only once the catalog has, and each takes its time.
func TestARouteRejoinsAfterTheCatalogInTimeOnASlowNetwork(t *testing.T) {
	t.Parallel()
	err := serveBesideACatalog(200, func(w *world) {
		w.slowDown(lagging, w.hosts...)
		w.runFor(recovery, nil)
		for _, s := range w.shards[1:] {
			w.reboot(s)
		}
		w.probe()
	})
	knownissue.Expect(t, "A131", "has no answer after 5s", err)
}
