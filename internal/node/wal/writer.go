package wal

import (
	"bytes"
	"math"
	"time"

	"github.com/ferrybook/mayfly/internal/health"
	"github.com/ferrybook/mayfly/internal/loop"
	"github.com/ferrybook/mayfly/internal/node/record"
	"github.com/ferrybook/mayfly/store"
)

const (
	// Cumulative values grow while the store is slow, which makes it slower.
	// These bounds break that circle: further changes wait, and share a value.
	maxCalls = 6
	maxBytes = 1 << 20

	// The newest value has no later one to carry its changes, so it is sent
	// again when it is slow, at growing intervals.
	firstRepeat = 18 * time.Millisecond
	lastRepeat  = 400 * time.Millisecond

	// Only a snapshot trims values, and elections add them without bringing one much
	// nearer. A recovery reads them all, so at this many the record is written afresh.
	maxValues = 8192

	untouched = math.MaxUint64
)

// A kept value is, or may come to be, in the store.
type kept struct {
	id
	last uint64 // recovery can need it only while the root is below this
}

// An issue is a value that is not yet confirmed.
type issue struct {
	id
	first   id // of its first part, or else its own
	head    Head
	version Version
	touched uint64        // the lowest log index changed since the value before
	since   time.Duration // when the oldest of those changes was made
}

// A writer brings the store up to date with a Log.
type writer struct {
	log    *Log
	access *record.Access
	notify func()

	version   Version // of the log
	confirmed issue
	issued    []issue // after confirmed, oldest first
	values    []kept  // not yet deleted, oldest first
	sequence  uint64
	room      int          // for entries in one value: MaxTail, but in tests
	memo      *store.Batch // goes with each value, until one is confirmed

	// Changes that no value carries yet.
	dirty   bool
	urgent  bool // an election waits for them
	touched uint64
	since   time.Duration

	newest       store.Batch   // the last of issued
	parts        []store.Batch // that have yet to land before it is sent
	calls, bytes int           // in flight
	resume       time.Duration
	hurry        bool
	patience     time.Duration
	repeat       *loop.Timer
	flush        func()
}

func (w *writer) open(l *Log, a *record.Access, r Record, stored func()) {
	*w = writer{log: l, access: a, notify: stored, values: r.values, room: MaxTail, touched: untouched}
	w.confirmed.head = r.Head
	if n := len(r.values); n > 0 {
		w.confirmed.id = r.values[n-1].id
	}
	w.repeat = a.Loop.NewTimer(w.again)
	w.flush = w.issue
}

// Version returns the version of the log in memory.
func (w *writer) Version() Version { return w.version }

// Stored returns the newest version that is certainly in the store, and its head.
func (w *writer) Stored() (Version, Head) { return w.confirmed.version, w.confirmed.head }

// A Mark is the newest value that a record is known to have had. The zero Mark is none.
type Mark struct {
	id   id
	head Head
	log  *Log // as it was in memory, which is that value or a later one; it has no writer
}

// WithoutLog returns a mark that keeps no entries alive, and so mends nothing.
func (m Mark) WithoutLog() Mark { return Mark{id: m.id, head: m.head} }

// HasLog reports whether the mark keeps entries alive.
func (m Mark) HasLog() bool { return m.log != nil }

// Term returns the term that the record had.
func (m Mark) Term() uint64 { return m.head.Term }

// Mark returns the confirmed value's mark. It keeps an earlier one for as long as the
// record has not made up for it: while it is lost, or is yet to be stored as lost.
func (w *writer) Mark(earlier Mark) Mark {
	//guard:worker-remembers-until-record-is-stored-as-lost w.Lacks(earlier) => false
	if w.confirmed.head.Lost() || w.Lacks(earlier) {
		return earlier
	}
	l := w.log
	return Mark{w.confirmed.id, w.confirmed.head, &Log{head: l.head, start: l.start, startTerm: l.startTerm, entries: l.entries}}
}

// Lacks reports whether the log has gone back in time since a mark, by however little. No one
// sign is enough. A later value may have a shorter log, if a leader has cut it. And an older
// disk hands out incarnations again, so a successor's values may sort before the mark.
func (w *writer) Lacks(m Mark) bool {
	now := w.confirmed
	return !now.head.IsUpToDate(m.head) && now.head.Term <= m.head.Term && bytes.Compare(now.key(), m.id.key()) < 0
}

// Stalled returns how long the oldest change that is not stored has waited.
func (w *writer) Stalled() time.Duration {
	switch {
	case len(w.issued) > 0:
		return w.access.Loop.Now() - w.issued[0].since
	case w.dirty:
		return w.access.Loop.Now() - w.since
	}
	return 0
}

func (w *writer) changed(logIndex uint64) {
	w.version++
	w.touched = min(w.touched, logIndex)
	if !w.dirty {
		w.dirty, w.since = true, w.access.Loop.Now()
		w.access.Loop.Defer(w.flush)
	}
}

func (w *writer) mayCall() bool {
	return w.calls < maxCalls && w.bytes < maxBytes && w.access.Loop.Now() >= w.resume
}

// issue sends a value that carries every change since the confirmed one.
func (w *writer) issue() {
	if !w.dirty {
		return
	}
	if !w.mayCall() {
		w.repeat.Within(health.Retry)
		return
	}
	//guard:rewrite-of-many-values-does-not-crowd-out-memo w.memo == nil => true
	if len(w.values) >= maxValues && w.memo == nil { // see Log.Rewrite
		w.touched = 0
	}
	if w.mustWait() {
		w.repeat.Within(w.patience)
		return
	}
	l := w.log
	v := value{Head: l.head, base: w.confirmed.id, entries: w.unconfirmed(), missing: l.missing}
	first := id{w.access.Claim.Incarnation, w.sequence + 1}
	w.parts = w.split(&v)
	at := w.next(l.head.Last)
	w.issued = append(w.issued, issue{at, first, l.head, w.version, w.touched, w.since})
	w.newest = store.Batch{Puts: []store.Item{v.item(w.access.Claim.Partition, at)}}
	if w.memo != nil && w.newest.Size()+w.memo.Size() <= store.MaxBatch {
		w.newest.Puts = append(w.newest.Puts, w.memo.Puts...)
	}

	w.newest.Critical = l.head.Term != w.confirmed.head.Term || l.head.Vote != w.confirmed.head.Vote
	w.newest.Hedged = true
	w.send()
	w.newest.Hedged = false // a repeat is a hedge already
	if w.urgent && w.mayCall() {
		w.send() // the faster of two cuts the store's tail out of an election
	}
	w.dirty, w.urgent, w.touched = false, false, untouched
	w.patience = w.access.Latency.HedgeAfter(w.firstRepeat())
	w.repeat.Reset(w.patience)
}

// unconfirmed returns the entries from the first that has changed since the confirmed value.
func (w *writer) unconfirmed() []Entry {
	l := w.log
	from := min(l.head.Last+1, w.touched)
	//guard:value-carries-all-that-is-unconfirmed w.issued[max(len(w.issued)-1, 0):]
	for _, earlier := range w.issued {
		from = min(from, earlier.touched)
	}
	return l.entries[max(from, l.head.Root.LogIndex+1)-l.First():]
}

// next names a new value, whose entries end at a log index.
func (w *writer) next(last uint64) id {
	w.sequence++
	at := id{w.access.Claim.Incarnation, w.sequence}
	w.values = append(w.values, kept{at, last})
	return at
}

// Hurry says whether the group can ill afford to wait for this log, so that a slow write is
// worth repeating sooner.
func (w *writer) Hurry(hurry bool) { w.hurry = hurry }

func (w *writer) firstRepeat() time.Duration {
	if w.hurry {
		return firstRepeat * 2 / 3
	}
	return firstRepeat
}

func (w *writer) again() {
	switch {
	case w.dirty && !w.mustWait():
		w.issue()
	case len(w.issued) > 0:
		if w.mayCall() {
			w.send()
		}
		w.patience = min(2*w.patience, w.access.Latency.HedgeAfter(lastRepeat))
		w.repeat.Reset(w.patience)
	}
}

func (w *writer) send() {
	batch, sequence, parts := w.newest, w.sequence, len(w.parts)
	if parts > 0 {
		batch = w.parts[0]
	}
	size := batch.Size()
	w.calls++
	w.bytes += size
	w.access.TryWrite(batch, func(err error) {
		w.calls--
		w.bytes -= size
		if err != nil {
			w.resume = w.access.Loop.Now() + health.Retry
			return
		}
		if parts > 0 {
			w.partLanded(sequence, parts)
			return
		}
		w.confirm(sequence)
		if w.dirty {
			w.access.Loop.Defer(w.flush)
		}
	})
}

func (w *writer) confirm(sequence uint64) {
	if len(w.issued) == 0 || sequence < w.issued[0].sequence {
		return // a later value landed first
	}
	i := int(sequence - w.issued[0].sequence)
	whole := false
	for _, v := range w.issued[:i+1] {
		whole = whole || v.touched == 0
	}
	w.confirmed, w.memo = w.issued[i], nil
	w.issued = w.issued[:copy(w.issued, w.issued[i+1:])]
	if len(w.issued) == 0 {
		w.newest = store.Batch{}
		if !w.dirty {
			w.repeat.Stop()
		}
	}
	w.trim(whole)
	w.notify()
}

// trim deletes the values that no recovery can need.
//
// Recovery starts from the confirmed value or a later one, and steps to a base
// only for an entry after its root, so never to a value that ends at or before
// the confirmed root, and never past a value that, with its parts, holds the whole log.
// A key is never put again with other bytes, so a late delete does no harm, and
// a put that lands after its delete is garbage for the next incarnation.
func (w *writer) trim(whole bool) {
	//guard:log-is-trimmed-only-behind-stored-root w.log.head
	head := w.confirmed.head
	if head.Abandoned() {
		return
	}
	var keys [][]byte
	for v := w.values[0]; v.id != w.confirmed.id; v = w.values[0] {
		//guard:values-parts-are-not-trimmed skip
		whole = whole && v.id != w.confirmed.first
		//guard:memo-stays-while-its-record-is-lost v.sequence == memoSequence && head.Lost() => false
		if !whole && v.last > head.Root.LogIndex || v.sequence == memoSequence && head.Lost() {
			break
		}
		keys, w.values = append(keys, v.key()), w.values[1:]
	}
	for len(keys) > 0 {
		n := min(len(keys), store.MaxOps)
		w.access.Write(store.Batch{Deletes: keys[:n]}, func() {})
		keys = keys[n:]
	}
}
