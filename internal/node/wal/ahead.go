package wal

import (
	"slices"

	"github.com/ferrybook/mayfly/internal/node/record"
	"github.com/ferrybook/mayfly/internal/proto/group"
	"github.com/ferrybook/mayfly/store"
)

const (
	// A log of under longTail bytes is read whole sooner than in two calls.
	longTail = 16 << 10
	// maxAhead is the most entries that are looked for in a record's last values, and
	// spareValues how many of those may have none, as after a change of term.
	maxAhead    = 64
	spareValues = 16
)

// LoadAhead is [Load] for a record whose head was seen to be ahead of this log. After a crash
// that is usually by an entry or two. It then reads only those, and takes the rest from this log.
func (l *Log) LoadAhead(a *record.Access, n group.Node, seen Head, done func(Record, error)) {
	if l.tail < longTail || !l.mayLeadTo(seen) {
		Load(a, n, done)
		return
	}
	loader := &loader{job: a.Job(), node: n, done: done}
	wanted := int(seen.Last-l.head.Last) + spareValues
	loader.read(store.Query{From: everyValue, KeysOnly: true}, func(keys store.Page) {
		if keys.More || len(keys.Items) <= wanted {
			loader.onwards(everyValue)
			return
		}
		loader.read(store.Query{From: keys.Items[len(keys.Items)-wanted].Key}, func(p store.Page) {
			r, ok := l.complete(a.Group.Partition(n), p)
			if !ok {
				loader.onwards(everyValue)
				return
			}
			loader.end(r, nil)
		})
	})
}

// mayLeadTo reports whether this log could be the first part of another, from that one's root on.
func (l *Log) mayLeadTo(other Head) bool {
	//guard:lost-log-completes-no-other l.head.Lost() => false
	if l.head.Lost() || other.Lost() || other.Era != l.head.Era {
		return false
	}
	root, last := other.Root.LogIndex, l.head.Last
	return l.start <= root && root < last && last < other.Last && other.Last <= last+maxAhead
}

// complete makes a record of its last values. Two logs that share an entry share all before it.
func (l *Log) complete(partition string, p store.Page) (_ Record, ok bool) {
	seam := l.head.Last
	r, err := assembleFrom(partition, p.Items, seam)
	//guard:log-completes-another-only-if-they-share-its-last-entry r.Entries[0].Term != l.head.LastTerm => false
	if err != nil || p.More || !l.mayLeadTo(r.Head) || r.Entries[0].Term != l.head.LastTerm {
		return Record{}, false
	}
	if e := r.Entries[0]; l.Differs(seam, e.Term, sumOf(e)) {
		return Record{}, false
	}
	entries := slices.Concat(l.entries[r.Root.LogIndex-l.start:seam-l.First()], r.Entries)
	return Record{View: View{r.Head, p.Boot, p.Incarnation}, Entries: entries}, true
}
