package keeper

import (
	"slices"

	"github.com/ferrybook/mayfly/internal/proto/group"
)

// onlyLate reports whether each bare majority in which the worker stands in vain serves some other group. Its workers then
// hear each other, and are only busy. A move would stop all those groups, and so add to the backlog that makes the elections late.
func (w *worker) onlyLate() bool {
	var serve [1 << group.MaxNodes]bool
	for _, g := range w.slot.crew.groups {
		if !g.down() && !w.standsInVain(g) {
			serve[g.voterSet()] = true
		}
	}
	//guard:worker-is-not-moved-while-its-bare-majority-serves !serve[g.voterSet()] => true
	return !slices.ContainsFunc(w.slot.crew.groups, func(g *crewGroup) bool { return w.standsInVain(g) && !serve[g.voterSet()] })
}

// voterSet has a bit for each node that can vote.
func (g *crewGroup) voterSet() (set uint8) {
	for i := range g.Size() {
		if g.nodes[i].canVote() {
			set |= 1 << i
		}
	}
	return set
}
