package bench

import (
	"context"
	"math/rand/v2"
	"sync"
	"time"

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
	l.queue.add(a)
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

func (l *Load) serve(arrived arrival) {
	r, stream, due := l.routes[arrived.route], arrived.stream, arrived.due
	o := r.next(stream, l.clock.Now())
	quiet := &r.reads
	if o.Op.Write() {
		if quiet = &r.writes; rand.Float64() < l.Echoes {
			l.echoing.Go(func() { l.echo(r, o) })
		}
	}
	quiet.ask(due)
	a, tries := l.call(l.calling, r, o, l.shed.Load())
	now := l.Elapsed()
	if !a.Undecided() {
		l.series.Decided(stream, due, now, a.OK(), tries > 1)
	} else if a.Status == 429 && l.calling.Err() == nil {
		l.series.Refused(stream, due)
	}
	if since, ended := quiet.leave(now, !a.Undecided()); ended {
		l.series.Gap(r.name, since, now)
	}
}

// call tries an order until it is decided, and tells the shop.
func (l *Load) call(ctx context.Context, r *route, o *shop.Order, shed bool) (a history.Answer, tries int) {
	for backoff := firstBackoff; ; backoff = min(2*backoff, lastBackoff) {
		a, booking := l.try(ctx, r, o)
		if tries++; !a.Undecided() || shed && a.Status == 429 || ctx.Err() != nil {
			if o.Op.Write() {
				r.shop.Heard(o, a, booking, l.clock.Now())
			}
			return a, tries
		}
		if a.Status == 429 {
			Sleep(ctx, retryAfter)
		}
		Sleep(ctx, backoff/2+rand.N(backoff/2))
	}
}

var parsers = sync.Pool{New: func() any { return new(history.Parser) }}

// try makes one exchange and records it. It returns the name of a new booking too.
func (l *Load) try(ctx context.Context, r *route, o *shop.Order) (_ history.Answer, booking string) {
	t := history.Try{Request: o.Request}
	request := func(b []byte) []byte {
		t.Start = l.clock.Now()
		return o.AppendHTTP(b, r.name, l.headers)
	}
	l.pool.Do(ctx, request, func(status int, body []byte) {
		t.End = l.clock.Now()
		parser := parsers.Get().(*history.Parser)
		defer parsers.Put(parser)
		var verbatim history.Verbatim
		if t.Answer, verbatim = parser.Answer(status, body); o.Old {
			t.Map = string(verbatim.Map)
		}
		if o.Op == history.Hold {
			booking = string(verbatim.Booking)
		}
	})
	if t.End == 0 {
		t.End = l.clock.Now()
	}
	if t.Start != 0 { // else there was no connection, and nothing was sent
		r.recorder.Try(&t)
	}
	return t.Answer, booking
}

// echo sends a copy of a write, as an impatient customer or a slow proxy would:
// at once, soon, or long after. Now and then it is another request under the same key.
func (l *Load) echo(r *route, o *shop.Order) {
	delay := []time.Duration{time.Millisecond, 50 * time.Millisecond, 5 * time.Second, 2 * time.Minute}[rand.IntN(4)]
	Sleep(l.arriving, rand.N(delay))
	if rand.IntN(8) == 0 && o.Op != history.Open && Sleep(l.arriving, time.Second) == nil {
		o = r.shop.Misuse(o)
	}
	l.try(l.calling, r, o)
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
			if a, _ := l.call(ctx, r, r.shop.Probe(), false); a.Placed() {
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
