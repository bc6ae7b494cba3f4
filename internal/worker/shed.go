package worker

import (
	"cmp"
	"slices"
)

const (
	// A worker with less load than this has time to spare, and keeps its leaders.
	busyLoad = 2000
	// maxShed is the most leaders that move in one tick. Their transferee must load them all.
	maxShed = 8
)

// shed passes some leaders on to a worker of the crew that has under three quarters of this
// one's load, such as one that has just started.
//
// Up to an eighth of the load goes in a tick, so a move always narrows the gap, and little
// harm is done when several workers pick the same one. The busiest groups that fit go first,
// since that takes the fewest elections.
func (w *Worker) shed() {
	load := w.crew.Load[w.cfg.Slot.Node]
	if load < busyLoad {
		return
	}
	leaders := slices.DeleteFunc(slices.Clone(w.nodes), func(n *hostedNode) bool { return n.Demand() == 0 })
	slices.SortStableFunc(leaders, func(a, b *hostedNode) int { return cmp.Compare(b.Demand(), a.Demand()) })
	budget, moved := load/8, 0
	for _, n := range leaders {
		demand := n.Demand()
		if moved < maxShed && demand <= budget && n.Shed(load*3/4) {
			budget -= demand
			moved++
		}
	}
}
