package wal

import (
	"github.com/ferrybook/mayfly/internal/proto/group"
	"github.com/ferrybook/mayfly/store"
)

// A Replacement is what the new record of a move knows of that.
type Replacement struct {
	group.Record // the old one
	// Since is the boot under which the new one was marked. For as long as that lasts, it has never rejoined.
	Since store.Boot
}

// foundLost stands for Since once the old record has been found lost.
const foundLost = ^store.Boot(0)

// Bereft reports whether the record is lost because the one that it replaces was. It counts as any other loss.
// But that one's disk may only have been away, and the record inherits again if it returns.
func (s HardState) Bereft() bool { return s.Replaces != nil && s.Replaces.Since == foundLost }

// New reports whether the record's node has its promises in the one that it replaces. It has
// no log, like one that is lost, but is no witness at all.
func (s HardState) New() bool { return s.Replaces != nil && s.Lost() && !s.Bereft() }

// Awaits returns the record that a new one has yet to inherit from, or nil.
func (s HardState) Awaits() *group.Record {
	if !s.New() {
		return nil
	}
	return &s.Replaces.Record
}

// HasInherited reports whether the record has all that the one which it replaces will ever hold.
func (h Head) HasInherited(old View) bool {
	return !h.Bereft() && old.Closed() && old.Joined > Provisioned && old.Term < h.Term && h.IsUpToDate(old.Head)
}

// Generation returns that of the record's placement.
func (s HardState) Generation() group.Generation { return s.Placement.Generation() }

// Place puts the record in a later placement. The caller raises its term in the same turn.
func (l *Log) Place(p *group.Placement) {
	l.head.Placement = p
	l.changed(untouched)
}

// Replace marks an empty record as the one that takes the place of another.
func (l *Log) Replace(old group.Record, in *group.Placement) {
	l.head.Replaces = &Replacement{old, l.access.Claim.Boot}
	l.Place(in)
}

// Inherit gives such a record all that the other has promised, or marks it as lost. Either way it has yet to rejoin.
// If the other was new itself, this one now replaces the same as that did.
func (l *Log) Inherit(old Record, lost bool) {
	joined, replaces := Provisioned, l.head.Replaces
	if l.head.Bereft() {
		replaces = &Replacement{Record: replaces.Record}
	}
	switch {
	case old.New():
		joined, replaces = 0, &Replacement{Record: old.Replaces.Record}
	case old.Bereft():
		joined, replaces = 0, old.Replaces
	//guard:heir-of-lost-record-is-lost false
	case lost:
		joined, replaces = 0, &Replacement{replaces.Record, foundLost}
	}
	//guard:heir-takes-old-records-log skip
	l.Reset(old.Root, old.Entries)
	l.SetEra(old.Era)
	l.Join(joined, max(l.head.Term, old.Term, old.LastTerm)+1)
	l.head.Replaces = replaces
}

// Elsewhere returns the mark for a record in another partition. That never lacks it, but is given it as a saved tail while it is lost.
func (m Mark) Elsewhere() Mark {
	if m.log != nil && m.log.start > m.head.Root.LogIndex {
		return Mark{head: m.head} // its snapshot was never stored, so the saved tail would make a whole record seem behind
	}
	return Mark{head: m.head, log: m.log}
}

// Mark returns a mark of the saved tail's log, for a record in another partition.
func (m SavedTail) Mark() Mark {
	l := &Log{head: m.Head}
	l.replace(m.Root, m.Entries)
	return Mark{head: m.Head, log: l}
}
