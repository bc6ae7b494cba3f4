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
	// maxWaiting bounds the generator's memory. A call beyond it is never sent,
	// and so never answered.
	maxWaiting   = 500_000
	firstBackoff = 10 * time.Millisecond
	lastBackoff  = 400 * time.Millisecond
	retryAfter   = time.Second // what a 429 asks for
)

// arrive makes a timed call.
func (l *Load) arrive(r *route, stream series.Stream, due history.Time, o *shop.Order) {
	since := due.Sub(l.start)
	l.series.Sent(stream, since, l.Elapsed())
	if l.waiting.Load() >= maxWaiting {
		r.shop.Heard(o, history.Answer{}, nil, due)
		return
	}
	quiet := &r.silences[0]
	if !o.Op.Write() {
		quiet = &r.silences[1]
	}
	quiet.ask(since)
	l.waiting.Add(1)
	l.calls.Go(func() {
		defer l.waiting.Add(-1)
		if o.Op.Write() && rand.Float64() < l.Echoes {
			l.calls.Go(func() { l.echo(r, o) })
		}
		a, tries := l.call(l.calling, r, o, l.shed.Load())
		now := l.Elapsed()
		if !a.Undecided() {
			l.series.Decided(stream, since, now, a.OK(), tries > 1)
		} else if a.Status == 429 && l.calling.Err() == nil {
			l.series.Refused(stream, since)
		}
		if from, ended := quiet.leave(now, !a.Undecided()); ended {
			l.series.Gap(r.name, from, now)
		}
	})
}

// call tries an order until it is decided, and tells the shop.
func (l *Load) call(ctx context.Context, r *route, o *shop.Order, shed bool) (a history.Answer, tries int) {
	for backoff := firstBackoff; ; backoff = min(2*backoff, lastBackoff) {
		x := scratches.Get().(*scratch)
		a, booking := l.try(ctx, r, o, x)
		tries++
		final := !a.Undecided() || shed && a.Status == 429 || ctx.Err() != nil
		if final && o.Op.Write() {
			r.shop.Heard(o, a, booking, l.clock.Now())
		}
		scratches.Put(x)
		if final {
			return a, tries
		}
		if a.Status == 429 {
			Sleep(ctx, retryAfter)
		}
		Sleep(ctx, backoff/2+rand.N(backoff/2))
	}
}

// scratch is the memory that one try needs.
type scratch struct {
	request, body []byte
	parser        history.Parser
}

var scratches = sync.Pool{New: func() any { return new(scratch) }}

// try makes one exchange and records it. The booking's name lives in x.
func (l *Load) try(ctx context.Context, r *route, o *shop.Order, x *scratch) (history.Answer, []byte) {
	r.turns <- struct{}{}
	defer func() { <-r.turns }()
	x.request = o.AppendHTTP(x.request[:0], r.name, l.headers)
	t := history.Try{Request: o.Request, Start: l.clock.Now()}
	status, body, err := l.pool.Do(ctx, x.request, x.body)
	t.End, x.body = l.clock.Now(), body

	var verbatim history.Verbatim
	if err == nil {
		t.Answer, verbatim = x.parser.Answer(status, body)
	}
	if o.Old {
		t.Map = string(verbatim.Map)
	}
	r.recorder.Try(&t)
	return t.Answer, verbatim.Booking
}

// echo sends a copy of a write, as an impatient customer or a slow proxy would:
// at once, soon, or long after. Now and then it is another request under the same key.
func (l *Load) echo(r *route, o *shop.Order) {
	delay := []time.Duration{time.Millisecond, 50 * time.Millisecond, 5 * time.Second, 2 * time.Minute}[rand.IntN(4)]
	Sleep(l.arriving, rand.N(delay))
	if rand.IntN(8) == 0 && o.Op != history.Open && Sleep(l.arriving, time.Second) == nil {
		o = r.shop.Misuse(o)
	}
	x := scratches.Get().(*scratch)
	defer scratches.Put(x)
	l.try(l.calling, r, o, x)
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
