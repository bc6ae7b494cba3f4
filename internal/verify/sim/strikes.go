package sim

import (
	"slices"
	"time"

	"github.com/ferrybook/mayfly/internal/proto/mail"
)

// A strike is a fault that hits a process, a machine or a shard. hit reports
// whether it could.
type strike struct {
	name string
	hit  func(*world, target) bool
}

// A target is a worker, and one of the nodes that it was started for.
type target struct {
	worker *instance
	member *member
	sent   traffic // by the step that brought on the strike, if one did
}

const (
	workerIsolated  = "worker cut off from the others"
	workerKilled    = "worker killed"
	workerSlandered = "live worker said to be gone"

	oldDisk     = "shard back with an old disk"
	emptyDisk   = "shard back empty"
	ruinedRoute = "most records emptied or damaged"

	otherProgram   = "workers run another state machine"
	oldProgram     = "workers run an older program"
	changedProgram = "workers run a program that changed without a version"
	versionRaised  = "a route's version is raised"
)

// strikes lists them all. A nemesis has only the hindrances, which last until it ends
// them, and the harms, which are over at once.
var strikes, hindrances, harms []strike

func init() { // the strikes lead back to these tables, so they cannot be initialized in place
	hindrances = []strike{
		{"what a step sent is held", holdSent},
		{"split brain, with zombies", splitBrain},
		{"worker frozen, and wakes to its sockets in any order", freeze},
		{"worker's mail blocked", blockLinks(peerMail, raftMail, raftMail, voteMail, appendMail, ackMail, signalMail)},
		{"worker's store calls blocked", blockLinks(storeCalls, storeReads, storeReads, storeWrites)},
		{"worker's mail and store calls blocked", blockLinks(peerMail|storeCalls, raftMail|storeWrites, raftMail|storeReads)},
	}
	harms = []strike{
		{oldDisk + ", and worker replaced", thenSucceed(rollBack)},
		{emptyDisk + ", and worker replaced", thenSucceed(wipe)},
		{workerSlandered, slander},
		{"live worker replaced at once", succeed},
		{oldDisk, rollBack},
		{ruinedRoute, ruin},
		{"record damaged, and worker replaced", thenSucceed(damageRecord)},
		{"shard restarted, and worker replaced", thenSucceed(restartShard)},
		{emptyDisk, wipe},
		{"shard restarted", restartShard},
		{"every shard restarted", outage},
		{workerKilled, kill(one)},
	}
	strikes = slices.Concat(hindrances, harms, []strike{
		{"worker killed, nobody told", func(_ *world, t target) bool { t.worker.unseen = true; t.worker.kill(); return true }},
		{"majority killed", kill(majority)},
		{"whole crew killed", kill(crew)},
		{"worker paused", pause(one)},
		{"majority paused", pause(majority)},
		{"whole crew paused", pause(crew)},
		{"live worker replaced", replace},
		{"live worker replaced, and cannot find out", func(w *world, t target) bool { return replace(w, t) && unplug(w, t) }},
		{"keeper killed", kill(keepers)},
		{"keeper paused", pause(keepers)},
		{"gateway killed", kill(gateways)},
		{"gateway paused", pause(gateways)},

		{workerIsolated, isolate},
		{"worker cut off from its shard", unplug},
		{"partition", split(true)},
		{"one-way partition", split(false)},

		{"shard slow", func(w *world, t target) bool { t.member.shard.slow = w.now + w.trouble(); return true }},
		{"shard hung", hang},
		{"shard's disk full", func(w *world, t target) bool { t.member.shard.full = w.now + w.trouble(); return true }},
		{"record damaged", damageRecord},
		{"snapshot piece damaged", damagePiece},
		{"snapshot piece lost", losePiece},

		{otherProgram, deployed(otherMachine)},
		{oldProgram, deployed(olderLedger{})},
		{changedProgram, deployChanged},
		{versionRaised, upgrade},

		{"clock jumps", func(w *world, t target) bool {
			return w.setClock(t, 1, pick[time.Duration](w.dice, -1, 1)*w.span(100*ms, 1000*time.Hour))
		}},
		{"clock drifts", func(w *world, t target) bool { return w.setClock(t, w.spread(0.7, 1.4), 0) }},
	})
}

// A choice picks the processes that a strike hits.
type choice func(*world, target) []*process

func one(_ *world, t target) []*process { return []*process{t.worker.process} }

func crew(w *world, t target) (all []*process) {
	for _, k := range w.workers {
		if k.Slot.Crew == t.worker.Slot.Crew {
			all = append(all, k.process)
		}
	}
	return all
}

func majority(w *world, t target) (most []*process) {
	g := t.member.route.Group
	nodes := w.Perm(g.Size())[:g.Quorum()]
	for _, k := range w.workers {
		if k.Slot.Crew == t.member.route.crew() && slices.Contains(nodes, int(k.Slot.Node)-1) {
			most = append(most, k.process)
		}
	}
	return most
}

func keepers(w *world, _ target) []*process  { return []*process{pick(w.dice, w.keepers...)} }
func gateways(w *world, _ target) []*process { return []*process{pick(w.dice, w.gateways...).process} }

func kill(choose choice) func(*world, target) bool {
	return func(w *world, t target) bool {
		for _, p := range choose(w, t) {
			p.kill()
		}
		return true
	}
}

func pause(choose choice) func(*world, target) bool {
	return func(w *world, t target) bool {
		d, frozen := w.trouble(), w.chance(0.3)
		for _, p := range choose(w, t) {
			p.pause(frozen)
			w.after(d+w.upto(d/4), p.resume)
		}
		return true
	}
}

// replace makes a zombie: the keeper hears that a worker has ended, and it has not.
func replace(w *world, t target) bool {
	w.reportExit(t.worker, false)
	return true
}

func slander(w *world, t target) bool {
	g := t.member.route.Group
	for _, n := range g.Nodes() {
		w.carry(letter{t.worker.launcher, t.member.route.slot(n).Address(), mail.Encode(&mail.Gone{Node: t.member.node})})
	}
	return true
}

// sever makes cuts, and mends them later.
func (w *world) sever(cuts ...*cut) {
	w.cuts = append(w.cuts, cuts...)
	w.after(w.trouble(), func() {
		w.cuts = slices.DeleteFunc(w.cuts, func(c *cut) bool { return slices.Contains(cuts, c) })
	})
}

// oneWayOrBoth cuts a from b, b from a, or both.
func (w *world) oneWayOrBoth(a, b places) { w.sever(w.deadLink(a, b)...) }

// isolate may leave the worker its shards and its clients, which makes for a
// leader that has every reason to think that it still leads.
func isolate(w *world, t target) bool {
	others := ^t.worker.host.place
	if w.chance(0.7) {
		for _, s := range w.shards {
			others &^= s.host.place
		}
		others &^= pick(w.dice, w.gateways...).host.place
	}
	w.oneWayOrBoth(t.worker.host.place, others)
	return true
}

func unplug(w *world, t target) bool {
	w.oneWayOrBoth(t.worker.host.place, t.member.shard.host.place)
	return true
}

// split divides the machines at random. Some are on neither side, and reach both.
func split(bothWays bool) func(*world, target) bool {
	return func(w *world, _ target) bool {
		side, involved := places(w.Uint64()), places(w.Uint64()|w.Uint64()|w.Uint64())
		if w.chance(0.5) {
			for _, s := range w.shards {
				involved &^= s.host.place
			}
		}
		a, b := involved&side, involved&^side
		if bothWays {
			w.sever(&cut{a, b}, &cut{b, a})
		} else {
			w.sever(&cut{a, b})
		}
		return true
	}
}

func hang(w *world, t target) bool {
	t.member.shard.hung = min(w.now+w.trouble(), w.plan.calm+w.plan.stormy)
	return true
}

func (w *world) restart(s *shard) {
	streak := s.streak
	if s.boot%5 == 0 {
		w.rebootProved(s)
	} else if w.reboot(s); s.boot%3 != 0 { // as a rule its machine runs on
		w.keepStreak(s, streak)
	}
	if w.nemesis == nil || w.chance(0.2) { // its races are mostly over sooner
		s.down = w.now + w.span(ms/10, 3*time.Second)
	}
}

func restartShard(w *world, t target) bool {
	w.restart(t.member.shard)
	return true
}

func outage(w *world, _ target) bool {
	for _, s := range w.shards {
		w.restart(s)
	}
	return true
}
