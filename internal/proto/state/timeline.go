package state

import (
	"math"
	"slices"

	"github.com/ferrybook/mayfly/internal/base/codec"
)

// An Anchor is what the group's time was at one reading of a machine's monotonic clock. A later
// leader under the same boot of that machine can tell from it how much time has really passed.
type Anchor struct {
	Boot   uint64 // 0 if there is no anchor
	Uptime int64  // in milliseconds
	Time   int64  // in Unix milliseconds
	// Doubted says that too few machines told the time. All of them may have hidden a freeze.
	Doubted bool
}

// A ClockLeap is a move of the clock that nothing has confirmed, from the time that it should have shown.
type ClockLeap struct {
	From, To int64
	// Until is the last deadline that was pending, or 0. Leaps that earlier releases logged have none.
	Until int64
}

// reach returns the last deadline that the leap can put off.
func (l ClockLeap) reach() int64 { return max(l.To, l.Until) }

// A Timeline is what the log knows of the clock behind its stamps. See journal/decisions/clock-leaps.md.
type Timeline struct {
	Anchor  Anchor      // the latest
	Leaps   []ClockLeap // forwards and in order; only those that may still put a deadline off
	Skipped int64       // milliseconds in all leaps so far
	Awaited int64       // no deadline that a command has named falls due after this
	// Inherited stands for the notes of leases that 0.2.0 did not make. It is zero until an entry has Batch.Inherits.
	Inherited Inherited
}

// Inherited says which deadlines may be of leases whose starts were never noted.
type Inherited struct {
	At    int64 // the logged time by which those had begun
	Until int64 // the last of them; at least 1
}

// longestOldHold is the longest hold that 0.1.0 gave, in milliseconds.
const longestOldHold = 24 * 60 * 60 * 1000

// LastDeadline returns a time after which no deadline falls due, when the logged time is at.
func (t *Timeline) LastDeadline(at int64) int64 {
	//guard:log-without-anchors-may-have-holds false
	if t.Anchor.Boot == 0 && at != 0 { // 0.1.0 wrote the log, and kept no account of them
		return max(t.Awaited, at+longestOldHold)
	}
	return t.Awaited
}

// Deadline returns when a date falls due. Each leap over it puts it off by the leap's length.
func (t *Timeline) Deadline(date int64) int64 { return t.DeadlineSince(math.MaxInt64, date) }

// DeadlineSince returns when a deadline falls due that was set at the logged time since. Each leap that
// began between the two puts it off by the leap's length.
func (t *Timeline) DeadlineSince(since, deadline int64) int64 {
	for _, l := range t.Leaps {
		//guard:leap-puts-off-no-later-hold since <= l.From => true
		if l.From < deadline && (deadline <= l.To || since <= l.From && deadline <= l.Until) {
			deadline += l.To - l.From
		}
	}
	return deadline
}

// Unstamped returns how much of the leaps lies beyond the logged time at, and so can still be taken back.
func (t *Timeline) Unstamped(at int64) (length int64) {
	for _, l := range t.Leaps {
		length += max(l.To-max(l.From, at), 0)
	}
	return length
}

// lastDue returns a time by which every deadline up to one has fallen due.
func lastDue(deadline int64, leaps ...ClockLeap) int64 {
	for _, l := range leaps {
		if l.From < deadline {
			deadline = max(deadline, min(deadline, l.reach())+l.To-l.From)
		}
	}
	return deadline
}

// After returns the timeline after an entry with an anchor. at is the logged time before that entry.
//
// A leap begins no earlier than at, and only what lies beyond at can be taken back.
// So a deadline that has fallen due stays so.
func (t Timeline) After(b Batch, at int64) Timeline {
	if b.Inherits {
		t.Inherited, t.Awaited = Inherited{at, max(t.Awaited, 1)}, t.LastDeadline(at)
	}
	leaps, length := slices.Clone(t.Leaps), b.ClockLeap.To-b.ClockLeap.From
	if length > 0 {
		leaps = append(leaps, b.ClockLeap)
		t.Skipped += length
		t.Awaited = lastDue(t.Awaited, b.ClockLeap)
	}
	for i := len(leaps) - 1; i >= 0 && length < 0 && leaps[i].To > at; i-- {
		//guard:stamped-leap-is-not-undone max(leaps[i].From, at) => leaps[i].From
		undone := min(-length, leaps[i].To-max(leaps[i].From, at))
		leaps[i].To -= undone
		t.Skipped -= undone
		length += undone
	}
	t.Anchor, t.Leaps = b.Anchor, nil
	for i, l := range leaps {
		if l.From < l.To && lastDue(l.reach(), leaps[i:]...) > at {
			t.Leaps = append(t.Leaps, l)
		}
	}
	return t
}

// isDoubted comes before the uptime of such an anchor. No uptime is negative.
const isDoubted = -1

func (a Anchor) encode(w *codec.Writer) {
	if w.Fixed(a.Boot); a.Doubted {
		w.Int(isDoubted)
	}
	w.Int(a.Uptime)
	w.Int(a.Time)
}

func decodeAnchor(r *codec.Reader) Anchor {
	a := Anchor{Boot: r.Fixed(), Uptime: r.Int()}
	if a.Uptime == isDoubted {
		a.Doubted, a.Uptime = true, r.Int()
	}
	a.Time = r.Int()
	return a
}

// hasUntil comes first in a stored leap that has one. No time is negative.
const hasUntil = -1

func (l ClockLeap) encode(w *codec.Writer) {
	if l.Until != 0 {
		w.Int(hasUntil)
		w.Int(l.Until)
	}
	w.Int(l.From)
	w.Int(l.To)
}

func decodeClockLeap(r *codec.Reader) ClockLeap {
	first := r.Int()
	if first == hasUntil {
		return ClockLeap{Until: r.Int(), From: r.Int(), To: r.Int()}
	}
	return ClockLeap{From: first, To: r.Int()}
}

// hasInherited follows the anchor of a stored timeline that has that. Skipped is never negative.
const hasInherited = -1

// Encode appends the timeline to w.
func (t Timeline) Encode(w *codec.Writer) {
	if t.Anchor.encode(w); t.Inherited.Until != 0 {
		w.Int(hasInherited)
		w.Int(t.Inherited.At)
		w.Int(t.Inherited.Until)
	}
	w.Int(t.Skipped)
	w.Int(t.Awaited)
	w.Uint(uint64(len(t.Leaps)))
	for _, l := range t.Leaps {
		l.encode(w)
	}
}

// DecodeTimeline undoes Timeline.Encode.
func DecodeTimeline(r *codec.Reader) Timeline {
	t := Timeline{Anchor: decodeAnchor(r), Skipped: r.Int()}
	if t.Skipped == hasInherited {
		t.Inherited, t.Skipped = Inherited{r.Int(), r.Int()}, r.Int()
	}
	t.Awaited = r.Int()
	for n := r.Count(); n > 0 && r.Err() == nil; n-- {
		t.Leaps = append(t.Leaps, decodeClockLeap(r))
	}
	return t
}
