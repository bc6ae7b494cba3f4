package keeper

import (
	"slices"
	"time"

	"github.com/ferrybook/mayfly/internal/health"
	"github.com/ferrybook/mayfly/internal/proto/group"
)

const (
	// standBackAfter is how long a keeper may be isolated before it gives up its buckets.
	standBackAfter = 2 * aliveEvery
	// resumeDelay is how long it then stays away once it is no longer isolated: connections
	// come back one by one, and until they have, living workers seem silent.
	// With the roll call that follows, this outlasts a mailbox line's redial. It
	// all comes out of the five seconds in which a group must be back.
	resumeDelay = health.Tick
)

// An isolation tells a keeper on the small side of a partition that it is there.
//
// It may have a mailbox server with it, and so hear itself while nearly every
// worker seems dead. Left to judge, it would start the whole fleet on the few
// launchers in its reach, and evict the real one when the partition heals. That
// most launchers are out of reach is only a hint, as they may really have died.
// If most shards are out of reach too, no worker of its own could be of use.
type isolation struct {
	shards int           // how many the groups use
	since  time.Duration // the first of an unbroken run of ticks that found it isolated, or 0
	back   time.Duration // when it may judge again
}

// A solitude tells a keeper that the mail which it hears may be only its own, from a mailbox
// server on its own host. Every worker then seems dead, and so does each that it launches. If it
// reaches the launchers and the shards, it would evict them one after another for ever.
//
// So once a launch has been given up, and nobody at all has been heard meanwhile, its launches are
// only probes. They are few, and bid no higher than before, so they evict nobody who has claimed
// since. A worker reports even if its bid loses, and any letter ends the solitude.
type solitude struct {
	heard time.Duration // when the latest letter came that was not its own
	alone bool
}

// maxProbes is how many launches a keeper that is alone may be waiting for.
const maxProbes = 16

func (k *Keeper) heardAnother() {
	if k.solitude.alone {
		k.kick()
	}
	k.solitude = solitude{heard: k.loop.Now()}
}

// checkSolitude follows a launch that has been given up. It waits longer than a slot's back-off,
// so that a probe which was heard is followed by a bid that can win.
func (k *Keeper) checkSolitude(launched time.Duration) {
	if s := &k.solitude; !s.alone && s.heard < min(launched, k.loop.Now()-health.Absence) {
		k.opt.Logger.Warn("keeper evicts no more workers: it hears no mail but its own")
		s.alone = true
	}
}

// addShards notes the shards that a group uses.
func (b *isolation) addShards(g group.Group) { b.shards = max(b.shards, slices.Max(g.Shards)+1) }

// isolated reports whether most launchers and most shards are out of reach.
func (k *Keeper) isolated() bool {
	if !k.fleet.mostlyFailing() {
		return false
	}
	near := 0
	for shard := range k.isolation.shards {
		if k.shards[shard].well(k.loop.Now()) {
			near++
		}
	}
	return 2*near <= k.isolation.shards
}

// standingBack reports whether the keeper has left its buckets to the others.
func (k *Keeper) standingBack() bool { return k.loop.Now() < k.isolation.back }

// checkIsolation is called at each tick. It asks nothing while most launchers answer.
func (k *Keeper) checkIsolation() {
	b, now := &k.isolation, k.loop.Now()
	if k.fleet.mostlyFailing() {
		for shard := range b.shards {
			k.probeShard(shard)
		}
	}
	switch {
	case !k.isolated():
		b.since = 0
	case b.since == 0:
		b.since = now
	case now-b.since >= standBackAfter:
		if !k.standingBack() {
			k.opt.Logger.Warn("keeper stands back: most launchers and most shards are out of its reach")
			k.resign()
		}
		b.back = now + resumeDelay
	}
}
