package gateway

import (
	"context"
	"errors"
	"slices"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/ferrybook/mayfly/internal/courier"
	"github.com/ferrybook/mayfly/internal/proto/group"
	"github.com/ferrybook/mayfly/internal/verify/knownissue"
)

// A crowd is a connection whose calls are all in the socket, at a gateway whose courier takes turns when it is told to.
type crowd struct {
	*Gateway
	posted         chan func()
	taken, refused atomic.Int64
}

func newCrowd() *crowd {
	c := &crowd{Gateway: troubledGateway(Limits{}, nil), posted: make(chan func(), 1)}
	c.intake.post = func(f func()) { c.posted <- f }
	return c
}

func (c *crowd) come(calls int, inside int64) {
	r := new(route)
	r.calls.inside.Store(inside)
	go func() {
		for range calls {
			if c.screen(r) == nil {
				c.taken.Add(1)
			} else {
				c.refused.Add(1)
			}
		}
	}()
	synctest.Wait()
}

// turn reports whether the courier had anything to do, after a time.
func (c *crowd) turn(after time.Duration) bool {
	time.Sleep(after)
	if len(c.posted) == 0 {
		return false
	}
	(<-c.posted)()
	synctest.Wait()
	return true
}

func TestARushWaitsForTheCouriersTurnsAndIsNotRefused(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := newCrowd()
		for range 20 {
			c.come(10*intakeCalls+intakeCalls/2, 1)
			if read := c.taken.Load(); read > intakeCalls {
				t.Errorf("%d calls were read before the courier's turn", read)
			}
			c.turn(5 * time.Second) // the gateway was paused
			for c.turn(10 * time.Millisecond) {
			}
			c.taken.Store(0)
		}
		if c.refused.Load() > 0 {
			t.Errorf("%d were refused", c.refused.Load())
		}
	})
}

func TestASwampedGatewayRefusesWhatItCannotTake(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := newCrowd()
		c.come(300*intakeCalls, 1)
		for range 25 {
			c.turn(50 * time.Millisecond)
		}
		taken, refused := c.taken.Load(), c.refused.Load()
		if refused == 0 || refused > 7*refusalsPerCall*intakeCalls || taken < 25*intakeCalls { // it is swamped at its 19th turn
			t.Errorf("%d calls were taken, and %d refused", taken, refused)
		}
		c.intake.toRefuse.Store(1)
		if c.come(1, 0); c.refused.Load() != refused {
			t.Error("a route's only call was refused")
		}
		for c.turn(50 * time.Millisecond) {
		}

		for range 2 {
			c.come(intakeCalls/2, 1)
			c.turn(50 * time.Millisecond)
		}
		refused = c.refused.Load()
		for c.come(3*intakeCalls, 1); c.turn(10 * time.Millisecond); {
		}
		if more := c.refused.Load() - refused; more > 0 {
			t.Errorf("%d calls of a later burst were refused", more)
		}
	})
}

func TestRefusalsAreHeldOnlyWhileTheGatewayIsShortOfCores(t *testing.T) {
	var r refusals
	now := time.Duration(0)
	// flood refuses 20,000 calls a second, and returns the waits of those that left at its last tick.
	flood := func(length, late time.Duration) (shortest, longest time.Duration) {
		var due [][]heldCall
		for range length / refusalTick {
			for range 200 {
				if r.mustWait(now, now) {
					r.add(now, heldCall{start: now})
				}
			}
			now += refusalTick
			due, _ = r.tick(now, late)
		}
		left := slices.Concat(due...)
		return now - left[len(left)-1].start, now - left[0].start
	}
	if _, longest := flood(2*time.Second, 0); longest > refusalTick {
		t.Errorf("with cores to spare, one was held for %v", longest)
	}
	if shortest, longest := flood(20*time.Second, 2*lateTick); shortest < 5*time.Second || longest > longestHold+refusalTick {
		t.Errorf("without, they were held for %v to %v", shortest, longest)
	}
	if r.mustWait(now-4*time.Second, now) {
		t.Error("an old call would be held beyond its deadline")
	}
	if _, longest := flood(2*time.Second, 0); longest > refusalTick {
		t.Errorf("with cores again, one was held for %v", longest)
	}
}

// The first call is refused by the courier, and the second for want of room.
func TestAHeldRefusalIsLikeAnyOther(t *testing.T) {
	for _, http2 := range []bool{false, true} {
		g := troubledGateway(Limits{}, func(context.Context, group.Group) error { return courier.ErrBusy })
		c := newCaller(t, g, http2) // the document requires Retry-After
		c.Expect(`GET sailings/s`, 429, "overloaded")
		for _, others := range []int64{0, defaultCalls} {
			g.calls.inside.Add(others)
			g.refusals.prompt.Store(promptRefusals)
			c.Expect(`PUT sailings/s k {"seats":5}`, 429, "overloaded")
			if inside := g.calls.inside.Add(-others); inside != 0 {
				t.Errorf("%d calls never left", inside)
			}
		}
	}
}

func TestAFloodThatEndsAtOnceIsForgotten(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := newCrowd()
		for c.come(100*intakeCalls, 1); c.turn(50 * time.Millisecond); {
		}
		if c.refused.Swap(0) == 0 {
			t.Error("it was never swamped")
		}
		time.Sleep(time.Minute)
		for c.come(3*intakeCalls, 1); c.turn(10 * time.Millisecond); {
		}
		if refused := c.refused.Load(); refused > 0 {
			t.Errorf("%d calls of a later burst were refused", refused)
		}
	})
}

// There is no room for either call, and this second has had all its prompt refusals.
func TestTheRefusalOfALongPollIsHeldInAFlood(t *testing.T) {
	story := func(path string) (err error) {
		synctest.Test(t, func(t *testing.T) {
			g := troubledGateway(Limits{}, func(context.Context, group.Group) error { return nil })
			direct(g, "GET", "r/sailings/s", "", "") // which finds the route
			g.calls.inside.Add(defaultCalls)
			g.waits.inside.Add(maxWaits)
			g.refusals.prompt.Store(promptRefusals)
			began := time.Now()
			if w := direct(g, "GET", path, "", ""); w.Code != 429 {
				t.Fatalf("%s gets %d %s", path, w.Code, w.Body)
			}
			if time.Since(began) == 0 {
				err = errors.New("it is refused at once, and so comes back at once")
			}
		})
		return err
	}
	if err := story("r/sailings/s"); err != nil {
		t.Fatal("a read: ", err)
	}
	knownissue.Expect(t, "K132", "refused at once", story("r/log?from=1&wait_ms=5000"))
}
