package node

import "github.com/ferrybook/mayfly/internal/proto/state"

// After a restore or an accepted loss, and in a route's second life, clients still hold indexes that the
// log knows nothing of, and whatever a machine has made of them: a booking's name, or a lock's token.
// So the index leaps to the floor in the group's entry of the catalog, before any command takes one.

// floorSlack is by how many terms a term's floor may have crept past a quiet group's index.
// Without it each election would bring a leap.
const floorSlack = 512

// floor returns the index that the next entry must leap to, or 0 if none is due.
func (l *leader) floor() uint64 {
	index := l.applier.state.Index()
	//guard:index-leaps-to-floor-of-its-entry false
	if floor := l.node.cfg.Group.Floor; floor > index {
		return floor
	}
	// Records from before entries had floors have the time of such an event for their term, and may have yet to leap.
	//guard:dated-term-still-makes-index-leap false
	if state.Floor(l.term-min(l.term, floorSlack)) > index {
		return state.Floor(l.term)
	}
	return 0
}
