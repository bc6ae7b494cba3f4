package sim

import (
	"slices"
	"testing"
	"time"

	"github.com/ferrybook/mayfly/internal/proto/mail"
)

// This is seed 612001367. A successor is started twice, just after the store was slow for a
// moment. One twin has been handed the first node when the predecessor dies. Nobody runs the
// second node, which its route needs.
func TestTwinsDoNotWaitForANodeThatNobodyRuns(t *testing.T) {
	fleet{routes: 2, nodesPerWorker: 2, lifetime: 10 * time.Minute, seeds: 5}.serve(t, func(s *service) {
		first := s.r
		s.r = s.routes[1]
		_, followers := s.roles()
		s.stopShards(followers[1:3]...)
		s.call(hold, recovery)

		old := s.workerOf(followers[0])
		old.pause(false)
		orders := old.Orders
		orders.Invocation, orders.Handover, orders.StoreLatency = "twins", true, 800*ms
		orders.Assignments = slices.Clone(orders.Assignments)
		for i := range orders.Assignments {
			orders.Assignments[i].Incarnation++
		}
		twin := s.startWorker(old.launcher, orders)
		s.runFor(10*ms, nil)
		twin.receive(letter{old.process, old.Slot.Address(), mail.Encode(&mail.HandoverDone{Group: first.ID})})
		s.startWorker(old.launcher, orders)
		s.runFor(200*ms, nil)
		old.kill()

		t.Logf("the write waited %v", s.call(hold, recovery).Round(ms))
	})
}
