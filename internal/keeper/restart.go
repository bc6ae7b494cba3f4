package keeper

import (
	"slices"
	"time"

	"github.com/ferrybook/mayfly/internal/health"
	"github.com/ferrybook/mayfly/internal/proto/group"
)

// After a restart of everything, no route serves until a new keeper has started its workers. It should
// neither wait for answers from workers that cannot exist, nor start any that are bound to lose their bids.

// A dawn is the time until a new keeper has had its list of groups, and most of the cluster in its reach, for a while.
//
// Machines boot at their own pace, so it may find most launchers and shards out of reach, as if it were cut off. To stand back would
// cost every route the resumeDelay and another roll call. So until it has heard a worker it keeps its buckets, and
// afterwards waits only for the workers that launchers show.
type dawn struct {
	over     bool
	heard    bool                // a worker
	dark     time.Duration       // the last tick at which it had no list of groups, or was isolated
	isolated time.Duration       // the last at which it was the second, or 0
	running  map[group.Slot]bool // those that a launcher has listed
}

// checkDawn is called at each tick.
func (k *Keeper) checkDawn() {
	d, now := &k.dawn, k.loop.Now()
	if !k.listed || k.isolated() {
		d.dark = now
	}
	d.over = d.over || now >= d.dark+health.Absence
}

// isWary reports whether living workers may still seem silent, as they do to a keeper that stands back.
func (d *dawn) isWary(now time.Duration) bool {
	return d.isolated != 0 && now < d.isolated+resumeDelay+health.Doubt
}

func (d *dawn) noteListed(id group.Slot, now time.Duration) {
	if !d.over || d.isWary(now) {
		d.running[id] = true
	}
}

// mayRunUnheard reports whether a slot may have a worker whose mail has yet to reach a keeper that began in isolation.
func (k *Keeper) mayRunUnheard(s *slot) bool {
	d, now := &k.dawn, k.loop.Now()
	if !d.isWary(now) {
		return false
	}
	for _, at := range k.fleet.byName {
		// One that stays silent once the others are back is probably dead.
		if at.unlisted || at.failing && now < d.isolated+2*aliveEvery {
			return true
		}
	}
	return d.running[s.Slot]
}

// runsNowhere reports whether the launchers have shown a new keeper that a slot has no worker. It has by then had
// the time of a roll call to find the other keepers. Some launchers may be dead, if the rest have no worker at all.
func (k *Keeper) runsNowhere(s *slot) bool {
	if k.dawn.over || k.dawn.running[s.Slot] || k.listening(s) < health.Doubt+k.allowance() {
		return false
	}
	silent := 0
	for _, at := range k.fleet.byName {
		switch {
		case at.answeredAt >= s.crew.bucket.taken && !at.unlisted:
		case k.unreached(at) && len(k.dawn.running) == 0:
			silent++
		default:
			return false
		}
	}
	return 2*silent < len(k.fleet.byName)
}

// surveyMore has a new keeper go on beyond a sample of the launchers, for as long as none has a worker.
func (k *Keeper) surveyMore() {
	if !k.dawn.over && !k.dawn.heard && len(k.dawn.running) == 0 {
		k.trySample()
	}
}

// listingPause returns how soon a launcher may be asked again for its workers. At dawn it is probably about to listen.
func (k *Keeper) listingPause() time.Duration {
	if !k.dawn.over {
		return health.Retry
	}
	return health.Doubt
}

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
	return s.unread == s.size && min(k.listening(s), k.loop.Now()-k.dawn.isolated) < health.Absence && !slices.ContainsFunc(s.crew.groups, func(g *crewGroup) bool {
		n := &g.nodes[s.Node-1]
		return max(n.counter, n.reported) > 0
	})
}
