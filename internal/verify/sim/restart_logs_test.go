package sim

import (
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/ferrybook/mayfly/internal/node/record"
)

// Bug A402. The bookings take a twelfth of the link. But no route writes until five new workers have read its log.
func TestACrewWithLongLogsRestartsInTimeOnAThinLink(t *testing.T) {
	t.Parallel()
	var err error
	fleet{routes: 96, nodesPerWorker: 96, lifetime: time.Hour, seeds: 1, machines: lone, bandwidth: 1e6}.serve(t, func(s *service) {
		long := hold
		long.Details = strings.Repeat("x", 1000)
		write := func(gap time.Duration) (ops []*operation) {
			for _, r := range s.routes {
				ops = append(ops, r.operation("s1", long))
				s.begin(ops[len(ops)-1], s.gateways[0], func() {})
				s.runFor(gap, nil)
			}
			return ops
		}
		for range 45 {
			write(12 * ms)
		}
		restartAll(s.world)
		began, ops := s.now, write(0)
		s.runFor(2*recovery, func() bool { return !slices.ContainsFunc(ops, func(op *operation) bool { return !op.answered }) })
		if wait := s.now - began; wait > recovery {
			err = fmt.Errorf("a write waited %v", wait.Round(ms))
		}

		s.plan.bandwidth = record.DefaultBandwidth
		for _, k := range s.workers {
			k.network.rate = record.DefaultBandwidth
		}
		s.await(patience, ops)
	})
	if err != nil {
		t.Fatal(err)
	}
}
