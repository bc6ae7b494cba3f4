package sim

import (
	"testing"
	"time"

	"github.com/ferrybook/mayfly/internal/base/delay"
)

// The 12 connections that a shard's count leaves carry ten such calls a second, for all its groups. An election needs those.
func TestAGroupWithNoLeaderLeavesASlowStoreItsConnections(t *testing.T) {
	serve(t, time.Hour, func(s *service) {
		s.plan.storeDelay = delay.Latency{P50: 1200 * ms, P99: 1220 * ms}
		s.keepCalling(hold, 2*recovery, 2*recovery)
		s.keepers[0].pause(false)
		s.mailCuts = append(s.mailCuts, &cut{^places(0), ^places(0)})
		s.runFor(2*recovery, nil)

		const seconds = 30
		before := s.shards[0].calls
		s.runFor(seconds*time.Second, nil)
		if n := s.shards[0].calls - before; n > 3*seconds {
			t.Errorf("one shard had %d calls in %d s", n, seconds)
		}
	})
}

func TestASlowDatabaseStillElects(t *testing.T) {
	if err := electOnAPool(t, 1400*ms); err != nil {
		t.Error(err)
	}
}

func TestADatabaseAtTheEdgeOfTheTimeoutStillElects(t *testing.T) {
	if err := electOnAPool(t, 1470*ms); err != nil {
		t.Error(err)
	}
}

func electOnAPool(t *testing.T, call time.Duration) error {
	return fleet{routes: 3, nodesPerWorker: 1, lifetime: time.Hour, seeds: 5}.play(t, func(s *service) {
		s.plan.storeDelay = delay.Latency{P50: call, P99: call + 20*ms}
		for _, sh := range s.shards {
			sh.pool = make([]time.Duration, 12)
		}
		s.r.leader.kill()
		s.call(hold, 15*call) // ten for a leader, and five for the write
		for _, sh := range s.shards {
			sh.pool = nil
		}
	})
}
