package witness

import (
	"context"
	"math/rand/v2"
	"net/http"
	"slices"
	"time"

	"github.com/ferrybook/mayfly/internal/daemon/topology"
	"github.com/ferrybook/mayfly/internal/shard"
)

// This file has the rare occasions on which a shard of a large cluster asks every machine.

const (
	// canvassPatience is how long no datagram must have come, before the machines that have sent none are called.
	// Some machine is always dead, so as a rule that is what a canvass takes.
	canvassPatience = 50 * time.Millisecond
	// canvassBurst is how many may follow each other at once, as an election's do. Beyond that each machine
	// costs canvassEach, and the calls that wait share the next. A storm of elections must not feed an overload.
	canvassBurst = 4
	canvassEach  = lookEach
	// callEach is the time between two calls.
	callEach = time.Millisecond
	// canvassStep is how many datagrams leave in one turn of the shard's loop.
	canvassStep = 32
)

// A canvass asks every machine, by datagram and then by HTTP, for the calls by which one forgetful record does harm. Those are
// claims, votes, a rejoin's reads, and the calls of anyone whose clock has leapt ahead of the shard's.
type canvass struct {
	calls uint64             // that it can clear
	to    []topology.Machine // nil unless it is under way
	first uint64             // the number of the question to the first of those
	heard []bool
	left  int // that have not answered

	cursor int       // those before it have been sent to, in this pass
	sent   time.Time // when the first pass ended
	resent bool      // the second has begun
	owes   time.Time // when the questions so far will have been made up for

	quiet   time.Time    // when the last datagram came
	passed  int          // those before it have been called, if they need to be
	called  time.Time    // when the last call that is awaited began
	turn    time.Time    // when the next may
	awaited map[int]bool // those that have been called, until they answer or refuse
}

// A contact is what canvasses have learnt of a machine.
type contact struct {
	datagram time.Time // when it last answered by one
	called   time.Time // when it was last called, unless it has answered since
}

// hearCanvassed is told the number of a question that a datagram has answered.
func (l *lookout) hearCanvassed(number uint64) {
	if c := &l.canvass; number-c.first < uint64(len(c.to)) {
		c.quiet = time.Now()
		l.contacts[c.to[number-c.first].Host] = contact{datagram: c.quiet}
		c.hear(int(number - c.first))
	}
}

func (c *canvass) hear(i int) {
	if delete(c.awaited, i); !c.heard[i] {
		c.heard[i], c.left = true, c.left-1
	}
}

// callUnheard calls the machines that datagrams may not reach, and reports whether each has had its time.
// One that has lately answered a datagram is only late, and a call would add to its load.
// One that has left a call unanswered is called once a second, and not waited for.
func (l *lookout) callUnheard(ctx context.Context, now time.Time) (done bool) {
	c := &l.canvass
	if c.passed == 0 && (now.Sub(c.sent) < canvassPatience || now.Sub(c.quiet) < canvassPatience && now.Sub(c.sent) < lookPatience) {
		return false
	}
	for ; c.passed < len(c.to); c.passed++ {
		to := c.to[c.passed]
		known := l.contacts[to.Host]
		//guard:canvass-calls-machine-that-gets-no-datagrams true
		if c.heard[c.passed] || now.Sub(known.datagram) < slowFor || now.Sub(known.called) < CountEvery {
			continue
		}
		if now.Before(c.turn) {
			return false
		}
		if known.called.IsZero() {
			c.awaited[c.passed], c.called = true, now
		}
		l.contacts[to.Host], c.turn = contact{called: now}, now.Add(callEach)
		go l.callCanvassed(ctx, to, c.first, c.passed)
	}
	return len(c.awaited) == 0 || now.Sub(c.called) >= l.patience
}

// callCanvassed calls the machine with a place in the canvass that has a first number.
func (l *lookout) callCanvassed(ctx context.Context, to topology.Machine, first uint64, place int) {
	ctx, cancel := context.WithTimeout(ctx, askTimeout)
	defer cancel()
	known, err := l.recallOnce(ctx, to, l.own())
	l.mu.Lock()
	defer l.mu.Unlock()
	if err == nil {
		l.weigh(known)
		l.contacts[to.Host] = contact{datagram: l.contacts[to.Host].datagram}
	}
	if l.canvass.first == first {
		l.canvass.hear(place)
	}
}

// tendCanvass is tend for the critical calls.
func (l *lookout) tendCanvass(ctx context.Context, now time.Time, critical *shard.Turnstile) (again time.Duration) {
	c := &l.canvass
	if c.to == nil {
		calls, given := critical.Calls(), l.given.Load()
		if critical.IsClear(calls) || l.behind.Load() {
			return CountEvery
		}
		cost, debt := canvassEach*time.Duration(len(given.Others)+len(given.Rest)), max(c.owes.Sub(now), 0)
		if wait := debt - (canvassBurst-1)*cost; wait > 0 {
			//guard:critical-call-beyond-burst-waits-its-turn insert critical.Clear(calls)
			return wait
		}
		//guard:canvass-asks-every-machine given.Rest => given.Rest[:0]
		to := slices.Concat(given.Others, given.Rest)
		*c = canvass{calls: calls, to: to, first: rand.Uint64(), heard: make([]bool, len(to)), left: len(to), owes: now.Add(debt + cost), awaited: map[int]bool{}}
	}

	for sent := 0; c.cursor < len(c.to) && sent < canvassStep; c.cursor++ {
		if to := c.to[c.cursor].Control; !c.heard[c.cursor] {
			if sent++; c.resent {
				l.post.find(to)
			}
			l.post.send(to, query{c.first + uint64(c.cursor), l.shard, l.own()})
		}
	}
	switch {
	case c.cursor < len(c.to):
	case c.sent.IsZero():
		c.sent = now
	//guard:canvass-gives-each-machine-its-time true
	case c.left == 0 || l.behind.Load() || l.callUnheard(ctx, now):
		//guard:only-canvass-that-finds-nothing-clears-calls true
		if !l.behind.Load() {
			critical.Clear(c.calls)
		}
		c.to = nil
	//guard:canvass-repeats-question-that-may-be-lost false
	case !c.resent && now.Sub(c.sent) >= slowPatience:
		c.cursor, c.resent = 0, true
	}
	return 0
}

// askTheRest fails if any machine outside the circle knows better than a history. Each has a second.
// It is for a shard that has cause to think that it has been paused.
func (d *disk) askTheRest(ctx context.Context, h History, rest []topology.Machine) error {
	if len(rest) == 0 {
		return nil
	}
	once, own := d.others.Once(), report{d.cfg.Number: {d.lookout.own()}}
	for _, r := range gather(ctx, d.roll, rest, func(ctx context.Context, to topology.Machine, known *recollection) error {
		return once.Do(ctx, http.MethodPost, to.Control, recallPath, own, known)
	}) {
		if r.succeeded() && r.answer.knowsBetter(h) {
			return errRestart
		}
	}
	return ctx.Err()
}

// isWithin reads both clocks, since the monotonic one stands still while a machine is suspended.
func isWithin(d time.Duration, since time.Time) bool {
	now := time.Now()
	return now.Sub(since) < d && now.Round(0).Sub(since) < d
}
