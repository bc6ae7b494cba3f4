package node

import (
	"time"

	"github.com/ferrybook/mayfly/internal/proto/state"
)

// A machine whose clock has been set a day ahead reads the same as one that was off or frozen for a day. Stamps
// follow the clock either way. But unless something confirms that the time has passed, the log records a leap,
// which shortens no hold and ages no history: see state.Timeline.
//
// This machine's monotonic clock confirms it, from the log's last anchor on. So does another machine's clock, but see doubt.go.

// Across a reboot only the log shows how long the machine had run. So an idle group that has
// no other machine's clock logs an anchor this often. One that sleeps goes by vouch.Boot.Known.
const (
	anchorForDeadlines = 5 * time.Second  // while one is pending
	anchorForHistory   = 10 * time.Minute // while there is some to trim
)

// confirmedTime returns what the group's time should be, when the clocks say t. anchored reports whether the
// log's anchor tells as much to a later leader on this machine.
func (l *leader) confirmedTime(t int64) (confirmed int64, anchored bool) {
	s, now := l.applier.state, l.anchorAt(t)
	last := s.Timeline().Anchor
	//guard:log-without-anchors-confirms-no-time s.At() == 0 => true
	if last.Boot == 0 && s.At() == 0 { // a new log. One that 0.1.0 wrote has no anchor either, and goes on from its last stamp
		return now.Time, false
	}
	confirmed = last.Time
	//guard:unconfirmed-by-another-boots-clock true
	if last.Boot == now.Boot {
		//guard:monotonic-clock-confirms-time skip
		confirmed += max(now.Uptime-last.Uptime, 0)
		if near(confirmed, now.Time) {
			return now.Time, true
		}
	} else if reached := max(l.node.cfg.Boot.Reached(last.Boot).Milliseconds(), l.node.clock.reachedSince(last)); reached > 0 {
		confirmed = max(confirmed, min(now.Time, confirmed+reached-last.Uptime))
	}
	confirmed = max(confirmed, s.At())
	//guard:no-wall-clock-confirms-time-since-doubted-stamp true
	if !last.Doubted || !l.awaitsTimeAfter(confirmed) {
		confirmed = max(confirmed, min(now.Time, l.node.clock.witnessed(t)))
	}
	if near(confirmed, now.Time) {
		confirmed = now.Time
	}
	return confirmed, false
}

// sinceStamp returns how long ago the last stamp was, at least, by this machine's monotonic clock.
// That is exact while logged time is ahead, since each entry then has an anchor.
func (l *leader) sinceStamp() time.Duration {
	s, now := l.applier.state, l.anchorAt(0)
	line := s.Timeline()
	if line.Anchor.Boot != now.Boot {
		now.Uptime = l.node.cfg.Boot.Reached(line.Anchor.Boot).Milliseconds()
	}
	confirmed := line.Anchor.Time + max(now.Uptime-line.Anchor.Uptime, 0) - line.Unstamped(s.At())
	return time.Duration(max(confirmed-s.At(), 0)) * time.Millisecond
}

func near(a, b int64) bool { return max(a-b, b-a) <= maxDoubt }

func (l *leader) anchorAt(t int64) state.Anchor {
	return state.Anchor{Boot: l.node.cfg.Boot.ID, Uptime: l.node.uptime(), Time: max(t, l.applier.state.At())}
}

func (n *Node) uptime() int64 { return (n.cfg.Boot.Uptime + n.now()).Milliseconds() }

// anchor gives an entry that is made at time t what the log has yet to learn of the clock.
func (l *leader) anchor(b *state.Batch, t int64) {
	s, doubted := l.applier.state, l.doubtsTime()
	confirmed, anchored := l.confirmedTime(t)
	//guard:first-entry-inherits-pending-deadlines false
	b.Inherits = s.Timeline().Inherited.Until == 0
	if anchored && !b.Inherits && b.Stamp != 0 && !l.ahead && !doubted && !l.doubtIsLogged() { // see sinceStamp and reachedSince
		return
	}
	b.Anchor = l.anchorAt(t)
	b.Anchor.Doubted = doubted
	//guard:unconfirmed-leap-is-logged false
	if confirmed != b.Anchor.Time {
		l.node.reached("the clock has leapt, and nothing confirms it")
		b.ClockLeap = state.ClockLeap{From: confirmed, To: b.Anchor.Time}
		//guard:leap-puts-off-holds-that-end-beyond-it awaited > confirmed => awaited < 0
		if awaited := s.Timeline().LastDeadline(s.At()); awaited > confirmed {
			b.ClockLeap.Until = awaited
		}
	}
}

// keepAnchored follows each tick. The entry that it asks for has no stamp, so a clock
// that is wrong while nobody calls leaves logged time alone.
func (l *leader) keepAnchored() {
	s := l.applier.state
	doubted := l.replayed && l.doubtIsLogged() && l.awaitsTimeAfter(s.Timeline().Anchor.Time)
	if !l.needsAnchors() && !doubted {
		return
	}
	t, known := l.loggedTime()
	if !known && !l.ahead && doubted && l.node.clock.unvouched != 0 {
		l.carryAnchorOn()
	}
	if !known || l.ahead { // keepTimeLogged then logs the time itself
		return
	}
	confirmed, anchored := l.confirmedTime(t)
	line := s.Timeline()
	//guard:idle-group-does-not-anchor-clock-that-is-behind confirmed > t+maxDoubt => confirmed < 0
	if confirmed > t+maxDoubt && line.Unstamped(s.At()) == 0 {
		return // the clock has gone back, and from an anchor there its return would be a leap
	}
	logged := max(s.At(), line.Anchor.Time)
	//guard:idle-group-anchors-while-deadlines-wait logged < line.Awaited => false
	forDeadlines := logged < line.Awaited && t >= min(logged+anchorForDeadlines.Milliseconds(), line.Awaited)
	forHistory := s.Ages() && t >= logged+anchorForHistory.Milliseconds()
	//guard:idle-group-logs-end-of-doubt doubted && !l.doubtsTime() => false
	if !anchored || forDeadlines || forHistory || doubted && !l.doubtsTime() {
		l.anchorDue = true
		l.schedule()
	}
}

func (l *leader) needsAnchors() bool {
	return l.replayed && l.applier.state.At() != 0 && l.node.clock.mayLeap()
}

// mayLeap reports whether nothing would confirm a move of this machine's clock.
func (c *clock) mayLeap() bool { return c.invoked.wall == 0 && !c.checked() }

// checked reports whether another machine's clock has a part in the group's time, as a node's or through the launcher's verdict.
func (c *clock) checked() bool { return c.machines(c.loop.Now()) > 1 || c.vouched() != 0 }

// vouched returns the time by the launcher's verdict, if another machine has agreed with that. Otherwise it returns 0.
func (c *clock) vouched() int64 {
	if c.verdict != nil {
		//guard:verdict-that-no-other-machine-shares-confirms-nothing !v.Unconfirmed => true
		if v := c.verdict(); !v.Unconfirmed {
			return v.Time
		}
	}
	return 0
}

// witnessed returns the latest time that another machine's clock bears out, or 0, when the group's time is t.
func (c *clock) witnessed(t int64) int64 {
	switch now := c.loop.Now(); {
	case c.machines(now) > 1 || c.shardsTellTime():
		return t
	case c.invoked.wall != 0:
		//guard:functions-callers-confirm-time max( => min(0,
		return max(c.invoked.least(now), c.groupClients.least(now), c.vouched())
	}
	return c.vouched()
}
