package node

import (
	"slices"
	"time"

	"github.com/ferrybook/mayfly/internal/group"
	"github.com/ferrybook/mayfly/internal/loop"
	"github.com/ferrybook/mayfly/internal/mail"
)

const (
	maxRoundTrip = 1500 * time.Millisecond // for a reading to count
	readingLife  = 4 * TickEvery
	agreement    = 1000                   // milliseconds between clocks that agree
	pollWait     = 300 * time.Millisecond // for more readings, when the first few disagree
)

// A clock tells a leader the group's time: the median of its nodes' clocks.
//
// Logged time never runs backwards, so one stamp from a clock that is a day ahead
// would expire every hold, and freeze time for a day. A median is right as long
// as most of the clocks are.
type clock struct {
	loop     *loop.Loop
	group    group.Group
	self     group.Node
	readings [group.MaxNodes + 1]reading
}

type reading struct {
	wall int64
	at   time.Duration
}

// hear notes a peer's clock, if the message shows itself to be fresh.
func (c *clock) hear(m *mail.Peer) {
	now := c.loop.Now()
	if trip := now - m.Echo; m.Echo != 0 && trip > -2*time.Millisecond && trip < maxRoundTrip {
		c.readings[m.From] = reading{m.Wall, now}
	}
}

// now returns the time in Unix milliseconds, unless too few clocks have been
// heard from by a leader whose reign began at a given moment.
func (c *clock) now(began time.Duration) (int64, bool) {
	now := c.loop.Now()
	c.readings[c.self] = reading{c.loop.Wall(), now}
	times := make([]int64, 0, group.MaxNodes+1)
	for _, r := range c.readings {
		if r.wall != 0 && now-r.at < readingLife {
			times = append(times, r.wall+(now-r.at).Milliseconds())
		}
	}
	n := len(times)
	if n < c.group.Quorum() {
		return 0, false
	}
	slices.Sort(times)
	if n < c.group.Size() && times[n-1]-times[0] > agreement && now-began < pollWait {
		return 0, false
	}
	return times[(n-1)/2], true // of two, the earlier: lagging does the less harm
}
