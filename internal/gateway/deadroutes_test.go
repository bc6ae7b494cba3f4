package gateway

import (
	"container/heap"
	"math"
	"testing"
	"time"

	"github.com/ferrybook/mayfly/internal/courier"
)

// With three of eight shards down, 18% of the routes have no quorum. This is one of four
// gateways at the peak, and the last route has a sale.
func TestManyDeadRoutesCostTheOthersNothing(t *testing.T) {
	if testing.Short() {
		t.Skip("it is slow")
	}
	t.Parallel()
	const rate, dead = 20_000, 357
	epoch := time.Unix(0, 0)
	w := peak(1)
	for until := w.now + 30*time.Second; w.now < until; {
		next := w.now + time.Duration(w.dice.ExpFloat64()*float64(time.Second)/rate)
		for len(w.events) > 0 && w.events[0].at <= next {
			e := heap.Pop(&w.events).(event)
			w.now = e.at
			e.f()
		}
		w.now = next
		i := w.dice.IntN(len(w.routes))
		if w.dice.Float64() < 0.1 {
			i = len(w.routes) - 1
		}
		c := &call{to: w.routes[i], start: epoch.Add(w.now)}
		err := w.screen(c.to)
		if err == nil {
			err = w.enter(c)
		}
		end := w.now + time.Duration(float64(w.store())*math.Exp(0.3*w.dice.NormFloat64()))
		switch {
		case i < dead && err == nil:
			heap.Push(&w.events, event{w.now + courier.Deadline, func() { w.leave(c) }})
		case i < dead:
		case err == nil:
			w.offered++
			heap.Push(&w.events, event{end, func() { w.leave(c); w.observe(c, epoch.Add(end)) }})
		default:
			w.offered++
			if w.refused++; w.refused == 1 {
				w.first = w.now
			}
			w.last = w.now
		}
	}
	w.demandNone(t)
}
