package gateway

import (
	"net/http"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"github.com/ferrybook/mayfly/internal/base/h2"
)

const (
	// promptRefusals is how many of a second's refusals go at once, unless others were held as it began.
	promptRefusals = 3000

	refusalTick = 10 * time.Millisecond
	// A tick that is so late shows that the gateway is short of cores.
	lateTick = 3 * time.Millisecond
	// mostRefusals is the highest pace, for a tick.
	mostRefusals  = 4000
	mostOverdrawn = 64

	// Once refusals have waited for backlogAfter, they go at most catchUp times as fast as others have come in the
	// latest few ticks, on top of the prompt ones' pace. Else all that a flood has left would come back at once, as a worse one.
	backlogAfter = time.Second
	catchUp      = 8
	latestTicks  = 10

	// A call that is refused within holdWithin is held for longestHold at most. That leaves three seconds for its wait in the socket.
	holdWithin  = time.Second
	longestHold = 6 * time.Second
	maxHeld     = 1 << 20
)

// refusals holds 429s until the gateway has time for them. Its times are since the gateway began.
//
// A refusal comes back as a retry, on the cores that the answers need. But nobody retries a call that is
// still open. So their pace halves at each tick that is late, and otherwise grows. See journal/decisions/flood.md.
type refusals struct {
	second, prompt atomic.Int64 // how many that second has had
	holding        atomic.Bool  // and so ticking; it is written under mu

	mu        sync.Mutex
	lots      []lot // oldest first
	held      int
	lately    int // how many have come in about the latest ticks
	pace      int
	overdrawn int // turns, up to 0, by calls that went together
}

// A lot is the refusals of about one tick.
type lot struct {
	since time.Duration
	calls []heldCall
}

// A heldCall is a goroutine that waits, or else all that the answer to an HTTP/2 request needs. That may be several, which came together.
type heldCall struct {
	wake func()

	stream    h2.Shelved
	problem   *Problem
	start     time.Duration
	requestID string
	shared    bool
}

func (c *heldCall) join(next *heldCall) bool {
	alike := c.problem == next.problem && c.shared == next.shared && c.requestID == "" && next.requestID == ""
	return alike && (next.start-c.start).Abs() < time.Millisecond && c.stream.Join(next.stream)
}

func (r *refusals) mustWait(start, now time.Duration) bool {
	if second := int64(now / time.Second); r.second.Swap(second) != second && r.count() == 0 {
		r.prompt.Store(0)
	}
	return now < start+holdWithin && r.prompt.Add(1) > promptRefusals
}

// add reports whether the caller is to see to it that tick is called, until that has no more.
func (r *refusals) add(now time.Duration, c heldCall) (first bool) {
	r.mu.Lock()
	defer r.mu.Unlock()
	n := len(r.lots)
	if n == 0 || now >= r.lots[n-1].since+refusalTick {
		r.lots = append(r.lots, lot{now, []heldCall{c}})
	} else if l := &r.lots[n-1]; !l.calls[len(l.calls)-1].join(&c) {
		l.calls = append(l.calls, c)
	}
	r.held++
	r.lately++
	return !r.holding.Load() && !r.holding.Swap(true)
}

// tick returns those whose turn has come.
func (r *refusals) tick(now, late time.Duration) (due [][]heldCall, more bool) {
	r.mu.Lock()
	defer r.mu.Unlock()
	if late > lateTick {
		r.pace /= 2
	} else if r.held > r.pace {
		r.pace = min(r.pace+r.pace/10+2, mostRefusals)
	}
	if r.held > 0 && now >= r.lots[0].since+backlogAfter {
		r.pace = min(r.pace, catchUp*r.lately/latestTicks+promptRefusals/int(time.Second/refusalTick))
	}
	r.lately = r.lately * (latestTicks - 1) / latestTicks
	turns := max(r.pace+r.overdrawn, r.held-maxHeld)
	for r.held > 0 {
		l, n := &r.lots[0], 0
		for ; n < len(l.calls) && (now >= l.since+longestHold || turns > 0); n++ {
			calls := l.calls[n].stream.Len()
			turns, r.held = turns-calls, r.held-calls
		}
		if n == 0 {
			break
		}
		due = append(due, l.calls[:n])
		if l.calls = l.calls[n:]; len(l.calls) == 0 {
			*l, r.lots = lot{}, r.lots[1:]
		}
	}
	r.overdrawn = max(min(turns, 0), -mostOverdrawn)
	r.holding.Store(r.held > 0)
	return due, r.held > 0
}

func (r *refusals) count() int {
	r.mu.Lock()
	defer r.mu.Unlock()
	return r.held
}

// errSilent is errOverloaded for a route that has gone silent, or has yet to be found. It is not held, or its caller would still be waiting
// for the refusal long after the route was back.
var errSilent = new(*errOverloaded)

// holds reports whether a call's refusal is one for hold, and what the time is if so.
func (g *Gateway) holds(c *call, refusal error) (now time.Duration, _ bool) {
	if refusal == nil || refusal == errSilent || problemOf(refusal).Status != http.StatusTooManyRequests {
		return 0, false
	}
	now = time.Since(g.began)
	return now, g.refusals.mustWait(c.start.Sub(g.began), now)
}

func (g *Gateway) hold(now time.Duration, c heldCall) {
	if g.refusals.add(now, c) {
		go g.sendRefusals()
	}
}

func (g *Gateway) sendRefusals() {
	var out Reply
	for more := true; more; {
		planned := time.Since(g.began) + refusalTick
		time.Sleep(refusalTick)
		now := time.Since(g.began)
		var due [][]heldCall
		due, more = g.refusals.tick(now, now-planned)
		for _, calls := range due {
			g.refuseHeld(calls, now, &out)
		}
	}
}

func (g *Gateway) refuseHeld(calls []heldCall, now time.Duration, out *Reply) {
	var c call
	renew := out.receipt.renew
	var last heldCall // whose answer out has
	for _, held := range calls {
		if held.wake != nil {
			held.wake()
			continue
		}
		if held.problem != last.problem || held.shared != last.shared {
			if out.refuse(held.problem); held.shared {
				out.extra = append(out.extra, sharing...)
			}
			last = held
		}
		c.requestID = held.requestID
		out.receipt.write(&c, now-held.start)
		held.stream.Respond(out.status, out.appendHeaders(make([]h2.Field, 0, usualFields)), out.json, renew)
	}
}

// awaitTurn waits for as long as a refusal is to be held.
func (g *Gateway) awaitTurn(c *call, refusal error) {
	if now, holds := g.holds(c, refusal); holds {
		turn := make(chan struct{})
		g.hold(now, heldCall{wake: func() { close(turn) }})
		<-turn
	}
}

// holdShelved keeps all that it takes to refuse an HTTP/2 call later. It counts as answered from now.
func (g *Gateway) holdShelved(c *call, s h2.Shelved, refusal *Problem, start, now time.Duration) {
	g.metrics.count(c.endpoint, refusal.Status, 0)
	held := heldCall{stream: s, problem: refusal, start: start, shared: c.shared}
	if len(c.requestID) <= maxRequestID {
		held.requestID = strings.Clone(c.requestID) // without the other headers
	}
	g.hold(now, held)
}
