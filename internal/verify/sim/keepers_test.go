package sim

import (
	"slices"
	"testing"
	"time"

	"github.com/ferrybook/mayfly/internal/base/delay"
)

// Two keepers of three are healthy and connected, and so is a majority of the route. The
// third, which has the route's bucket, still has its mail but has lost some other links.
func TestAKeeperWithDeadLinksHoldsUpNoRoute(t *testing.T) {
	for name, strike := range map[string]func(s *service, keeper *process){
		"to the launchers, and the workers die": func(s *service, keeper *process) {
			for _, l := range s.launchers {
				s.cuts = append(s.cuts, &cut{keeper.host.place, l.host.place})
			}
			s.runFor(2*time.Minute, nil) // two lives of a worker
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
				w := newWorld(newDice(seed), plan{
					sizes: []int{5}, nodesPerWorker: 1, keepers: 3, scale: 1, retention: time.Hour, lifetime: time.Minute,
					coldStart: 200 * ms, storeDelay: delay.Latency{P50: 10 * ms, P99: 80 * ms}, mailDelay: ms,
				}, options())
				for i := range w.keepers {
					w.startKeeper(i, w.newHost("keeper%d", i+1))
				}
				s := &service{w, t, w.routes[0]}
				s.r.opened++
				s.call(open, 2*recovery)
				w.runFor(2*time.Second, nil)

				strike(s, w.listeners[s.r.Crew.Keeper().Name][0])
				if wait := s.keepCalling(hold, 30*time.Second, 2*recovery); wait > recovery {
					t.Errorf("seed %d: a write waited %v", seed, wait.Round(ms))
				}
				if f := w.finish().Failure; f != nil {
					t.Fatalf("seed %d: %s", seed, verdict(f))
				}
			}
		})
	}
}
