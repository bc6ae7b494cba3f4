package groupclient

import (
	"time"

	"github.com/ferrybook/mayfly/internal/health"
	"github.com/ferrybook/mayfly/internal/proto/state"
)

// Only an overloaded worker's calls are refused.
const (
	// staleAfter is how long one may have waited, and still stay for its line's next turn.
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
	recent, usual float64       // answers a second

	growing    time.Duration // for how long more have come than were answered
	excess     int           // how many more
	overloaded bool          // those have passed what a burst or a pause makes
}

// advance ends a period, if it is time to.
func (t *trend) advance(now time.Duration, backlog bool) {
	if now < t.since+period {
		return
	}
	rate := float64(t.answers) / (now - t.since).Seconds()
	t.recent += (rate - t.recent) * float64(period) / float64(overloadAfter)
	switch {
	case t.came <= t.answers:
		t.usual += (rate - t.usual) / usualPeriods
		t.growing, t.excess, t.overloaded = 0, 0, t.overloaded && backlog
	case rate <= outageShare*t.usual: // an outage
		t.growing, t.excess = 0, 0
	default:
		t.growing, t.excess = t.growing+period, t.excess+t.came-t.answers
		t.overloaded = t.overloaded || t.growing > overloadAfter && float64(t.excess) > max(t.recent, t.usual)*overloadAfter.Seconds()/2
	}
	t.since, t.came, t.answers = now, 0, 0
}

// shed refuses the stale calls of a line that has had its turn.
func (c *Core) shed(l *line, g *gate) {
	for g.overloaded && l.first != nil && c.loop.Now() >= l.first.began+staleAfter {
		c.finish(l.first, state.Outcome{}, ErrBusy)
	}
}
