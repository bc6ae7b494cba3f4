package node

import "github.com/ferrybook/mayfly/internal/proto/state"

// After a restore or an accepted loss, and in a route's second life, clients still hold indexes that the
// log knows nothing of, and whatever a machine has made of them: a booking's name, or a lock's token.
// Nobody can say how far those went, but no group has been giving out a thousand in a millisecond. So
// the index leaps to a floor that is worked out from the time of the event, before any command takes one.
//
// A restore's time comes with the worker's orders. The other two make the time the group's term.

// floorSlack is by how many terms the floor may have crept past a quiet group's index. Without it
// each election would bring a leap. An accepted loss raises the term by more.
const floorSlack = 512

// floor returns the index that the next entry must leap to, or 0 if none is due.
func (l *leader) floor() uint64 {
	if floor := l.node.cfg.Group.Floor; floor > l.applier.state.Index() {
		return floor
	}
	//guard:index-leaps-after-restore l.term
	since := max(l.term, uint64(l.node.cfg.Restored))
	if state.Floor(since-min(since, floorSlack)) <= l.applier.state.Index() {
		return 0
	}
	return state.Floor(since)
}
