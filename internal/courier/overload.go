package courier

import (
	"time"

	"github.com/ferrybook/mayfly/internal/health"
	"github.com/ferrybook/mayfly/internal/proto/state"
)

// Only an overloaded worker's calls are refused. A refusal is not free: it comes back as a retry, on the cores that the
// answers need. So only so many are made soon. The rest wait for longer, and until their deadline if too little is being answered.
const (
	refuseSoon        = health.Retry
	refusalPace       = time.Second / 2000
	refusalsPerAnswer = 8 // are made soon too, unless the worker is starved, or the courier has lately had busyLag
	busyLag           = targetLag / 3
	refuseAfter       = 2 * health.Doubt

	overloadAfter = health.Tick
	period        = overloadAfter / 4
	// The usual rate of answers is that of about so many periods.
	usualPeriods = 40
	// These are shares of that rate.
	starvedShare = 0.9
	outageShare  = 1.0 / 3
	bestShare    = 0.75
)

// A trend compares the calls that come for a worker with those that it answers.
type trend struct {
	since         time.Duration // when this period began
	came, answers int           // in it
	affordable    int           // refusals that it has left
	recent, usual float64       // answers a second
	best          float64       // the most that recent has been, in this backlog

	growing    time.Duration // for how long more have come than were answered
	excess     int           // how many more
	overloaded bool          // those have passed what a burst or a pause makes
	// starved says that the answers have fallen below the usual, or far below the best, since the backlog began. Its callers
	// are then the usual ones, who will come back, or else refusing them has proved too dear.
	starved bool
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
	if t.best = max(t.best, t.recent); !backlog {
		t.best = 0
	}
	t.starved = backlog && (t.starved || t.recent < max(starvedShare*t.usual, bestShare*t.best))
	t.affordable = refusalsPerAnswer * t.answers
	t.since, t.came, t.answers = now, 0, 0
}

// waited is told of a call that has been in line for refuseSoon, and then after each refuseAfter.
func (c *Courier) waited(k *call) {
	g, now := k.to.gate, c.loop.Now()
	g.advance(now, true)
	age := now - k.began
	if c.loop.Lag() > busyLag {
		c.busyUntil = now + overloadAfter
	}
	switch silent := k.line().silent(now); {
	case !silent && (age >= Deadline && g.heard > k.began || g.overloaded && (now >= c.refused || !g.starved && (g.affordable > 0 && now >= c.busyUntil || age >= refuseAfter))):
		c.refused = min(max(c.refused, now-refuseSoon)+refusalPace, now+refuseSoon)
		g.affordable--
		c.finish(k, state.Outcome{}, ErrBusy)
	case age >= Deadline:
		c.finish(k, state.Outcome{}, ErrTimeout)
	default:
		k.timer.Reset(min(refuseAfter-age%refuseAfter, Deadline-age))
	}
}
