// Package loop is all that Mayfly's pure cores know of time and chance.
//
// A core is a set of callbacks that run one at a time. It owns no clock,
// goroutine or socket: a driver tells its [Loop] what time it is and what has
// happened. [Runner] drives it from the real world; the simulator drives the
// same code from a seed.
package loop

import (
	"math/rand/v2"
	"time"
)

// A Loop schedules callbacks. It is not safe for concurrent use.
type Loop struct {
	*schedule
	parent *Loop
	closed bool
}

type schedule struct {
	now      time.Duration
	wall     int64
	rand     *rand.Rand
	source   *rand.PCG // of that
	timers   timers
	armed    uint64 // breaks ties between timers, so that runs replay
	deferred []deferred
	chores
	background

	late     time.Duration // this turn's first timer
	caughtUp time.Duration // when a turn last began with no chore in line
}

type deferred struct {
	owner *Loop
	f     func()
}

// New returns a loop whose random numbers follow from seed.
func New(seed uint64) *Loop {
	source := rand.NewPCG(seed, 0x6d6179666c79)
	return &Loop{schedule: &schedule{rand: rand.New(source), source: source}}
}

// stir makes all later random numbers depend on a time. A process that is resumed from an
// image of its memory would otherwise draw the names and nonces of its later self again.
func (l *Loop) stir(now time.Duration) {
	l.source.Seed(l.source.Uint64(), l.source.Uint64()^uint64(now))
}

// Child returns a view of the loop that can be closed on its own. It is how a
// core cancels a job: nothing scheduled through the child runs after that.
func (l *Loop) Child() *Loop { return &Loop{schedule: l.schedule, parent: l} }

// Close cancels all that was scheduled through l and its children.
func (l *Loop) Close() { l.closed = true }

// Closed reports whether l or an ancestor has been closed.
func (l *Loop) Closed() bool { return l.closed || l.parent != nil && l.parent.Closed() }

// Now returns the monotonic time at which this turn began.
func (l *Loop) Now() time.Duration { return l.now }

// Lag returns how far behind the loop is: how late this turn has come, or for how long chores have been waiting.
func (l *Loop) Lag() time.Duration { return max(l.late, l.now-l.caughtUp) }

// Wall returns this machine's opinion of the time, in Unix milliseconds.
func (l *Loop) Wall() int64 { return l.wall }

// Rand returns the loop's source of chance.
func (l *Loop) Rand() *rand.Rand { return l.rand }

// Jitter returns a random duration from d to 1.5 d.
func (l *Loop) Jitter(d time.Duration) time.Duration {
	return d + time.Duration(l.rand.Int64N(int64(d)/2+1))
}

// Defer runs f at the end of this turn, after its events and timers. Work that
// gains from batching waits there.
func (l *Loop) Defer(f func()) { l.deferred = append(l.deferred, deferred{l, f}) }

// After runs f once d has passed.
func (l *Loop) After(d time.Duration, f func()) *Timer {
	t := l.NewTimer(f)
	t.Reset(d)
	return t
}

// Turn is for drivers. It sets the clocks, then runs the events, the timers
// that are due, the chores that wait, some background work, and what all those deferred.
func (l *Loop) Turn(now time.Duration, wall int64, events ...func()) {
	if l.late = 0; len(l.timers) > 0 {
		l.late = now - max(l.timers[0].at, l.now)
	}
	if len(l.line) == 0 {
		l.caughtUp = now
	}
	l.now, l.wall, l.begun = now, wall, false
	for _, f := range events {
		f()
	}
	for len(l.timers) > 0 && l.timers[0].at <= now {
		if t := l.timers.remove(0); !t.owner.Closed() {
			t.f()
		}
	}
	l.resumeChores()
	l.resumeBackground()
	l.RunDeferred()
}

// RunDeferred is for drivers. It runs what has been deferred so far, which then does not wait for the turn's other events.
func (l *Loop) RunDeferred() {
	for i := 0; i < len(l.deferred); i++ {
		if d := l.deferred[i]; !d.owner.Closed() {
			d.f()
		}
	}
	clear(l.deferred)
	l.deferred = l.deferred[:0]
}

// Next is for drivers. It returns when the next turn is due.
func (l *Loop) Next() (at time.Duration, ok bool) {
	if len(l.line)+len(l.queue) > 0 {
		return l.now, true
	}
	if len(l.timers) == 0 {
		return 0, false
	}
	return l.timers[0].at, true
}
