package worker

import "github.com/ferrybook/mayfly/internal/proto/group"

// When workers die, the others win their leaderships, and the successors lead nothing. After a few such
// deaths one worker would lead most groups, on its one core. So one that has far more than its share passes some on.
//
// A planned replacement leaves four workers of five with a quarter each. That must cause no election, so the limit is a third.

// busyLoad is the work of a leader, in requests a second, below which its share does not matter. It takes about a fifth of a core.
const busyLoad = 4000

// overloaded reports whether the worker has much work as a leader, and over five thirds of an even share.
func (w *Worker) overloaded() bool {
	own, size, total := w.crew.Load(w.cfg.Slot.Node), crewSize(w.cfg.Assignments), 0
	for n := range group.Node(size) {
		total += w.crew.Load(n + 1)
	}
	return own >= busyLoad && 3*own*size > 5*total
}

// checkBalance is called at each tick.
func (w *Worker) checkBalance() {
	if len(w.shedding) == 0 && len(w.leaving) == 0 && w.overloaded() {
		w.shedding = w.nodes
		w.shedNext()
	}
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
