package bench

import (
	"context"
	"errors"
	"math/rand/v2"
	"sync"
	"time"

	"github.com/ferrybook/mayfly/internal/bench/pool"
	"github.com/ferrybook/mayfly/internal/bench/series"
	"github.com/ferrybook/mayfly/internal/bench/shop"
	"github.com/ferrybook/mayfly/internal/history"
)

const (
	firstBackoff = 10 * time.Millisecond
	lastBackoff  = 400 * time.Millisecond
	retryAfter   = time.Second // what a 429 asks for
)

// arrive starts a timed call.
func (l *Load) arrive(a arrival) {
	l.series.Sent(a.stream, a.due, l.Elapsed())
	if l.HTTP == 1 || !l.queue.bypass(a) {
		l.queue.add(a)
		return
	}
	// Nearly every call is decided by its first try, and so needs no goroutine.
	c := l.begin(a)
	if !l.pool.Start(c.request(), c.answered) {
		go c.goOn()
	}
}

func (r *route) next(stream series.Stream, now history.Time) *shop.Order {
	switch stream {
	case series.Reads:
		return r.shop.Read()
	case series.Sale:
		return r.sale.Write(now)
	}
	return r.shop.Write(now)
}

// A call is an order on its way to being decided.
type call struct {
	load  *Load
	route *route
	order *shop.Order
	shed  bool // a 429 ends it

	arrival // if it is timed

	tries       int
	history.Try        // the last
	booking     string // the name of a new one
}

func (l *Load) newCall(r *route, o *shop.Order) *call { return &call{load: l, route: r, order: o} }

func (l *Load) serve(a arrival) {
	c := l.begin(a)
	c.persist(l.calling)
	c.end()
}

// begin makes up the order for an arrival.
func (l *Load) begin(a arrival) *call {
	r := l.routes[a.route]
	o := r.next(a.stream, l.clock.Now())
	c := l.newCall(r, o)
	c.arrival, c.shed = a, l.shed.Load()
	if o.Op.Write() && rand.Float64() < l.Echoes {
		l.echoing.Go(func() { l.echo(r, o) })
	}
	c.silence().ask(a.due)
	return c
}

func (c *call) silence() *silence {
	if c.order.Op.Write() {
		return &c.route.writes
	}
	return &c.route.reads
}

// answered takes the first answer of a call that bypassed the queue.
func (c *call) answered(status int, body []byte, err error) {
	if c.record(status, body, err); c.over(c.load.calling) {
		c.goOn() // which has nothing to wait for
	} else {
		go c.goOn()
	}
}

func (c *call) goOn() {
	c.persist(c.load.calling)
	c.end()
	c.load.queue.bypassed(c.arrival)
}

func (c *call) end() {
	l, decided := c.load, !c.Answer.Undecided()
	now := l.Elapsed()
	if decided {
		l.series.Decided(c.stream, c.due, now, c.Answer.OK(), c.tries > 1)
	} else if c.Answer.Status == 429 && l.calling.Err() == nil {
		l.series.Refused(c.stream, c.due)
	}
	if since, ended := c.silence().leave(now, decided); ended {
		l.series.Gap(c.route.name, since, now)
	}
}

func (c *call) over(ctx context.Context) bool {
	return c.tries > 0 && (!c.Answer.Undecided() || c.shed && c.Answer.Status == 429 || ctx.Err() != nil)
}

// persist tries the order until it is decided, and tells the shop.
func (c *call) persist(ctx context.Context) history.Answer {
	for backoff := firstBackoff; !c.over(ctx); c.try(ctx) {
		if c.Answer.Status == 429 {
			Sleep(ctx, retryAfter)
		}
		if c.tries > 0 {
			Sleep(ctx, backoff/2+rand.N(backoff/2))
			backoff = min(2*backoff, lastBackoff)
		}
	}
	if c.order.Op.Write() {
		c.route.shop.Heard(c.order, c.Answer, c.booking, c.load.clock.Now())
	}
	return c.Answer
}

// try makes one exchange and records it.
func (c *call) try(ctx context.Context) {
	c.load.pool.Do(ctx, c.request, c.record)
}

func (c *call) request() pool.Request {
	c.Start = c.load.clock.Now()
	return c.order.HTTP(c.route.name)
}

var parsers = sync.Pool{New: func() any { return new(history.Parser) }}

func (c *call) record(status int, body []byte, err error) {
	c.tries++
	c.Try = history.Try{Request: c.order.Request, Start: c.Start, End: c.load.clock.Now()}
	if err == nil {
		parser := parsers.Get().(*history.Parser)
		defer parsers.Put(parser)
		var verbatim history.Verbatim
		if c.Answer, verbatim = parser.Answer(status, body); c.order.Old {
			c.Map = string(verbatim.Map)
		}
		if c.order.Op == history.Hold {
			c.booking = string(verbatim.Booking)
		}
	}
	if !errors.Is(err, pool.ErrUnsent) {
		c.route.recorder.Try(&c.Try)
	}
}

// echo sends a copy of a write, as an impatient customer or a slow proxy would:
// at once, soon, or long after. Now and then it is another request under the same key.
func (l *Load) echo(r *route, o *shop.Order) {
	delay := []time.Duration{time.Millisecond, 50 * time.Millisecond, 5 * time.Second, 2 * time.Minute}[rand.IntN(4)]
	Sleep(l.arriving, rand.N(delay))
	if rand.IntN(8) == 0 && o.Op != history.Open && Sleep(l.arriving, time.Second) == nil {
		o = r.shop.Misuse(o)
	}
	l.newCall(r, o).try(l.calling)
}

// A silence follows how long a route has had calls waiting and answered none.
type silence struct {
	mu      sync.Mutex
	waiting int
	since   time.Duration
}

func (s *silence) ask(now time.Duration) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.waiting++; s.waiting == 1 {
		s.since = max(s.since, now)
	}
}

// leave reports whether the call's going ended a silence, and when that began.
func (s *silence) leave(now time.Duration, answered bool) (since time.Duration, ended bool) {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.waiting--
	since, ended = s.since, answered || s.waiting == 0
	if ended {
		s.since = max(s.since, now)
	}
	return since, ended
}

// Probe sends a write to every route at once, on a random old sailing where
// there are any, and returns how long after from each was decided. It waits
// until ctx is done.
func (l *Load) Probe(ctx context.Context, from time.Duration, only func(route string) bool) map[string]series.Millis {
	var (
		mu     sync.Mutex
		probes sync.WaitGroup
		waits  = map[string]series.Millis{}
	)
	for _, r := range l.routes {
		if only != nil && !only(r.name) {
			continue
		}
		probes.Go(func() {
			wait := series.Forever
			if a := l.newCall(r, r.shop.Probe()).persist(ctx); a.Placed() {
				wait = series.In(l.Elapsed() - from)
			}
			mu.Lock()
			defer mu.Unlock()
			waits[r.name] = wait
		})
	}
	probes.Wait()
	return waits
}
