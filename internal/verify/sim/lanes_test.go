package sim

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/ferrybook/mayfly/ferrybook/ledger"
	"github.com/ferrybook/mayfly/internal/base/delay"
	"github.com/ferrybook/mayfly/mailbox"
)

// serveRoutes is serve for routes of any size. The faults stay to the end.
func serveRoutes(t *testing.T, keepers int, sizes []int, test func(*service)) {
	t.Helper()
	serveRoutesOn(t, max(scaled(serviceSeeds), 3), keepers, sizes, test)
}

func serveRoutesOn(t *testing.T, seeds uint64, keepers int, sizes []int, test func(*service)) {
	t.Helper()
	for seed := range seeds {
		w := newWorld(newDice(seed), plan{
			sizes: sizes, nodesPerWorker: 1, keepers: keepers, scale: 1, retention: time.Hour, lifetime: 10 * time.Minute,
			coldStart: 200 * ms, storeDelay: delay.Latency{P50: 10 * ms, P99: 80 * ms}, mailDelay: ms,
		}, options())
		for i := range keepers {
			w.startKeeper(i, w.newHost("keeper%d", i+1))
		}
		s := &service{w, t, w.routes[0]}
		s.r.opened++
		s.call(open, 2*recovery)
		w.runFor(4*time.Second+w.upto(time.Second), nil)
		test(s)
		if f := w.finish().Failure; f != nil {
			t.Fatalf("seed %d: %s", seed, verdict(f))
		}
	}
}

// Dead shards leave a bare majority. The leader and one of the others each reach the keeper and the gateways.
func TestTwoWorkersWithNoMailboxServerInCommon(t *testing.T) {
	for _, size := range []int{3, 5} {
		t.Run(fmt.Sprint(size, " nodes"), func(t *testing.T) {
			t.Parallel()
			serveRoutes(t, 1, []int{size}, func(s *service) {
				leader, followers := s.roles()
				s.stopShards(followers[:size/2]...)
				a, b := s.machineOf(leader).place, s.machineOf(followers[size/2]).place
				s.mailCuts = append(s.mailCuts, &cut{a, b}, &cut{b, a})
				s.keepCalling(hold, recovery, 2*recovery)
			})
		})
	}
}

// For a gateway, see natsbox.TestWhoeverHasLostAWholeHandIsStillHeard.
func TestARouteOutlastsAMachineThatIsDeafOnItsLane(t *testing.T) {
	for name, machine := range map[string]func(*service) *host{
		"its leader's": func(s *service) *host { return s.r.leader.host },
		"its keeper's": func(s *service) *host { return s.listeners[s.r.Crew.Keeper().Name][0].host },
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			serveRoutes(t, 3, []int{5, 5}, func(s *service) {
				machine(s).lostLanes = []mailbox.Lane{s.r.Crew.Lane()}
				s.keepCalling(hold, recovery, 3*recovery)
			})
		})
	}
}

// Bug K13. It is the same, but the links drop their packets in silence, so each of the two workers is
// without mail for the second that it takes to give up a server.
func TestTwoWorkersThatLoseTheirCommonServerInSilence(t *testing.T) {
	t.Parallel()
	const seeds = 20 // under the race detector too, since few of them are late
	var late error
	for start := time.Duration(0); start < 2*time.Second && late == nil; start += 17 * ms {
		serveRoutesOn(t, seeds, 1, []int{3}, func(s *service) {
			s.runFor(start, nil)
			leader, followers := s.roles()
			s.stopShards(followers[0])
			a, b := s.machineOf(leader).place, s.machineOf(followers[1]).place
			s.mailCuts = []*cut{{^a, a}, {a, ^a}, {^b, b}, {b, ^b}}
			s.after(time.Second, func() { s.mailCuts = []*cut{{a, b}, {b, a}} })
			if wait := s.call(hold, 2*recovery); wait > recovery {
				late = fmt.Errorf("the write was late: %v", wait)
			}
		})
	}
	if late != nil {
		t.Error(late)
	}
}

// One worker has the right program, and lacks the last entries. Only a leader can give it those, and
// each that might lead finds at once that its replay differs. They all get a turn before that worker.
func TestTheOnlyRightProgramGetsTheLogThatItNeedsToLead(t *testing.T) {
	serveRoutes(t, 1, []int{5}, func(s *service) {
		_, followers := s.roles()
		right := s.workerOf(followers[0])
		s.mailCuts = []*cut{{^right.host.place, right.host.place}}
		for range 3 {
			s.call(hold, recovery)
		}
		s.program = programOf(sternFirst{name: ledger.Name, from: 1, newest: 1})
		for _, k := range slices.Clone(s.workers) {
			if k != right {
				k.kill()
			}
		}
		s.mailCuts = nil
		s.call(hold, 2*recovery)
	})
}
