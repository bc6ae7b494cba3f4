package worker

import (
	"slices"

	"github.com/ferrybook/mayfly/internal/proto/group"
)

// When workers die, the others win their leaderships, and the successors lead nothing. After a few such
// deaths one worker would lead most groups, on its one core. So one that has far more than its share passes some on.
//
// A planned replacement leaves four workers of five with a quarter each. That is worth elections only if their cores are nearly full.

// These are amounts of a leader's work, in requests a second.
const (
	busyLoad  = 4000   // takes about a fifth of a core; below it, a worker's share does not matter
	heavyLoad = 16_000 // with a follower's work beside it, leaves little room for a burst
)

// overloaded reports whether the worker is busy and has over five thirds of an even share, or has a heavy load and over eight sevenths.
func (w *Worker) overloaded() bool {
	own, size, total := w.crew.Load(w.cfg.Slot.Node), crewSize(w.cfg.Assignments), 0
	for n := range group.Node(size) {
		total += w.crew.Load(n + 1)
	}
	return own >= busyLoad && 3*own*size > 5*total || own >= heavyLoad && 7*own*size > 8*total
}

// checkBalance is called at each tick.
func (w *Worker) checkBalance() {
	if len(w.shedding) == 0 && len(w.leaving) == 0 && w.overloaded() {
		w.shedding = w.busiestFirst()
		w.shedNext()
	}
}

func (w *Worker) busiestFirst() []*hostedNode {
	nodes := slices.Clone(w.nodes)
	slices.SortStableFunc(nodes, func(a, b *hostedNode) int { return b.Demand() - a.Demand() })
	return nodes
}

func (w *Worker) shedNext() {
	if len(w.leaving) > 0 || !w.overloaded() {
		w.shedding = nil
	}
	for len(w.shedding) > 0 {
		n := w.shedding[0]
		if w.shedding = w.shedding[1:]; n.Shed() {
			w.loop.After(handOverLeaderEvery/2, w.shedNext)
			return
		}
	}
}
