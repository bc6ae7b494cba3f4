package sim

import (
	"testing"
	"time"

	"github.com/ferrybook/mayfly/internal/base/delay"
	"github.com/ferrybook/mayfly/internal/verify/knownissue"
)

// Bug K6. The load needs under 400 requests a second. But once the table was behind,
// the leaders' repeated reads of the terms, and the probes of workers and keepers, kept it so.
func TestRoutesComeBackInTimeWhenATableIsQuickAgain(t *testing.T) {
	for _, lifetime := range []time.Duration{40 * time.Second, time.Hour} {
		t.Run(lifetime.String(), func(t *testing.T) {
			if longest := silenceAfterASlowTable(t, 600, lifetime); longest > recovery {
				t.Errorf("a route was silent for %v", longest.Round(ms))
			}
		})
	}
}

// Bug K6. The table has little to spare for the calls whose callers have gone.
func TestRoutesComeBackInTimeWhenAFullTableIsQuickAgain(t *testing.T) {
	if longest := silenceAfterASlowTable(t, 400, 40*time.Second); longest > recovery {
		t.Errorf("a route was silent for %v", longest.Round(ms))
	}
}

// silenceAfterASlowTable has a table of so many requests a second serve a quarter of them for a while.
// It returns the longest silence of a route after that.
func silenceAfterASlowTable(t *testing.T, requests int, lifetime time.Duration) (longest time.Duration) {
	fleet{routes: 4, nodesPerWorker: 1, lifetime: lifetime, seeds: 2}.serve(t, func(service *service) {
		s := &shop{service: service, rate: 15, answered: map[*route]time.Duration{}}
		s.plan.storeDelay, s.table = delay.Latency{P50: 5 * ms, P99: 20 * ms}, new(table)
		watch := func(requests int, length time.Duration) (longest time.Duration) {
			s.table.perRequest = time.Second / time.Duration(requests)
			for began := s.now; s.now < began+length && s.result.Failure == nil; {
				_, silence := s.second()
				longest = max(longest, min(silence, s.now-began))
				t.Logf("the table is %v behind", s.table.behind().Round(ms))
			}
			return longest
		}
		s.sell(0)
		if silence := watch(requests, 9*time.Second); silence > 2*time.Second {
			t.Errorf("the table is too small for the load: a route was silent for %v", silence.Round(ms))
		}
		watch(requests/4, 12*time.Second)
		longest = max(longest, watch(requests, 30*time.Second))
		s.rate, s.table = 0, nil
		s.runFor(recovery, nil)
	})
	return longest
}

// What is left of bug K6. The table carries the load, but has hardly any room for the successors of workers that end.
func TestRoutesComeBackInTimeWhenATableWithNoRoomIsQuickAgain(t *testing.T) {
	err := fleet{routes: 4, nodesPerWorker: 1, lifetime: 40 * time.Second, seeds: 4}.play(t, func(service *service) {
		s := &shop{service: service, rate: 15, answered: map[*route]time.Duration{}}
		s.plan.storeDelay, s.table = delay.Latency{P50: 5 * ms, P99: 20 * ms}, new(table)
		watch := func(when string, requests int, length, limit time.Duration) {
			s.table.perRequest = time.Second / time.Duration(requests)
			for began := s.now; s.now < began+length && s.result.Failure == nil; {
				if _, silence := s.second(); min(silence, s.now-began) > limit {
					s.fail(Liveness, "a route is silent for over %v %s", limit, when)
				}
			}
		}
		s.sell(0)
		watch("before the fault", 320, 6*time.Second, recovery)
		watch("during the fault", 20, 12*time.Second, forever)
		watch("after the fault", 320, 12*time.Second, recovery)
		s.rate, s.table = 0, nil
		s.runFor(recovery, nil)
	})
	knownissue.Expect(t, "K6", "after the fault", err)
}
