package sim

import (
	"slices"

	"github.com/ferrybook/mayfly/ferrybook/ledger"
	"github.com/ferrybook/mayfly/internal/node/wal"
	"github.com/ferrybook/mayfly/internal/proto/mail"
	"github.com/ferrybook/mayfly/internal/proto/state"
	"github.com/ferrybook/mayfly/internal/records"
)

// In this act an operator rescues the routes that were ruined, by accepting the loss of
// their records or the divergence of their program. That gives up what was promised of
// the past, so the model no longer applies. But each route must serve again, and keep
// what it answers from then on.

// maxRescues is how often an operator may have to act for one call. Some damage is found
// only by a new worker.
const maxRescues = 4

// aftermath is the last act, since it ends the checks that rest on the model.
func (w *world) aftermath() {
	if w.catalog != nil || len(w.viable()) == len(w.routes) {
		return
	}
	w.checkHistories()
	w.pastGivenUp = true
	for _, r := range w.routes {
		w.askWithHelp(r.operation("after", ledger.Command{Op: ledger.Open, Capacity: seats}))
		held := r.operation("after", ledger.Command{Op: ledger.Hold, Count: 1, Customer: "c", TTL: ledger.MaxTTL})
		w.askWithHelp(held)
		w.killWorkers()
		again := repeat(held)
		rescued := w.askWithHelp(again)
		if !rescued && !same(held.outcome, again.outcome) {
			w.fail(AtMostOnce, "after a rescue, %v is answered %+v and then %+v", held, held.outcome, again.outcome)
		}
	}
}

// askWithHelp demands an answer, and reports whether an operator had to act for it.
func (w *world) askWithHelp(op *operation) (rescued bool) {
	w.begin(op, pick(w.dice, w.gateways...), func() {})
	for range maxRescues {
		if w.runFor(2*recovery, func() bool { return op.answered }) {
			break
		}
		lost, diverged := w.acceptLoss(op.route), w.acceptDivergence(op.route)
		rescued = rescued || lost || diverged
	}
	w.await(patience, []*operation{op})
	w.count(routeRescued, rescued)
	return rescued
}

// acceptLoss reports whether there was one to accept.
func (w *world) acceptLoss(r *route) (stopped bool) {
	w.withProvisioner(func(p records.Provisioner) {
		p.Inspect(r.Group, func(inv records.Inventory) { stopped = inv.Stopped() })
	})
	if stopped {
		w.end(r, r.Group).finishAtOnce()
	}
	return stopped
}

// acceptDivergence reports whether there may have been one to accept.
func (w *world) acceptDivergence(r *route) bool {
	logIndex := r.lastStamped()
	if !w.plan.deployments || logIndex == 0 {
		return false
	}
	w.say("OPERATOR", "accepts the divergence of %s up to position %d", r.Name, logIndex)
	w.reach("an operator accepts a divergence")
	g, order := w.gateways[0], mail.Request{Verb: mail.AcceptDivergence, From: logIndex}
	g.post(func() { g.groupClient.Do(r.Group, order, func(state.Outcome, error) {}) })
	return true
}

// lastStamped returns the log index of the last entry that is not empty, in the best log
// on any disk. It is 0 if a snapshot covers them all.
func (r *route) lastStamped() uint64 {
	var best wal.Record
	for _, m := range r.members {
		_, values := m.items()
		record, err := wal.Assemble(m.name, values)
		if err == nil && record.IsUpToDate(best.Head) {
			best = record
		}
	}
	for i, e := range slices.Backward(best.Entries) {
		if len(e.Data) > 0 {
			return best.Root.LogIndex + 1 + uint64(i)
		}
	}
	return 0
}
