package keeper

import (
	"math"

	"github.com/ferrybook/mayfly/internal/health"
)

// While a zone is lost, its workers' successors run in the others. One of those then has most of a crew, and any has workers
// whose shards are elsewhere. So until they have gone home, the loss of another zone would take a majority.

// zoneSettles is how long after a zone's return its workers may still report links that are no longer dead.
const zoneSettles = reconnectTime + health.Absence

// checkZones forgives the hosts that were lost with most of their zone, once they are back. To shun them
// would spare nothing: if the zone fails again, so do the shards of the workers that it would have run.
func (k *Keeper) checkZones() {
	now, failing := k.loop.Now(), map[string]int{} // less those that answer
	for _, at := range k.fleet.byName {
		if failing[at.Zone]--; at.failing {
			failing[at.Zone] += 2
		}
	}
	for _, at := range k.fleet.byName {
		switch h := at.host; {
		case at.failing && at.Zone != "" && failing[at.Zone] > 0:
			h.lostWithZone = now
		case !at.failing && h.lostWithZone != 0 && now >= max(h.lostWithZone, at.failedAt)+zoneSettles:
			*h = hostState{back: now}
		}
	}
}

// mayGoHome reports whether a slot's worker runs outside the zone of its shard, and a host there is in good standing. It then
// retires early. One that began after that host's return, under this keeper, has already been found no room there.
func (k *Keeper) mayGoHome(s *slot) bool {
	w, home, now := s.holder, k.homeZone(s), k.loop.Now()
	if home == "" || w.launcher == nil || w.launcher.Zone == home || w.Age < health.Absence || !s.settled() || s.crew.down() {
		return false
	}
	next := k.choose(s)
	if next == nil || next.Zone != home || math.Round(next.host.trouble(now)) != 0 {
		return false
	}
	return now-w.age(now) < max(next.host.back, s.crew.bucket.taken) && now >= s.crew.bucket.taken+zoneSettles
}
