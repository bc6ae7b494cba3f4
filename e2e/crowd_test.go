package e2e

import (
	"context"
	"fmt"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/ferrybook/mayfly/ferrybook/client"
)

const seats = 5000

// A customer has all but lastSeats after 45 s at the soonest. It takes those slowly, so that a long test still sees progress.
const lastSeats = 200

// A crowd keeps holding seats on one sailing, and remembers what it was told.
type crowd struct {
	t       *testing.T
	sailing client.Sailing
	leave   func()

	mu   sync.Mutex
	held map[string]client.Booking // by idempotency key
}

// gather opens a sailing, and sets customers on it.
func gather(t *testing.T, api *client.Client, route string) *crowd {
	t.Helper()
	c := &crowd{t: t, sailing: api.Route(route).Sailing("morning"), held: map[string]client.Booking{}}
	_, err := c.sailing.Open(t.Context(), seats)
	check(t, err)
	ctx, cancel := context.WithCancel(context.Background())
	var customers sync.WaitGroup
	for customer := range 3 {
		customers.Go(func() {
			for n := 0; ctx.Err() == nil && n < seats/3; n++ {
				c.book(fmt.Sprintf("c%d-%d", customer, n))
				time.Sleep(30 * time.Millisecond)
				if n >= seats/3-lastSeats {
					time.Sleep(600 * time.Millisecond)
				}
			}
		})
	}
	c.leave = func() { cancel(); customers.Wait() }
	t.Cleanup(c.leave)
	c.progress()
	return c
}

func (c *crowd) hold(key string) (client.Booking, error) {
	return c.sailing.Hold(c.t.Context(), client.Hold{Count: 1, Customer: key}, client.WithKey(key))
}

// book holds a seat, and looks for it on the map.
func (c *crowd) book(key string) {
	b, err := c.hold(key)
	if err != nil {
		c.t.Errorf("hold %s: %v", key, err)
		return
	}
	c.mu.Lock()
	c.held[key] = b
	c.mu.Unlock()
	if m, err := c.sailing.Seats(c.t.Context()); err != nil || m.Index < b.Index || m.Map[b.Seats[0]-1] != 'H' {
		c.t.Errorf("seat %d was held at index %d, and a later read at %d does not show it (%v)", b.Seats[0], b.Index, m.Index, err)
	}
}

func (c *crowd) count() int {
	c.mu.Lock()
	defer c.mu.Unlock()
	return len(c.held)
}

// progress waits until more seats have been held.
func (c *crowd) progress() {
	c.t.Helper()
	goal := c.count() + 10
	eventually(c.t, "seats are being booked", func() bool { return c.count() >= goal })
}

// audit sends the crowd home, and checks that each hold took effect exactly once
// and that a retry still gets its first answer.
func (c *crowd) audit() {
	c.t.Helper()
	c.progress()
	c.leave()
	want := []byte(strings.Repeat(".", seats))
	var retries sync.WaitGroup
	turns := make(chan struct{}, 32)
	for key, b := range c.held {
		if want[b.Seats[0]-1] == 'H' {
			c.t.Errorf("seat %d was given out twice", b.Seats[0])
		}
		want[b.Seats[0]-1] = 'H'
		turns <- struct{}{}
		retries.Go(func() {
			defer func() { <-turns }()
			if again, err := c.hold(key); err != nil || again.Place != b.Place || again.Name != b.Name || !slices.Equal(again.Seats, b.Seats) {
				c.t.Errorf("%s was answered %+v, and its retry %+v (%v)", key, b, again, err)
			}
		})
	}
	retries.Wait()
	m, err := c.sailing.Seats(c.t.Context())
	check(c.t, err)
	if m.Map != string(want) {
		c.t.Errorf("%d holds were acknowledged, and the map has %d", len(c.held), seats-m.Free)
	}
}
