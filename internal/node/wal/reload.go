package wal

import (
	"errors"
	"slices"

	"github.com/ferrybook/mayfly/internal/base/codec"
	"github.com/ferrybook/mayfly/internal/health"
	"github.com/ferrybook/mayfly/internal/node/record"
	"github.com/ferrybook/mayfly/store"
)

// readBackAfter is about how long the values of a recalled log go unread.
const readBackAfter = 10 * health.Tick

// Reload is [Load] for a node's own record, under a new claim by the worker that has the mark. As a rule the
// stored log is then a part of the one in memory. It reads only the newest value and the keys of the rest.
//
// The result is what the disk has, and never more. The older values are read back once the rush is over.
func (m Mark) Reload(a *record.Access, done func(Record, error)) {
	if m.log == nil || m.log.tail < longTail {
		Load(a, a.Self, done)
		return
	}
	l := &loader{job: a.Job(), node: a.Self, done: done}
	l.read(store.Query{From: everyValue, KeysOnly: true}, func(keys store.Page) {
		if keys.More || len(keys.Items) == 0 {
			l.onwards(everyValue)
			return
		}
		l.read(store.Query{From: keys.Items[len(keys.Items)-1].Key}, func(p store.Page) {
			r, ok := m.recall(a.Claim.Partition, keys.Items, p)
			if !ok {
				l.onwards(everyValue)
				return
			}
			l.end(r, nil)
		})
	})
}

// recall makes a record of its keys, and of a page with the last of them. Two logs that share an entry share all before it.
func (m Mark) recall(partition string, keys []store.Item, p store.Page) (r Record, ok bool) {
	if len(p.Items) != 1 || p.More {
		return r, false
	}
	had := m.log
	head, err := DecodeHead(partition, p.Items[0])
	//guard:log-is-recalled-only-from-same-epoch !had.head.sharesEpoch(head) => false
	if err != nil || !had.head.sharesEpoch(head) || head.Root.LogIndex < had.start || head.Last > had.head.Last {
		return r, false
	}
	//guard:log-is-recalled-only-if-memory-has-its-last-entry false
	if had.Term(head.Last) != head.LastTerm {
		return r, false
	}
	listed := make(map[id]bool, len(keys))
	for _, it := range keys {
		at, err := parseKey(it.Key)
		if err != nil {
			return r, false
		}
		//guard:recalled-values-stay-until-snapshot-covers-log kept{at, head.Last} => kept{at, 0}
		listed[at], r.values = true, append(r.values, kept{at, head.Last})
	}
	//guard:log-is-not-recalled-if-value-is-missing false
	if slices.ContainsFunc(m.values, func(v kept) bool { return v.last > head.Root.LogIndex && !listed[v.id] }) {
		return r, false
	}
	r.View, r.recalled = View{head, p.Boot, p.Incarnation}, true
	r.Entries = slices.Clone(had.entries[head.Root.LogIndex-had.start : head.Last-had.start])
	return r, true
}

// readBack has the values up to a log index read later, unless a snapshot has replaced them by then.
// If they are damaged, the log is written again from memory.
func (l *Log) readBack(last uint64) {
	a := l.access
	a.Loop.After(a.Loop.Jitter(readBackAfter), func() {
		if l.confirmed.head.Root.LogIndex >= last || l.head.Lost() {
			return
		}
		Load(a, a.Self, func(_ Record, err error) {
			if errors.Is(err, codec.ErrDamaged) {
				//guard:recalled-log-is-written-again-if-it-is-damaged skip
				l.Rewrite()
			} else if err != nil {
				l.readBack(last)
			}
		})
	})
}

// sharesEpoch reports whether two heads are of one record, which has been through no rejoin or loss between them.
func (h Head) sharesEpoch(other Head) bool {
	return h.Joined == other.Joined && h.Era == other.Era && !h.Lost() && h.Joined != Provisioned
}
