package sim

import (
	"cmp"
	"slices"
	"time"

	"github.com/ferrybook/mayfly/internal/proto/group"
	"github.com/ferrybook/mayfly/internal/proto/mail"
)

// With Options.Sleep, idle routes sleep. The clients leave lulls of about the length that it takes, so calls and faults race
// with falling asleep and with waking. In a last act nobody calls, and every worker must end.

const (
	pathFallsAsleep = "a node falls asleep"
	pathAllAsleep   = "every route sleeps"
)

func (p *plan) withSleep(d dice) {
	p.idleAfter, p.quiet = d.span(50*ms, 2*time.Second), false
	p.stormy += 15 * time.Second
	p.crewCalls = pick(d, 1.0, 5, 10_000)
	p.followers = d.IntN(3)
	if d.chance(0.7) {
		p.retention = time.Hour // or a route always has work soon
	}
	if d.chance(0.4) {
		p.sizes, p.nodesPerWorker = append(p.sizes, p.sizes[0], p.sizes[0]), pick(d, 2, 5)
	}
}

// hearCatalog stands in for the reports of a catalog's workers, which show a keeper that it hears other hosts.
func (w *world) hearCatalog() {
	l := pick(w.dice, w.launchers...)
	w.carry(letter{l, group.Catalog.Crew.Keeper(), mail.Encode(&mail.Exit{Invocation: "catalog@" + l.name})})
	w.after(300*ms, w.hearCatalog)
}

// lulls has all clients hold back now and then, for as long as faults last.
func (w *world) lulls() {
	if w.stormy {
		w.lullUntil = w.now + w.plan.idleAfter + w.span(time.Second, 6*time.Second)
		w.after(w.lullUntil-w.now+w.span(10*ms, 4*time.Second), w.lulls)
	}
}

// crew returns the crew in which the route has last had a leader.
func (r *route) crew() group.Crew { return cmp.Or(r.dynamicCrew, r.Crew) }

func (r *route) slot(n group.Node) group.Slot { return group.Slot{Crew: r.crew(), Node: n} }

func (w *world) allAsleep() bool {
	return w.coldWorkers == 0 && !slices.ContainsFunc(w.workers, func(k *instance) bool { return k.Slot.Crew != group.Catalog.Crew })
}

// night demands that all routes fall asleep, and that they wake again in time.
func (w *world) night() {
	if len(w.viable()) < len(w.routes) || slices.ContainsFunc(w.routes, func(r *route) bool { return !w.timely(r) }) {
		return
	}
	if !w.runFor(3*patience, w.allAsleep) {
		w.fail(Liveness, "%s still runs after %v without calls or faults", w.workers[len(w.workers)-1], 3*patience)
	}
	w.reach(pathAllAsleep)
	w.runFor(w.upto(5*time.Second), nil)
	w.probe()
}
