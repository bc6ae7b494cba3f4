package wal

import (
	"slices"

	"github.com/ferrybook/mayfly/internal/proto/state"
	"github.com/ferrybook/mayfly/store"
)

// A SavedTail is the log that a worker had in memory when it found its record lost. It lies beside that
// record's own log until the record has rejoined. It has no snapshot: its root only
// names the entry before its first, which is committed.
//
// It cannot make up for the loss, since a later worker may have promised more. But it is a log that
// the group has had, and a rejoin may take any such log that is more up to date than its witnesses'.
// If the disks have lost more than is seen, that saves what the worker had acknowledged.
type SavedTail struct {
	Head    // only its era and its log mean anything
	Entries []Entry
}

// savedTailSequence is the sequence of a saved tail's value. A writer's own count from 1, and
// none has a saved tail for its base. So to an older program it is garbage.
const savedTailSequence = 0

// maxSavedTail bounds a saved tail's entries, so that it fits one write beside a value that has few.
const maxSavedTail = (MaxTail + store.MaxBatch) / 2

// Remember stores a mark's log as a saved tail, in the same write as the next change, unless one of the
// record's saved tails has it. The log must be lost, and just opened.
func (l *Log) Remember(m Mark, stored []SavedTail) {
	had := m.log
	if had == nil || had.head.Last == 0 {
		return
	}
	if (SavedTail{Head: had.head}).IsAmong(stored) {
		return
	}
	start := had.start // memory reaches back behind its snapshot, and the other disks may lack that too
	if weigh(had.entries...) > MaxTail {
		start = had.head.Root.LogIndex
	}
	// A log that has taken a saved tail may still be too long. A leader takes no command long before
	// so much of its log is uncommitted. So the root that is left is committed too.
	//guard:saved-tail-is-cut-to-fit-one-write size > maxSavedTail => size < 0
	for size := weigh(had.entries[start-had.start:]...); size > maxSavedTail; size -= weigh(had.Entry(start)) {
		start++
	}
	savedTail := value{Head: had.head, entries: had.entries[start-had.start:]}
	savedTail.HardState, savedTail.Root = HardState{Era: had.head.Era}, state.Root{LogIndex: start, Term: had.Term(start), Sum: had.Sum(start)}
	at := id{l.access.Claim.Incarnation, savedTailSequence}
	l.savedTail = &store.Batch{Puts: []store.Item{savedTail.item(l.access.Claim.Partition, at)}}
	l.values.add(kept{id: at})
	l.changed(untouched)
}

// IsAmong reports whether one of some saved tails makes this one needless.
func (m SavedTail) IsAmong(others []SavedTail) bool {
	return slices.ContainsFunc(others, func(other SavedTail) bool { return other.Era == m.Era && other.IsUpToDate(m.Head) })
}

func isSavedTail(it store.Item) bool {
	at, err := parseKey(it.Key)
	return err == nil && at.sequence == savedTailSequence
}

// savedTails returns those among a record's values that read back.
func savedTails(partition string, items []store.Item) (all []SavedTail) {
	for _, it := range items {
		if !isSavedTail(it) {
			continue
		}
		if v, err := decode(partition, it); err == nil && v.from == v.Root.LogIndex+1 {
			all = append(all, SavedTail{v.Head, v.entries})
		}
	}
	return all
}

// Counts reports whether the saved tail is of the group's era, given all its records.
func (m SavedTail) Counts(records []View) bool {
	//guard:saved-tail-from-before-accepted-loss-does-not-count !v.Lost() && v.Era == m.Era => true
	return slices.ContainsFunc(records, func(v View) bool { return !v.Lost() && v.Era == m.Era })
}

// ShowsGap reports whether the saved tail counts, and every record that is not lost ends before its root.
// That is committed, so a majority of the records have lost something, and the saved tail cannot supply it.
func (m SavedTail) ShowsGap(records []View) bool {
	committed := Head{Last: m.Root.LogIndex, LastTerm: m.Root.Term}
	return m.Counts(records) && !slices.ContainsFunc(records, func(v View) bool { return !v.Lost() && v.IsUpToDate(committed) })
}

// term returns the term at a log index from the root's to Last.
func (m SavedTail) term(logIndex uint64) uint64 {
	if logIndex == m.Root.LogIndex {
		return m.Root.Term
	}
	return m.Entries[logIndex-m.Root.LogIndex-1].Term
}

// Extend takes a saved tail's log if it is more up to date, and reports whether it did. The
// snapshot stays, since its tables are on this disk.
func (l *Log) Extend(m SavedTail) bool {
	entries, ok := l.extension(m)
	if ok {
		l.Reset(l.head.Root, entries)
	}
	return ok
}

// extension is splice for a saved tail that is more up to date.
func (l *Log) extension(m SavedTail) (_ []Entry, ok bool) {
	entries, ok := l.splice(m)
	//guard:saved-tail-never-makes-log-less-up-to-date l.head.IsUpToDate(m.Head) => false
	if !ok || l.head.IsUpToDate(m.Head) {
		return nil, false
	}
	return entries, true
}

// CannotTake reports whether a saved tail is more up to date than the log, and yet does not extend it.
func (l *Log) CannotTake(m SavedTail) bool {
	_, ok := l.splice(m)
	//guard:gap-that-saved-tail-shows-stops-route false
	//guard:saved-tail-that-cannot-be-taken-stops-route false
	return !ok && !l.head.IsUpToDate(m.Head)
}

// CannotTake is [Log.CannotTake] for a record's log.
func (r Record) CannotTake(m SavedTail) bool {
	return logOf(r.Root, r.Entries).CannotTake(m)
}

// Extended is [Log.Extend] for a record's log. It returns a copy.
func (r Record) Extended(m SavedTail) (_ Record, ok bool) {
	if r.Entries, ok = logOf(r.Root, r.Entries).extension(m); !ok {
		return Record{}, false
	}
	r.Last, r.LastTerm, r.LastSum = m.Last, m.LastTerm, m.LastSum
	return r, true
}

// splice returns a saved tail's log from this one's root on, if the two join. Two logs
// that share an entry share all before it, so this one supplies the entries up to the saved tail's root.
func (l *Log) splice(m SavedTail) (_ []Entry, ok bool) {
	root := l.head.Root
	seam := max(root.LogIndex, m.Root.LogIndex)
	//guard:saved-tail-extends-only-log-that-it-joins l.Term(seam) != m.term(seam) => false
	if seam > min(l.head.Last, m.Last) || l.Term(seam) != m.term(seam) {
		return nil, false
	}
	// Only a later term can have settled which branch of a fork stands.
	remembered := logOf(m.Root, m.Entries)
	if l.Differs(seam, m.term(seam), remembered.Sum(seam)) || remembered.Rivals(l.head) {
		return nil, false
	}
	return slices.Concat(l.entries[root.LogIndex-l.start:seam-l.start], m.Entries[seam-m.Root.LogIndex:]), true
}
