// Package wal keeps a node's term, vote, snapshot pointer and log in its
// partition, in one store round trip for each change, however slow earlier
// calls are.
//
// Each call puts one immutable value under (incarnation, sequence). The value is
// cumulative: it carries everything that has changed since the newest value
// known to have landed, its base. So whichever call lands, it stands on
// confirmed ones alone. Calls commute, a retry is the same bytes, and the store
// need not order anything: the record is simply what its newest value says.
package wal

import (
	"bytes"
	"cmp"
	"fmt"
	"slices"

	"github.com/ferrybook/mayfly/internal/base/memory"
	"github.com/ferrybook/mayfly/internal/node/record"
	"github.com/ferrybook/mayfly/internal/proto/group"
	"github.com/ferrybook/mayfly/internal/proto/state"
)

// MaxTail bounds Tail, with room for the appends that are on their way, so that a log fits one store
// write. Only a rejoin that takes a saved tail goes far beyond it: see parts.go.
const MaxTail = 3 << 20

// A Version counts the changes made to a Log.
type Version uint64

// A Log is a node's record in memory. Changes take effect there at once, and
// reach the store in the background: whatever relies on one must wait until
// Stored has caught up with the Version that it had.
type Log struct {
	head Head
	// entries[i] is at log index start+1+i. They may reach back behind the root,
	// for the sake of followers that lag.
	start, startTerm uint64
	startSum         uint32 // see Sum
	entries          []Entry
	tail             int           // bytes in the entries after the root
	chunks           memory.Chunks // see keep
	// The last entry's term is also that of so many entries before the end, if not more. Term need not look at those.
	sameTerm uint64
	sums     [8]uint32 // of the last of those, by log index. Each append and acknowledgment names one, whose data is cold by then.

	writer
	missing state.TableID // see Record.Missing
}

// Open takes over a record that was loaded after a's claim was won. It calls
// stored each time more of it is confirmed, or its claim has passed a test.
func Open(a *record.Access, r Record, stored func()) *Log {
	return new(Log).Init(a, r, ownerFunc(stored))
}

// An Owner is told when more of its log is confirmed, and then if its claim has passed a test.
type Owner interface {
	Stored()
	Tested()
}

type ownerFunc func()

func (f ownerFunc) Stored() { f() }
func (f ownerFunc) Tested() { f() }

// Init is Open in the place of a zero Log.
func (l *Log) Init(a *record.Access, r Record, owner Owner) *Log {
	//guard:new-worker-remembers-its-vote insert r.Vote = 0
	l.head, l.missing = r.Head, r.Missing
	l.replace(r.Root, r.Entries)
	l.head.LastSum = cmp.Or(l.head.LastSum, r.LastSum) // a root of an earlier release has none
	l.writer.open(l, a, r, owner)
	return l
}

// Head returns the head as it is in memory.
func (l *Log) Head() Head { return l.head }

// Root and Last are parts of Head.
func (l *Log) Root() state.Root { return l.head.Root }
func (l *Log) Last() uint64     { return l.head.Last }

// End returns the head's Last and LastTerm.
func (l *Log) End() (logIndex, term uint64) { return l.head.Last, l.head.LastTerm }

// First returns the log index of the oldest entry in memory.
func (l *Log) First() uint64 { return l.start + 1 }

// Entry returns the entry at a log index from First to Head().Last.
func (l *Log) Entry(logIndex uint64) Entry { return l.entries[logIndex-l.First()] }

// From returns the entries from a log index on, which is at least First. They are good until the log changes.
func (l *Log) From(logIndex uint64) []Entry { return l.entries[logIndex-l.First():] }

// Term returns the term at a log index from First()-1 to Head().Last.
func (l *Log) Term(logIndex uint64) uint64 {
	switch {
	case logIndex == l.start:
		return l.startTerm
	case l.head.Last-logIndex < l.sameTerm:
		return l.head.LastTerm
	}
	return l.Entry(logIndex).Term
}

// Sum returns a checksum of the entry at a log index, or 0 if the log has not kept one.
func (l *Log) Sum(logIndex uint64) uint32 {
	switch {
	case logIndex == l.start:
		return l.startSum
	case logIndex < l.start || logIndex > l.head.Last:
		return 0
	case l.head.Last-logIndex < min(l.sameTerm, uint64(len(l.sums))):
		return l.sums[logIndex%uint64(len(l.sums))]
	}
	return sumOf(l.Entry(logIndex))
}

// Differs reports whether the log has an entry of a term at a log index, and one with another sum.
func (l *Log) Differs(logIndex, term uint64, sum uint32) bool {
	return sumsDiffer(l.Sum(logIndex), sum) && l.Term(logIndex) == term
}

// Tail returns the size in bytes of the entries that no snapshot covers.
func (l *Log) Tail() int { return l.tail }

// SetVote records a term and the vote cast in it.
func (l *Log) SetVote(term uint64, vote group.Node) {
	if term == l.head.Term && vote == l.head.Vote {
		return
	}
	if term < l.head.Term || term == l.head.Term && l.head.Vote != 0 {
		panic(fmt.Sprintf("wal: vote (%d, %d) after (%d, %d)", term, vote, l.head.Term, l.head.Vote))
	}
	l.head.Term, l.head.Vote = term, vote
	l.urgent = true
	l.changed(untouched)
}

// Append puts e at a log index, in place of that entry and all after it. It copies e's data,
// which may be a sliver of a letter: a quiet group would keep that alive for minutes.
func (l *Log) Append(logIndex uint64, e Entry) {
	if logIndex <= l.head.Root.LogIndex || logIndex > l.head.Last+1 {
		panic(fmt.Sprintf("wal: append at %d to a log of (%d, %d]", logIndex, l.head.Root.LogIndex, l.head.Last))
	}
	if logIndex <= l.head.Last || e.Term != l.head.LastTerm {
		l.sameTerm = 0
	}
	l.sameTerm++
	keep := logIndex - l.First()
	l.tail += weigh(e) - weigh(l.entries[keep:]...)
	l.entries = append(l.entries[:keep], Entry{Term: e.Term, Data: l.keep(e.Data)})
	l.head.Last, l.head.LastTerm, l.head.LastSum = logIndex, e.Term, sumOf(e)
	l.sums[logIndex%uint64(len(l.sums))] = l.head.LastSum
	l.access.Meter.BytesLogged += uint64(len(e.Data))
	l.changed(logIndex)
}

// Cut drops the entry at a log index after the root, and all after it.
func (l *Log) Cut(logIndex uint64) {
	root := l.head.Root
	l.replace(root, slices.Clone(l.entries[root.LogIndex-l.start:logIndex-l.First()]))
	l.changed(logIndex)
}

// keep returns a copy of an entry's data. Short ones lie end to end in chunks. Each by itself would
// outlive its neighbours in the heap, and leave the collector a hundred thousand more objects to mark.
func (l *Log) keep(data []byte) []byte {
	if len(data) == 0 {
		return bytes.Clone(data)
	}
	return append(l.chunks.Take(len(data), 4<<10), data...)
}

// SetRoot points the record at a snapshot of a prefix of its log.
func (l *Log) SetRoot(root state.Root) {
	if root.LogIndex < l.head.Root.LogIndex || l.Term(root.LogIndex) != root.Term {
		panic(fmt.Sprintf("wal: root %v does not follow %v in this log", root, l.head.Root))
	}
	l.tail -= weigh(l.entries[l.head.Root.LogIndex-l.start : root.LogIndex-l.start]...)
	l.head.Root = root
	l.changed(untouched)
}

// Reset replaces the snapshot and the whole log.
func (l *Log) Reset(root state.Root, entries []Entry) {
	l.replace(root, entries)
	l.changed(0)
}

func (l *Log) replace(root state.Root, entries []Entry) {
	l.start, l.startTerm, l.entries, l.tail = root.LogIndex, root.Term, entries, weigh(entries...)
	l.head.Root, l.head.Last = root, root.LogIndex+uint64(len(entries))
	l.startSum, l.sameTerm = root.Sum, 0
	l.head.LastTerm, l.head.LastSum = l.Term(l.head.Last), l.Sum(l.head.Last)
}

// Reaches reports whether the log, as far as it can tell alone, holds all that a snapshot does.
func (l *Log) Reaches(root state.Root) bool {
	//guard:lost-record-does-not-keep-its-snapshot l.head.Lost() => false
	if l.head.Lost() || root.LogIndex > l.head.Last {
		return false
	}
	//guard:log-of-another-branch-reaches-no-snapshot false
	if l.Differs(root.LogIndex, root.Term, root.Sum) {
		return false
	}
	//guard:suspect-keeps-its-snapshot-only-if-its-log-has-end-of-others l.Term(root.LogIndex) == root.Term => true
	return root.LogIndex < l.head.Root.LogIndex || l.Term(root.LogIndex) == root.Term
}

// Follow is Reset to another record's log, but under this one's own snapshot, so that none need be
// copied, and only the entries that differ are stored. It reports whether it could.
//
// The two logs must share the entry at which the later of their snapshots ends. Then they share
// all before it, and the result is the other's log, entry for entry. Across eras, terms are not trusted to show that.
func (l *Log) Follow(other Record) bool {
	own, rest := l.head.Root, other.Entries
	if other.Era != l.head.Era || !l.Reaches(other.Root) || own.LogIndex > other.Last {
		return false
	}
	var entries []Entry
	if own.LogIndex > other.Root.LogIndex {
		covered := own.LogIndex - other.Root.LogIndex
		//guard:suspect-keeps-its-snapshot-only-if-others-log-has-end-of-that false
		if rest[covered-1].Term != own.Term {
			return false
		}
		rest = rest[covered:]
	}
	for i := own.LogIndex + 1; i <= other.Root.LogIndex; i++ {
		entries = append(entries, l.Entry(i))
	}
	if entries = append(entries, rest...); weigh(entries...) > MaxTail/2 {
		return false // it would soon need the other's snapshot anyway
	}
	differs := l.firstDifference(entries)
	l.replace(own, entries)
	//guard:followed-log-is-stored-from-its-first-difference (differs) => (max(differs, l.head.Last))
	l.changed(differs)
	return true
}

// firstDifference returns the first log index at which some entries after the root are not this log's.
func (l *Log) firstDifference(entries []Entry) uint64 {
	at := l.head.Root.LogIndex + 1
	for _, e := range entries {
		if at > l.head.Last || e.Term != l.Term(at) || !bytes.Equal(e.Data, l.Entry(at).Data) {
			break
		}
		at++
	}
	return at
}

// Rewrite stores the record afresh, in values that need no earlier one. It does nothing while
// a saved tail is on its way, since the two might not fit one write. The record has then just been read whole.
func (l *Log) Rewrite() {
	//guard:rewrite-that-is-asked-for-does-not-crowd-out-saved-tail true
	if l.savedTail == nil {
		l.changed(0)
	}
}

// Join marks the record as rejoined in an epoch, at a term, with no vote cast.
// Changes made in the same turn reach the store in the same write.
func (l *Log) Join(epoch Epoch, term uint64) {
	l.head.Joined, l.head.Term, l.head.Vote, l.head.Replaces = epoch, term, 0, nil
	l.urgent = true
	l.changed(untouched)
}

// SetEra puts the record in an era.
func (l *Log) SetEra(era Era) {
	if era != l.head.Era {
		l.head.Era = era
		l.changed(untouched)
	}
}

// Mend gives a log that lacks a mark what it has lost, and reports whether it could. The record is
// then as if its shard had restarted with every write of that worker's.
//
// The log must be a prefix of the one in memory, and from the same epoch and era. Any other may have been
// through a rejoin that the worker has slept through. The snapshot stays, since its tables are on this disk.
func (l *Log) Mend(m Mark) bool {
	had, last := m.log, l.head.Last
	//guard:only-record-of-same-epoch-is-mended had.head.Joined != l.head.Joined => false
	if had == nil || had.head.Joined != l.head.Joined || l.head.Joined == Provisioned { // which names no one epoch
		return false
	}
	//guard:record-of-another-era-is-not-mended false
	if had.head.Era != l.head.Era {
		return false // an acceptance in place left the epoch of an intact record as it was
	}
	//guard:only-prefix-is-mended had.Term(last) != l.head.LastTerm => false
	if last < had.start || last > had.head.Last || had.Term(last) != l.head.LastTerm || had.Differs(last, l.head.LastTerm, l.head.LastSum) {
		return false
	}
	//guard:mended-log-fits-one-write false
	if l.tail+weigh(had.entries[last-had.start:]...) > MaxTail {
		return false // memory reaches back behind its own snapshot, and this one is older still
	}
	if had.head.Term > l.head.Term {
		l.SetVote(had.head.Term, 0) // a successor may have voted otherwise, and a suspect needs no vote
	}
	for i := last + 1; i <= had.head.Last; i++ {
		l.Append(i, had.Entry(i))
	}
	return true
}

// Lose marks the record as lost, and keeps its log for an operator who accepts that.
func (l *Log) Lose() {
	l.head.Joined, l.head.Repair, l.head.Replaces = 0, 0, nil
	l.changed(untouched)
}

// Abandon empties a damaged record and starts a new epoch, so that nobody relies
// on what it may have forgotten. The old values stay until it has rejoined.
func (l *Log) Abandon() {
	//guard:each-loss-starts-new-epoch insert if old := l.head.Repair; old != 0 { defer func() { l.head.Repair = old }() }
	l.head.Joined, l.head.Repair = 0, l.access.Loop.Rand().Uint64()|1
	l.head.Replaces = nil
	l.Reset(state.Root{}, nil)
}

// Blame names the table for want of which the record has just been abandoned.
func (l *Log) Blame(table state.TableID) { l.missing = table }

// Missing returns the table that was blamed, or else the zero name.
func (l *Log) Missing() state.TableID { return l.missing }

// Forget frees the memory of the entries up to a log index that the root covers.
func (l *Log) Forget(logIndex uint64) {
	if logIndex = min(logIndex, l.head.Root.LogIndex); logIndex > l.start {
		term := l.Term(logIndex)
		l.startSum = l.Sum(logIndex)
		l.entries = slices.Clone(l.entries[logIndex-l.start:])
		l.start, l.startTerm, l.sameTerm = logIndex, term, min(l.sameTerm, uint64(len(l.entries)))
	}
}

func weigh(entries ...Entry) (size int) {
	for _, e := range entries {
		size += len(e.Data) + 8
	}
	return size
}
