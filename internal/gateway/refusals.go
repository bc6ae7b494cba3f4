package gateway

import (
	"sync"
	"time"

	"golang.org/x/time/rate"

	"github.com/ferrybook/mayfly/internal/base/h2"
)

const (
	// So many refusals are never held: a second, and in a burst.
	promptRate, promptBurst = 1000, 4000

	refusalTick = 10 * time.Millisecond
	// A tick that is so late shows that the gateway is short of cores.
	lateTick = 3 * time.Millisecond
	// mostRefusals is how many go at one tick, at most.
	mostRefusals = 4000

	// A call that is refused within holdWithin is held for longestHold at most, and so ends in time.
	// That leaves three seconds for its wait in the socket.
	holdWithin  = time.Second
	longestHold = 6 * time.Second
	maxHeld     = 1 << 20
)

// refusals holds the 429s of writes and reads until the gateway has time for them.
//
// A refusal comes back as a retry, on the cores that the answers need. But nobody retries a call that is
// still open. So their pace halves at each tick that is late, and otherwise grows. See journal/flood.md.
type refusals struct {
	prompt *rate.Limiter

	mu      sync.Mutex
	held    []heldRefusal
	pace    int
	ticking bool
}

type heldRefusal struct {
	until time.Duration
	send  func()
}

func (r *refusals) mustWait(start, now time.Time) bool {
	return now.Sub(start) < holdWithin && !r.prompt.AllowN(now, 1)
}

// add reports whether the caller is to see to it that tick is called, until that returns false.
func (r *refusals) add(now time.Duration, send func()) (first bool) {
	r.mu.Lock()
	defer r.mu.Unlock()
	r.held = append(r.held, heldRefusal{now + longestHold, send})
	first, r.ticking = !r.ticking, true
	return first
}

// tick sends those whose turn has come, and reports whether any are left.
func (r *refusals) tick(now, late time.Duration) (more bool) {
	r.mu.Lock()
	if late > lateTick {
		r.pace /= 2
	} else if len(r.held) > r.pace {
		r.pace = min(r.pace+r.pace/10+2, mostRefusals)
	}
	n := min(max(r.pace, len(r.held)-maxHeld), len(r.held))
	for n < len(r.held) && r.held[n].until <= now {
		n++
	}
	due := r.held[:n]
	if r.held, more = r.held[n:], n < len(r.held); !more {
		r.held, r.ticking = nil, false
	}
	r.mu.Unlock()
	for _, refusal := range due {
		refusal.send()
	}
	clear(due)
	return more
}

func (r *refusals) count() int {
	r.mu.Lock()
	defer r.mu.Unlock()
	return len(r.held)
}

// holds reports whether a call's refusal is one for hold.
func (g *Gateway) holds(c *call, refusal error) bool {
	return refusal != nil && c.direct() && problemOf(refusal) == errOverloaded && g.refusals.mustWait(c.start, time.Now())
}

// hold has send called in the refusal's turn. It must not wait.
func (g *Gateway) hold(send func()) {
	if !g.refusals.add(time.Since(g.began), send) {
		return
	}
	go func() {
		for more := true; more; {
			due := time.Since(g.began) + refusalTick
			time.Sleep(refusalTick)
			now := time.Since(g.began)
			more = g.refusals.tick(now, now-due)
		}
	}()
}

// awaitTurn is hold for a call that has a goroutine.
func (g *Gateway) awaitTurn() {
	turn := make(chan struct{})
	g.hold(func() { close(turn) })
	<-turn
}

// refuse ends an exchange with an error. Of one that is held, it keeps only what its answer needs.
func (x *streamed) refuse(refusal error) {
	if !x.gateway.holds(&x.call, refusal) {
		x.finish(func(*Reply) error { return refusal })
		return
	}
	g, start, id, endpoint, to, shelved := x.gateway, x.start, x.requestID, x.endpoint, x.to, x.stream.Shelve()
	if len(id) > maxRequestID {
		id = ""
	}
	spareStreamed.Put(x)
	g.holdShelved(shelved, start, id, endpoint, to)
}

func (g *Gateway) holdShelved(s h2.Shelved, start time.Time, id string, endpoint *Endpoint, to *route) {
	g.hold(func() {
		x := newStreamed()
		x.gateway, x.stream, x.method = g, s.Stream(), endpoint.Method
		x.call = call{start: start, requestID: id, to: to, route: to.Name}
		x.endpoint = endpoint
		x.finish(func(*Reply) error { return errOverloaded })
	})
}
