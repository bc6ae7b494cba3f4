package gateway

import (
	"testing"
	"time"

	"github.com/ferrybook/mayfly/internal/base/auth"
)

func TestOnlyABatchBesideCustomersWaits(t *testing.T) {
	g := New(Bookings, Backend{}, auth.Security{}, Limits{})
	read, hold, hot, other := g.endpoints[0], g.endpoints[1], new(route), new(route)
	for _, tc := range []struct {
		name      string
		customers int64
		own       int64 // calls in flight on the route
		request   func(i int) (*Endpoint, *route)
		want      time.Duration
	}{
		{"a batch", 100, 100, func(int) (*Endpoint, *route) { return hold, hot }, (2000 - freeRun) * runPause},
		{"a batch alone", 0, 100, func(int) (*Endpoint, *route) { return hold, hot }, 0},
		{"a batch that the route keeps up with", 100, 10, func(int) (*Endpoint, *route) { return hold, hot }, 0},
		{"reads", 100, 100, func(int) (*Endpoint, *route) { return read, hot }, 0},
		{"a sale through a proxy", 100, 100, func(i int) (*Endpoint, *route) { return hold, []*route{other, hot}[min(i%50, 1)] }, 0},
	} {
		g.calls.inside.Store(tc.customers + tc.own)
		hot.calls.inside.Store(tc.own)
		r, waited := run{}, time.Duration(0)
		for i := range 2000 {
			var c call
			c.endpoint, c.to = tc.request(i)
			waited += r.wait(g, &c)
		}
		if waited != tc.want {
			t.Errorf("%s waits for %v, want %v", tc.name, waited, tc.want)
		}
	}
}
