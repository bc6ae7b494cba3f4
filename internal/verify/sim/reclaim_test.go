package sim

import (
	"testing"

	"github.com/ferrybook/mayfly/internal/health"
)

// The routes are idle, and their nodes' ticks are spread over a quarter of a second.
func TestAWorkersNodesFindARestartTogether(t *testing.T) {
	t.Parallel()
	const routes = 200
	fleet{routes: routes, nodesPerWorker: routes, lifetime: 3600 * health.Tick, seeds: 1}.serve(t, func(s *service) {
		s.runFor(5*health.Tick, nil)
		s.plan.storeDelay.P50, s.plan.storeDelay.P99 = ms, 5*ms
		found := func() int { return s.result.Paths["claim in place"] }
		for _, shard := range s.shards {
			s.reboot(shard)
		}
		s.runFor(recovery, func() bool { return found() > 0 })
		if s.runFor(health.Retry, nil); found() < 5*routes {
			t.Errorf("only %d nodes have claimed again", found())
		}
		s.runFor(recovery, nil)
	})
}
