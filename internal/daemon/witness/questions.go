package witness

import (
	"context"
	"log/slog"
	"math/rand/v2"
	"net/http"
	"slices"
	"time"

	"golang.org/x/time/rate"

	"github.com/ferrybook/mayfly/internal/base/datagram"
	"github.com/ferrybook/mayfly/internal/base/httpjson"
	"github.com/ferrybook/mayfly/internal/daemon/topology"
	"github.com/ferrybook/mayfly/internal/shard"
)

// This file is how a lookout puts a question to one machine. It sends a datagram, and tries a call too if that is
// late. Only a call shows that nothing listens there, and a firewall may pass nothing else. A call costs ten times
// as much, and must not add to an overload. So they are rare, unless one has got through where datagrams have not,
// or a small cluster's machine is silent.

const (
	// lateAfter is how long a machine may owe a datagram before it is sent another, or called.
	lateAfter = 10 * time.Millisecond
	// blockedAfter is how many calls must stand in for datagrams, before an operator is told.
	blockedAfter = 500
)

// A questioner is the part of a lookout that keeps track of questions.
type questioner struct {
	shard  int
	post   post
	recall func(context.Context, topology.Machine, Run) (sighting, error)
	// recallOnce keeps no connection.
	recallOnce func(context.Context, topology.Machine, Run) (sighting, error)
	census     petitioner

	asked  uint64      // the number of the last question
	recent []*question // those of the last askTimeout, in order
}

func newQuestioner(cfg shard.Config, control *httpjson.Client) questioner {
	through := func(c *httpjson.Client) func(context.Context, topology.Machine, Run) (sighting, error) {
		return func(ctx context.Context, of topology.Machine, own Run) (known sighting, err error) {
			err = c.Do(ctx, http.MethodPost, of.Control, recallPath, report{cfg.Number: {own}}, &known)
			return known, err
		}
	}
	return questioner{
		shard: cfg.Number, post: datagrams{datagram.NewClient(cfg.ControlSecurity)}, asked: rand.Uint64(),
		recall: through(control), recallOnce: through(control.Once()), census: newPetitioner(newPollster(cfg.ControlSecurity, control)),
	}
}

// A question finds out whether a machine would refuse the shard's counts.
type question struct {
	number uint64
	to     *other
	look   *look // nil if none waits for it
	at     time.Time
	called bool
}

// own returns what a machine need not tell the shard of.
func (l *lookout) own() Run {
	own := l.told.Load().last()
	return Run{Boot: own.Boot, Count: own.Count}
}

func (l *lookout) ask(o *other, k *look, now time.Time) {
	l.asked++
	q := &question{number: l.asked, to: o, look: k, at: now}
	l.recent, o.open = append(l.recent, q), append(o.open, q)
	if o.sent, o.resent = now, false; len(o.open) == 1 {
		o.quietSince = now
	}
	l.post.send(o.Control, query{l.asked, l.shard, l.own()})
}

// collect takes the datagrams that have come. An answer that is too late for its look still stops the rest.
func (l *lookout) collect() {
	for a, ok := l.post.receive(); ok; a, ok = l.post.receive() {
		// A shard that has gone back with its memory gives its questions the same numbers again.
		//guard:answer-to-shards-other-life-is-ignored a.after > l.told.Load().Count() => false
		if a.shard != l.shard || a.after > l.told.Load().Count() {
			continue
		}
		l.weigh(a.sighting)
		l.hearCanvassed(a.number)
		if age := l.asked - a.number; age < uint64(len(l.recent)) {
			q := l.recent[len(l.recent)-1-int(age)]
			l.settle(q, a.sighting)
			q.to.quietSince, q.to.answered, q.to.calls, q.to.served = time.Now(), time.Now(), 0, 0
		}
	}
}

// weigh stops the shard for good if a machine knows better. The shard may have counted since it asked. The caller holds mu.
func (l *lookout) weigh(known sighting) {
	l.seenStep = max(l.seenStep, known.Step) // for the next turn to compare, before it clears any call
	if known.knowsBetter(*l.told.Load()) {
		l.behind.Store(true)
	}
}

// chase follows up the questions that are late, and reports whether any is open.
func (l *lookout) chase(ctx context.Context, now time.Time) (open bool) {
	for _, o := range l.circle {
		if len(o.open) == 0 {
			continue
		}
		open = true
		last := o.open[len(o.open)-1]
		if !o.resent && now.Sub(o.sent) >= lateAfter {
			o.resent = true
			l.post.send(o.Control, query{last.number, l.shard, l.own()})
		}
		//guard:calls-do-not-add-to-overload now.Sub(o.tried) >= CountEvery => true
		tries := now.Sub(o.quietSince) >= lateAfter && now.Sub(o.tried) >= CountEvery
		// A small cluster's look must reach a silent machine that is back, though datagrams may not.
		//guard:small-clusters-silent-machine-is-called false
		silent := len(l.seats) == 0 && (o.failed || now.Sub(o.quietSince) >= mutePatience)
		//guard:machine-whose-datagrams-are-late-is-called false
		if !last.called && (o.calls > 0 || tries || silent) {
			last.called, o.tried = true, now
			l.post.find(o.Control)
			go l.call(ctx, last, l.orDeputy(o.Machine), l.own())
		}
	}
	return open
}

var sayBlocked = rate.Sometimes{Interval: 10 * time.Minute}

func (l *lookout) call(ctx context.Context, q *question, to topology.Machine, own Run) {
	ctx, cancel := context.WithDeadline(ctx, q.at.Add(askTimeout))
	defer cancel()
	known, err := l.recall(ctx, to, own)
	l.mu.Lock()
	defer l.mu.Unlock()
	if o := q.to; ctx.Err() == nil && o.answered.Before(q.at) {
		if o.calls++; err == nil && l.forsaken.Load() == nil {
			o.served++
		}
	}
	if err != nil {
		l.fail(q)
		return
	}
	l.weigh(known)
	if l.settle(q, known); q.to.served > blockedAfter {
		sayBlocked.Do(func() {
			go slog.Warn("store calls cost more than they need, because a machine answers no datagrams: open its base port for UDP too", "address", to.Control)
		})
	}
}

// expire gives up the questions that have had their time.
func (l *lookout) expire(now time.Time) {
	for len(l.recent) > 0 && now.Sub(l.recent[0].at) >= askTimeout {
		l.fail(l.recent[0])
		l.recent = l.recent[1:]
	}
}

// fail ends a question, and those before it that no call of their own may yet answer.
func (l *lookout) fail(q *question) {
	if slices.Contains(q.to.open, q) {
		q.to.open = slices.DeleteFunc(q.to.open, func(open *question) bool {
			fails := open == q || open.at.Before(q.at) && !open.called
			if fails {
				open.end(false)
			}
			return fails
		})
	}
}

// settle is told a machine's answer to a question. That answers those before it too.
func (l *lookout) settle(q *question, seen sighting) {
	o := q.to
	i := slices.Index(o.open, q)
	if i < 0 {
		return
	}
	//guard:answer-settles-no-later-question insert i = len(o.open) - 1
	vouches := l.readClock(o, q.at, seen)
	for _, earlier := range o.open[:i+1] {
		if k := earlier.look; k != nil && !k.answered {
			l.roundTrip = time.Since(earlier.at)
		}
		earlier.end(vouches)
	}
	o.open = slices.Delete(o.open, 0, i+1)
}

func (q *question) end(answered bool) {
	q.to.took(time.Since(q.at))
	if q.to.failed = !answered; q.look != nil {
		q.look.hear(q.to, answered)
	}
}

// readClock reports whether a machine's clock is known to have kept pace since the last count. If not, that is noted again.
func (l *lookout) readClock(o *other, asked time.Time, seen sighting) bool {
	o.ranAhead = o.ranAhead || !o.steady.IsZero() && seen.Steady.Sub(o.steady)-time.Since(o.read) > maxAbsence
	if o.steady = seen.Steady; o.leaps(asked, seen.Time) {
		go slog.Warn("another machine's clock has leapt, or this machine was paused", "machine", o.Host) // the loop waits for no log
		l.leapt = time.Now()
	}
	//guard:another-clocks-leap-clears-no-call-until-count-is-noted-again true
	if o.since.Before(l.noted) {
		return true
	}
	l.doubt()
	return false
}
