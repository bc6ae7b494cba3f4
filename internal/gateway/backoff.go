package gateway

import (
	"sync"
	"sync/atomic"
	"time"
)

const (
	// leastPace is how many refusals a second any gateway can afford.
	leastPace = 4000
	// soon makes a Retry-After of three seconds, which is under five with the Go client's jitter.
	soon = 2900 * time.Millisecond
)

// A backoff says how long those who are refused are to wait.
//
// That is a second, but for the backlog of a long outage. If all of that came back every second,
// the refusals would take the cores that it needs to drain. So the refused are given turns, at the
// pace of the usual calls. An outage holds back no more customers than fill its own length at that
// pace, so none waits for longer than its route was out.
//
// Customers who heed no wait take turns without end, at the expense of those who do. So every turn
// is soon while the route is silent: it may be back at any moment, or answer another gateway. After
// that, the longest wait grows only as the backlog lasts.
type backoff struct {
	mu   sync.Mutex // guards each route's backlog too
	turn time.Time  // the last that was given
	kept atomic.Int64
}

// A backlog is what a route's outage has left.
type backlog struct {
	outage time.Duration // the longest that the route had been silent at a refusal
	ended  time.Time     // when it was last silent at one
	needed time.Time     // when one of its turns was last a second off, or more
}

// next gives a customer of r a turn, and returns the whole seconds until then. usual is
// how many calls are answered in a second.
func (b *backoff) next(r *route, now time.Time, usual float64) int {
	b.mu.Lock()
	defer b.mu.Unlock()
	l := &r.backlog
	if now.Sub(l.needed) > 2*l.longestWait(l.needed) { // all who were sent away have had time to return
		l.outage = 0
	}
	if since := r.owing.Load(); since != nil && now.Sub(*since) > silence {
		l.outage, l.ended = max(l.outage, now.Sub(*since)), now
	}
	wait := max(b.turn.Sub(now), 0) + time.Duration(float64(time.Second)/max(usual, leastPace))
	longest := l.longestWait(now)
	if wait <= longest {
		b.turn = now.Add(wait)
	}
	if wait = min(wait, longest); wait >= time.Second {
		l.needed = now
	}
	return 1 + int(wait/time.Second)
}

func (l *backlog) longestWait(now time.Time) time.Duration {
	return min(l.outage, max(soon, now.Sub(l.ended)))
}

// mostKept is how many refusals may be kept back at once.
const mostKept = 1 << 17

// keep returns how long a refusal is kept back, and takes that off its Retry-After. The caller must then call sent.
//
// A turn that is more than a second off is for an outage's backlog. If its customers ignore the header, their retries take
// the cores that it needs to drain. But nobody retries a call that is still open, and keeping it open costs only memory.
func (b *backoff) keep(out *Reply, spent time.Duration) time.Duration {
	seconds := min(out.wait-1, int((patience-spent)/time.Second))
	if seconds <= 0 {
		return 0
	}
	if b.kept.Add(1) > mostKept {
		b.sent()
		return 0
	}
	out.wait -= seconds
	return time.Duration(seconds) * time.Second
}

func (b *backoff) sent() { b.kept.Add(-1) }

// retryAfter returns the seconds that a customer who has just been refused is to wait. r may be nil.
func (g *Gateway) retryAfter(r *route, now time.Time) int {
	if r == nil {
		return 1
	}
	g.cluster.mu.Lock()
	usual := g.cluster.usual
	g.cluster.mu.Unlock()
	return g.backoff.next(r, now, usual)
}
