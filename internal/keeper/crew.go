package keeper

import (
	"cmp"
	"math"
	"slices"
	"time"

	"github.com/ferrybook/mayfly/internal/health"
	"github.com/ferrybook/mayfly/internal/keeper/plan"
	"github.com/ferrybook/mayfly/internal/loop"
	"github.com/ferrybook/mayfly/internal/proto/group"
)

// A launchReason is why a slot needs a new worker. The more pressing come first.
type launchReason uint8

const (
	nothing    launchReason = iota
	quorum                  // it has no worker, and its groups cannot do without
	vacancy                 // it has no worker
	repair                  // its worker lacks a node
	relocation              // its worker cannot reach a shard that others can, or is slower than its crew
	retirement              // its worker is near its deadline, or on one host with most of its crew
	launchReasons
)

func (w launchReason) String() string {
	return [launchReasons]string{"nothing", "quorum", "vacancy", "mending", "relocation", "retirement"}[w]
}

// rank returns the place in the order of a launch for the slot.
func (s *slot) rank(why launchReason) plan.Rank {
	if why == quorum || why == repair && s.crew.need.Slots.Has(int(s.Node-1)) {
		return s.crew.need.Rank
	}
	return [launchReasons]plan.Rank{nothing: plan.Ranks, vacancy: plan.Vacancy, repair: plan.Repair, relocation: plan.Move, retirement: plan.Retire}[why]
}

// relieves reports whether the new worker will find an old one to take over from.
func (w launchReason) relieves() bool { return w >= repair }

const (
	// handoverNode is the time to allow for each node of a handover.
	handoverNode = 25 * time.Millisecond
	// pollEvery is how often a crew is reconciled while any of its slots waits for anything.
	pollEvery = health.Retry / 2
)

// A crew is what the keeper knows of five slots and the groups that they run.
type crew struct {
	id     group.Crew
	bucket *crewBucket
	timer  *loop.Timer // the next reconciliation that no event will cause
	groups []*crewGroup
	byID   map[group.ID]*crewGroup
	slots  [group.MaxNodes]slot
	moves  moveBackoff
	dynamicCrewState

	lastShard      int // the highest that its workers must know
	lastShardSince time.Duration
	need           plan.Need     // as of the last reconciliation
	shortSince     time.Duration // when each of its groups was last viable
	standingIn     bool          // see checkUnstaffed
	// Crews that start together, at first or after a storm, must not retire in
	// step. So the life of a worker that fills a vacancy is cut by this share of the time between two
	// retirements. Multiples of the golden ratio spread the crews evenly.
	phase float64
}

func newCrew(id group.Crew, b *crewBucket) *crew {
	_, turn := math.Modf(float64(id) * math.Phi)
	c := &crew{id: id, bucket: b, shortSince: b.loop.Now(), phase: 0.75 * turn, byID: map[group.ID]*crewGroup{}}
	for i := range c.slots {
		c.slots[i] = slot{Slot: group.Slot{Crew: id, Node: group.Node(i + 1)}, crew: c, launched: -time.Hour}
	}
	return c
}

func (c *crew) add(listed group.Group) {
	g := &crewGroup{Group: listed}
	c.groups = append(c.groups, g)
	c.byID[g.ID] = g
	c.needs(slices.Max(g.Shards))
	for i := range g.Size() {
		c.slots[i].size++
		c.slots[i].unproven++
		c.slots[i].newcomers++
		g.nodes[i].newcomer = new(newcomer)
	}
}

// reconcile brings a crew's launch reasons up to date with what is known and what time it is.
func (k *Keeper) reconcile(c *crew) {
	if !k.judges() {
		return // see resume
	}
	for i := range c.slots {
		k.sweep(&c.slots[i])
		k.checkLaunch(&c.slots[i])
		k.offerNewcomers(&c.slots[i])
	}
	for _, g := range c.groups {
		k.checkShards(g)
	}
	needed, down := k.checkNeed(c), c.down()
	for i := range c.slots {
		k.checkStaff(&c.slots[i], needed.Has(i) || down)
	}

	var reasons [group.MaxNodes]launchReason
	retires := k.retirements(c)
	k.fill(c, needed, &reasons)
	k.renew(c, retires, &reasons)
	for i := range c.slots {
		if s := &c.slots[i]; !s.launching() {
			k.setLaunchReason(s, reasons[i])
		}
	}
	c.timer.Reset(max(k.quietUntil(c, retires)-k.loop.Now(), pollEvery))
}

// quietUntil returns the first moment at which the passing of time could matter to a crew.
func (k *Keeper) quietUntil(c *crew, retires [group.MaxNodes]time.Duration) time.Duration {
	until := k.loop.Now() + health.Absence
	for i := range c.slots {
		s := &c.slots[i]
		if s.size == 0 {
			continue
		}
		if s.holder == nil || s.staff > 1 || s.newcomers > 0 || s.launching() || s.holder.rollCall.open || k.reasonToMove(s) != nil {
			return 0
		}
		until = min(until, s.holder.heard+health.Silence, retires[i])
	}
	return until
}

// checkLaunch gives up a launch that has not reported. A second launch made too soon does
// little harm: it carries the same bids. So a group that is down waits less, unless the
// platform is slow for everyone and would only get slower.
func (k *Keeper) checkLaunch(s *slot) {
	if !s.launching() {
		return
	}
	timeout := 2 * health.Stall
	if s.crew.down() {
		timeout = min(timeout, health.Doubt+k.queue.lastStart)
	}
	now := k.loop.Now()
	if now < max(s.launch.at, k.membership.since)+timeout+3*k.opt.ColdStart+k.allowance() {
		return
	}
	k.opt.Logger.Warn("a launch was never heard from", "slot", s.Slot, "invocation", s.launch.invocation)
	k.totals.Unheard++
	s.launch.launcher.host.blame(launchUnheard, now)
	s.unheardTill = now + health.Absence
	k.endLaunch(s)
	s.fail()
}

func (c *crew) down() bool { return slices.ContainsFunc(c.groups, (*crewGroup).down) }

// empty reports whether a slot has nodes, and no worker that the keeper knows of or awaits.
func (s *slot) empty() bool { return s.size > 0 && s.staff == 0 && !s.launching() }

// checkNeed ranks a crew, and returns the slots that it cannot serve without.
func (k *Keeper) checkNeed(c *crew) plan.Set {
	c.need = plan.Need{Serving: len(c.groups)}
	if c.count(func(s *slot) bool { return s.unplaced() || s.stranded() }) > 0 {
		described := k.describe(c)
		c.need = described.Need()
	}
	if c.need.Serving == len(c.groups) {
		c.shortSince = k.loop.Now()
		for _, g := range c.groups {
			g.suspected, g.stoodIn = false, 0
		}
	}
	return c.need.Slots
}

// checkStaff notes when a slot began to lack nodes, and when its handover is over. If it
// seems empty, it finds out whether it is.
func (k *Keeper) checkStaff(s *slot, hurry bool) {
	now := k.loop.Now()
	switch {
	case !s.lacking():
		s.lacksSince = 0
	case s.lacksSince == 0:
		s.lacksSince = now
	}
	if s.settled() {
		s.busyUntil = 0
	}
	switch {
	case !s.empty():
	case k.mayRunUnheard(s):
		s.knownVacant = false
		k.callRoll(s, &s.rollCall)
	case !s.knownVacant:
		k.checkVacancy(s, hurry)
	}
}

// checkVacancy calls the roll of a slot. Unless the keeper is in a hurry it waits for a
// regular report too, in case the roll call was lost.
func (k *Keeper) checkVacancy(s *slot, hurry bool) {
	if !s.rollCall.open && len(s.workers) == 0 && k.listening(s) > health.Absence {
		s.knownVacant = true // a new group
		return
	}
	if len(s.workers) == 0 && (k.nothingRuns() || k.runsNowhere(s)) {
		s.knownVacant = true
		return
	}
	k.callRoll(s, &s.rollCall)
	timeout := health.Silence
	if hurry {
		timeout = health.Doubt
	}
	// While a crowd's answers are still coming in, this slot's may be among them.
	crowded := min(k.membership.lastFound+health.Doubt, s.rollCall.first+health.Absence)
	s.knownVacant = k.loop.Now() >= max(s.rollCall.first+timeout+k.allowance(), crowded)
}

// listening returns for how long the keeper has been able to hear a slot's workers.
func (k *Keeper) listening(s *slot) time.Duration {
	return k.loop.Now() - max(s.crew.bucket.taken, k.membership.since)
}

// fill finds the slots that have no worker.
func (k *Keeper) fill(c *crew, needed plan.Set, reasons *[group.MaxNodes]launchReason) {
	for i := range c.slots {
		s := &c.slots[i]
		if !s.empty() || !s.knownVacant || !k.mayFill(s) {
			continue
		}
		if reasons[i] = vacancy; needed.Has(i) {
			reasons[i] = quorum
		}
	}
}

// renew finds the slots whose workers should hand over. Each handover takes its nodes out
// for a moment, so they take turns: retirements one at a time, and the rest two. A group
// that is down has nothing to lose, so what it waits for takes no turn. Nor does a worker that can store nothing.
func (k *Keeper) renew(c *crew, retires [group.MaxNodes]time.Duration, reasons *[group.MaxNodes]launchReason) {
	var (
		due  = make([]*slot, 0, group.MaxNodes)
		why  [group.MaxNodes]launchReason
		busy int
	)
	for i := range c.slots {
		s := &c.slots[i]
		why[i] = k.whyRenew(s, retires[i])
		switch {
		case why[i] == repair && s.stranded(), why[i] == relocation && (c.down() || s.stalled()):
			reasons[i] = why[i]
			busy++
		case s.launching(), k.loop.Now() < s.busyUntil:
			busy++
		case why[i] != nothing:
			due = append(due, s)
		}
	}
	slices.SortStableFunc(due, func(x, y *slot) int {
		return cmp.Or(cmp.Compare(why[x.Node-1], why[y.Node-1]), cmp.Compare(retires[x.Node-1], retires[y.Node-1]))
	})
	for _, s := range due {
		if reason := why[s.Node-1]; busy == 0 || busy == 1 && reason != retirement {
			reasons[s.Node-1] = reason
		}
		busy++
	}
}

// whyRenew returns why a slot's worker should hand over, if it should.
func (k *Keeper) whyRenew(s *slot, retires time.Duration) launchReason {
	now := k.loop.Now()
	// A lack must last a moment, so that one launch repairs many.
	lacks := s.lacking() && now >= max(s.lacksSince+health.Doubt, s.notBefore)
	switch {
	case s.staff == 0 || s.launching():
		return nothing
	case lacks && s.stranded():
		return repair
	case k.misplaced(s):
		return relocation
	case lacks && now >= s.launched+health.Stall:
		return repair
	case s.holder != nil && now >= s.notBefore && (now >= retires || s.holder.draining() || k.crowded(s) || s.outgrown()):
		return retirement
	}
	return nothing
}

// lead is how long a successor needs to start, take over, and claim and read its records.
func (k *Keeper) lead(s *slot) time.Duration {
	latency := s.storeLatency()
	return 3*k.opt.ColdStart + health.Handover(latency) + time.Duration(s.size)*handoverNode + health.Calls(3, latency)
}

// retirements returns when each slot's holder should retire: as late as is safe, except
// that older ones go early until the crew's retirements are evenly spaced. A
// successor is born when its predecessor retires, so once spaced they stay so at
// no cost, and there is always a young follower for a leader to hand over to.
func (k *Keeper) retirements(c *crew) (retires [group.MaxNodes]time.Duration) {
	slots := 0
	for slots < len(c.slots) && c.slots[slots].size > 0 {
		slots++
	}
	held, step := make([]int, 0, group.MaxNodes), never
	for i := range slots {
		w := c.slots[i].holder
		if w == nil {
			continue
		}
		lifetime := w.Age + w.Life
		lead := min(k.lead(w.slot), lifetime*2/5)
		share := (lifetime - lead) / time.Duration(slots)
		held, step, retires[i] = append(held, i), min(step, share), w.deadline-lead
		if w.launchedFor == quorum || w.launchedFor == vacancy {
			retires[i] -= time.Duration(c.phase * float64(share))
		}
	}
	// A little slack keeps the scatter of cold starts from costing life each time.
	step -= step / 16
	slices.SortStableFunc(held, func(x, y int) int { return cmp.Compare(retires[y], retires[x]) })
	for i := 1; i < len(held); i++ {
		retires[held[i]] = min(retires[held[i]], retires[held[i-1]]-step)
	}
	return retires
}
