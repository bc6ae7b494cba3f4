package keeper

import (
	"cmp"
	"slices"
	"time"

	"github.com/ferrybook/mayfly/internal/health"
	"github.com/ferrybook/mayfly/internal/proto/group"
	"github.com/ferrybook/mayfly/internal/proto/mail"
)

// A dynamic crew is a crew that lasts only while it has groups that are awake. Nothing stores who is in it: its workers say.
// Each seating has higher Moves than the group's last, which tells its nodes from those that are still leaving.

const (
	// A dynamic crew is split when it has Options.CrewCalls. It takes more groups, or is merged, only below these shares of that.
	seatShare  = 0.7
	mergeShare = 0.4
	// splitEvery is the least time between two splits of one dynamic crew.
	splitEvery = 5 * health.Tick
	// mergeAfter is how long a dynamic crew must have been one too many.
	mergeAfter = 15 * health.Tick
	// reseatAtOnce is how many groups leave a dynamic crew for another in one tick. Each costs an election.
	reseatAtOnce = 16
)

// A dynamicCrewState is what a crew has besides, if it is a dynamic crew.
type dynamicCrewState struct {
	forRounds  bool    // it was opened for them, and still has some of their groups
	rate       float64 // calls a second
	relief     *crew   // to which it is passing half of those
	splitAgain time.Duration
	spareSince time.Duration // since when the others have had room for its groups, or 0
}

// A seating names one stay of a group in a dynamic crew.
type seating struct {
	moves uint32
	crew  group.Crew
}

func (g *crewGroup) seating() seating { return seating{g.Moves, g.Crew} }

func (s seating) after(other seating) bool {
	return cmp.Or(cmp.Compare(s.moves, other.moves), cmp.Compare(s.crew, other.crew)) > 0
}

// reported reports whether any worker has one of the group's nodes.
func (g *crewGroup) reported() bool {
	return slices.ContainsFunc(g.nodes[:], func(n node) bool { return n.report != nil })
}

// dynamicCrews returns those that have groups.
func (k *Keeper) dynamicCrews() []*crew {
	all := slices.Clone(k.membership.buckets[group.DynamicCrews.Bucket()].crews)
	return slices.DeleteFunc(all, func(c *crew) bool { return !c.id.IsDynamicCrew() || len(c.groups) == 0 })
}

// dynamicCrewFor returns the dynamic crew for a group that wakes, which may be a new one. The rounds have their own, where they hold up no booking.
func (k *Keeper) dynamicCrewFor(g group.Group, round bool) *crew {
	share := seatShare
	if len(k.idleGroups.crowd.line) > 0 {
		share = busyShare
	}
	c := k.dynamicCrewWithRoom(g, func(c *crew) bool { return c.forRounds == round && c.rate < share*k.opt.CrewCalls })
	if c == nil && !k.roomForDynamicCrew() {
		c = k.dynamicCrewWithRoom(g, func(*crew) bool { return true })
	}
	if c == nil {
		c = k.openDynamicCrew()
		c.forRounds = round
	}
	return c
}

// roomForDynamicCrew reports whether another could have workers. Otherwise its groups would be down until some dynamic crew had ended.
func (k *Keeper) roomForDynamicCrew() bool {
	//guard:no-dynamic-crew-is-opened-that-has-no-room true
	return k.opt.MostDynamicCrews == 0 || len(k.dynamicCrews()) < k.opt.MostDynamicCrews
}

// dynamicCrewWithRoom returns a dynamic crew that is fit for a group, or nil. The best calls the group's
// shards anyway. After that comes the fullest, so that the others empty as their groups fall asleep.
func (k *Keeper) dynamicCrewWithRoom(g group.Group, fit func(*crew) bool) (best *crew) {
	most := 0
	for _, c := range k.membership.buckets[group.DynamicCrews.Bucket()].crews {
		if k.roomIn(c, g) == 0 || !fit(c) {
			continue
		}
		merit := len(c.groups)
		if slices.Equal(c.groups[0].Shards, g.Shards) {
			merit += group.MaxNodesPerWorker
		}
		if merit > most {
			best, most = c, merit
		}
	}
	return best
}

// roomIn returns how many more groups like g a crew can take. Their records must be in the same zones, node by node: see rank.
func (k *Keeper) roomIn(c *crew, g group.Group) int {
	zones := k.opt.ShardZones
	sameZone := func(a, b int) bool { return max(a, b) >= len(zones) || zones[a] == zones[b] }
	if !c.id.IsDynamicCrew() || len(c.groups) == 0 || len(c.groups) >= k.opt.CrewSize || !slices.EqualFunc(c.groups[0].Shards, g.Shards, sameZone) {
		return 0
	}
	return k.opt.CrewSize - len(c.groups)
}

// openDynamicCrew takes the lowest number that is free, since lanes in a row are spread best over the mailbox servers.
func (k *Keeper) openDynamicCrew() *crew {
	id := group.DynamicCrews + 1
	for k.crews[id] != nil {
		id++
	}
	c := k.crew(id)
	for i := range c.slots {
		c.slots[i].knownVacant, c.slots[i].heard = true, k.loop.Now()
	}
	return c
}

func (k *Keeper) seat(listed group.Group, c *crew, moves uint32, s stay) *crewGroup {
	d := k.idleGroups
	listed.Crew, listed.Moves = c.id, moves
	c.add(listed)
	g := c.byID[listed.ID]
	g.stay, d.awake[g.ID] = s, g
	c.rate += g.rate
	if r := d.byID[g.ID]; r != nil {
		g.left = r.left
		for _, w := range r.watchers[:min(len(r.watchers), maxCallers-1)] {
			g.expect(w.groupClient)
		}
	}
	k.endIdleGroup(g.ID, c.id)
	k.touch(c)
	return g
}

// unseat takes a group out of its dynamic crew. Its nodes are recalled as they report, unless they are told sooner.
func (k *Keeper) unseat(g *crewGroup) {
	d, c := k.idleGroups, k.crews[g.Crew]
	d.moves = max(d.moves, g.Moves+1)
	c.rate -= g.rate
	k.unstaff(c, g)
	k.touch(c)
}

// touch has a crew settled again at the end of this turn, since that costs as much for one group as for many.
func (k *Keeper) touch(c *crew) {
	d := k.idleGroups
	if d.changed = append(d.changed, c); len(d.changed) == 1 {
		d.loop.Defer(func() {
			changed := d.changed
			d.changed = nil
			k.resettle(changed)
		})
	}
}

// mayShrink reports whether so many groups can leave a crew now. That would start a reading of its counters afresh.
// And its workers would end if all that they have left, though others are about to be offered.
func (c *crew) mayShrink(leaving int) bool {
	return c.count(func(s *slot) bool {
		return s.state == reading || leaving < len(c.groups) && s.holder != nil && s.due() == leaving && !s.shardless()
	}) == 0
}

// followDynamicCrew takes a worker's word for which groups are awake, since another keeper may have seated them.
// Of two seatings all keepers choose the later, unless that has no worker. Its keeper may be unable to start any.
func (k *Keeper) followDynamicCrew(c *crew, r *mail.Report) {
	d, now := k.idleGroups, k.loop.Now()
	if d == nil || !c.id.IsDynamicCrew() {
		return
	}
	d.moves = max(d.moves, r.Moves)
	for i := range r.Nodes {
		n := &r.Nodes[i]
		g, theirs := d.awake[n.Group], seating{n.Moves, c.id}
		if g != nil && g.seating() == theirs {
			if n.Leaving && now >= c.slots[r.Slot.Node-1].leaving {
				k.letGo(g, health.Absence, soon)
			}
			continue
		}
		listed, known := k.byID[n.Group]
		asleep := d.byID[n.Group]
		//guard:sleeper-is-checked-after-its-stragglers false
		if asleep != nil {
			k.heardStraggler(asleep, n)
		}
		switch {
		case !known || n.Leaving || asleep != nil && asleep.left == theirs:
			continue
		case g == nil:
		//guard:seat-without-workers-yields-to-a-rivals-sleeper g.reported() => true
		case g.reported() && g.seating().after(theirs), g.left == theirs && now < g.since+wakeWithin:
			continue
		case g.Crew == c.id:
			g.Moves = n.Moves
			continue
		default:
			k.unseat(g)
		}
		k.seat(listed, c, n.Moves, stay{since: now - wakeWithin, called: now, served: now})
	}
}

// balanceDynamicCrews splits the dynamic crews that are busy, and empties the smallest if the others can do its work.
func (k *Keeper) balanceDynamicCrews() {
	dynamicCrews := k.dynamicCrews()
	for _, c := range dynamicCrews {
		k.rescue(c)
		k.split(c)
	}
	dynamicCrews = slices.DeleteFunc(dynamicCrews, func(c *crew) bool { return c.forRounds || len(c.groups) >= k.opt.CrewSize || len(c.groups) == 0 })
	slices.SortStableFunc(dynamicCrews, func(a, b *crew) int { return cmp.Compare(len(a.groups), len(b.groups)) })
	found := false
	for _, c := range dynamicCrews {
		if found || !k.isSpare(c, dynamicCrews) {
			c.spareSince = 0
			continue
		}
		found, c.spareSince = true, cmp.Or(c.spareSince, k.loop.Now())
		if k.loop.Now() >= c.spareSince+mergeAfter {
			k.merge(c)
		}
	}
}

// rescue gives other seats to the groups that cannot wake because full launchers keep their dynamic crew's workers out.
// They go only to a dynamic crew with more workers, so none goes back and forth.
func (k *Keeper) rescue(c *crew) {
	now := k.loop.Now()
	if !k.shortage.lasts(now) || c.count(func(s *slot) bool { return s.keptOut(now, health.Tick) }) == 0 {
		return
	}
	for _, g := range slices.Clone(c.groups) {
		if g.served != 0 || now < g.since+health.Tick || !c.mayShrink(0) {
			continue
		}
		if to := k.dynamicCrewWithRoom(g.Group, func(to *crew) bool { return to.staffed() > c.staffed() }); to != nil {
			k.reseat(g, to)
		}
	}
}

// split passes half of a busy dynamic crew's calls to a new one. The quietest group goes first, to have those workers started.
func (k *Keeper) split(c *crew) {
	to := c.relief
	switch {
	case len(c.groups) == 0 || !c.mayShrink(0):
	case to == nil && (c.rate < k.opt.CrewCalls || k.loop.Now() < c.splitAgain || !k.roomForDynamicCrew()):
	case to == nil:
		quietest := slices.MinFunc(c.groups, byRate)
		if c.rate-slices.MaxFunc(c.groups, byRate).rate >= k.opt.CrewCalls/4 && k.leaderOfSound(quietest) != nil {
			c.relief, c.splitAgain = k.openDynamicCrew(), k.loop.Now()+splitEvery
			k.reseat(quietest, c.relief)
		}
	case len(to.groups) == 0:
		c.relief = nil
	case to.viable():
		moved := 0
		for _, g := range slices.Clone(c.groups) {
			if moved < reseatAtOnce && g.rate < c.rate-to.rate-c.rate/10 && k.roomIn(to, g.Group) > 0 && k.leaderOfSound(g) != nil {
				k.reseat(g, to)
				moved++
			}
		}
		if moved == 0 {
			c.relief = nil
		}
	}
}

func byRate(a, b *crewGroup) int { return cmp.Compare(a.rate, b.rate) }

// isSpare reports whether some dynamic crews have room for all the groups of one, with a fifth of their places left.
func (k *Keeper) isSpare(c *crew, dynamicCrews []*crew) bool {
	room := 0
	for _, other := range dynamicCrews {
		if other.relief == c {
			return false
		}
		if other != c && other.rate+c.rate < mergeShare*k.opt.CrewCalls {
			room += max(k.roomIn(other, c.groups[0].Group)-k.opt.CrewSize/5, 0)
		}
	}
	return room >= len(c.groups)
}

func (k *Keeper) merge(c *crew) {
	moved := 0
	for _, g := range slices.Clone(c.groups) {
		if moved == reseatAtOnce || !c.mayShrink(0) {
			return
		}
		fit := func(to *crew) bool {
			return to != c && !to.forRounds && to.rate+g.rate < seatShare*k.opt.CrewCalls && to.viable()
		}
		if to := k.dynamicCrewWithRoom(g.Group, fit); to != nil && k.leaderOfSound(g) != nil {
			k.reseat(g, to)
			moved++
		}
	}
}

// reseat moves a group that is awake to another dynamic crew. Its group clients ask where, once their calls are late.
func (k *Keeper) reseat(g *crewGroup, to *crew) {
	k.unseat(g)
	k.seat(k.byID[g.ID], to, k.idleGroups.moves, stay{left: g.seating(), since: k.loop.Now(), called: g.called, round: g.round, rate: g.rate})
	k.totals.Reseats++
}
