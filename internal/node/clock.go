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
	maxLeap      = 20                     // milliseconds that the wall clock may part from the monotonic one at a time
	pollWait     = 300 * time.Millisecond // for more readings, when the first few disagree
)

// A clock tells a leader the group's time.
//
// Logged time never runs backwards, so one stamp from a clock that is a day ahead
// would expire every hold, and freeze time for a day. So the group's time is the
// latest that a majority of its clocks have reached, which is never ahead as long
// as most of them are right. A clock that has not been heard counts as behind:
// lagging does no lasting harm.
type clock struct {
	loop     *loop.Loop
	group    group.Group
	self     group.Node
	readings [group.MaxNodes + 1]reading
	// origin is added to the monotonic times that peers echo. It is random, or an
	// echo that was meant for another worker of this node could pass for fresh.
	origin time.Duration
	since  time.Duration // when this machine's two clocks last parted
}

type reading struct {
	wall int64
	at   time.Duration
}

// look reads this machine's clocks, and returns the monotonic one. That stands
// still while a machine is frozen, which would make old readings and old letters
// seem fresh; the wall clock's leap gives it away, even one
// backwards, since it may have been set meanwhile.
func (c *clock) look() time.Duration {
	was, is := c.readings[c.self], reading{c.loop.Wall(), c.loop.Now()}
	if leap := is.wall - was.wall - (is.at - was.at).Milliseconds(); was.wall != 0 && max(leap, -leap) > maxLeap {
		clear(c.readings[:])
		c.since = is.at
	}
	c.readings[c.self] = is
	return is.at
}

// hear notes a peer's clock, if the message shows itself to be fresh.
func (c *clock) hear(m *mail.Peer) {
	now := c.look()
	if sent := m.Echo - c.origin; sent > c.since && sent <= now && now-sent < maxRoundTrip {
		c.readings[m.From] = reading{m.Wall, now}
	}
}

// now returns the time in Unix milliseconds, unless too few clocks have been
// heard from by a leader whose reign began at a given moment.
func (c *clock) now(began time.Duration) (int64, bool) {
	now := c.look()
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
	return times[n-c.group.Quorum()], true
}
