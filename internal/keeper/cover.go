package keeper

import (
	"cmp"
	"maps"
	"reflect"
	"slices"
	"time"

	"github.com/ferrybook/mayfly/internal/health"
	"github.com/ferrybook/mayfly/internal/proto/mail"
)

// A keeper may have its mail, and yet not reach the launchers, or a shard. It then cannot start
// a worker, or knows neither what to bid nor whether to move one. It cannot tell by itself
// whether the part is dead or only its own link, but the other keepers can.
//
// So its Alive lists what it needs and does not reach. The others try those parts. One that
// reaches any covers for it: it shares the buckets as if that keeper had died. The first keeps
// its buckets too, so none is ever left without. If the parts are dead, nobody reaches them, and
// no launch is made twice.
//
// Keepers find at different moments that a part is back. So one that has only just come back counts only for a keeper
// with a group that is down. Each cover has keepers forget what they knew of some crews, and launch the same workers twice.
//
// A keeper that was asked, and does not reach the part either, lists it too, so that it is
// not left with those buckets. That asks nobody, or the questions would never end.
type cover struct {
	keepers map[string]time.Duration // until when this keeper covers for each

	// These say until when a part is worth listing.
	shards    map[int]time.Duration
	launchers time.Duration
	asking    bool // for its own crews' sake
	urgent    bool // see mail.Alive
}

// checkNeeds finds what the keeper's crews are waiting for. It is called at each tick.
func (k *Keeper) checkNeeds() {
	c, now := &k.cover, k.loop.Now()
	maps.DeleteFunc(c.keepers, func(_ string, until time.Duration) bool { return now >= until })
	c.asking, c.urgent = false, false
	silent := 0
	for _, s := range k.fleet.byName {
		if s.failing || k.overdue(s) {
			silent++
		}
	}
	if 2*silent > len(k.fleet.byName) {
		k.needLaunchers()
	}
	for i := range k.membership.buckets {
		for _, crew := range k.membership.buckets[i].crews {
			for j := range crew.slots {
				if s := &crew.slots[j]; now < s.erredTill && s.state != content && s.state != starting {
					k.needLaunchers()
				}
			}
			for _, g := range crew.groups {
				k.checkGroupNeeds(g)
			}
		}
	}
}

func (k *Keeper) needLaunchers() {
	k.cover.asking, k.cover.launchers = true, max(k.cover.launchers, k.loop.Now()+aliveEvery)
}

// checkGroupNeeds takes a group to need the shard of each node that is of no use, and every
// shard while it is down. They are probed once that has outlasted a handover.
func (k *Keeper) checkGroupNeeds(g *crewGroup) {
	c, now, down, ailing := &k.cover, k.loop.Now(), g.down(), false
	for i, shard := range g.Shards {
		if n := &g.nodes[i]; !down && n.canVote() && !n.worker.doubts(shard) {
			continue
		}
		ailing = true
		c.asking, c.shards[shard] = true, max(c.shards[shard], now+aliveEvery)
		if g.ailingSince != 0 && now-g.ailingSince >= health.Stall {
			k.shards.Shard(shard).Probe()
		}
	}
	g.ailingSince, g.downSince = since(ailing, g.ailingSince, now), since(down, g.downSince, now)
	c.urgent = c.urgent || down && now-g.downSince >= health.Stall
}

// since returns since when something has been so, or 0 if it is not. It is given its last answer.
func since(is bool, was, now time.Duration) time.Duration {
	if !is {
		return 0
	}
	return cmp.Or(was, now)
}

// doubts reports whether a shard has stopped answering the worker.
func (w *worker) doubts(shard int) bool {
	return slices.ContainsFunc(w.Links, func(l mail.Link) bool { return l.Shard == shard })
}

// alive returns the keeper's announcement. It lists a shard early, since the others must have
// probed that for a while before they can move a worker.
func (k *Keeper) alive() *mail.Alive {
	c, now := &k.cover, k.loop.Now()
	a := &mail.Alive{Keeper: k.opt.Name, Deaf: k.deaf(), Wants: k.shortage.wants[k.opt.Name], Sleepless: k.sleeplessFor()}
	if k.sleeps {
		a.Clock = k.loop.Wall()
	}
	for _, shard := range slices.Sorted(maps.Keys(c.shards)) {
		if owed := k.shards.Shard(shard).Owed(); now < c.shards[shard] && owed >= health.Retry {
			a.Shards = append(a.Shards, mail.Link{Shard: shard, Silent: owed})
		}
	}
	if now < c.launchers {
		for name, s := range k.fleet.byName {
			if k.unreached(s) {
				a.Launchers = append(a.Launchers, name)
			}
		}
		slices.Sort(a.Launchers)
		if len(a.Launchers) > sample { // any one that another keeper reaches will do
			k.loop.Rand().Shuffle(len(a.Launchers), reflect.Swapper(a.Launchers))
			a.Launchers = a.Launchers[:sample]
		}
	}
	heavy := k.heavyLaunchers(nil)
	a.Heavy = heavy[:min(len(heavy), maxHeavy)]
	a.Asking = c.asking && len(a.Shards)+len(a.Launchers) > 0
	a.Urgent = a.Asking && c.urgent
	if a.Unheard = k.unheardSlots(); a.Unheard != nil {
		a.RollCall = k.rollNumber()
	}
	a.Found, k.hearing.found, a.Abstains = k.hearing.found, nil, now < k.hearing.deafUntil
	return a
}

// unreached reports whether a launcher does not answer. One that cannot list its workers is
// known only by its launches, and one that answers only listings is of no use.
func (k *Keeper) unreached(s *launcherState) bool {
	losesLaunches := s.asking > 0 && s.launches.Owed(k.loop.Now()) >= health.Stall && k.loop.Now() < s.failedAt+health.Stall
	return s.failing || k.overdue(s) || losesLaunches || s.unlisted && k.loop.Now() < s.failedAt+health.Absence
}

// heardNeeds tries what another keeper does not reach, and covers for it if this one does.
func (k *Keeper) heardNeeds(a *mail.Alive) {
	c, now, reaches := &k.cover, k.loop.Now(), a.Abstains
	for _, l := range a.Shards {
		if l.Shard < 0 || l.Shard >= k.shards.Len() {
			continue
		}
		if a.Asking {
			c.shards[l.Shard] = now + aliveFor
			k.shards.Shard(l.Shard).Probe()
		}
		// A shard that has only just come back will soon answer the other keeper too.
		p := k.shards.Shard(l.Shard)
		reaches = reaches || p.WellFor() >= health.Doubt && l.Silent >= p.Stall() && (a.Urgent || p.WellFor() >= min(l.Silent-health.Stall, reconnectTime))
	}
	if a.Asking && len(a.Launchers) > 0 {
		k.shards.ProbeAll() // this one may soon have to move its workers, as for a keeper that is deaf
	}
	for _, name := range a.Launchers {
		s := k.fleet.byName[name]
		if s == nil {
			continue
		}
		if a.Asking {
			c.launchers = now + aliveFor
			k.listWorkers(s)
		}
		// It has ignored the other keeper for at least that long, so an older answer may be from before it hung for both.
		reaches = reaches || !k.unreached(s) && now < s.answeredAt+health.Doubt && (a.Urgent || now >= s.failedAt+reconnectTime)
	}
	if !reaches {
		return
	}
	if _, known := c.keepers[a.Keeper]; !known {
		k.opt.Logger.Warn("keeper covers for another, which does not reach what it needs", "other", a.Keeper, "shards", a.Shards, "launchers", a.Launchers)
	}
	c.keepers[a.Keeper] = now + health.Absence
	k.share()
}
