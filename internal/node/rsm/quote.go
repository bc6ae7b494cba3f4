package rsm

import (
	"bytes"
	"strconv"

	"github.com/ferrybook/mayfly/internal/node/lsm"
	"github.com/ferrybook/mayfly/internal/proto/state"
)

// An answer may end with a quotation: the body of a command that its scope has kept.
// Receipts, notes and digests hold only that command's index. This is as good as the
// bytes, since a command that has been decided never changes, and neither does whether
// it was kept. It also means that a write need not wait for its quotation before it is
// logged. The fetch overlaps its replication, and a replay does without it.

func (t *tx) Keep() {
	if t.mustWrite(); t.settling() {
		panic("state: Replied and Recheck have no command to keep")
	}
	t.keeping = true
}

func (t *tx) Quote(index uint64) {
	t.quote = 0
	if index <= t.index { // what a later command will keep is not yet known
		t.quote = index
	}
}

func (t *tx) Kept(index uint64) []byte {
	t.mustQuery("Kept")
	return bytes.Clone(t.kept(index, t.txn.Trimmed()))
}

// kept returns the body of the command that the scope has kept at an index, or nil.
func (t *tx) kept(index uint64, trimmed uint64) []byte {
	if index <= trimmed {
		return t.txn.Get(t.keptKey(index))
	}
	n := decodeNote(index, t.txn.Noted(index))
	if !n.kept || string(n.scope) != t.scope {
		return nil
	}
	return n.body
}

// quoted returns o with its quotation in its answer, which shares no memory.
func (s *State) quoted(txn *lsm.Txn, scope string, o state.Outcome) state.Outcome {
	s.tx.begin(txn, scope, s.applied, false)
	quotation := s.tx.kept(o.Quote, s.tree.Trimmed())
	if quotation == nil && o.Quote <= s.tree.Trimmed() && s.tx.retired() {
		// The scope has been retired since, and may have taken the command with it. The
		// client must ask again, as if its answer had been lost.
		return state.Outcome{Status: state.Overloaded}
	}
	o.Answer, o.Quote = append(append(s.tx.room(len(o.Answer)+len(quotation)), o.Answer...), quotation...), 0
	return o
}

// AddQuotation is Complete for the outcome of a read, and so may refuse it. The state may have moved on since that outcome.
func (s *State) AddQuotation(scope string, o state.Outcome) (complete state.Outcome, ok bool) {
	if o.Quote == 0 {
		return o, true
	}
	name := func() string { return "quotation " + strconv.FormatUint(o.Quote, 10) + " " + scope }
	return s.read(name, func(txn *lsm.Txn) state.Outcome { return s.quoted(txn, scope, o) })
}

// prefetchQuotation starts the fetches that Complete will need for the outcome of the
// command in progress. If there is no bandwidth for them, the command is refused.
func (s *State) prefetchQuotation(o state.Outcome) {
	if txn := s.tx.txn; o.Quote != 0 && !txn.Missed() {
		txn.Prefetch(func() { s.tx.kept(o.Quote, s.tree.Trimmed()) })
	}
}

// Complete returns a command's outcome as its client must see it, with any quotation
// in its answer. After a miss it must be called again, at a Wake.
func (s *State) Complete(scope string, o state.Outcome) (complete state.Outcome, ok bool) {
	if o.Quote == 0 {
		return o, true
	}
	hold := s.quoting[o.Index]
	if hold != nil && hold.Waiting() {
		return state.Outcome{}, false
	}
	txn := s.tree.Begin(hold)
	complete = s.quoted(txn, scope, o)
	switch {
	case txn.Missed() && hold == nil:
		s.quoting.put(o.Index, new(lsm.Hold))
		return s.Complete(scope, o)
	case txn.Missed():
		return state.Outcome{}, false
	}
	s.quoting.remove(o.Index)
	return complete, true
}
