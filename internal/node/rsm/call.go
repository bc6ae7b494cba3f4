package rsm

import (
	"errors"

	"github.com/ferrybook/mayfly/internal/node/lsm"
	"github.com/ferrybook/mayfly/internal/proto/state"
)

// A waiter keeps what has been fetched for a read until it is tried again.
type waiter struct {
	hold  *lsm.Hold
	tried int64
	idle  bool // at the turn of a second it had all that it asked for, and it has not been tried since
}

// abandoned is how many milliseconds after its last try a read is forgotten. While others
// are refused for want of room, one that has been idle for a second is: its caller has gone.
const abandoned = 5000

// attempt makes one try of a client's call, under the hold of its earlier tries if it
// has had any. If the call must wait for a fetch, attempt returns the hold for its next
// try. Otherwise the call has either run to its end or been refused.
//
// Such a call is not in the log, so nothing waits for it but its client. That is why it
// can be refused, and why it is left alone until all that it has asked for is here.
func (s *State) attempt(hold *lsm.Hold, run func(*lsm.Txn)) (next *lsm.Hold, refusal error) {
	return s.attemptAs((*lsm.Tree).BeginCall, hold, run)
}

// A beginning is one of the ways in which a tree begins a transaction.
type beginning func(*lsm.Tree, *lsm.Hold) *lsm.Txn

func (s *State) attemptAs(begin beginning, hold *lsm.Hold, run func(*lsm.Txn)) (next *lsm.Hold, refusal error) {
	if hold != nil && hold.Waiting() {
		return hold, nil
	}
	txn := begin(s.tree, hold)
	run(txn)
	if !txn.Missed() || txn.Refusal() != nil {
		hold.Release()
		return nil, txn.Refusal()
	}
	if hold == nil {
		hold = txn.NewHold()
		run(begin(s.tree, hold)) // so that it keeps what the first run has asked for
	}
	return hold, nil
}

// refused returns the outcome of a call that was not let fetch or read. It is never logged or remembered.
func refused(refusal error) state.Outcome {
	if errors.Is(refusal, lsm.ErrNoBandwidth) {
		return state.Outcome{Status: state.Overloaded}
	}
	return state.Outcome{Status: state.Failed, Answer: []byte(refusal.Error())}
}

// read makes one try of a read. Reads of one name share their fetches.
func (s *State) read(name func() string, run func(*lsm.Txn) state.Outcome) (o state.Outcome, ok bool) {
	return s.readAs((*lsm.Tree).BeginCall, name, run)
}

func (s *State) readAs(begin beginning, name func() string, run func(*lsm.Txn) state.Outcome) (o state.Outcome, ok bool) {
	if !s.tree.Ready() {
		return state.Outcome{}, false
	}
	var earlier waiter
	if len(s.waiting) > 0 {
		earlier = s.waiting[name()]
	}
	hold, refusal := s.attemptAs(begin, earlier.hold, func(txn *lsm.Txn) { o = run(txn) })
	if hold != nil {
		s.waiting.put(name(), waiter{hold: hold, tried: s.now})
		return state.Outcome{}, false
	}
	if earlier.hold != nil {
		s.waiting.remove(name())
	}
	if refusal != nil {
		return refused(refusal), true
	}
	if o.Status == state.Failed {
		s.failed()
	}
	return o, true
}

// Prefetch starts to fetch what c will need, if there is bandwidth for it, and reports
// whether it is all here. It finds that out by a dry run, which may need several rounds
// of fetches.
func (s *State) Prefetch(c state.Command) (ok bool) {
	if !s.tree.Ready() {
		return false
	}
	s.decide(s.tree.BeginCall(nil), c, s.applied)
	return !s.tx.txn.Missed()
}

// PrefetchQuery is Prefetch for a query.
func (s *State) PrefetchQuery(scope string, query []byte) {
	if s.tree.Ready() {
		s.prefetchQuotation(s.query(s.tree.BeginCall(nil), scope, query))
	}
}
