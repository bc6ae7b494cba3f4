package keeper

import (
	"maps"
	"slices"
	"time"

	"github.com/ferrybook/mayfly/internal/health"
	"github.com/ferrybook/mayfly/internal/keeper/plan"
	"github.com/ferrybook/mayfly/internal/proto/group"
	"github.com/ferrybook/mayfly/internal/proto/mail"
)

// mostWants is how many of its crews a keeper announces. The rest come up as those are served.
const mostWants = 64

// A shortage is a spell in which launchers say that they are full. Package plan then says who makes room.
// Each keeper announces what its crews wait for, so that all go by the same order.
type shortage struct {
	since, latest time.Duration          // its first refusal and its last
	wants         map[string][]mail.Want // by keeper, this one included; none is empty
}

func (s *shortage) refused(now time.Duration) {
	if !s.lasts(now) {
		s.since = now
	}
	s.latest = now
}

func (s *shortage) lasts(now time.Duration) bool { return s.latest != 0 && now < s.latest+health.Tick }

// yields reports whether a launch must leave the free places to a better rank that is kept out, whoever its keeper.
// One that relieves a worker gives its place back.
func (s *shortage) yields(rank plan.Rank) bool {
	for _, wants := range s.wants {
		if wants[0].Rank < rank && rank <= plan.Vacancy {
			return true
		}
	}
	return false
}

// noteWants takes in what a keeper's crews wait for.
func (k *Keeper) noteWants(keeper string, wants []mail.Want) {
	if len(k.shortage.wants) > 0 {
		k.kick()
	}
	if k.shortage.wants[keeper] = wants[:min(len(wants), mostWants)]; len(wants) == 0 {
		delete(k.shortage.wants, keeper)
	}
}

// checkRoom is called at each tick.
func (k *Keeper) checkRoom() {
	s, now := &k.shortage, k.loop.Now()
	if k.windowFull() {
		s.since = now // some launcher has room, and the crews wait only for their turn
	}
	k.checkUnstaffed()
	var v plan.View
	for _, name := range slices.Sorted(maps.Keys(s.wants)) {
		if _, alive := k.membership.keepers[name]; !alive {
			k.noteWants(name, nil)
		} else if name != k.opt.Name {
			v.Others = append(v.Others, s.wants[name]...)
		}
	}
	if k.judges() && (len(v.Others) > 0 || s.lasts(now) && k.queue.pressing > 0) {
		for _, c := range k.crews {
			v.Crews = append(v.Crews, k.describeWorkers(c))
		}
	}
	dismissals, wants := plan.Next(v)
	k.noteWants(k.opt.Name, wants)
	k.dismiss(dismissals)
}

// describe returns what a crew's needs follow from. It is good until the next call.
func (k *Keeper) describe(c *crew) plan.Crew {
	p, now := plan.Crew{ID: c.id, Groups: k.described[:0]}, k.loop.Now()
	var leaving plan.Set
	for i := range c.slots {
		s := &c.slots[i]
		p.Slots[i] = plan.Slot{State: k.stateOf(s), Unread: s.unread}
		leaving.Put(i, p.Slots[i].State == plan.Leaving)
	}
	for _, g := range c.groups {
		d := g.describe()
		// Or a crew would rise in the order as its last worker left, and take the place back.
		g.suspected = (g.suspected || d.Suspect) && !d.Viable()
		d.Suspect = d.Suspect || g.suspected
		if d.Trusted &^= leaving; now >= c.shortSince+standInFor {
			d.StoodIn = 0
		}
		p.Groups = append(p.Groups, d)
	}
	k.described = p.Groups
	return p
}

func (g *crewGroup) describe() plan.Group {
	d := plan.Group{Size: g.Size(), StoodIn: g.stoodIn}
	for i := range d.Size {
		n := &g.nodes[i]
		d.Dead.Put(i, n.shardless)
		d.Trusted.Put(i, n.report != nil && !n.report.Suspect)
		d.Suspect = d.Suspect || n.report != nil && n.report.Suspect
	}
	return d
}

func (k *Keeper) stateOf(s *slot) plan.State {
	switch {
	case k.loop.Now() < s.leaving && s.state != starting:
		return plan.Leaving
	case s.holder != nil && s.staff == 1 && !s.holder.rollCall.open:
		return plan.Steady
	case s.state != starting && s.stranded():
		return plan.Stranded
	case s.staff > 0:
		return plan.Unsteady
	case s.state == starting:
		return plan.Starting
	case s.state == asking:
		return plan.Asking
	case !k.mayFill(s):
		return plan.Barred
	}
	return plan.Empty
}

// describeWorkers adds how long the crew has waited, and what it would lose with each worker.
func (k *Keeper) describeWorkers(c *crew) plan.Crew {
	p, now := k.describe(c), k.loop.Now()
	p.Groups = slices.Clone(p.Groups)
	for i, g := range c.groups {
		p.Groups[i].Voting = k.voting(g)
	}
	for i := range c.slots {
		s, d := &c.slots[i], &p.Slots[i]
		if s.launch.pressing() && s.state != starting && k.shortage.lasts(now) {
			p.Waited = max(p.Waited, now-max(s.launch.wanted, c.shortSince, k.shortage.since))
		}
		d.Pinned = s.staff > 0 && k.remembers(s, k.mayBeCovered)
		if w := s.holder; w != nil {
			d.Commits, d.Life = w.commits(), w.deadline-now
			stayed := w.dismissed && now < s.leaving+health.Absence // so it is another's turn
			d.Pinned = d.Pinned || stayed || w.draining() || w.launcherDown
		}
	}
	return p
}

// voting returns the nodes that vote in the term of a leader that serves. A node whose
// shard the keeper finds dead does not count: if it is idle, it has yet to notice.
func (k *Keeper) voting(g *crewGroup) (nodes plan.Set) {
	term, _, serving := g.lead(k.loop.Now())
	for i, shard := range g.Shards {
		if n := &g.nodes[i]; serving && n.canVote() && !n.worker.doubts(shard) && !k.shards.Shard(shard).Dead() {
			nodes.Put(i, n.report.Term == term && n.report.Role != mail.Candidate && n.report.Trouble == "")
		}
	}
	return nodes
}

// commits returns how many entries the worker's nodes have committed in all.
func (w *worker) commits() (sum uint64) {
	for i := range w.Nodes {
		sum += w.Nodes[i].Commit
	}
	return sum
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
func (n *node) reachesShard() bool { return n.hasClaimed() && !n.report.ShardSilent }

func (n *node) hasClaimed() bool { return n.report != nil && n.report.Incarnation != 0 }

// shardless reports whether all of the slot's nodes are.
func (s *slot) shardless() bool {
	return s.size > 0 && !slices.ContainsFunc(s.crew.groups, func(g *crewGroup) bool {
		n := s.node(g.ID)
		return n != nil && (!n.shardless || n.reachesShard()) // its shard may be back since the last tick
	})
}

// unplaced reports whether a slot has nodes, and no place at a launcher.
func (s *slot) unplaced() bool { return s.size > 0 && s.staff == 0 && s.state != starting }

// keptOut reports whether a slot has waited so long for a place.
func (s *slot) keptOut(now, wait time.Duration) bool {
	return s.unplaced() && s.state != content && now >= s.launch.wanted+wait
}

// KeepsOut reports whether full launchers leave one of this keeper's slots without a worker.
func (k *Keeper) KeepsOut(id group.Slot) bool {
	c, now := k.crews[id.Crew], k.loop.Now()
	return c != nil && k.shortage.lasts(now) && c.slots[id.Node-1].keptOut(now, health.Stall)
}

// viable reports whether some group has the workers that it needs.
func (c *crew) viable() bool {
	return slices.ContainsFunc(c.groups, func(g *crewGroup) bool { return g.describe().Viable() })
}

// suspect reports whether a worker has said that some record of the crew is.
func (c *crew) suspect() bool {
	return slices.ContainsFunc(c.groups, func(g *crewGroup) bool { return g.describe().Suspect })
}

// staffed returns how many of the crew's slots have a worker that is of use.
func (c *crew) staffed() int {
	return c.count(func(s *slot) bool { return s.staff > 0 && !s.shardless() })
}

func (c *crew) count(is func(*slot) bool) (n int) {
	for i := range c.slots {
		if is(&c.slots[i]) {
			n++
		}
	}
	return n
}
