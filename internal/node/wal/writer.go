package wal

import (
	"bytes"
	"math"
	"slices"
	"time"

	"github.com/ferrybook/mayfly/internal/base/memory"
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

	// maxTests bounds the empty writes under way, which count towards neither of those.
	maxTests = 8

	// Only a snapshot trims values, and elections add them without bringing one much
	// nearer. A recovery reads them all, so at this many the record is written afresh.
	maxValues = 8192

	untouched = math.MaxUint64
)

// An issue is a value that is not yet confirmed.
type issue struct {
	id
	first   id // of its first part, or else its own
	head    Head
	version Version
	touched uint64        // the lowest log index changed since the value before
	since   time.Duration // when the oldest of those changes was made
}

// A writer brings the store up to date with a Log. It says what to write, and its worker's queue says when.
type writer struct {
	log    *Log
	access *record.Access
	feed   record.Feed
	owner  Owner

	version  Version // of the log
	issued   []issue // after confirmed, oldest first
	sequence uint64

	// Changes that no value carries yet.
	touched uint64
	since   time.Duration
	dirty   bool
	urgent  bool // an election waits for them

	unsent       bool       // the first of parts, or else newest, is not under way
	refused      bool       // see Refused
	calls, bytes int        // under way
	resting      loop.Timer // runs after a failure

	// Tests of the claim are numbered as they are asked for. Any write that is begun later will do for one.
	testAsked, testSent, testPassed uint64
	tests                           int // empty writes under way

	// Those need nothing from here on: see preload.go.
	confirmed  issue
	values     keptValues
	oldestEnds uint64       // the last of the first of those, as the last trim found it
	room       int          // for entries in one value: MaxTail, but in tests
	savedTail  *store.Batch // goes with each value, until one is confirmed
	strays     [][]byte     // are deleted with each, likewise

	newest    store.Batch   // the last of issued
	parts     []store.Batch // that have yet to land before it is sent
	sentAt    time.Duration // when a value last went
	fewIssued [2]issue
}

func (w *writer) open(l *Log, a *record.Access, r Record, owner Owner) {
	*w = writer{log: l, access: a, owner: owner, values: keptValues{older: r.values}, strays: r.strays, room: MaxTail, touched: untouched}
	w.confirmed.head = r.Head
	if n := len(r.values); n > 0 {
		w.confirmed.id = r.values[n-1].id
	}
	w.feed = *a.Feed(source{w})
	w.resting = *a.Loop.NewTimer(w.feed.Ready)
}

// Version returns the version of the log in memory.
func (w *writer) Version() Version { return w.version }

// Stored returns the newest version that is certainly in the store, and its head.
func (w *writer) Stored() (Version, Head) { return w.confirmed.version, w.confirmed.head }

// StoredVersion and StoredTerm are parts of Stored.
func (w *writer) StoredVersion() Version { return w.confirmed.version }
func (w *writer) StoredTerm() uint64     { return w.confirmed.head.Term }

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
	return Mark{w.confirmed.id, w.confirmed.head, &Log{head: l.head, start: l.start, startTerm: l.startTerm, startSum: l.startSum, entries: l.entries}}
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

// Refused reports whether the newest value has failed too soon for the store to be merely slow or silent.
func (w *writer) Refused() bool { return w.refused }

func (w *writer) changed(logIndex uint64) {
	w.version++
	w.touched = min(w.touched, logIndex)
	if !w.dirty {
		w.dirty, w.since = true, w.access.Loop.Now()
		w.feed.Ready()
	}
}

// TestClaim has the store asked whether the claim still stands. It returns a number
// that Tested reaches once the store has said so.
func (w *writer) TestClaim() uint64 {
	w.testAsked++
	w.feed.Ready()
	return w.testAsked
}

// Tested returns the number of the last test that the claim has passed.
func (w *writer) Tested() uint64 { return w.testPassed }

// issue makes a value that carries every change since the confirmed one, unless that has to wait.
func (w *writer) issue() {
	//guard:rewrite-of-many-values-does-not-crowd-out-saved-tail w.savedTail == nil => true
	if w.values.len() >= maxValues && w.savedTail == nil { // see Log.Rewrite
		w.touched = 0
	}
	if w.mustWait() {
		return
	}
	l := w.log
	v := value{Head: l.head, base: w.confirmed.id, entries: w.unconfirmed(), missing: l.missing}
	first := id{w.access.Claim.Incarnation, w.sequence + 1}
	w.parts = w.split(&v)
	at := w.next(l.head.Last)
	memory.Append(&w.issued, w.fewIssued[:], issue{at, first, l.head, w.version, w.touched, w.since})
	scratch := w.feed.Scratch()
	w.newest = store.Batch{Puts: scratch.Puts(v.itemIn(&scratch.Chunks, w.access.Claim.Partition, at))}
	if w.savedTail != nil && w.newest.Size()+w.savedTail.Size() <= store.MaxBatch {
		w.newest.Puts = append(w.newest.Puts, w.savedTail.Puts...)
	}
	// A stray may have been the newest value. Were it to go any sooner, the record would pass for whole without it.
	//guard:abandonment-deletes-stray-keys false
	if l.head.Abandoned() {
		w.newest.Deletes = w.strays
	}

	//guard:vote-is-critical false
	w.newest.Critical = l.head.Term != w.confirmed.head.Term || l.head.Vote != w.confirmed.head.Vote
	if w.dirty, w.unsent, w.touched = false, true, untouched; len(w.parts) > 0 {
		w.keepNewest()
	}
}

// keepNewest takes the newest value out of its queue's memory, since it is to be sent in a later turn.
func (w *writer) keepNewest() {
	w.newest.Puts = slices.Clone(w.newest.Puts)
	value := &w.newest.Puts[0]
	value.Key, value.Value = bytes.Clone(value.Key), bytes.Clone(value.Value)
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
	w.values.add(kept{at, last})
	return at
}

// source is a writer as its queue sees it.
type source struct{ *writer }

func (w source) HasRoom() bool { return w.calls < maxCalls && w.bytes < maxBytes }

func (w source) Next(room record.Room) (next record.Write, ok bool) {
	if w.resting.Active() {
		return next, false
	}
	fits := w.HasRoom() && (room == record.Ample || w.urgent || room == record.Scarce && w.calls == 0)
	if w.dirty && fits {
		w.issue()
	}
	switch {
	case w.unsent && fits:
		if next.Batch = w.newest; len(w.parts) > 0 {
			next.Batch = w.parts[0]
		}
		size := next.Size()
		next.Ticket = record.Ticket{Sequence: w.sequence, Parts: int32(len(w.parts)), Bytes: int32(size)}
		next.Urgent, w.sentAt = w.urgent && !w.dirty, w.access.Loop.Now()
		w.unsent, w.urgent, w.calls, w.bytes = false, w.urgent && w.dirty, w.calls+1, w.bytes+size
	case w.testSent < w.testAsked && w.tests < maxTests:
		w.tests++
	default:
		return next, false
	}
	w.testSent, next.Ticket.Test = w.testAsked, w.testAsked
	return next, true
}

// Needs leaves a write to any later one, which carries its changes too.
func (w source) Needs(t record.Ticket) bool {
	return w.isNewest(t) || t.Test == w.testSent && t.Test > w.testPassed
}

func (w source) isNewest(t record.Ticket) bool {
	return t.Sequence == w.sequence && len(w.issued) > 0 && int(t.Parts) == len(w.parts)
}

func (w source) Ended(t record.Ticket, err error) {
	if t.Sequence == 0 {
		w.tests--
	} else {
		w.calls, w.bytes = w.calls-1, w.bytes-int(t.Bytes)
	}
	if w.isNewest(t) {
		w.refused = err != nil && w.access.Loop.Now()-w.sentAt < health.Stall
	}
	if err != nil {
		if w.isNewest(t) {
			w.unsent = true
			//guard:value-that-is-sent-again-keeps-its-bytes skip
			w.keepNewest()
		}
		if t.Test == w.testSent {
			w.testSent = w.testPassed
		}
		w.resting.Reset(health.Retry)
		return
	}
	tested, stored := t.Test > w.testPassed, false
	//guard:test-of-claim-is-passed-only-by-later-write max(w.testPassed, t.Test) => w.testAsked
	w.testPassed = max(w.testPassed, t.Test)
	if t.Parts > 0 {
		w.partLanded(t.Sequence)
	} else if t.Sequence != 0 {
		stored = w.confirm(t.Sequence)
	}
	if w.dirty || w.unsent || w.testSent < w.testAsked {
		w.feed.Ready()
	}
	if stored {
		w.owner.Stored()
	}
	if tested {
		w.owner.Tested()
	}
}

// confirm notes that a value has landed, and reports whether it is the newest that has.
func (w *writer) confirm(sequence uint64) bool {
	if len(w.issued) == 0 || sequence < w.issued[0].sequence {
		return false
	}
	i := int(sequence - w.issued[0].sequence)
	whole := false
	for _, v := range w.issued[:i+1] {
		whole = whole || v.touched == 0
	}
	w.confirmed, w.savedTail, w.strays = w.issued[i], nil, nil
	w.issued = w.issued[:copy(w.issued, w.issued[i+1:])]
	if len(w.issued) == 0 {
		w.newest, w.unsent = store.Batch{}, false
	}
	w.trim(whole)
	return true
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
	if head.Abandoned() || !whole && w.oldestEnds > head.Root.LogIndex {
		return
	}
	values, gone := w.values.list(), 0
	for v := values[0]; v.id != w.confirmed.id; v = values[gone] {
		//guard:values-parts-are-not-trimmed skip
		whole = whole && v.id != w.confirmed.first
		//guard:saved-tail-stays-while-its-record-is-lost v.sequence == savedTailSequence && head.Lost() => false
		if !whole && v.last > head.Root.LogIndex || v.sequence == savedTailSequence && head.Lost() {
			break
		}
		gone++
	}
	keys, room := make([][]byte, gone), make([]byte, gone*keyLen)
	for i, v := range values[:gone] {
		keys[i] = v.appendKey(room[i*keyLen : i*keyLen : (i+1)*keyLen])
	}
	w.values.older, w.oldestEnds = values[gone:], values[gone].last
	for len(keys) > 0 {
		n := min(len(keys), store.MaxOps)
		w.access.Write(store.Batch{Deletes: keys[:n]}, func() {})
		keys = keys[n:]
	}
}
