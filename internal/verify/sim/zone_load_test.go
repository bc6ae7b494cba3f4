package sim

import (
	"encoding/hex"
	"slices"
	"testing"
	"time"

	"github.com/ferrybook/mayfly/internal/node/record"
)

// Bug A400. Two of a crew's workers are cut off with their shards, so each write waits for the busiest of three
// links. The bookings take a fifth of each. A burst of snapshots then began a backlog, and the keeper moved workers.
func TestABusyCrewOutlastsItsZone(t *testing.T) {
	t.Parallel()
	fleet{routes: 24, nodesPerWorker: 24, lifetime: time.Hour, seeds: 1, moves: true, bandwidth: 1e6}.serve(t, func(s *service) {
		var ops []*operation
		answered := map[*route]time.Duration{}
		// sell returns the longest that a route went without an answer.
		sell := func(length time.Duration) (silence time.Duration) {
			for began := s.now; s.now < began+length && s.result.Failure == nil; s.runFor(5*ms, nil) {
				r, booking, details := s.routes[len(ops)%len(s.routes)], hold, make([]byte, 500)
				for i := range details {
					details[i] = byte(s.IntN(256))
				}
				booking.Details = hex.EncodeToString(details)
				ops = append(ops, r.operation("s1", booking))
				s.begin(ops[len(ops)-1], pick(s.dice, s.gateways...), func() { answered[r] = s.now })
				silence = max(silence, s.now-max(answered[r], began))
			}
			return silence
		}
		sell(recovery)

		var zone places
		for _, m := range s.r.members[3:] {
			zone |= m.shard.host.place | s.machineOf(m).place
		}
		var left []*process
		for _, m := range s.r.members[:3] {
			left = append(left, s.workerOf(m).process)
		}
		s.cuts = append(s.cuts, &cut{zone, ^zone}, &cut{^zone, zone})
		if silence := sell(4 * recovery); silence > recovery {
			t.Errorf("a route was silent for %v", silence.Round(ms))
		}
		if slices.ContainsFunc(left, func(p *process) bool { return p.dead }) {
			t.Error("a worker of the bare majority was replaced")
		}

		s.cuts, s.plan.bandwidth = nil, record.DefaultBandwidth
		for _, k := range s.workers {
			k.network.rate = record.DefaultBandwidth
		}
		s.await(patience, ops)
	})
}
