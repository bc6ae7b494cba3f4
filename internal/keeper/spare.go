package keeper

import (
	"cmp"
	"maps"
	"slices"

	"github.com/ferrybook/mayfly/internal/health"
	"github.com/ferrybook/mayfly/internal/proto/group"
	"github.com/ferrybook/mayfly/internal/proto/mail"
)

// In a shortage, a crew that cannot serve is given the places of workers that are not needed: first of those
// whose shards are dead, and then of those beyond the majority of a crew that serves. They would lose
// their places anyway at the ends of their lives, since a launch for a quorum goes first.

// spareAfter is how long a launch for a quorum waits at full launchers before workers make room for it. A
// mistake costs only a launch, so this is shorter than shortageAfter, and leaves a route time to be back in five seconds.
const spareAfter = health.Absence

// checkSpares finds places for the crews that are short of a quorum, and not yet stuck. A crew of
// which any group has its workers never is. The other keepers are asked for what is left.
func (k *Keeper) checkSpares() {
	s, now := &k.shortage, k.loop.Now()
	if !s.lasts(now) || now < s.since+spareAfter || now < s.spared+health.Silence {
		return
	}
	wanted := 0
	for _, c := range k.crews {
		if now < c.viableAt+shortageAfter {
			wanted += c.count(func(s *slot) bool { return s.launch.reason.pressing() && s.keptOut(now, spareAfter) })
		}
	}
	if wanted > 0 {
		s.spared, s.wanted = now, wanted-k.giveUp(k.spareSlots(), wanted)
	}
}

// checkShards finds the nodes whose shards answer neither the keeper nor their workers. If that leaves no
// majority then it marks none, since nothing says which of those the group will come back with.
func (k *Keeper) checkShards(g *crewGroup) {
	left := g.Size()
	for i, shard := range g.Shards {
		n := &g.nodes[i]
		if n.shardless = !n.reachesShard() && k.shards.Shard(shard).Dead(); n.shardless {
			left--
		}
	}
	for i := 0; left < g.Quorum() && i < g.Size(); i++ {
		g.nodes[i].shardless = false
	}
}

// reachesShard reports whether the node has claimed its record, and has no complaint.
func (n *node) reachesShard() bool {
	return n.report != nil && n.report.Incarnation != 0 && !n.report.ShardSilent
}

// shardlessNodes returns how many of the slot's nodes are.
func (s *slot) shardlessNodes() (n int) {
	for _, g := range s.crew.groups {
		if node := &g.nodes[s.Node-1]; node.shardless && !node.reachesShard() { // its shard may be back since the last tick
			n++
		}
	}
	return n
}

// shardless reports whether all are.
func (s *slot) shardless() bool { return s.size > 0 && s.shardlessNodes() == s.size }

// remembers reports whether a slot's worker may be the last to know of some write, and so must keep its place.
// It has had a record that it no longer reaches, and that shard may come back empty. The worker then leaves a
// saved tail (bug A24). Or dismiss has found too few records with its writes.
// Once the group serves without it, a majority of other records has all that it knows.
func (k *Keeper) remembers(s *slot) bool {
	return k.remembersBut(s, func(*crewGroup) bool { return false })
}

// remembersBut is remembers, if the other records of some groups cover the one that is out of reach.
func (k *Keeper) remembersBut(s *slot, covered func(*crewGroup) bool) bool {
	var others [group.MaxNodes]bool
	for i := range others {
		others[i] = group.Node(i+1) != s.Node
	}
	return slices.ContainsFunc(s.crew.groups, func(g *crewGroup) bool {
		if !g.Has(s.Node) {
			return false
		}
		n := &g.nodes[s.Node-1]
		//guard:last-worker-to-know-of-write-keeps-its-place false
		return (k.missesShard(n, g.Shard(s.Node)) && !covered(g) || n.hasClaimed() && k.loop.Now() < n.knowsUntil) && !k.servesWith(g, others)
	})
}

func (n *node) hasClaimed() bool { return n.report != nil && n.report.Incarnation != 0 }

// missesShard reports whether a node's worker has had a record that it no longer reaches.
func (k *Keeper) missesShard(n *node, shard int) bool {
	return n.hasClaimed() && (n.report.ShardSilent || k.shards.Shard(shard).Dead())
}

// spareSlots returns the slots whose workers can all be sent away at once, those of no use first.
func (k *Keeper) spareSlots() []*slot {
	var useless, surplus []*slot
	for _, id := range slices.Sorted(maps.Keys(k.crews)) {
		c := k.crews[id]
		for i := range c.slots {
			if s := &c.slots[i]; s.staff > 0 && s.shardless() && !k.remembers(s) && k.loop.Now() >= s.leaving {
				useless = append(useless, s)
			}
		}
		if c.id != group.Catalog.Crew && !c.suspect() { // every call needs the catalog, and a rejoin may need every worker
			surplus = append(surplus, k.surplus(c)...)
		}
	}
	return append(useless, surplus...)
}

// surplus returns slots without which each group of the crew still has a sound majority. A leader hands over
// as it leaves. Those with the most shardless nodes go first, then those whose logs are furthest behind, and then those that end soonest.
func (k *Keeper) surplus(c *crew) (spare []*slot) {
	var stays [group.MaxNodes]bool
	var staying []*slot
	for i := range c.slots {
		s := &c.slots[i]
		stays[i] = s.holder != nil && s.staff == 1 && !s.holder.rollCall.open && k.loop.Now() >= s.leaving
		if stays[i] && !s.shardless() {
			staying = append(staying, s)
		}
	}
	slices.SortStableFunc(staying, func(a, b *slot) int {
		return cmp.Or(cmp.Compare(b.shardlessNodes(), a.shardlessNodes()),
			cmp.Compare(a.holder.commits(), b.holder.commits()), cmp.Compare(a.holder.deadline, b.holder.deadline))
	})
	for _, s := range staying {
		stays[s.Node-1] = false
		if slices.ContainsFunc(c.groups, func(g *crewGroup) bool { return !k.servesWith(g, stays) }) {
			stays[s.Node-1] = true
			continue
		}
		spare = append(spare, s)
	}
	return spare
}

// commits returns how many entries the worker's nodes have committed in all.
func (w *worker) commits() (sum uint64) {
	for i := range w.Nodes {
		sum += w.Nodes[i].Commit
	}
	return sum
}

// servesWith reports whether a group serves, and some of its nodes are a majority that votes in its leader's
// term. A node whose shard the keeper finds dead does not count: if it is idle, it has yet to notice.
func (k *Keeper) servesWith(g *crewGroup, some [group.MaxNodes]bool) bool {
	now := k.loop.Now()
	term, _, serving := g.lead(now)
	if !serving {
		return false
	}
	sound := 0
	for i, shard := range g.Shards {
		n := &g.nodes[i]
		if !some[i] || !n.canVote() || n.worker.doubts(shard) || k.shards.Shard(shard).Dead() {
			continue
		}
		if r := n.report; r.Term == term && r.Role != mail.Candidate && r.Trouble == "" {
			sound++
		}
	}
	return sound >= g.Quorum()
}

// giveUp sends away the workers of the first so many spare slots, and returns how many those were.
func (k *Keeper) giveUp(spares []*slot, wanted int) int {
	spares = spares[:min(wanted, len(spares))]
	if len(spares) > 0 {
		k.opt.Logger.Warn("the launchers have no room for all routes: workers that are not needed give up their places", "workers", len(spares))
	}
	for _, s := range spares {
		k.sendAway(s, false)
	}
	return len(spares)
}
