package keeper

import (
	"slices"

	"github.com/ferrybook/mayfly/internal/health"
)

// After a restart of everything, no route serves until a new keeper has started its workers. It should
// neither wait for answers from workers that cannot exist, nor start any that are bound to lose their bids.

// loneLauncher returns the only launcher, or nil. With more machines there are more keepers, and the time
// of a roll call is also what they need to find each other.
func (k *Keeper) loneLauncher() *launcherState {
	if f := &k.fleet; len(f.byName) == 1 && len(f.open) == 1 && f.open[0].Host == k.opt.Host {
		return f.open[0]
	}
	return nil
}

// lookForRestart has a keeper that has no buckets yet ask that launcher for its workers.
func (k *Keeper) lookForRestart() {
	if s := k.loneLauncher(); s != nil && k.membership.shared == nil {
		k.listWorkers(s)
	}
}

// nothingRuns reports whether it has just said that it has none.
func (k *Keeper) nothingRuns() bool {
	s := k.loneLauncher()
	return s != nil && s.idle && k.loop.Now() <= s.answeredAt+2*health.Doubt
}

// awaitsShard reports whether a new keeper knows none of a slot's counters, so that every bid would lose.
// After a restart of everything, its shard is probably still reading its disk.
func (k *Keeper) awaitsShard(s *slot) bool {
	return s.unread == s.size && k.listening(s) < health.Absence && !slices.ContainsFunc(s.crew.groups, func(g *crewGroup) bool {
		n := &g.nodes[s.Node-1]
		return max(n.counter, n.reported) > 0
	})
}
