package wal

import "github.com/ferrybook/mayfly/internal/proto/group"

// Generation returns that of the record's placement.
func (s HardState) Generation() group.Generation { return s.Placement.Generation() }

// Place puts the record in a later placement. The caller raises its term in the same turn.
func (l *Log) Place(p *group.Placement) {
	l.head.Placement = p
	l.changed(untouched)
}

// Replace marks an empty record as the one that takes the place of another.
func (l *Log) Replace(old group.Record, in *group.Placement) {
	l.head.Replaces = &old
	l.Place(in)
}

// Inherit gives such a record all that the other has promised, or marks it as lost. Either way it has yet to rejoin.
// If the other was new itself, this one now replaces the same as that did.
func (l *Log) Inherit(old Record, lost bool) {
	joined := Provisioned
	//guard:heir-of-lost-record-is-lost lost && old.Replaces != nil
	if lost {
		joined = 0
	}
	//guard:heir-takes-old-records-log skip
	l.Reset(old.Root, old.Entries)
	l.SetEra(old.Era)
	l.Join(joined, max(l.head.Term, old.Term, old.LastTerm)+1)
	l.head.Replaces = old.Replaces
}

// Elsewhere returns the mark for a record in another partition. That never lacks it, but is given it as a memo while it is lost.
func (m Mark) Elsewhere() Mark { return Mark{head: m.head, log: m.log} }

// Mark returns a mark of the memo's log, for a record in another partition.
func (m Memo) Mark() Mark {
	l := &Log{head: m.Head}
	l.replace(m.Root, m.Entries)
	return Mark{head: m.Head, log: l}
}
