package sim

import (
	"slices"
	"testing"
	"time"

	"github.com/ferrybook/mayfly/internal/base/delay"
)

// Every shard restarts and is up. One worker hears its keeper and none of its peers. A rejoin
// then needs that worker to store a term, and asks for it only by mail.
func TestADeafWorkerHoldsUpNoRejoin(t *testing.T) {
	for seed := range uint64(200) {
		w := newWorld(newDice(seed), plan{
			sizes: []int{3 + 2*int(seed%2)}, nodesPerWorker: 1, keepers: 1, scale: 1, retention: time.Hour, lifetime: 10 * time.Minute,
			coldStart: 200 * ms, storeDelay: delay.Latency{P50: 10 * ms, P99: 80 * ms}, mailDelay: ms,
		}, options())
		w.startKeeper(0, w.newHost("keeper1"))
		s := &service{w, t, w.routes[0]}
		s.r.opened++
		s.call(open, 2*recovery)
		w.runFor(2*time.Second+w.upto(time.Second), nil)

		deaf := s.machineOf(pick(w.dice, s.r.members...))
		for _, l := range w.launchers {
			if l.host != deaf {
				w.mailCuts = append(w.mailCuts, &cut{l.host.place, deaf.place})
			}
		}
		for _, sh := range w.shards {
			w.reboot(sh)
		}
		if wait := s.call(hold, time.Minute); wait > recovery {
			t.Errorf("seed %d, %d nodes: a write waited %v", seed, s.r.Size(), wait.Round(ms))
		}
		if f := w.finish().Failure; f != nil && f.Check != Liveness {
			t.Fatalf("seed %d: %s", seed, verdict(f))
		}
	}
}

// The leader of three reaches no peer, and hears just one. The other's shard restarts. Its rejoin
// needs the leader to store a term, and the peer that is heard keeps the leader from resigning.
// In odd seeds no call reaches the leader either.
func TestALeaderThatHearsOnePeerHoldsUpNoRejoin(t *testing.T) {
	for seed := range uint64(100) {
		w := newWorld(newDice(seed), plan{
			sizes: []int{3}, nodesPerWorker: 1, keepers: 1, scale: 1, retention: time.Hour, lifetime: 10 * time.Minute,
			coldStart: 200 * ms, storeDelay: delay.Latency{P50: 10 * ms, P99: 80 * ms}, mailDelay: ms,
		}, options())
		w.startKeeper(0, w.newHost("keeper1"))
		s := &service{w, t, w.routes[0]}
		s.r.opened++
		s.call(open, 2*recovery)
		w.runFor(2*time.Second+w.upto(time.Second), nil)

		leader, suspect := s.r.leader.host, s.r.member(s.r.leader.Slot.Node%3+1)
		w.mailCuts = append(w.mailCuts, &cut{s.machineOf(suspect).place, leader.place})
		for _, l := range w.launchers {
			if l.host != leader {
				w.mailCuts = append(w.mailCuts, &cut{leader.place, l.host.place})
			}
		}
		for _, g := range w.gateways[:seed%2*2] {
			w.mailCuts = append(w.mailCuts, &cut{g.host.place, leader.place})
		}
		w.reboot(suspect.shard)
		if wait := s.call(hold, time.Minute); wait > recovery {
			t.Errorf("seed %d: a write waited %v", seed, wait.Round(ms))
		}
		if f := w.finish().Failure; f != nil && f.Check != Liveness {
			t.Fatalf("seed %d: %s", seed, verdict(f))
		}
	}
}

// A worker's machine keeps only its keeper and its own shard, and two other shards restart. The
// rejoins need its node, so it must be moved. There is no time for it to be slow to find that
// its peers' shards are out of reach, nor for its successor to wait for a handover.
func TestAWorkerThatHasLostItsPeersHoldsUpNoRejoin(t *testing.T) {
	for name, victim := range map[string]int{"the leader": 0, "a follower": 1} {
		t.Run(name, func(t *testing.T) {
			serve(t, 10*time.Minute, func(s *service) {
				leader, others := s.roles()
				others = append([]*member{leader}, others...)
				lost := others[victim]
				others = slices.Delete(others, victim, victim+1)
				deaf := s.machineOf(lost)
				for _, l := range s.launchers {
					if l.host != deaf {
						s.mailCuts = append(s.mailCuts, &cut{l.host.place, deaf.place}, &cut{deaf.place, l.host.place})
					}
				}
				s.unlink(lost, others...)
				s.reboot(others[2].shard)
				s.reboot(others[3].shard)
				s.call(hold, recovery)
			})
		})
	}
}

// Bug K5. Machines go deaf with two shards and three workers, one of which the route now needs. What they send gets
// out for a while yet, as it does over TCP. About one seed in a hundred was late.
func TestARouteOutlastsDeafMachinesAndAStorm(t *testing.T) {
	t.Parallel()
	fleet{routes: 1, nodesPerWorker: 1, lifetime: 10 * time.Minute, seeds: scaled(deafSeeds)}.serve(t, func(s *service) {
		s.keepCalling(hold, recovery, time.Second+s.upto(time.Second))
		leader, others := s.roles()
		s.Shuffle(len(others), func(i, j int) { others[i], others[j] = others[j], others[i] })
		deaf := leader.shard.host.place | others[2].shard.host.place
		for _, m := range []*member{leader, others[0], others[1]} {
			deaf |= s.machineOf(m).place
		}
		s.cuts = append(s.cuts, &cut{^deaf, deaf})
		s.after(2200*ms, func() { s.cuts = append(s.cuts, &cut{deaf, ^deaf}) })
		s.after(900*ms, func() {
			for _, k := range slices.Clone(s.workers) {
				if slices.Contains(others[1:3], s.r.member(k.Slot.Node)) {
					k.kill()
				}
			}
		})
		if wait := s.call(hold, 2*recovery); wait > recovery {
			s.fail(Liveness, "the write was late: %v", wait)
		} else if wait <= 2200*ms {
			s.runFor(2201*ms-wait, nil) // or the second cut would come after the healing, and stay
		}
	})
}
