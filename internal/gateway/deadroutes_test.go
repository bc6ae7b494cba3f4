package gateway

import (
	"testing"
	"time"
)

// With three of eight shards down, 18% of the routes have no quorum. This is one of four
// gateways at the peak, and the last route has a sale.
func TestManyDeadRoutesCostTheOthersNothing(t *testing.T) {
	if testing.Short() {
		t.Skip("it is slow")
	}
	t.Parallel()
	const rate, dead = 20_000, 357
	w := peak(1)
	w.arrivals(rate, 2*time.Millisecond, func() {}) // so that its last calls are on their way
	alive := w.work
	w.work = func(r *route) (end, lag time.Duration) {
		if r.ID <= dead {
			return never, 0
		}
		return alive(r)
	}
	w.arrivals(rate, 30*time.Second, func() {
		i := w.dice.IntN(len(w.routes))
		if w.dice.Float64() < 0.1 {
			i = len(w.routes) - 1
		}
		w.try(i, i >= dead)
	})
	w.demandNone(t)
}
