package sim

import (
	"fmt"
	"math"
	"slices"

	"github.com/ferrybook/mayfly/internal/proto/invocation"
)

// Left alone, a zombie makes a write within a second, is fenced and exits. The strikes
// in this file keep it from finding out, so that it lives beside its successor.

// startSuccessor starts another worker for k's slot at once, as a second keeper might.
func (w *world) startSuccessor(k *instance) {
	o := k.Orders
	o.Invocation, o.Handover, o.Assignments = fmt.Sprintf("successor%d", w.started), false, nil
	for _, a := range k.Assignments {
		a.Incarnation = w.memberOf(a, k).partition().fence.Incarnation + 1
		o.Assignments = append(o.Assignments, a)
	}
	w.startWorker(pick(w.dice, w.launchers...), o)
}

func (w *world) memberOf(a invocation.Assignment, k *instance) *member {
	return w.members[a.Group.Partition(k.Slot.Node)]
}

// unfenceable returns a block that keeps k's writes, and so the news of its successor.
func unfenceable(k *instance) *block {
	return &block{worker: k.process, out: storeWrites, far: everyEnd, room: math.MaxInt}
}

// succeed replaces a live worker at once. Mostly that one lives on as a zombie.
func succeed(w *world, t target) bool {
	switch draw := w.Float64(); {
	case draw < 0.6:
		w.impose(unfenceable(t.worker))
	case draw < 0.75:
		t.worker.unseen = true
		t.worker.kill()
	}
	w.startSuccessor(t.worker)
	return true
}

// thenSucceed returns a strike that replaces the worker too, if hit could.
func thenSucceed(hit func(*world, target) bool) func(*world, target) bool {
	return func(w *world, t target) bool { return hit(w, t) && succeed(w, t) }
}

// maxWorkers bounds the successors of split brains. Zombies get successors too, so each
// split could double them, until the run had no events left for anything else. A crowded worker counts as several.
const maxWorkers = 200

// splitBrain cuts a worker, mostly the leader, and some of its crew off from the
// mail of the rest. Any of them may be given a successor on the other side. The
// worker may lose some records from sight too.
func splitBrain(w *world, t target) bool {
	if leader := t.member.route.leader; leader != nil && !leader.dead && w.chance(0.6) {
		t = w.aimAt(leader)
	}
	past, share := []*instance{t.worker}, pick(w.dice, 0, 0.3, 0.6)
	for _, k := range w.workers {
		if k != t.worker && k.Slot.Crew == t.worker.Slot.Crew && w.chance(share) {
			past = append(past, k)
		}
	}
	var together []*process
	for _, k := range past {
		together = append(together, k.process)
	}
	var blocks []*block
	mailFate, replaced := pick(w.dice, delayed, dropped), pick(w.dice, 0, 0.5, 1)
	for _, k := range past {
		blocks = append(blocks, &block{
			worker: k.process, out: peerMail, in: peerMail, far: everyEnd &^ endOf(0),
			spared: together, fate: mailFate, room: math.MaxInt,
		})
		if w.chance(replaced) && len(w.workers)*max(w.plan.nodesPerWorker/3, 1) < maxWorkers {
			blocks = append(blocks, unfenceable(k))
			w.startSuccessor(k)
		}
	}
	if w.chance(0.6) { // so that a leader has no write stranded, which would hold up its reads
		blocks = append(blocks, &block{
			worker: t.worker.process, in: clientMail, far: everyEnd,
			spared: []*process{w.straggler.process}, fate: dropped, room: math.MaxInt,
		})
	}
	w.impose(blocks...)
	for w.chance(0.6) {
		w.impose(&block{worker: t.worker.process, out: storeReads, far: w.someEnds(t.member.route.Group), room: math.MaxInt})
	}
	if w.chance(0.5) {
		slander(w, t)
	}
	return true
}

// deposed returns the live workers that have led r, and have since been outdone.
func (w *world) deposed(r *route) []*instance {
	return slices.DeleteFunc(slices.Clone(w.workers), func(k *instance) bool {
		l := r.leaders[k.stored[r.memberRunBy(k)]]
		return l == nil || l.worker != k || k == r.leader
	})
}

// memberRunBy returns the node of r that k's slot runs, or nil.
func (r *route) memberRunBy(k *instance) *member {
	if k.Slot.Crew != r.crew() || !r.Has(k.Slot.Node) {
		return nil
	}
	return r.member(k.Slot.Node)
}
