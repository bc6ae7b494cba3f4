package progress

import (
	"context"
	"math/rand/v2"
	"net/http"
	"slices"
	"time"

	"github.com/ferrybook/mayfly/internal/cluster/topology"
	"github.com/ferrybook/mayfly/internal/shard"
)

// This file has the rare occasions on which a shard of a large cluster asks every machine.

const (
	// canvassPatience is how long each machine has. Some machine is always dead, so as a rule that is what a canvass takes.
	canvassPatience = 50 * time.Millisecond
	// canvassBurst is how many may follow each other at once, as an election's do. Beyond that each machine
	// costs canvassEach, and a call that would wait over maxCanvassWait for its turn goes without. A storm of
	// elections must not be slowed, nor feed an overload.
	canvassBurst   = 4
	canvassEach    = 2 * time.Millisecond
	maxCanvassWait = 100 * time.Millisecond
	// canvassStep is how many datagrams leave in one turn of the shard's loop.
	canvassStep = 32
)

// A canvass asks every machine, by datagram, for the calls by which one forgetful record does harm. Those are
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
}

func (c *canvass) hear(number uint64) {
	if i := number - c.first; i < uint64(len(c.to)) && !c.heard[i] {
		c.heard[i], c.left = true, c.left-1
	}
}

// tendCanvass is tend for the critical calls.
func (l *lookout) tendCanvass(now time.Time, critical *shard.Turnstile) (again time.Duration) {
	c := &l.canvass
	if c.to == nil {
		calls, given := critical.Calls(), l.given.Load()
		if critical.IsClear(calls) || l.behind.Load() {
			return CountEvery
		}
		cost, debt := canvassEach*time.Duration(len(given.Others)+len(given.Rest)), max(c.owes.Sub(now), 0)
		if wait := debt - (canvassBurst-1)*cost; wait > maxCanvassWait {
			critical.Clear(calls)
			return CountEvery
		} else if wait > 0 {
			return wait
		}
		//guard:canvass-asks-every-machine given.Rest => given.Rest[:0]
		to := slices.Concat(given.Others, given.Rest)
		*c = canvass{calls: calls, to: to, first: rand.Uint64(), heard: make([]bool, len(to)), left: len(to), owes: now.Add(debt + cost)}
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
	case c.left == 0 || now.Sub(c.sent) >= canvassPatience:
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
