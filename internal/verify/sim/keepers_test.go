package sim

import (
	"slices"
	"testing"
	"time"

	"github.com/ferrybook/mayfly/internal/base/delay"
	"github.com/ferrybook/mayfly/internal/verify/knownissue"
)

// withThreeKeepers returns a service that calls the last of its routes.
func withThreeKeepers(t *testing.T, seed uint64, sizes ...int) *service {
	w := newWorld(newDice(seed), plan{
		sizes: sizes, nodesPerWorker: 1, keepers: 3, scale: 1, retention: time.Hour, lifetime: time.Minute,
		coldStart: 200 * ms, storeDelay: delay.Latency{P50: 10 * ms, P99: 80 * ms}, mailDelay: ms,
	}, options())
	for i := range w.keepers {
		w.startKeeper(i, w.newHost("keeper%d", i+1))
	}
	s := &service{w, t, w.routes[len(sizes)-1]}
	s.r.opened++
	s.call(open, 2*recovery)
	w.runFor(2*time.Second, nil)
	return s
}

// keeper returns the one that has the route's bucket.
func (s *service) keeper() *process { return s.listeners[s.r.Crew.Keeper().Name][0] }

// moveKeeper has that keeper start again on a given host.
func (s *service) moveKeeper(h *host) *host {
	old := s.keeper()
	old.ended = nil
	old.kill()
	s.startKeeper(slices.Index(s.keepers, old), h)
	s.runFor(recovery, nil)
	return h
}

// Two keepers of three are healthy and connected, and so is a majority of the route. The
// third, which has the route's bucket, has lost some of its links.
func TestAKeeperWithDeadLinksHoldsUpNoRoute(t *testing.T) {
	for name, strike := range map[string]func(s *service, keeper *process){
		"to the launchers, and the workers die": func(s *service, keeper *process) {
			for _, l := range s.launchers {
				s.cuts = append(s.cuts, &cut{keeper.host.place, l.host.place})
			}
			s.runFor(2*time.Minute, nil) // two lives of a worker
		},
		"to the launchers, just as the workers die": func(s *service, keeper *process) {
			for _, l := range s.launchers {
				s.launchCuts = append(s.launchCuts, &cut{keeper.host.place, l.host.place})
			}
			s.killWorkers()
		},
		"from the mailbox servers, so that it is heard and hears nothing": func(s *service, keeper *process) {
			s.mailCuts = append(s.mailCuts, &cut{^places(0), keeper.host.place})
			s.killWorkers()
		},
		"to one shard, after a power cut": func(s *service, keeper *process) {
			s.cutBothWays(keeper.host, s.shards[0].host)
			for _, p := range slices.Clone(s.processes) {
				p.kill()
			}
			for _, sh := range s.shards {
				s.reboot(sh)
			}
		},
		"to a shard that its worker has lost too, while two others are dead": func(s *service, keeper *process) {
			_, followers := s.roles()
			s.stopShards(followers[:2]...)
			s.unlink(followers[2], followers[2])
			s.cutBothWays(keeper.host, followers[2].shard.host)
		},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			for seed := range uint64(10) {
				s := withThreeKeepers(t, seed, 5)
				strike(s, s.keeper())
				if wait := s.keepCalling(hold, 30*time.Second, 2*recovery); wait > recovery {
					t.Errorf("seed %d: a write waited %v", seed, wait.Round(ms))
				}
				if f := s.finish().Failure; f != nil {
					t.Fatalf("seed %d: %s", seed, verdict(f))
				}
			}
		})
	}
}

// The keeper's host has a mailbox server, and is cut off from the other servers and their clients.
// To that keeper every worker seems dead, and it reaches the launchers and the shards.
func TestAKeeperThatHearsOnlyItselfStopsEvicting(t *testing.T) {
	for seed := range uint64(10) {
		s := withThreeKeepers(t, seed, 5)
		h := s.keeper().host
		if seed%2 == 1 { // it has a launcher too, whose workers it hears
			h = s.moveKeeper(s.launchers[9].host)
		}
		s.mailCuts = append(s.mailCuts, &cut{h.place, ^h.place}, &cut{^h.place, h.place})
		s.keepCalling(hold, recovery, recovery)
		elections := s.elections()
		s.keepCalling(hold, recovery, 4*recovery)
		if more := s.elections() - elections; more > 1 {
			t.Errorf("seed %d: there were %d more elections", seed, more)
		}
		if f := s.finish().Failure; f != nil {
			t.Fatalf("seed %d: %s", seed, verdict(f))
		}
	}
}

// The only keeper shares a machine with one launcher of two, and the other machine loses its mail.
// The keeper then hears only its own host, but that is where the workers belong.
func TestTheOnlyKeeperOfTwoMachinesUsesItsOwn(t *testing.T) {
	for seed := range uint64(10) {
		w := newWorld(newDice(seed), plan{
			sizes: []int{5}, nodesPerWorker: 1, keepers: 1, scale: 1, retention: time.Hour, lifetime: 30 * time.Second,
			coldStart: 200 * ms, storeDelay: delay.Latency{P50: 10 * ms, P99: 80 * ms}, mailDelay: ms,
		}, options())
		w.launchers = w.launchers[:2]
		w.startKeeper(0, w.launchers[0].host)
		s := &service{w, t, w.routes[0]}
		s.r.opened++
		s.call(open, 2*recovery)
		other := w.launchers[1].host
		w.mailCuts = append(w.mailCuts, &cut{other.place, ^other.place}, &cut{^other.place, other.place})
		w.runFor(2*w.plan.lifetime, nil)
		s.call(hold, recovery)
		if f := w.finish().Failure; f != nil {
			t.Errorf("seed %d: %s", seed, verdict(f))
		}
	}
}

// onTwoMachines returns a route whose launchers and keepers share two machines.
func onTwoMachines(t *testing.T, seed uint64) *service {
	w := newWorld(newDice(seed), plan{
		sizes: []int{5}, nodesPerWorker: 1, keepers: 2, scale: 1, retention: time.Hour, lifetime: 30 * time.Second,
		coldStart: 200 * ms, storeDelay: delay.Latency{P50: 10 * ms, P99: 80 * ms}, mailDelay: ms,
	}, options())
	w.launchers = w.launchers[:2]
	for i, l := range w.launchers {
		w.startKeeper(i, l.host)
	}
	s := &service{w, t, w.routes[0]}
	s.r.opened++
	s.call(open, 2*recovery)
	w.runFor(3*time.Second, nil)
	return s
}

// Bug L22. The keeper that is left has heard another, so it cannot rule out that it is the one cut off.
func TestTheLastKeeperOfTwoMachinesUsesItsOwn(t *testing.T) {
	for seed := range uint64(10) {
		s := onTwoMachines(t, seed)
		other := s.launchers[seed%2].host
		s.mailCuts = []*cut{{other.place, ^places(0)}, {^places(0), other.place}}
		s.runFor(2*s.plan.lifetime, nil)
		s.call(hold, recovery)
		s.mailCuts = nil
		s.call(hold, recovery)
		if f := s.finish().Failure; f != nil {
			t.Fatalf("seed %d: %s", seed, verdict(f))
		}
	}
}

// Bug L9 on two machines. Each has a mailbox server, so each keeper hears its own workers and no others.
func TestTheKeepersOfTwoMachinesDoNotEvictEachOthersWorkersForEver(t *testing.T) {
	for seed := range uint64(10) {
		s := onTwoMachines(t, seed)
		h := s.launchers[1].host
		s.mailCuts = []*cut{{h.place, ^h.place}, {^h.place, h.place}}
		s.runFor(2*recovery, nil)
		before := s.elections()
		s.runFor(4*s.plan.lifetime, nil)
		if more := s.elections() - before; more > 20 { // eight or so come of the workers' ends
			t.Errorf("seed %d: there were %d more elections", seed, more)
		}
		s.mailCuts = nil
		s.call(hold, recovery)
		if f := s.finish().Failure; f != nil {
			t.Fatalf("seed %d: %s", seed, verdict(f))
		}
	}
}

// A worker has lost its shards and its successor's mail, and the route needs its node. The silence
// counts as a slow store, so the successor is prepared to wait long for the handover.
func TestASuccessorDoesNotWaitForAWorkerThatHasLostItsShard(t *testing.T) {
	for seed := range uint64(5) {
		s := withThreeKeepers(t, seed, 3)
		_, followers := s.roles()
		h := s.machineOf(followers[0])
		s.stopShards(followers[1])
		for _, l := range s.launchers {
			if l.host != h {
				s.mailCuts = append(s.mailCuts, &cut{l.host.place, h.place})
			}
		}
		s.cutBothWays(h, followers[0].shard.host)
		s.keepCalling(hold, recovery, recovery)
		if f := s.finish().Failure; f != nil {
			t.Fatalf("seed %d: %s", seed, verdict(f))
		}
	}
}

// Every shard is up and so are the launchers, but only a keeper starts workers.
func TestARouteOutlivesItsWorkersWithoutAKeeper(t *testing.T) {
	err := fleet{routes: 1, nodesPerWorker: 1, lifetime: time.Minute, seeds: 1}.play(t, func(s *service) {
		h := s.keeper().host
		s.cuts = append(s.cuts, &cut{h.place, ^h.place}, &cut{^h.place, h.place})
		s.runFor(time.Minute, nil)
		s.call(hold, recovery)
	})
	knownissue.Expect(t, "L10", "has no answer after 5s", err)
}
