package keeper

import (
	"cmp"
	"slices"
	"time"

	"github.com/ferrybook/mayfly/internal/health"
	"github.com/ferrybook/mayfly/internal/proto/group"
	"github.com/ferrybook/mayfly/internal/proto/mail"
	"github.com/ferrybook/mayfly/internal/records"
	"github.com/ferrybook/mayfly/store"
)

// shortageAfter is how long a crew waits at full launchers before the keeper concludes that they have no
// room for all. Duplicates and predecessors fill them too, but have left by then.
const shortageAfter = 5 * health.Tick

// A shortage is a spell in which launchers say that they are full.
//
// Their places may all be held by crews that are short of workers, and serve nothing. A record that
// is new or suspect needs every worker of its crew. So the keeper completes as many such crews as it can
// with the places that can be spared (see spare.go), and then with those of the other such crews.
// Those are set aside: they get only the places that no other crew needs to serve.
type shortage struct {
	since, latest time.Duration  // its first refusal and its last
	settled       time.Duration  // when the keeper last shared out the places
	spared        time.Duration  // when it last looked for spare ones
	shortUntil    time.Duration  // until when this keeper counts as short
	wanted        int            // places that the other keepers are asked for, in the next Alive only
	othersUntil   time.Duration  // until when another keeper counts as short
	standingIn    map[*crew]bool // see checkUnstaffed
}

func (s *shortage) refused(now time.Duration) {
	if !s.lasts(now) {
		s.since = now
	}
	s.latest = now
}

// keepsOut is told of a launch that a full launcher has refused. Another may have room, so it counts
// only if it has waited for longer than it takes to read its counters and ask the next.
func (s *shortage) keepsOut(l launch, now time.Duration) {
	if l.reason.pressing() && now >= l.wanted+health.Doubt+health.Retry {
		s.shortUntil = now + health.Tick
	}
}

func (s *shortage) lasts(now time.Duration) bool { return s.latest != 0 && now < s.latest+health.Tick }

// short reports whether a launch for a quorum waits at full launchers. Each keeper has a queue of its
// own, so the others must be told, or they would give the places to crews that serve without them.
func (k *Keeper) short() bool { return k.loop.Now() < k.shortage.shortUntil && k.queue.pressing > 0 }

// yields reports whether a crew is to leave the places beyond its majority to crews that are short, whoever their keeper.
// It does not if a majority has proved to be too few.
func (k *Keeper) yields(c *crew) bool {
	now := k.loop.Now()
	return (k.short() || now < k.shortage.othersUntil) && now < c.enoughAt+health.Absence && !c.suspect()
}

// checkViable is called whenever a crew is reconciled.
func (k *Keeper) checkViable(c *crew, down bool) {
	viable := c.viable()
	if viable {
		c.chosen, c.aside, c.viableAt = false, false, k.loop.Now()
	}
	if !viable || !down {
		c.enoughAt = k.loop.Now()
	}
}

// checkRoom is called at each tick.
func (k *Keeper) checkRoom() {
	s, now := &k.shortage, k.loop.Now()
	s.wanted = 0
	if k.windowFull() {
		s.since = now // some launcher has room, and the crews wait only for their turn
	}
	k.checkSpares()
	k.checkUnstaffed()
	if !s.lasts(now) || now < s.since+shortageAfter || now < s.settled+health.Absence {
		return
	}
	s.settled = now
	stuck, spares := k.stuckCrews(), k.spareSlots()

	// The first few can be completed with the spare places, and with those of the rest.
	wanted, held, fit := 0, len(spares), 0
	for _, c := range stuck {
		held += k.places(c)
	}
	for _, c := range stuck {
		if held -= k.places(c); wanted+c.lacks() > held {
			break
		}
		wanted += c.lacks()
		fit++
	}
	wanted -= k.giveUp(spares, wanted)
	for i, c := range slices.Backward(stuck) {
		c.chosen = i < fit || c.id == group.Catalog.Crew
		c.aside = !c.chosen
		if c.aside {
			s.wanted += c.lacks()
		}
		if c.aside && wanted > 0 && k.places(c) > 0 {
			wanted -= k.places(c)
			k.dismiss(c, c.groups, map[group.ID]bool{})
		}
		k.reconcile(c)
	}
}

// stuckCrews returns the crews that have long been unable to serve, and waited for a place. The catalog's comes
// first, since every call needs it, and then those that have the most workers.
func (k *Keeper) stuckCrews() (stuck []*crew) {
	for _, c := range k.crews {
		if now := k.loop.Now(); now >= c.viableAt+shortageAfter && c.count(func(s *slot) bool { return s.keptOut(now, shortageAfter) }) > 0 {
			stuck = append(stuck, c)
		}
	}
	slices.SortFunc(stuck, func(a, b *crew) int {
		return cmp.Or(cmp.Compare(min(a.id, 1), min(b.id, 1)), cmp.Compare(b.staffed(), a.staffed()), cmp.Compare(a.id, b.id))
	})
	return stuck
}

// dismiss reads a crew's records, and then sends away the workers whose writes are all on a majority of them.
// A disk that has gone back unseen may have left one of the others as the last to know (bug A120).
//
// A worker that has never been a member goes anyway. It has only read a disk, as every worker has after a power cut.
// covered gathers the groups for which nobody need stay: see records.Provisioner.FindScarce.
func (k *Keeper) dismiss(c *crew, unread []*crewGroup, covered map[group.ID]bool) {
	const atOnce = 32
	unread = slices.DeleteFunc(slices.Clone(unread), func(g *crewGroup) bool { return !slices.ContainsFunc(g.nodes[:], node.wasMember) })
	if len(unread) == 0 {
		k.sendCrewAway(c, covered)
		return
	}
	batch, reader := unread[:min(len(unread), atOnce)], records.Provisioner{Loop: c.bucket.loop, Shards: k.opt.Shards}
	waiting := len(batch)
	for _, g := range batch {
		reader.FindScarce(g.Group, k.answering(g), func(knowing []group.Node, isCovered bool) {
			if covered[g.ID] = isCovered; !isCovered && k.mayBeCovered(g) {
				for i, shard := range g.Shards {
					if k.missesShard(&g.nodes[i], shard) {
						g.nodes[i].knowsUntil = k.loop.Now() + knowsFor
					}
				}
			}
			for _, id := range knowing {
				//guard:worker-keeps-its-place-until-a-majority-holds-its-writes n.wasMember() => false
				if n := &g.nodes[id-1]; n.wasMember() {
					n.knowsUntil = k.loop.Now() + knowsFor
				}
			}
			if waiting--; waiting == 0 && c.aside && k.judges() {
				k.dismiss(c, unread[len(batch):], covered)
			}
		})
	}
}

// answering returns the nodes whose shards are not dead.
func (k *Keeper) answering(g *crewGroup) []group.Node {
	return slices.DeleteFunc(slices.Clone(g.Nodes()), func(n group.Node) bool { return k.shards.Shard(g.Shard(n)).Dead() })
}

// mayBeCovered reports whether dismiss could find a group so.
func (k *Keeper) mayBeCovered(g *crewGroup) bool {
	return records.MayCover(g.Group, len(k.answering(g))) && slices.ContainsFunc(g.nodes[:], node.wasMember)
}

// knowsFor is how long such a finding stands. Other crews are asked meanwhile.
const knowsFor = 30 * health.Tick

func (n node) wasMember() bool { return n.report != nil && n.report.BytesToVote != 0 }

func (k *Keeper) sendCrewAway(c *crew, covered map[group.ID]bool) {
	k.opt.Logger.Warn("the launchers have no room for all routes: a crew that cannot serve gives up its workers", "crew", c.id)
	for i := range c.slots {
		if s := &c.slots[i]; s.staff > 0 && !k.remembersBut(s, func(g *crewGroup) bool { return covered[g.ID] }) {
			k.sendShardlessAway(s, covered)
			//guard:worker-that-is-needed-asks-its-shard-before-it-makes-room true => false
			k.sendAway(s, true)
		}
	}
}

// sendShardlessAway lets those of a slot's nodes go that have lost their shards, and whose groups are covered. They would otherwise wait for a write.
func (k *Keeper) sendShardlessAway(s *slot, covered map[group.ID]bool) {
	leave := &mail.HandoverRequest{Upto: map[group.ID]store.Incarnation{}}
	for _, g := range s.crew.groups {
		if n := s.node(g.ID); n != nil && covered[g.ID] && k.missesShard(n, g.Shard(s.Node)) {
			leave.Upto[g.ID] = n.reported + 1
		}
	}
	if len(leave.Upto) > 0 {
		k.out.Send(s.Address(), leave)
	}
}

// sendAway asks a slot's workers to leave, as a successor would. See mail.HandoverRequest for needed.
func (k *Keeper) sendAway(s *slot, needed bool) {
	leave := &mail.HandoverRequest{Upto: map[group.ID]store.Incarnation{}, Needed: needed}
	for _, g := range s.crew.groups {
		if n := s.node(g.ID); n != nil {
			leave.Upto[g.ID] = n.reported + 1
		}
	}
	k.out.Send(s.Address(), leave)
	s.leaving = k.loop.Now() + health.Absence
}

// unplaced reports whether a slot has nodes, and no place at a launcher.
func (s *slot) unplaced() bool { return s.size > 0 && s.staff == 0 && s.state != starting }

// keptOut reports whether a slot has waited so long for a place.
func (s *slot) keptOut(now, wait time.Duration) bool {
	return s.unplaced() && s.state != content && now >= s.launch.wanted+wait
}

// viable reports whether some group has the workers that it needs. If that is down, more would not help.
func (c *crew) viable() bool {
	return slices.ContainsFunc(c.groups, func(g *crewGroup) bool {
		sound := 0
		for _, n := range g.nodes {
			if n.report != nil && !n.report.Suspect && !n.shardless {
				sound++
			}
		}
		return sound >= g.Quorum()
	})
}

// staffed returns how many of the crew's slots have a worker that is of use.
func (c *crew) staffed() int {
	return c.count(func(s *slot) bool { return s.staff > 0 && !s.shardless() })
}

// places returns how many of those would be free if the crew were dismissed.
func (k *Keeper) places(c *crew) int {
	return c.count(func(s *slot) bool { return s.staff > 0 && !s.shardless() && !k.remembersBut(s, k.mayBeCovered) })
}

// lacks returns how many must get a place before the crew can serve. A majority will do, unless a record is suspect.
func (c *crew) lacks() int {
	suspect := c.suspect()
	return c.count(func(s *slot) bool { return s.unplaced() && (s.launch.reason.pressing() || suspect && !s.shardless()) })
}

// suspect reports whether a worker has said that some record of the crew is.
func (c *crew) suspect() bool {
	return slices.ContainsFunc(c.groups, func(g *crewGroup) bool {
		return slices.ContainsFunc(g.nodes[:], func(n node) bool { return n.report != nil && n.report.Suspect })
	})
}

func (c *crew) count(is func(*slot) bool) (n int) {
	for i := range c.slots {
		if is(&c.slots[i]) {
			n++
		}
	}
	return n
}
