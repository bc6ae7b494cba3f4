package rsm

import (
	"bytes"
	"encoding/binary"
	"slices"

	"github.com/ferrybook/mayfly/internal/base/codec"
	"github.com/ferrybook/mayfly/internal/node/lsm"
	"github.com/ferrybook/mayfly/internal/proto/state"
)

// A timer is two rows. One is in its scope's archive, under its name, and has its command. The other
// is in the queue, which is one family for the whole group, in the order of time.
//
// A leader reads the head of the queue, and logs a command that names the timer and the time for
// which it is queued. That command takes both rows away and runs the machine, in one transaction.
// If it finds the timer gone or moved, it does nothing. So a timer fires once, whoever logs what.

const (
	// firingBatch is how many timers are taken from the queue at a time.
	firingBatch = 512
	// seekRows is how many rows one look at the queue passes. Most may be of timers that were stopped.
	seekRows = 4 * firingBatch

	// A timer whose command fails is put off for as long as it has been failing, within these milliseconds.
	leastBackoff = 1000
	mostBackoff  = 3_600_000
)

var queue = lsm.AppendFamily(nil, queueFamily, "")

func queueFrom(due int64) []byte {
	return binary.BigEndian.AppendUint64(append(make([]byte, 0, 64), queue...), uint64(due))
}

func queueKey(due int64, scope, name string) []byte {
	return append(append(append(queueFrom(due), byte(len(scope))), scope...), name...)
}

// queued returns the command that fires the timer with a key in the queue.
func queued(key []byte) state.Command {
	r := codec.NewReader(key[len(queue):])
	due, size := int64(r.Fixed()), int(r.Byte())
	names := rest(key, &r)
	return state.Command{Scope: string(names[:size]), ID: string(names[size:]), Due: due}
}

// A timer is the row in an archive.
type timer struct {
	due     int64 // for when it is queued
	failing int64 // since when its command has failed, or 0
	since   int64 // when it was queued, if it is for a lease and the clock had leapt by then; or 0
	command []byte
}

func (t timer) encode() []byte {
	w := make(codec.Writer, 0, 16+len(t.command))
	if t.since != 0 {
		w.Int(-t.since) // due is never negative
	}
	w.Int(t.due)
	w.Int(t.failing)
	return append(w, t.command...)
}

// decodeTimer returns the zero timer for no row.
func decodeTimer(row []byte) timer {
	r := codec.NewReader(row)
	t := timer{due: r.Int()}
	if t.due < 0 {
		t.since, t.due = -t.due, r.Int()
	}
	t.failing = r.Int()
	t.command = rest(row, &r)
	return t
}

func (t *tx) timerKey(name string) []byte {
	t.archiveBuf = append(append(t.archive(), timerKey), name...)
	return t.archiveBuf
}

func (t *tx) SetTimer(name string, at int64, command []byte) {
	if t.StopTimer(name); len(command) > state.MaxTimer {
		t.breach(state.TimerLimit)
	}
	m := timer{due: max(at, t.now, 1), command: command}
	ends, lease := t.ends(at)
	//guard:timer-moves-with-old-lease-that-is-tested !slices.Contains(t.tested, at) => true
	if lease && !t.noted(at) && !slices.Contains(t.tested, at) { // nothing shows that it is for a lease from before the upgrade
		ends = t.timeline.Deadline(at)
	}
	if ends > m.due && t.notesStarts {
		if at == t.now && !(lease && t.noted(at)) { // the timer is from after the leaps that would put it off
			ends = at + 1
		}
		m.due, t.movedTimer = ends, true
	}
	t.putTimer(name, m, lease)
	t.weigh()
}

func (t *tx) StopTimer(name string) {
	if t.mustWrite(); name == "" || len(name) > state.MaxID {
		t.breach(state.TimerLimit)
	}
	if old := decodeTimer(t.txn.Get(t.timerKey(name))); old.due != 0 {
		t.dropTimer(name, old.due)
	}
	t.weigh()
}

// firesAt returns when a timer falls due, and whether it is known to be for a lease, which every leap puts off.
func (t *tx) firesAt(m timer) (at int64, lease bool) {
	if t.txn.InBulk() {
		return t.timeline.DeadlineSince(m.since, m.due), false
	}
	if m.since != 0 {
		return t.timeline.DeadlineSince(m.since, m.due), true
	}
	return t.ends(m.due)
}

func (t *tx) putTimer(name string, m timer, lease bool) {
	if lease || t.txn.InBulk() && t.timeline.DeadlineSince(0, m.due) != t.timeline.DeadlineSince(t.now, m.due) {
		m.since = t.now
	}
	t.txn.Put(t.timerKey(name), m.encode())
	t.txn.Put(queueKey(m.due, t.scope, name), []byte{})
	t.earliest = earlier(t.earliest, m.due)
}

func (t *tx) dropTimer(name string, due int64) {
	t.txn.Put(t.timerKey(name), nil)
	t.txn.Put(queueKey(due, t.scope, name), nil)
}

// earlier returns the earlier of two times, of which 0 is none.
func earlier(a, b int64) int64 {
	if a == 0 || b != 0 && b < a {
		return b
	}
	return a
}

// putOff is the body of a command that does not fire its timer, but queues it for another try.
var putOff = []byte{1}

// fire is decide for a timer. Unless the machine is run, the outcome is Expired, and the transaction only tidies.
func (t *tx) fire(c state.Command, apply func(state.Tx, []byte) []byte) (o state.Outcome, first bool) {
	var m timer
	//guard:retired-scope-fires-no-timer true
	if !t.retired() {
		m = decodeTimer(t.txn.Get(t.timerKey(c.ID)))
	}
	t.id = c.ID
	switch deadline, lease := t.firesAt(m); {
	//guard:timer-that-was-stopped-or-moved-does-not-fire false
	case m.due != c.Due:
		t.txn.Put(queueKey(c.Due, t.scope, c.ID), nil)
	//guard:unconfirmed-leap-fires-no-timer deadline > t.now => deadline < 0
	case deadline > t.now:
		t.dropTimer(c.ID, m.due)
		m.due = deadline
		t.putTimer(c.ID, m, lease)
	case len(c.Body) > 0:
		t.dropTimer(c.ID, m.due)
		m.failing = earlier(m.failing, t.now)
		m.due = t.now + min(max(t.now-m.failing, leastBackoff), mostBackoff)
		t.putTimer(c.ID, m, lease)
	default:
		//guard:timer-fires-once skip
		t.dropTimer(c.ID, m.due)
		t.fired = bytes.Clone(m.command)
		if o = t.run(apply, t.fired); o.Status == state.OverLimit {
			t.dropTimer(c.ID, m.due) // once more, since the writes were discarded
		}
		return o, true
	}
	return t.outcome(state.Expired, nil), false
}

// timers is what a leader has read of the queue. None of it decides an outcome.
type timers struct {
	head   []byte          // if set, the queue has no timer before this key, which is of the time Progress.Timer
	firing []state.Command // that were due, and have yet to be logged

	// See fatal.go.
	vigils      []vigil // of the last few terms since any timer was fired
	singly      bool    // until firing is empty
	firedSingly uint64
}

// queuedAt is told the earliest time for which a command has queued a timer.
func (s *State) queuedAt(due int64) {
	//guard:earlier-timer-moves-head-of-queue due == 0 || s.applied.Timer != 0
	if due == 0 || s.applied.Timer != 0 && due > s.applied.Timer {
		return
	}
	s.applied.Timer, s.head = due, nil
}

// Due returns a logged time before which the state needs no entry but its clients', or 0 if it never will.
// Until then the group may sleep. A snapshot has it too, so knowing it takes no fetch.
func (s *State) Due() int64 { return earlier(s.applied.Timer, s.purgeDue()) }

// WorkDue is Due, or else when history is to be trimmed or deleted rows erased, if that is sooner.
func (s *State) WorkDue() int64 {
	//guard:sleeper-is-woken-to-trim-its-history due != 0 => due < 0
	if due := s.tree.AgingDue(); due != 0 {
		return earlier(s.Due(), due+s.applied.Timeline.Skipped)
	}
	return s.Due()
}

// NeedsEntry reports whether an entry that is stamped now would have work to do: see Draft.Fire.
// If that takes a fetch to tell, it reports false. It may move Due on.
func (s *State) NeedsEntry(now int64) bool {
	if due := s.purgeDue(); due != 0 && due <= now {
		return true
	}
	if len(s.firing) == 0 && s.applied.Timer != 0 && s.applied.Timer <= now {
		s.seek(now)
	}
	return slices.ContainsFunc(s.firing, func(c state.Command) bool {
		hold := s.holds[nameOf(c)]
		return c.Due <= now && (hold == nil || !hold.Waiting())
	})
}

// seek takes the next timers that are due from the queue, and moves its head up to the first that is set.
func (s *State) seek(now int64) {
	from := s.head
	if from == nil {
		from = queueFrom(s.applied.Timer)
	}
	var head []byte
	var due []state.Command
	o, ok := s.read(func() string { return "timers" }, func(txn *lsm.Txn) state.Outcome {
		head, due = nil, nil
		rows := 0
		for key, value := range txn.Rows(from) {
			// Its firing would store a retired scope's timer anew, in the log and as a deleted key.
			if value != nil && txn.Retired(owner(key, value)) {
				value = nil
			}
			if rows++; head == nil && (value != nil || rows == seekRows) {
				head = bytes.Clone(key)
			}
			if rows == seekRows || len(due) == firingBatch {
				break
			}
			if value != nil {
				c := queued(key)
				if c.Due > now {
					break
				}
				due = append(due, c)
			}
		}
		return state.Outcome{Status: state.Decided}
	})
	if !ok || o.Status != state.Decided {
		return
	}
	s.head, s.firing, s.applied.Timer = head, due, 0
	if head != nil {
		s.applied.Timer = queued(head).Due
	}
}

// Fire adds to the entry the timers that NeedsEntry has found, and tells added of each one's outcome. After
// the first it goes on only while mayStep allows. One that misses waits for a later entry, and holds up no other.
func (d *Draft) Fire(mayStep func() bool, added func(state.Outcome)) {
	s, first := d.state, true
	if len(s.firing) > 0 {
		s.suspectFirst()
	}
	left := s.firing[:0]
	for i, c := range s.firing {
		o, ok := state.Outcome{}, false
		if c.Due <= max(d.Stamp, s.applied.At) && (i == 0 || !s.singly) && (first || !d.Full() && mayStep()) {
			o, ok = d.Add(c)
		}
		if ok && o.Status == state.Failed {
			c.Body = putOff
			o, ok = d.Add(c)
		}
		if !ok || o.Status == state.Overloaded || o.Status == state.Failed {
			left = append(left, c)
			continue
		}
		if first = false; s.singly {
			s.firedSingly = s.applied.LogIndex + 1
		}
		added(o)
	}
	if s.firing = left; len(left) == 0 {
		s.firing, s.singly = nil, false
	}
}
