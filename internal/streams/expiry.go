package streams

import (
	"cmp"

	"github.com/ferrybook/mayfly/internal/proto/state"
)

// A TTL is for time in which nobody uses a stream, and not for time in which nobody can. So only the stream's timer
// ends it, after giving it back the outages that the group's watch has seen. If a stall has held that timer up, however
// briefly, clients also get time to return. A timer that only waits its turn earns none, or a queue of them would never end.

// These are in milliseconds.
const (
	maxSlack = 60_000 // how late a sliding expiry may be
	onTime   = 100    // how late a timer may fire with no outage
	inTurn   = 1000   // how long a group that works through a queue of timers may take from one to the next
	// After an outage, clients have as long as it lasted to come back, within these.
	leastGrace, mostGrace = 1000, 10_000
)

// Slack is by how much a deadline is set late, so that most reads need write nothing.
func (e Expiry) Slack() int64 { return min(e.Millis/10, maxSlack) }

// renew puts off a sliding expiry.
func (c *change) renew() {
	if e := c.head.Expiry; e.Kind == Sliding {
		c.head.Deadline = c.tx.Deadline(c.tx.Now() + e.Millis + e.Slack())
	}
	if c.tx.Version() > 2 && c.head.runsDown(c.tx) {
		c.watch()
	}
}

// needsRenewal reports whether less than a whole sliding expiry is left.
func (h *Head) needsRenewal(tx state.Tx) bool {
	return h.Expiry.Kind == Sliding && tx.Reached(h.Deadline-h.Expiry.Millis)
}

// runsDown reports whether it takes the stream's timer to end it.
func (h *Head) runsDown(tx state.Tx) bool {
	return tx.Version() > 1 && h.Expiry.Kind == Sliding && h.Expiry.Millis > 0
}

// expired reports whether the time alone has ended the stream.
func (h *Head) expired(tx state.Tx) bool {
	return h.Deadline != 0 && !h.runsDown(tx) && tx.Reached(tx.Deadline(h.Deadline))
}

// A stall is the last stretch in which a group checked no TTL. It was an outage for any timer that was due by then.
type stall struct {
	Checked int64 // when the timer of a TTL last fired
	Ended   int64
	Length  int64 // with that of any before it whose timers were still queued
}

func (s *stall) fields(c *coder) {
	number(c, &s.Checked)
	number(c, &s.Ended)
	number(c, &s.Length)
}

// heldUp notes that a timer fires, and returns how much of the time since it was due was an outage.
func (c *change) heldUp(due int64) int64 {
	s, _ := get(c.tx, stallKey, (*stall).fields)
	now, usual := c.tx.Now(), int64(onTime)
	if due <= s.Checked {
		usual = inTurn
	}
	if silence := now - s.Checked; silence > usual {
		if due >= s.Ended {
			s.Length = 0
		}
		s.Ended, s.Length = now, s.Length+silence
	}
	if s.Checked != now {
		s.Checked = now
		put(c.tx, stallKey, &s, (*stall).fields)
		// This fires behind all the timers that the row is of use to, and deletes it.
		c.tx.SetTimer(stallKey, now+onTime, (&Op{Verb: Expire}).AppendTo(nil))
	}
	return max(min(s.Length, s.Ended-due), 0)
}

// grace returns until when clients may come back, after a timer that was late.
func (c *change) grace(late int64) int64 { return c.tx.Now() + min(max(late, leastGrace), mostGrace) }

// giveBack puts the deadline off by the outages since it was set.
func (c *change) giveBack() {
	h := &c.head
	if outages, _ := c.serves(); h.Watched {
		h.Deadline, h.Outages = h.Deadline+outages-h.Outages, outages
	} else { // an earlier version set it, so all the time since is in doubt
		c.renew()
	}
	//guard:outage-runs-down-no-ttl late > onTime => late < 0 && late > 0
	if late := c.heldUp(c.due()); late > onTime {
		h.Deadline = max(h.Deadline, c.tx.Deadline(c.grace(late)))
	}
	c.save()
}

// giveBackAsVersion2 knows only of the outages that hold a timer up. Those fire at each quarter of the TTL.
func (c *change) giveBackAsVersion2() {
	h := &c.head
	if late := c.heldUp(c.due()); late > onTime {
		whole := c.tx.Now() + h.Expiry.Millis + h.Expiry.Slack()
		h.Deadline = c.tx.Deadline(max(min(h.Deadline+late, whole), c.grace(late), h.Deadline))
		c.save()
	}
}

// due returns when the op's timer was to fire. Those that version 1 set do not say.
func (c *change) due() int64 { return cmp.Or(c.Due, c.head.Deadline) }

// expire carries out the timer's op.
func (c *change) expire() Verdict {
	h, now := &c.head, c.tx.Now()
	if h.runsDown(c.tx) {
		if c.tx.Version() == 2 {
			c.giveBackAsVersion2()
		} else {
			c.giveBack()
		}
		if now >= h.Deadline {
			c.end()
			return Gone
		}
	}
	c.setTimer()
	return Done
}

func (c *change) setTimer() {
	h := &c.head
	if h.Deadline == 0 {
		return
	}
	op, due := Op{Verb: Expire, Path: c.Path}, h.Deadline
	if h.runsDown(c.tx) {
		if left := h.Deadline - h.Expiry.Slack() - c.tx.Now(); left > 0 && c.tx.Version() == 2 {
			due = c.tx.Now() + (left-1)%max(h.Expiry.Millis/4, 1) + 1
		}
		op.Due = due
	}
	c.tx.SetTimer(h.ID.key(), due, op.AppendTo(nil))
}
