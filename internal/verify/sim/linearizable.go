package sim

import (
	"cmp"
	"math"
	"slices"

	"github.com/anishathalye/porcupine"

	"github.com/ferrybook/mayfly/internal/proto/mail"
	"github.com/ferrybook/mayfly/internal/proto/state"
)

// A witness is an operation as Porcupine sees it.
type witness struct {
	operation
	place uint64 // the earliest index at which it can have happened
	turn  int
}

func (w *world) checkHistories() {
	for _, r := range w.groups() {
		w.checkLinearizable(r)
	}
}

// checkLinearizable asks Porcupine whether one machine in one place could have
// given a route's clients the answers that they got, at the times they got them.
func (w *world) checkLinearizable(r *route) {
	var history []porcupine.Operation
	for turn, op := range inTurn(r.witnesses()) {
		op.turn = turn
		history = append(history, porcupine.Operation{Input: op, Output: op.outcome, Call: op.began, Return: op.ended})
	}
	w.count(longHistory, len(history) >= 10)
	if !porcupine.CheckOperations(specification(r.models), history) {
		w.fail(Linearizability, "no one order explains what the clients of %s saw", r.Name)
	}
}

func (r *route) witnesses() (all []*witness) {
	for _, op := range r.operations {
		op := &witness{operation: *op}
		if op.outcome.Status == state.Failed && op.expiresTooFarAhead() { // that decides nothing, and a late copy may take effect
			op.answered, op.outcome = false, state.Outcome{}
		}
		if !op.answered {
			op.ended = math.MaxInt64
		}
		// A write may have taken effect though its client was never told, or
		// was told only that the sailing has since been retired, or that its ID has expired. The log knows.
		if op.changes() && (!op.answered || op.outcome.Status == state.Retired || op.outcome.Status == state.Expired) {
			if first, ok := r.firstOutcome(op.Command); ok {
				op.outcome = first
			}
		}
		// A scope with letters is retired by the last one's reply, which no client has seen.
		if retires := func(m *model) bool { return m.scope(op.Scope).retired }; op.outcome.Status == state.Retired {
			if i := slices.IndexFunc(r.models, retires); i >= 0 {
				op.place = r.models[i].index
			}
		}
		if op.outcome.Status != 0 && op.outcome.Status != state.Expired && !op.lists() {
			all = append(all, op)
		}
	}
	return all
}

func (op *witness) changes() bool { return op.Verb == mail.Write && !op.repeat }

// indexed reports whether the answer names the operation's own place in the order.
func (op *witness) indexed() bool { return op.outcome.Status == state.Decided && !op.repeat }

// restsOn reports whether a refusal can only have come after a write: the one that took its
// key, or any in the sailing that it found retired.
func (op *witness) restsOn(write *witness) bool {
	if write.Scope != op.Scope || !write.changes() || !write.indexed() {
		return false
	}
	return op.outcome.Status == state.Retired || op.outcome.Status == state.Reused && write.Name() == op.Name()
}

// inTurn sorts operations, which are given in order of call, into the one order
// that is worth trying. A search among all orders takes minutes when fifty calls
// wait out one fault together.
//
// Most answers name their place. The rest change nothing, so each can go as early
// as real time and its answer allow. The choice can only make the check stricter.
func inTurn(ops []*witness) []*witness {
	for i, op := range ops {
		if op.indexed() {
			op.place = op.outcome.Index
			continue
		}
		for j, other := range ops {
			switch {
			case j < i && other.ended < op.began:
				op.place = max(op.place, other.place)
			case op.restsOn(other):
				op.place = max(op.place, other.outcome.Index)
			}
		}
	}
	rank := func(op *witness) int64 {
		if op.changes() && op.indexed() {
			return 0
		}
		return op.ended
	}
	slices.SortFunc(ops, func(a, b *witness) int {
		return cmp.Or(cmp.Compare(a.place, b.place), cmp.Compare(rank(a), rank(b)))
	})
	return ops
}

// specification wraps the model for Porcupine. Of the log's models, by index, it takes
// only the first, and at each the machine and the version that an operator had set, the clock's leaps, and where timers fired.
func specification(logged []*model) porcupine.Model {
	type progress struct {
		*model
		turn int
	}
	return porcupine.Model{
		Init:  func() any { return progress{logged[0], 0} },
		Equal: func(a, b any) bool { return a.(progress).turn == b.(progress).turn },
		Step: func(before, input, output any) (bool, any) {
			m, op, got := before.(progress).model, input.(*witness), output.(state.Outcome)
			if op.turn != before.(progress).turn {
				return false, before
			}
			if op.indexed() {
				if got.Index < m.index || got.At < m.at || op.changes() && got.Index == m.index {
					return false, before
				}
				m = m.withTimers(logged, got.Index).tick(got.Index, got.At)
				set := modelAt(logged, got.Index)
				m.machine, m.version, m.leaps = set.machine, set.version, set.leaps
				if d := set.scope(op.Scope).last; op.changes() && d != nil && d.Index == got.Index {
					m.leaps = d.leaps // a leap takes no index, so the model at this one may have a later one
				}
			}
			if got.Status == state.Retired {
				m = m.withTimers(logged, op.place)
			}
			var want state.Outcome
			if op.Verb == mail.Read {
				want = m.query(op.Command)
			} else {
				m, want = m.apply(op.Command)
				want = m.scope(op.Scope).complete(want)
			}
			return same(got, want), progress{m, op.turn + 1}
		},
	}
}
