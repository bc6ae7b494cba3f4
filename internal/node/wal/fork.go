package wal

import (
	"github.com/ferrybook/mayfly/internal/base/codec"
	"github.com/ferrybook/mayfly/internal/proto/state"
)

// A leader that is resumed from an image of its memory fills some positions of its term a second
// time: see package replica. This file tells the branches of such a term apart.

func sumOf(e Entry) uint32 { return max(codec.Checksum(nil, e.Data), 1) }

// sumsDiffer reports whether two sums are known, and are of different entries.
func sumsDiffer(a, b uint32) bool { return a != 0 && b != 0 && a != b }

// endsRoot reports whether an entry at a snapshot's log index is the last of that snapshot.
func endsRoot(e Entry, root state.Root) bool {
	return e.Term == root.Term && !sumsDiffer(sumOf(e), root.Sum)
}

// logOf returns a log that has no writer.
func logOf(root state.Root, entries []Entry) *Log {
	l := new(Log)
	l.replace(root, entries)
	return l
}

// Rivals reports whether a log that is no longer than this one ends on another branch of its last
// term, and may yet be the one that is committed. It is not if a snapshot covers the fork.
func (l *Log) Rivals(other Head) bool {
	return other.LastTerm == l.head.LastTerm && other.Last > l.head.Root.LogIndex && l.Differs(other.Last, other.LastTerm, other.LastSum)
}

// Rivals is [Log.Rivals] for a record's log.
func (r Record) Rivals(other Head) bool { return logOf(r.Root, r.Entries).Rivals(other) }

// Fork returns the first log index at which two records that end in the same term are seen to differ, or 0.
func (r Record) Fork(other Record) uint64 {
	if r.LastTerm != other.LastTerm {
		return 0
	}
	a, b := logOf(r.Root, r.Entries), logOf(other.Root, other.Entries)
	for at := max(r.Root.LogIndex, other.Root.LogIndex); at <= min(r.Last, other.Last); at++ {
		if sumsDiffer(a.Sum(at), b.Sum(at)) {
			return at
		}
	}
	return 0
}
