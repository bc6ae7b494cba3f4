package gateway

import (
	"context"
	"math"
	"sync"
	"sync/atomic"
	"time"

	"github.com/ferrybook/mayfly/internal/base/clock"
	"github.com/ferrybook/mayfly/internal/proto/mail"
)

// A pulse finds out, once for all of a route's watchers, whether the route answers.
//
// The pages that its leader pushes cannot show that: they need no majority, so a leader that can
// decide nothing goes on sending empty ones. A pulse asks for what only a confirmed leader may tell.
type pulse struct {
	watchers int
	life     context.Context // its cause is errTimeout once the route has failed to answer
	end      context.CancelCauseFunc
	asked    atomic.Pointer[time.Time] // nil unless an answer is owed
}

// pulses holds a route's latest pulse.
type pulses struct {
	mu     sync.Mutex // guards each pulse's watchers too
	latest atomic.Pointer[pulse]
}

// whileAnswering returns a context that also ends, with errTimeout as its cause, once the route has stopped answering.
func (r *Route) whileAnswering(ctx context.Context) (_ context.Context, leave func()) {
	ps := &r.pulses
	ps.mu.Lock()
	defer ps.mu.Unlock()
	p := ps.latest.Load()
	if p == nil || p.life.Err() != nil {
		p = new(pulse)
		p.life, p.end = context.WithCancelCause(context.Background())
		ps.latest.Store(p)
		go r.takePulse(p)
	}
	p.watchers++
	ctx, cancel := context.WithCancelCause(ctx)
	stop := context.AfterFunc(p.life, func() { cancel(context.Cause(p.life)) })
	return ctx, func() {
		stop()
		cancel(nil)
		ps.mu.Lock()
		defer ps.mu.Unlock()
		if p.watchers--; p.watchers == 0 {
			p.end(nil)
		}
	}
}

// takePulse asks for the log's end at each heartbeat, in a way that keeps no route awake.
func (r *Route) takePulse(p *pulse) {
	for clock.Sleep(p.life, heartbeatEvery) {
		p.asked.Store(new(time.Now()))
		_, err := r.gateway.backend.GroupClient.Do(p.life, r.Group, mail.Request{Verb: mail.History, From: math.MaxInt64, Limit: 1, Recheck: true})
		if err != nil && problemOf(err) == errTimeout {
			p.end(errTimeout)
			return
		}
		p.asked.Store(nil)
	}
}

// silent reports whether a watched route owes an answer, and has for long.
func (r *Route) silent() bool {
	if p := r.pulses.latest.Load(); p != nil {
		asked := p.asked.Load()
		return asked != nil && time.Since(*asked) > silence
	}
	return false
}
