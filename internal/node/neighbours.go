package node

import (
	"slices"
	"time"

	"github.com/ferrybook/mayfly/internal/health"
	"github.com/ferrybook/mayfly/internal/loop"
	"github.com/ferrybook/mayfly/internal/proto/mail"
)

// echoGrain is the most that an echo loses to rounding in the mail.
const echoGrain = time.Millisecond

// A machine may have been frozen with both its clocks, and the leader's readings are then older than
// they seem. A request from another machine gives that away by its courier's clock. One from this
// machine cannot, so it waits here until the peers have told the time since it came.
type neighbours struct {
	waiting []arrival
	asked   time.Duration // one round is under way at a time, and serves all that came before it
	timer   *loop.Timer
}

type arrival struct {
	request *mail.Request
	at      time.Duration
}

// receive serves a request, at once if its courier's clock would show a freeze or no peer's could.
func (l *leader) receive(r *mail.Request) {
	n := &l.neighbours
	if r.Verb.Waits() || !l.node.clock.isNeighbour(r.Host()) {
		l.serve(r)
	} else if len(n.waiting) < maxRequests {
		n.waiting = append(n.waiting, arrival{r, l.now()})
		n.timer.Within(echoGrain)
	} else {
		l.member.reply(r, mail.Reply{Verdict: mail.Busy})
	}
}

// serveNeighbours serves the requests that have waited enough, and asks the time for the rest. If too
// few peers answer, a request goes on without the older readings, and may then wait for the time like any other.
func (l *leader) serveNeighbours() {
	n, c := &l.neighbours, &l.node.clock
	for len(n.waiting) > 0 {
		first := n.waiting[0]
		switch {
		case c.confirmSince(first.at):
		case l.now() >= first.at+maxRoundTrip:
			c.forgetBefore(first.at)
		default:
			l.askTime(first.at)
			return
		}
		n.waiting[0], n.waiting = arrival{}, n.waiting[1:]
		l.serve(first.request)
	}
}

// askTime sees to it that a round of heartbeats leaves after a moment, and another if that is lost.
func (l *leader) askTime(after time.Duration) {
	n, due := &l.neighbours, after+echoGrain
	if l.now() < due {
		n.timer.Within(due - l.now())
		return
	}
	if n.asked < due || l.now() >= n.asked+health.Doubt {
		l.node.reached("a neighbour's request waits for the time")
		n.asked = l.now()
		l.replica.Heartbeat()
	}
	n.timer.Within(n.asked + health.Doubt - l.now())
}

// isNeighbour reports whether a courier is on this machine, and the time may rest on a reading from another.
func (c *clock) isNeighbour(courier uint32) bool {
	elsewhere := func(r reading) bool { return r.host != c.host && r.fresh(c.loop.Now()) }
	return courier != 0 && courier == c.host && slices.ContainsFunc(c.readings[:], elsewhere)
}

// confirmSince reports whether a quorum of clocks, not all this machine's, have been read since a moment.
// If one of those is well past the group's time, it drops the older readings.
func (c *clock) confirmSince(moment time.Duration) bool {
	now, count, latest := c.look(), 0, int64(0)
	for _, r := range c.readings {
		if r.fresh(now) && r.asked >= moment {
			if count++; r.host != c.host {
				latest = max(latest, r.least(now))
			}
		}
	}
	if count < c.group.Quorum() || latest == 0 {
		return false
	}
	if t, ok := c.bracket(now, reading{}); !ok || latest-t > maxDoubt-maxNews {
		c.forgetBefore(moment)
	}
	return true
}

// forgetBefore drops the readings that were asked for before a moment.
func (c *clock) forgetBefore(moment time.Duration) {
	for n := range c.readings {
		if r := &c.readings[n]; r.asked < moment {
			r.wall = 0
		}
	}
}
