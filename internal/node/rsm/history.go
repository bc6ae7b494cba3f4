package rsm

import (
	"encoding/binary"
	"strconv"

	"github.com/ferrybook/mayfly/internal/base/codec"
	"github.com/ferrybook/mayfly/internal/node/lsm"
	"github.com/ferrybook/mayfly/internal/proto/state"
)

const (
	// maxTail is the most bytes that a caller may lack, and still be near the history's end.
	maxTail = 64 << 10
)

// History answers with an encoded Page of the decided commands from an index on.
func (s *State) History(from uint64, limit int) (o state.Outcome, ok bool) {
	return s.HistoryWithin(from, limit, state.MaxHistory)
}

// HistoryWithin is History for a page that is full at so many bytes.
func (s *State) HistoryWithin(from uint64, limit, size int) (o state.Outcome, ok bool) {
	from, limit = max(from, 1), max(limit, 1)
	name := func() string { return "history " + strconv.FormatUint(from, 10) }
	return s.read(name, func(txn *lsm.Txn) state.Outcome { return s.history(txn, from, limit, size) })
}

func (s *State) history(txn *lsm.Txn, from uint64, limit, size int) state.Outcome {
	if trimmed := s.tree.Trimmed(); from <= trimmed {
		return state.Outcome{Status: state.Trimmed, Index: trimmed + 1, At: s.applied.At}
	}
	l := list(txn, from, s.applied.Index, limit, size)
	if txn.Missed() {
		txn.Anticipate(l.next, l.next+uint64(limit-l.count)-1, size-len(l.body))
		return state.Outcome{}
	}
	return state.Outcome{Status: state.Decided, Index: s.applied.Index, At: s.applied.At, Answer: l.page(s.tx)}
}

// Tail is History up to the index last, for a caller that is near it. It never waits: if the
// decisions are many, or not all in memory, the caller is Behind. The State must have loaded its snapshot.
func (s *State) Tail(from, last uint64, limit int) state.Outcome {
	if from <= s.tree.Trimmed() {
		return state.Outcome{Status: state.Behind}
	}
	txn := s.tree.BeginCall(nil)
	l := list(txn, from, last, max(limit, 1), maxTail)
	if txn.Missed() || len(l.body) >= maxTail {
		return state.Outcome{Status: state.Behind}
	}
	return state.Outcome{Status: state.Decided, Index: last, Answer: l.page(s.tx)}
}

// lookBack is how far before an index Contradicts looks, if that has no decision: a tick or a repeat leaves none.
const lookBack = 64

// Contradicts reports whether the history shows that the log did not come to an index at a logged time. Both only
// rise, and the log alone sets them. If a decision was made there, it must be there still, unless an accepted divergence may have undone it.
// Unless ok, the caller tries again after a Wake or a while.
func (s *State) Contradicts(index uint64, at int64, decided bool) (contradicts, ok bool) {
	differs := func(i uint64, t int64) bool { return i <= index && t > at || i >= index && t < at }
	switch {
	case !s.tree.Ready():
		return false, false
	case index > s.applied.Index, differs(s.applied.Index, s.applied.At):
		return true, true
	case index == s.written.Index:
		return at != s.written.At, true
	case index <= s.tree.Trimmed():
		return false, true
	}
	name := func() string { return "time of " + strconv.FormatUint(index, 10) }
	o, ok := s.read(name, func(txn *lsm.Txn) state.Outcome {
		//guard:decision-that-is-missing-from-history-is-loss false
		if decided {
			if note := txn.Noted(index); note != nil {
				contradicts = decodeNote(index, note).outcome.At != at
			} else {
				//guard:missing-decision-is-no-loss-after-accepted-divergence txn.Get(divergedKey(index)) == nil => true
				contradicts = !txn.Missed() && txn.Get(divergedKey(index)) == nil && !txn.Missed()
			}
			return state.Outcome{Status: state.Decided}
		}
		for _, from := range []uint64{index, max(index-min(index, lookBack), txn.TableBefore(index), s.tree.Trimmed()+1)} {
			for i, note := range txn.History(from) {
				if contradicts = differs(i, decodeNote(i, note).outcome.At); contradicts || i == index {
					return state.Outcome{Status: state.Decided}
				} else if i > index {
					break
				}
			}
			if txn.Missed() {
				break
			}
		}
		return state.Outcome{Status: state.Decided}
	})
	ok = ok && o.Status != state.Overloaded
	return ok && contradicts, ok
}

// LacksReceipt is Contradicts for a decision that the history has given up. Every snapshot without its note has its
// full receipt (see salvage), unless the scope is retired or an accepted divergence has undone it.
func (s *State) LacksReceipt(scope, id string, index uint64, at int64) (lacks, ok bool) {
	if index > s.tree.Trimmed() {
		return false, true
	}
	name := func() string { return "receipt of " + strconv.FormatUint(index, 10) + " " + scope + " " + id }
	o, ok := s.read(name, func(txn *lsm.Txn) state.Outcome {
		s.tx.begin(txn, scope, s.applied, false)
		//guard:retired-scope-needs-no-receipt false
		retired := s.tx.retired()
		_, first := decodeReceipt(txn.Get(s.tx.receiptKey(id, 0)))
		//guard:accepted-divergence-may-have-undone-receipt txn.Get(divergedKey(index)) == nil => true
		lacks = !retired && (first.Index != index || first.At != at) && txn.Get(divergedKey(index)) == nil && !txn.Missed()
		return state.Outcome{Status: state.Decided}
	})
	ok = ok && o.Status != state.Overloaded
	return ok && lacks, ok
}

// Name returns the write to tell others of. That is w, unless w is only the end of the snapshot that was opened: as a rule
// a tick, whose loss may leave no sign. It is then given the index, the time and the name of that snapshot's last decision.
// One that a divergence has made is not named, since the next program may decide otherwise again.
// Unless ok, the caller tries again after a Wake or a while.
func (s *State) Name(w Written) (named Written, ok bool) {
	index := s.lastOpened
	switch {
	case index == 0 || w.LogIndex != s.named.LogIndex:
		return w, true
	case s.sought:
		return s.named, true
	}
	name := func() string { return "last decision" }
	o, ok := s.read(name, func(txn *lsm.Txn) state.Outcome {
		named = w
		data := txn.Noted(index)
		if index <= s.tree.Trimmed() {
			data = lastTrimmed(txn, index)
		}
		//guard:decision-that-divergence-has-made-is-not-named txn.Get(divergedKey(index)) == nil => true
		if txn.Get(divergedKey(index)) == nil && data != nil && !txn.Missed() {
			n := decodeNote(index, data)
			named.Index, named.At = index, n.outcome.At
			name := nameOf(n.decision().Command).lasting()
			named.Decided, named.Scope, named.ID = true, name.scope, name.id
		}
		return state.Outcome{Status: state.Decided}
	})
	if !ok || o.Status == state.Overloaded {
		return Written{}, false
	}
	s.named, s.sought = named, true
	return named, true
}

// A listing is a stretch of the history.
type listing struct {
	body  codec.Writer // in the transaction's Scratch
	count int
	next  uint64
}

// list encodes the decisions from one index to another, until it has so many or so many
// bytes. If txn misses, the listing ends there.
func list(txn *lsm.Txn, from, last uint64, limit, size int) listing {
	l := listing{next: from, body: txn.Scratch[:0]}
	defer func() { txn.Scratch = l.body }()
	for index, note := range txn.History(from) {
		if index > last {
			break
		}
		decodeNote(index, note).appendDecision(&l.body)
		l.count, l.next = l.count+1, index+1
		if l.count == limit || len(l.body) >= size && l.count > 1 { // a reader may begin each page with the last entry that it has
			return l
		}
	}
	if !txn.Missed() {
		l.next = max(from, last+1)
	}
	return l
}

// page returns the listing as an encoded state.Page.
func (l listing) page(t *tx) []byte {
	page := codec.Writer(t.room(len(l.body) + binary.MaxVarintLen64))
	page.Uint(l.next)
	return append(page, l.body...)
}
