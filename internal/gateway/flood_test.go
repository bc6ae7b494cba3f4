package gateway

import (
	"context"
	"net"
	"net/http"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/ferrybook/mayfly/ferrybook/ledger/ledgertest"
	"github.com/ferrybook/mayfly/internal/base/auth"
	"github.com/ferrybook/mayfly/internal/groupclient"
	"github.com/ferrybook/mayfly/internal/proto/group"
)

// A crowd is a connection whose calls are all in the socket, at a gateway whose group client takes turns when it is told to.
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
			if c.screen(r, c.intake) == nil {
				c.taken.Add(1)
			} else {
				c.refused.Add(1)
			}
		}
	}()
	synctest.Wait()
}

// turn reports whether the group client had anything to do, after a time.
func (c *crowd) turn(after time.Duration) bool {
	time.Sleep(after)
	if len(c.posted) == 0 {
		return false
	}
	(<-c.posted)()
	synctest.Wait()
	return true
}

func TestARushWaitsForTheGroupClientsTurnsAndIsNotRefused(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := newCrowd()
		for range 20 {
			c.come(10*intakeCalls+intakeCalls/2, 1)
			if read := c.taken.Load(); read > intakeCalls {
				t.Errorf("%d calls were read before the group client's turn", read)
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

// Bug FL1. They used to go at 400,000 a second as soon as the gateway had cores again, and their retries were a second flood.
func TestWhatAFloodLeavesIsRefusedNoFasterThanItCame(t *testing.T) {
	const perTick = 300
	var r refusals
	now := time.Duration(0)
	for ; now < 10*time.Second; now += refusalTick {
		for range perTick {
			r.add(now, heldCall{start: now})
		}
		r.tick(now, 2*lateTick)
	}
	for more := true; more; now += refusalTick {
		var due [][]heldCall
		due, more = r.tick(now, 0)
		left := slices.Concat(due...)
		if len(left) > perTick {
			t.Fatalf("%d went in one tick, at %v", len(left), now)
		}
		if len(left) > 0 && now-left[0].start > longestHold {
			t.Fatalf("one was held for %v", now-left[0].start)
		}
	}
}

func TestOneHeapOfRefusalsGoesWithinASecond(t *testing.T) {
	var r refusals
	for range 100_000 {
		r.add(0, heldCall{})
	}
	for now := refusalTick; now <= time.Second; now += refusalTick {
		r.tick(now, 0)
	}
	if r.count() > 0 {
		t.Errorf("%d are still held", r.count())
	}
}

// The first call is refused by the group client, and the second for want of room.
func TestAHeldRefusalIsLikeAnyOther(t *testing.T) {
	for _, http2 := range []bool{false, true} {
		g := troubledGateway(Limits{}, func(context.Context, group.Group) error { return groupclient.ErrBusy })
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

// Bug K132. There is no room for any of the calls, and this second has had all its prompt refusals.
func TestEveryKindOfRefusalIsHeldInAFlood(t *testing.T) {
	busy := func(_ *Gateway, w http.ResponseWriter, _ *http.Request) { Refuse(w, groupclient.ErrBusy) }
	endpoints := append(slices.Clone(Bookings), Endpoint{Name: "busy", Method: "GET", Path: "/v1/busy", Serve: busy, ForPages: true}, Endpoint{Name: "head", Method: "HEAD", Path: "/v1/busy", Serve: busy})
	for _, r := range []oddRequest{
		odd("GET /v1/routes/r/sailings/s", ""), odd("GET /v1/busy", "", "origin:http://localhost"), odd("HEAD /v1/busy", ""),
		odd("GET /v1/routes/r/log?wait_ms=5000", ""), odd("GET /v1/routes/r/log", "", "accept:text/event-stream"),
	} {
		r = r.with("host", "localhost")
		for version, send := range []func(net.Conn) string{r.byHTTP1, r.byHTTP2} {
			synctest.Test(t, func(t *testing.T) {
				defer time.Sleep(3 * time.Minute)
				g := New(endpoints, backendOf(ledgertest.New("r")), auth.Security{}, Limits{})
				direct(g, "GET", "r/sailings/s", "", "") // which finds the route
				for _, l := range []*limiter{g.calls, g.waits, g.watchers} {
					l.inside.Add(l.limit)
				}
				began, prompt := time.Now(), send(openHTTP1(t, g))
				g.refusals.prompt.Store(promptRefusals)
				if held := send(openHTTP1(t, g)); held != prompt || !strings.HasPrefix(held, "429") {
					t.Errorf("%s by HTTP/%d gets %s, and in a flood %s", r.line, version+1, prompt, held)
				}
				if time.Since(began) != refusalTick {
					t.Errorf("%s by HTTP/%d is refused after %v", r.line, version+1, time.Since(began))
				}
			})
		}
	}
}

func TestLongPollsAndHandlersWaitForTheGroupClientsTurnsToo(t *testing.T) {
	for _, path := range []string{"/v1/routes/r/log", "/v1/handled"} {
		synctest.Test(t, func(t *testing.T) {
			const calls = 50 * intakeCalls
			c := newCrowd()
			c.others.post = c.intake.post
			c.endpoints = compile(append(slices.Clone(Bookings), Endpoint{Method: "GET", Path: "/v1/handled", Serve: func(*Gateway, http.ResponseWriter, *http.Request) {}}))
			go func() {
				for range calls {
					x := exchange{head: head{method: "GET", path: path, query: "wait_ms=5000", grant: auth.Anyone}}
					if c.locate(&x); c.understand(&x, nil, nil) == nil {
						c.taken.Add(1)
					}
				}
			}()
			if synctest.Wait(); c.taken.Load() > intakeCalls {
				t.Errorf("%d calls of %s were read before the group client's turn", c.taken.Load(), path)
			}
			busy := new(route)
			for busy.calls.inside.Store(1); c.turn(50 * time.Millisecond); {
				if c.screen(busy, c.intake) != nil {
					t.Error("a booking is refused for their sake")
				}
			}
			if c.taken.Load() != calls {
				t.Errorf("%d calls of %s were refused", calls-c.taken.Load(), path)
			}
		})
	}
}

// Bug K132. Each turn used to count for 0.1 s, so a flood waited in the sockets for three seconds before any of it was refused.
func TestAStarvedGatewayBeginsToRefuseAfterAboutASecond(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := newCrowd()
		c.come(30*intakeCalls, 1)
		for range 4 {
			c.turn(300 * time.Millisecond)
		}
		if c.refused.Load() == 0 {
			t.Error("nothing has been refused")
		}
		for c.turn(time.Millisecond) {
		}
	})
}
