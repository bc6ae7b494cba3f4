package sim

import (
	"testing"
	"time"

	"github.com/ferrybook/mayfly/internal/proto/group"
)

// moveAll deals every route to some new crews, in one change of the catalog.
func (s *service) moveAll(first group.Crew, crews int) {
	for i, r := range s.routes {
		s.moved(r, first+group.Crew(i%crews), r.Moves+1)
	}
	s.relist()
}

// holdEverywhere makes a hold on every route at once, and demands that all are answered in time.
func (s *service) holdEverywhere(limit time.Duration) {
	var ops []*operation
	for _, r := range s.routes {
		ops = append(ops, r.operation("s1", hold))
		s.begin(ops[len(ops)-1], s.gateways[0], func() {})
	}
	s.await(limit, ops)
}

// Two machines start with different packings. The second's workers make the same bids as the first's, and lose some.
func TestRoutesThatMoveTwiceInARowAreSoonBack(t *testing.T) {
	if testing.Short() {
		t.Skip("it is slow")
	}
	for _, gap := range []time.Duration{150 * ms, 600 * ms, time.Second} {
		t.Run(gap.String(), func(t *testing.T) {
			t.Parallel()
			fleet{routes: 100, nodesPerWorker: 100, lifetime: time.Hour, seeds: 2, moves: true}.serve(t, func(s *service) {
				s.moveAll(10, 6)
				s.runFor(gap, nil)
				s.moveAll(20, 1)
				s.holdEverywhere(recovery)
			})
		})
	}
}

// The catalog has stopped when only a gateway had heard of a change. That one calls crews that have no workers.
// A lone keeper would relay its calls, since it staffs the old crew too.
func TestAGatewayThatAloneHasHeardOfAMoveIsAnswered(t *testing.T) {
	t.Parallel()
	const routes, first = 6, 10
	fleet{routes: routes, nodesPerWorker: routes, lifetime: time.Hour, seeds: 3, moves: true}.serve(t, func(s *service) {
		for i := 1; i < 3; i++ {
			s.keepers = append(s.keepers, nil)
			s.startKeeper(i, s.newHost("keeper%d", i+1))
		}
		s.runFor(5*time.Second, nil)
		s.holdEverywhere(time.Second)
		gateway := s.gateways[0]
		for i, r := range s.routes {
			listed := r.Group
			listed.Crew, listed.Moves = first+group.Crew(i), r.Moves+1
			gateway.post(func() { gateway.groupClient.Move(listed) })
		}
		s.holdEverywhere(recovery)
		s.moveAll(first, routes) // the catalog is back
		for range 5 {
			s.runFor(300*ms, nil)
			s.holdEverywhere(recovery)
		}
	})
}
