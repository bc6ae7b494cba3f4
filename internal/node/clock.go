package node

import (
	"slices"
	"time"

	"github.com/ferrybook/mayfly/internal/health"
	"github.com/ferrybook/mayfly/internal/loop"
	"github.com/ferrybook/mayfly/internal/proto/group"
	"github.com/ferrybook/mayfly/internal/proto/mail"
)

const (
	maxRoundTrip = 1500 * time.Millisecond // for a reading to count
	readingLife  = 4 * health.Tick

	// These are in milliseconds.
	maxDoubt = 1800 // by which a timestamp may trail the latest that the time can be
	maxLeap  = 20   // by which the wall clock may part from the monotonic one at a time
	maxNews  = 200  // by which the couriers' time may leap without being checked
)

// A clock tells a leader the group's time.
//
// Logged time never runs backwards, so one timestamp from a clock that is a day ahead
// would expire every hold, and freeze time for a day; and a hold that is stamped a
// day behind expires as soon as the time is right again. But any quorum of clocks
// has a right one in it. So real time is no earlier than what a quorum has reached,
// and no later than what a quorum has yet to reach. The leader stamps the first, if
// the second is near. Otherwise it does not know the time, and writes wait.
//
// With every node heard, the two are the same clock. With fewer, one wrong clock
// can part them, and the couriers together count as one more.
type clock struct {
	loop     *loop.Loop
	group    group.Group
	self     group.Node
	readings [group.MaxNodes + 1]reading
	couriers reading // the latest of them, since a request that has waited errs behind
	// origin is added to the monotonic times that peers echo. It is random, or an
	// echo that was meant for another worker of this node could pass for fresh.
	origin time.Duration
}

// A reading is what a clock showed at some moment from asked to heard.
type reading struct {
	wall         int64
	asked, heard time.Duration
}

func (r reading) fresh(now time.Duration) bool { return r.wall != 0 && now-r.heard < readingLife }

// least and most bound what the clock shows now. most allows for a monotonic clock
// that runs a third slow; readingLife bounds the harm of one that runs fast.
func (r reading) least(now time.Duration) int64 { return r.wall + (now - r.heard).Milliseconds() }
func (r reading) most(now time.Duration) int64  { return r.wall + (now-r.asked).Milliseconds()*3/2 }

// look reads this host's clocks, and returns the monotonic one. That stands
// still while a host is frozen, which would make old readings and old letters
// seem fresh. The wall clock's leap gives it away, even one backwards, since it
// may have been set meanwhile.
func (c *clock) look() time.Duration {
	was, wall, now := c.readings[c.self], c.loop.Wall(), c.loop.Now()
	if leap := wall - was.least(now); was.wall != 0 && max(leap, -leap) > maxLeap {
		c.forget()
	}
	c.readings[c.self] = reading{wall, now, now}
	return now
}

// forget drops the peers' readings, and makes every echo on its way too old to count.
func (c *clock) forget() {
	own := c.readings[c.self]
	clear(c.readings[:])
	c.readings[c.self] = own
	c.origin += maxRoundTrip
}

// hear notes a peer's clock, if the message shows itself to be fresh.
func (c *clock) hear(m *mail.Peer) {
	now := c.look()
	if sent := m.Echo - c.origin; sent > 0 && sent <= now && now-sent < maxRoundTrip {
		c.readings[m.From] = reading{m.Wall, sent, now}
	}
}

// overhear notes a courier's clock. One that has leapt past the group's time is
// wrong, or else this host was frozen and its wall clock does not show it. Asking
// the nodes again settles which.
func (c *clock) overhear(wall int64) {
	now := c.look()
	gain := wall - c.couriers.least(now)
	if gain >= 0 || !c.couriers.fresh(now) {
		c.couriers = reading{wall, now, now}
	}
	if gain > maxNews {
		if t, ok := c.bracket(now, reading{}); !ok || wall-t > maxDoubt-maxNews {
			c.forget()
		}
	}
}

// now returns the time in Unix milliseconds, if it is known to a leader whose
// term began at a given moment.
func (c *clock) now(began time.Duration) (int64, bool) {
	now := c.look()
	t, ok := c.bracket(now, reading{})
	if !ok && now-began >= health.Doubt { // the other nodes have had time to answer
		return c.bracket(now, c.couriers)
	}
	return t, ok
}

// bracket returns the time by the nodes' readings and one from outside, if they
// leave little doubt of it.
func (c *clock) bracket(now time.Duration, outside reading) (int64, bool) {
	least, most := make([]int64, 0, group.MaxNodes+1), make([]int64, 0, group.MaxNodes+1)
	for _, r := range c.readings {
		if r.fresh(now) {
			least, most = append(least, r.least(now)), append(most, r.most(now))
		}
	}
	quorum := c.group.Quorum()
	if len(least) < quorum {
		return 0, false
	}
	if outside.fresh(now) {
		most = append(most, outside.most(now))
		// A courier may share a node's host, and one host must never be a
		// quorum for moving the time on.
		if quorum > 2 {
			least = append(least, outside.least(now))
		}
	}
	slices.Sort(least)
	slices.Sort(most)
	if t := least[len(least)-quorum]; most[quorum-1]-t <= maxDoubt {
		return t, true
	}
	return 0, false
}
