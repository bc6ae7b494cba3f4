package sim

import (
	"slices"

	"github.com/ferrybook/mayfly/ferrybook/ledger"
	"github.com/ferrybook/mayfly/internal/proto/mail"
	"github.com/ferrybook/mayfly/internal/proto/state"
)

// The strikes in this file are an operator's: they start workers with another program.

// A ledger that seats a party of any size in the last seat, from some version on.
type sternFirst struct {
	ledger.Ledger
	name         string
	from, newest int
}

func (m sternFirst) Name() string         { return m.name }
func (m sternFirst) Versions() (int, int) { return 1, m.newest }
func (sternFirst) LeastVersion() int      { return 1 }

func (m sternFirst) Apply(tx state.Tx, command []byte) []byte {
	c, err := ledger.DecodeCommand(command)
	if err == nil && c.Op == ledger.Hold && c.Count > 0 && tx.Version() >= m.from {
		c.Count, c.Seats = 0, []int{seats}
		command = c.Encode()
	}
	return m.Ledger.Apply(tx, command)
}

// An unraisedLedger stays at version 1 until it is told otherwise, as a user's machine does.
type unraisedLedger struct{ ledger.Ledger }

func (unraisedLedger) LeastVersion() int { return 1 }

// An olderLedger has only version 1.
type olderLedger struct{ ledger.Ledger }

func (olderLedger) Versions() (int, int) { return 1, 1 }

var (
	// newerLedger is the plain ledger at version 1, and differs from it at version 2.
	newerLedger = sternFirst{name: ledger.Name, from: 2, newest: 2}
	// changedLedger differs at version 1 too, and does not say so.
	changedLedger = sternFirst{name: ledger.Name, from: 1, newest: 2}
	otherMachine  = sternFirst{name: "another", from: 1, newest: 2}
)

// ledger returns the machine that the run's workers are meant to have.
func (w *world) ledger() state.Machine {
	switch {
	case w.plan.deployments:
		return newerLedger
	case w.plan.messages:
		return postLedger{}
	case w.plan.errands:
		return errandLedger{}
	case w.plan.raised:
		return ledger.Ledger{}
	}
	return unraisedLedger{}
}

// deployed returns a strike that replaces some workers with ones that run m, for a time.
func deployed(m state.Machine) func(*world, target) bool {
	return func(w *world, t target) bool {
		if !w.plan.deployments {
			return false
		}
		w.program = programOf(m)
		kill(pick(w.dice, one, majority, crew, crew))(w, t)
		w.after(w.trouble(), w.redeploy)
		return true
	}
}

// redeploy puts the right program back in every worker.
func (w *world) redeploy() {
	if !w.plan.deployments {
		return
	}
	w.program = programOf(w.ledger())
	for _, k := range slices.Clone(w.workers) {
		if k.machine != w.ledger() {
			k.kill()
		}
	}
}

// deployChanged starts a program that nothing can tell from the right one, until it
// meets a log that it would answer otherwise. It may rightly lead, and leave a log that
// the right program cannot replay, so the routes may be down for good.
func deployChanged(w *world, t target) bool {
	if !deployed(changedLedger)(w, t) {
		return false
	}
	for _, r := range w.routes {
		r.ruined = true
	}
	return true
}

// upgrade raises a route's version, after which the older ledger is too old for it.
func upgrade(w *world, t target) bool {
	if !w.plan.deployments {
		return false
	}
	g := pick(w.dice, w.gateways...)
	g.post(func() {
		g.groupClient.Do(t.member.route.Group, mail.Request{Verb: mail.Upgrade, From: 2}, func(state.Outcome, error) {})
	})
	return true
}

// machineIn returns the machine whose answers stand for the entries of a term. That is
// the route's own, unless a changed ledger has led the term.
func (r *route) machineIn(term uint64) state.Machine {
	if l := r.leaders[term]; l != nil && l.worker.machine == changedLedger && r.ruined {
		return changedLedger
	}
	return r.models[0].machine
}
