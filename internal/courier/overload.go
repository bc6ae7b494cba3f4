package courier

import (
	"time"

	"github.com/ferrybook/mayfly/internal/health"
	"github.com/ferrybook/mayfly/internal/proto/group"
	"github.com/ferrybook/mayfly/internal/proto/mail"
	"github.com/ferrybook/mayfly/internal/proto/state"
)

// Only an overloaded worker's calls are refused. Its lines are then kept to what one turn takes. See journal/flood.md.
const (
	// staleAfter is how long a call may have waited in such a line, and still stay for another turn.
	staleAfter = health.Retry

	overloadAfter = health.Tick
	period        = overloadAfter / 4
	// The usual rate of answers is that of about so many periods.
	usualPeriods = 40
	// outageShare is a share of that rate.
	outageShare = 1.0 / 3
)

// A trend compares the calls that come for a worker with those that it answers.
type trend struct {
	since         time.Duration // when this period began
	came, answers int           // in it
	full          bool          // a line has been, in it
	recent, usual float64       // answers a second

	growing    time.Duration // for how long more have come than were answered
	excess     int           // how many more
	overloaded bool          // those have passed what a burst or a pause makes
}

// advance ends a period, if it is time to.
func (t *trend) advance(now time.Duration) {
	if now < t.since+period {
		return
	}
	rate := float64(t.answers) / (now - t.since).Seconds()
	t.recent += (rate - t.recent) * float64(period) / float64(overloadAfter)
	t.overloaded = t.overloaded && t.full && now < t.since+overloadAfter
	switch {
	case t.came <= t.answers:
		t.usual += (rate - t.usual) / usualPeriods
		t.growing, t.excess = 0, 0
	case rate <= outageShare*t.usual: // an outage
		t.growing, t.excess = 0, 0
	default:
		t.growing, t.excess = t.growing+period, t.excess+t.came-t.answers
		t.overloaded = t.overloaded || t.growing > overloadAfter && float64(t.excess) > max(t.recent, t.usual)*overloadAfter.Seconds()/2
	}
	t.since, t.came, t.answers, t.full = now, 0, 0, false
}

type lineName struct {
	group group.ID
	verb  mail.Verb
}

// Full reports whether a group's next write, or read, is best refused unseen. Any goroutine may ask.
func (c *Courier) Full(g group.ID, verb mail.Verb) bool {
	if c.waiting.Load() == 0 {
		return false
	}
	_, full := c.full.Load(lineName{g, verb})
	return full
}

// weigh is told of a call that has joined or left its line, and finds whether that is full.
func (c *Courier) weigh(k *call) {
	l, g, now := k.line(), k.to.gate, c.loop.Now()
	full := g.overloaded && l.first != nil && (l.length >= batch || now >= l.first.began+standingAfter)
	g.full, full = g.full || full, full && !l.silent(now)
	switch name := (lineName{k.Group, k.Verb}); {
	case full == l.full:
	case full:
		c.full.Store(name, nil)
	default:
		c.full.Delete(name)
	}
	l.full = full
}

// shed refuses the stale calls of a line that has had its turn.
func (c *Courier) shed(l *line, g *gate) {
	for g.overloaded && l.first != nil && c.loop.Now() >= l.first.began+staleAfter {
		c.finish(l.first, state.Outcome{}, ErrBusy)
	}
}

// expire ends a call that has been in line until its deadline.
func (c *Courier) expire(k *call) {
	err := ErrTimeout
	if !k.line().silent(c.loop.Now()) && k.to.gate.heard > k.began {
		err = ErrBusy
	}
	c.finish(k, state.Outcome{}, err)
}
