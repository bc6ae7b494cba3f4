package keeper

import (
	"slices"
	"time"

	"github.com/ferrybook/mayfly/internal/health"
	"github.com/ferrybook/mayfly/store"
)

const (
	// standBackAfter is how long a keeper may be isolated before it gives up its buckets.
	standBackAfter = 2 * aliveEvery
	// resumeDelay is how long it then stays away once it is no longer isolated: connections
	// come back one by one, and until they have, living workers seem silent.
	// With the roll call that follows, this outlasts a mailbox line's redial. It
	// all comes out of the five seconds in which a group must be back.
	resumeDelay = health.Tick
	// rivalFor is how long a keeper believes in a rival that has outbid it.
	rivalFor = time.Minute
)

// An isolation tells a keeper on the small side of a partition that it is there.
//
// It may have a mailbox server with it, and so hear itself while nearly every
// worker seems dead. Left to judge, it would start the whole fleet on the few
// launchers in its reach, and evict the real one when the partition heals. That
// most launchers are out of reach is only a hint, as they may really have died.
// If most shards are out of reach too, no worker of its own could be of use.
type isolation struct {
	since time.Duration // the first of an unbroken run of ticks that found it isolated, or 0
	back  time.Duration // when it may judge again
	heard time.Duration // see heardAnother
	rival time.Duration // until when it leaves the deciding to a keeper that it does not hear
}

// maxProbes is how many launches a keeper that is alone may be waiting for.
const maxProbes = 16

// alone reports whether the mail that the keeper hears may be only its own host's, from a mailbox
// server there. Every worker elsewhere then seems dead, and so does each that it launches. If it
// reaches the launchers and the shards, it would evict them one after another for ever.
//
// So its launches are then only probes. They are few, go to other hosts, and outbid nobody whom it
// has not heard. A worker reports even if its bid loses. That ends the doubt for longer than a
// slot's back-off, so a bid follows that can win.
func (k *Keeper) alone() bool { return k.hearsNoOther() && !k.decidesForTwo() }

// hearsNoOther reports whether no letter has lately come from the other hosts, though one starts workers.
func (k *Keeper) hearsNoOther() bool {
	elsewhere := func(s *launcherState) bool { return s.Host != k.opt.Host }
	return k.loop.Now() >= k.isolation.heard+health.Absence && slices.ContainsFunc(k.fleet.open, elsewhere)
}

// decidesForTwo reports whether the keeper runs on one of only two hosts with launchers, and knows of
// no rival. Its own host is then no smaller a side than the other, and must be used if that one fails.
func (k *Keeper) decidesForTwo() bool {
	return k.loop.Now() >= k.isolation.rival && len(k.fleet.hosts) == 2 && k.fleet.hosts[k.opt.Host] != nil
}

// checkRival looks at a node's counter. If that has passed a bid which the keeper made while it heard
// no other host, then another keeper is at work there, and the two would evict each other's workers for ever.
func (k *Keeper) checkRival(s *slot, n *node, counter store.Incarnation) {
	if s.launched >= k.isolation.heard+health.Absence && counter > max(n.bid, n.counter) {
		k.isolation.rival = k.loop.Now() + rivalFor
	}
}

// heardAnother notes a letter from another keeper, or from a host other than this one's.
func (k *Keeper) heardAnother() {
	if k.alone() {
		k.kick()
	}
	k.isolation.heard, k.isolation.rival = k.loop.Now(), 0
}

// heardOf notes a letter about a launch.
func (k *Keeper) heardOf(invocation string) {
	if at := k.fleet.launcherOf(invocation); at == nil || at.Host != k.opt.Host {
		k.heardAnother()
	}
}

// isolated reports whether most launchers, and most of the shards in use, are out of reach.
func (k *Keeper) isolated() bool { return k.fleet.mostlyFailing() && !k.shards.MostAreWell() }

// standingBack reports whether the keeper has left its buckets to the others.
func (k *Keeper) standingBack() bool { return k.loop.Now() < k.isolation.back }

// checkIsolation is called at each tick. It asks nothing while most launchers answer.
func (k *Keeper) checkIsolation() {
	b, now := &k.isolation, k.loop.Now()
	if k.fleet.mostlyFailing() {
		k.shards.ProbeAll()
	}
	k.checkDawn()
	switch {
	case !k.isolated():
		b.since = 0
	case b.since == 0:
		b.since = now
	case !k.dawn.over && !k.dawn.heard:
		k.dawn.isolated = now
	case now-b.since >= standBackAfter:
		if !k.standingBack() {
			k.opt.Logger.Warn("keeper stands back: most launchers and most shards are out of its reach")
			k.resign()
		}
		b.back = now + resumeDelay
	}
}
