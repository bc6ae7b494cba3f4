package sim

import (
	"fmt"
	"slices"
	"time"

	"github.com/ferrybook/mayfly/ferrybook/ledger"
	"github.com/ferrybook/mayfly/internal/proto/group"
	"github.com/ferrybook/mayfly/internal/proto/mail"
)

// With Options.Strain a run tries the keepers above all. It has a real catalog, several crews and up to three keepers,
// and a short storm. In its last act the launchers are full, or the first shards have left, or faults stay (linger.go).

func (p *plan) withStrain(d dice) {
	p.sizes = slices.Repeat([]int{pick(d, 5, 5, 5, 3)}, 2+d.IntN(5))
	p.nodesPerWorker, p.keepers = pick(d, 1, 1, 2, 3), 1+d.IntN(3)
	p.stormy, p.operations, p.clients, p.details, p.bandwidth = 3*time.Second, 20, 2, 40, 0
	p.strikes = slices.DeleteFunc(p.strikes, func(k *strike) bool { return k.name == ruinedRoute })
}

func (w *world) strain() {
	if !slices.ContainsFunc(w.groups(), func(r *route) bool { return r.ruined }) {
		pick(w.dice, w.squeeze, w.squeeze, w.squeeze, w.depart, w.sickSpell, w.sickSpell)()
	}
}

// A blow strikes a cluster whose launchers are full.
type blow struct {
	name string
	// Each crew may then need so many workers beyond its majority, and one at a time so many.
	each, once int
	hit        func(*world)
}

var blows = []blow{
	{"at full launchers: nothing more", 0, 0, func(*world) {}},
	{"at full launchers: every worker is killed", 0, 0, (*world).killWorkers},
	{"at full launchers: a shard dies", 1, 0, func(w *world) {
		if w.plan.sizes[0] == group.MaxNodes { // or the worker that has lost it stays: see docs/limitations.md
			pick(w.dice, w.shards...).down = forever
		}
	}},
	{"at full launchers: every shard restarts", 0, 2, (*world).rebootShards},
	{"at full launchers: every shard restarts, one of them empty", 0, 2, func(w *world) {
		w.rebootShards()
		w.restore(pick(w.dice, w.shards...), nil)
	}},
}

func (w *world) rebootShards() {
	for _, s := range w.shards {
		w.reboot(s)
	}
}

// crowdedRecovery is how soon the routes that fit must answer at full launchers, where they take turns.
const crowdedRecovery = 3 * recovery

// squeeze takes places away from the launchers, with the workers in them. The catalog must answer as soon as ever,
// and the routes if they all fit.
func (w *world) squeeze() {
	b, majorities, all := pick(w.dice, blows...), map[group.Crew]int{}, 0
	for _, r := range w.groups() {
		majorities[r.Crew] = r.Quorum()
	}
	fits := b.once
	for _, majority := range majorities {
		fits, all = fits+majority+b.each, all+2*majority-1
	}
	room := max(pick(w.dice, fits, fits, fits+w.IntN(max(all-fits, 1)), w.IntN(fits)), group.MaxNodes)
	// All the workers may then be the last to know of some write, and stay. Under a hard limit, that is bug ZL1.
	w.ownLaunchers = b.once > 0 && room < fits
	w.say("FAULT", "the launchers have room for %d workers, and %d would do", room, fits)
	w.mostWorkers = room
	for len(w.workers) > room {
		pick(w.dice, w.workers...).kill()
	}
	if w.chance(0.5) {
		w.demandService(room >= fits)
	}
	w.say("FAULT", "%s", b.name)
	w.result.Faults[b.name]++
	b.hit(w)
	w.demandService(room >= fits)

	w.mostWorkers = 0
	w.recover()
	w.readBack()
}

func (w *world) demandService(ofRoutes bool) {
	var calls []*operation
	for _, r := range w.routes {
		calls = append(calls, r.operation("squeezed", ledger.Command{Op: ledger.Open, Capacity: 1}))
	}
	list, began := &operation{route: w.catalog.route, Request: mail.Request{Verb: mail.History, Limit: 1}}, w.now
	for _, op := range append(calls, list) {
		w.begin(op, w.gateways[0], func() {})
	}
	if !w.runFor(recovery, func() bool { return list.answered }) {
		w.fail(Liveness, "at full launchers, the catalog has no answer after %v", recovery)
	}
	w.reach(fmt.Sprintf("at full launchers, the catalog answers within %d s", 1+(w.now-began)/time.Second))
	if !ofRoutes {
		w.runFor(crowdedRecovery, nil)
		return
	}
	answered := func() bool { return !slices.ContainsFunc(calls, func(op *operation) bool { return !op.answered }) }
	if !w.runFor(began+crowdedRecovery-w.now, answered) {
		w.fail(Liveness, "at full launchers, a route that fits has no answer after %v", crowdedRecovery)
	}
	w.reach(fmt.Sprintf("at full launchers, the routes answer within %2d s", 1+(w.now-began)/time.Second))
}

const shardsDepart = "every shard is replaced, and then most launchers are lost"

// depart moves all records to new shards, and has the old ones leave the cluster. Those must count for nothing
// when most launchers are lost, which makes a keeper ask whether it is the one that is cut off.
func (w *world) depart() {
	old := slices.Clone(w.shards)
	for range group.MaxNodes {
		w.newShard()
	}
	for i := range group.MaxNodes {
		for _, r := range w.groups() {
			to, n := len(old)+i, group.Node(i+1)
			for end := w.now + patience; r.Has(n) && (r.Shard(n) != to || r.joining() != nil); w.runFor(time.Second, nil) {
				if w.now > end || w.result.Failure != nil {
					w.fail(Liveness, "%s has not moved after %v", r.member(n), patience)
					return
				}
				if r.coming == nil && r.Shard(n) != to {
					w.beginMove(r, n, to)
				}
			}
		}
	}
	w.runFor(recovery, nil) // a shard is removed only once all have heard that it is empty
	w.say("FAULT", "%s", shardsDepart)
	w.result.Faults[shardsDepart]++
	for _, s := range old {
		s.gone = true
	}
	for _, i := range w.Perm(len(w.launchers))[:len(w.launchers)/2+1] {
		h := w.launchers[i].host
		w.cuts = append(w.cuts, &cut{h.place, ^h.place}, &cut{^h.place, h.place})
	}
	w.probe()
	w.recover()
	w.readBack()
}

func strainNames() []string {
	names := []string{shardsDepart}
	for _, b := range blows {
		names = append(names, b.name)
	}
	return names
}
