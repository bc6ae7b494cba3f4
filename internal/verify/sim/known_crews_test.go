package sim

import (
	"errors"
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/ferrybook/mayfly/internal/health"
	"github.com/ferrybook/mayfly/internal/node/record"
	"github.com/ferrybook/mayfly/internal/verify/knownissue"
)

// The stories in this file show open bugs of large crews.

// successor waits for the next worker of k's slot.
func (s *service) successor(k *instance) *instance {
	s.t.Helper()
	next := func(other *instance) bool { return other != k && other.Slot == k.Slot }
	if !s.runFor(s.plan.lifetime, func() bool { return slices.ContainsFunc(s.workers, next) }) {
		s.t.Fatalf("%v has no successor", k)
	}
	return s.workers[slices.IndexFunc(s.workers, next)]
}

// Bug BA1. A command takes 100 ms, and each route has three callers. The workers have been replaced in turn, so some lead more
// than their share. How long a route then stops goes by who wins the elections, so the story is told until one is late.
func TestAShardsRestartStopsNoRouteOfABusySlowMachine(t *testing.T) {
	t.Parallel()
	const cost, callers = 100 * ms, 3
	var err error
	fleet{routes: 20, nodesPerWorker: 20, lifetime: time.Hour, seeds: 12}.serve(t, func(s *service) {
		if err != nil {
			return
		}
		for _, node := range s.r.members {
			old, m := s.workerOf(node), &costly{cost: cost}
			s.program = programOf(m)
			old.kill()
			m.worker = s.successor(old)
			s.runFor(recovery, nil)
		}
		answered, over := map[*route]time.Duration{}, false
		var sell func(*route)
		sell = func(r *route) {
			if answered[r] = s.now; !over {
				s.begin(r.operation("s1", hold), s.gateways[0], func() { sell(r) })
			}
		}
		for range callers {
			for _, r := range s.routes {
				sell(r)
			}
		}
		silent := func(r *route) bool { return s.now-answered[r] > recovery }
		stops := func() bool { return s.runFor(2*recovery, func() bool { return slices.ContainsFunc(s.routes, silent) }) }
		if !stops() { // or the restart would not be to blame
			if s.reboot(s.shards[0]); stops() {
				err = errors.New("a route has no answer for 5s after the restart")
			}
		}
		over = true
		for _, r := range s.routes {
			s.await(patience, r.operations)
			r.writes = nil // the audit need not repeat them
		}
	})
	knownissue.Expect(t, "BA1", "no answer for 5s", err)
}

// Bug K127. One new worker of five has a slow link. The others are a majority, which is enough if only the workers have died.
// But after a power cut every rejoin needs a new term in that worker's record, and it stores none before it has read the log.
func TestARestartWaitsForNoSlowWorkersLogs(t *testing.T) {
	t.Parallel()
	story := func(fault func(*world)) (err error) {
		fleet{routes: 96, nodesPerWorker: 96, lifetime: time.Hour, seeds: 1, bandwidth: 1e6}.serve(t, func(s *service) {
			long := hold
			long.Details = strings.Repeat("x", 1000)
			for range 45 {
				for _, r := range s.routes {
					s.begin(r.operation("s1", long), s.gateways[0], func() {})
					s.runFor(12*ms, nil)
				}
			}
			old := s.workerOf(s.r.member(E))
			fault(s.world)
			s.successor(old).network.rate /= 4
			if late := len(s.routes) - s.countServing(); late > len(s.routes)/16 { // that worker may win a few elections
				err = fmt.Errorf("%d routes have no answer after 5s", late)
			}
			s.plan.bandwidth = record.DefaultBandwidth
			for _, k := range s.workers {
				k.network.rate = record.DefaultBandwidth
			}
		})
		return err
	}
	if err := story((*world).killWorkers); err != nil {
		t.Errorf("with no restart of the shards: %v", err)
	}
	knownissue.Expect(t, "K127", "no answer after 5s", story(restartAll))
}

// Bug K129. A keeper starts during a retirement, as when its zone returns, and hears the successor a moment before the predecessor.
// It takes the routes that the predecessor leads for down, and tells the successor not to wait for them.
func TestANewKeeperCutsNoHandoverShort(t *testing.T) {
	t.Parallel()
	story := func(newKeeper bool) (err error) {
		fleet{routes: 100, nodesPerWorker: 100, lifetime: time.Minute, seeds: 2}.serve(t, func(s *service) {
			crew := slices.Clone(s.workers)
			if !s.runFor(s.plan.lifetime, func() bool { return len(s.workers) > len(crew) }) {
				t.Fatal("no worker is retired")
			}
			next := s.workers[len(crew)]
			old := crew[slices.IndexFunc(crew, func(k *instance) bool { return k.Slot == next.Slot })]
			s.runFor(health.Doubt+10*ms, nil)
			keeper := s.keepers[0]
			if newKeeper {
				keeper.ended = nil
				keeper.kill()
				s.startKeeper(0, keeper.host)
			}
			s.mailCuts = []*cut{{old.host.place, keeper.host.place}}
			s.after(health.Doubt, func() { s.mailCuts = nil })

			early, unclaimed := 0, slices.Clone(s.routes)
			claimed := func(r *route) bool {
				_, claimed := next.stored[r.member(next.node)]
				if claimed && r.leader == old && !slices.ContainsFunc(r.members, func(m *member) bool { return m.head.Term > r.term }) {
					early++
				}
				return claimed
			}
			s.runFor(recovery, func() bool {
				unclaimed = slices.DeleteFunc(unclaimed, claimed)
				return len(unclaimed) == 0
			})
			if early > 0 {
				err = fmt.Errorf("%d leaders are fenced before they have handed over", early)
			}
		})
		return err
	}
	if err := story(false); err != nil {
		t.Errorf("with the same keeper: %v", err)
	}
	knownissue.Expect(t, "K129", "before they have handed over", story(true))
}
