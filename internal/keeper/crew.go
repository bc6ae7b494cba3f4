package keeper

import (
	"cmp"
	"math"
	"slices"
	"time"

	"github.com/ferrybook/mayfly/internal/loop"
	"github.com/ferrybook/mayfly/internal/proto/group"
	"github.com/ferrybook/mayfly/internal/proto/mail"
)

// A launchReason is why a slot needs a new worker. The more pressing come first.
type launchReason uint8

const (
	nothing    launchReason = iota
	quorum                  // it has no worker, and its groups cannot do without
	vacancy                 // it has no worker
	repair                  // its worker lacks a node
	relocation              // its worker cannot reach a shard that others can
	retirement              // its worker is near its deadline
	launchReasons
)

func (w launchReason) String() string {
	return [launchReasons]string{"nothing", "quorum", "vacancy", "mending", "relocation", "retirement"}[w]
}

// relieves reports whether the new worker will find an old one to take over from.
func (w launchReason) relieves() bool { return w >= repair }

const (
	handover      = 2 * time.Second       // to allow for one, however few its nodes
	handoverNode  = 25 * time.Millisecond // and for each node
	handoverCalls = 12                    // and store calls: the old leader's handover, then a claim and a read
	// coalesce is how long a lack must last, so that one launch repairs many.
	coalesce = 250 * time.Millisecond
)

// A crew is what the keeper knows of five slots and the groups that they run.
type crew struct {
	id       group.Crew
	bucket   *crewBucket
	timer    *loop.Timer // the next reconciliation that no event will cause
	groups   []*crewGroup
	byNumber map[group.Number]*crewGroup
	sizes    [group.MaxNodes + 1]bool // of the groups
	slots    [group.MaxNodes]slot
	moves    moveBackoff
	// Crews that start together, at first or after a storm, must not retire in
	// step. So the life of a worker that fills a vacancy is cut by this share of the time between two
	// retirements. Multiples of the golden ratio spread the crews evenly.
	phase float64
}

func newCrew(id group.Crew, b *crewBucket) *crew {
	_, turn := math.Modf(float64(id) * math.Phi)
	c := &crew{id: id, bucket: b, phase: 0.75 * turn, byNumber: map[group.Number]*crewGroup{}}
	for i := range c.slots {
		c.slots[i] = slot{Slot: group.Slot{Crew: id, Node: group.Node(i + 1)}, crew: c, launched: -time.Hour}
	}
	return c
}

func (c *crew) add(listed group.Group) {
	g := &crewGroup{Group: listed}
	c.groups = append(c.groups, g)
	c.byNumber[g.Number], c.sizes[g.Size()] = g, true
	for i := range g.Size() {
		c.slots[i].size++
		c.slots[i].unproven++
	}
}

// reconcile brings a crew's launch reasons up to date with what is known and what time it is.
func (k *Keeper) reconcile(c *crew) {
	if !k.active() {
		return // every crew is reconciled when it is active again
	}
	a := k.agenda()
	for i := range c.slots {
		s := &c.slots[i]
		k.sweep(s, &a)
		if l := s.launch; l != nil && a.reached(max(l.at, k.membership.since)+k.launchTimeout(c)) {
			k.opt.Logger.Warn("a launch was never heard from", "slot", s.Slot, "invocation", l.invocation)
			k.totals.Unheard++
			s.unheard(l.launcher.host, a.now)
			s.endLaunch()
			s.fail()
		}
		lacking := s.staff > 0 && s.holder == nil
		if lacking && !s.lacking {
			s.lacksSince = a.now
		}
		if s.lacking = lacking; s.settled() {
			s.busyUntil = 0
		}
	}
	var next [group.MaxNodes]launchReason
	k.fill(c, &next, &a)
	k.renew(c, &next, &a)
	for i := range c.slots {
		k.setLaunchReason(&c.slots[i], next[i])
	}
	a.set(c.timer)
}

// launchTimeout is how long a launch may take to report. A second launch made
// too soon does little harm: it carries the same bids. So a group that is down
// waits less, unless the platform is slow for everyone and would only get slower.
func (k *Keeper) launchTimeout(c *crew) time.Duration {
	wait := 2 * time.Second
	if c.down() {
		wait = min(wait, time.Second/2+k.queue.lastStart)
	}
	return wait + 3*k.opt.ColdStart
}

func (c *crew) down() bool { return slices.ContainsFunc(c.groups, (*crewGroup).down) }

// fill finds the slots that have no worker, and marks as many of them as it
// takes to bring every group back to a quorum.
func (k *Keeper) fill(c *crew, next *[group.MaxNodes]launchReason, a *agenda) {
	var needed [group.MaxNodes]bool
	for size, present := range c.sizes {
		if !present {
			continue
		}
		short := size/2 + 1
		for i := range size {
			// A worker whose shard is down is alive, but is no help.
			s := &c.slots[i]
			stuck := s.holder != nil && s.voting == 0 && s.holder.Age > silence
			if s.staff > 0 && !stuck || s.launch != nil || needed[i] {
				short--
			}
		}
		for i := 0; i < size && short > 0; i++ {
			if s := &c.slots[i]; s.staff == 0 && s.launch == nil && !needed[i] && a.now >= s.notBefore {
				needed[i] = true
				short--
			}
		}
	}
	down := c.down()
	for i := range c.slots {
		s := &c.slots[i]
		if s.size == 0 || s.staff > 0 || s.launch != nil || !k.vacant(s, needed[i] || down, a) || !a.reached(s.notBefore) {
			continue
		}
		if next[i] = vacancy; needed[i] {
			next[i] = quorum
		}
	}
}

// vacant reports whether a slot with no known worker really has none. Unless
// the keeper is in a hurry it waits for a regular report too, in case the roll
// call was lost.
func (k *Keeper) vacant(s *slot, hurry bool, a *agenda) bool {
	if s.knownVacant {
		return true
	}
	if !s.rollCall.open && len(s.workers) == 0 && k.listening(s, a.now) > silence {
		s.knownVacant = true // a new group
		return true
	}
	asked := k.call(s, &s.rollCall, a)
	wait := rollCallTimeout
	if !hurry {
		wait = mail.ReportEvery + rollCallTimeout
	}
	// While a crowd's answers are still coming in, this slot's may be among them.
	s.knownVacant = a.reached(min(max(asked+wait, k.membership.lastFound+rollCallRetry), asked+silence))
	return s.knownVacant
}

// listening returns for how long the keeper has been able to hear a slot's workers.
func (k *Keeper) listening(s *slot, now time.Duration) time.Duration {
	return now - max(s.crew.bucket.taken, k.membership.since)
}

// renew finds the slots whose workers should hand over. Each handover takes its
// nodes out for a moment, so they take turns: retirements one at a time, and
// repairs, which a new group is waiting for, two.
func (k *Keeper) renew(c *crew, next *[group.MaxNodes]launchReason, a *agenda) {
	retires := k.plan(c)
	due := make([]*slot, 0, group.MaxNodes)
	busy := 0
	for i := range c.slots {
		s := &c.slots[i]
		switch {
		case s.stranded() && s.launch == nil && a.reached(max(s.lacksSince+coalesce, s.notBefore)):
			next[i] = repair // it has nothing to wait its turn for
			busy++
		case s.launch == nil && k.misplaced(s, a) && (c.down() || a.reached(s.busyUntil)):
			due = append(due, s)
		case !a.reached(s.busyUntil):
			busy++
		case s.staff == 0 || s.launch != nil || !a.reached(s.notBefore):
		case s.lacking:
			if a.reached(max(s.lacksSince+coalesce, s.launched+time.Second)) {
				due = append(due, s)
			}
		case a.reached(retires[i]):
			due = append(due, s)
		}
	}
	slices.SortStableFunc(due, func(x, y *slot) int { return cmp.Compare(x.turn(), y.turn()) })
	for _, s := range due {
		switch {
		case k.misplaced(s, a) && (busy < 2 || c.down()):
			next[s.Node-1] = relocation
		case s.lacking && busy < 2:
			next[s.Node-1] = repair
		case !s.lacking && busy < 1:
			next[s.Node-1] = retirement
		}
		busy++
	}
}

// turn orders the slots that are due to hand over.
func (s *slot) turn() time.Duration {
	if s.lacking || len(s.holder.cutOff) > 0 {
		return math.MinInt64
	}
	return s.holder.deadline
}

// lead is how long a successor needs to start and take over.
func (k *Keeper) lead(s *slot) time.Duration {
	return 3*k.opt.ColdStart + handover + time.Duration(s.size)*handoverNode + handoverCalls*s.storeLatency()
}

// plan returns when each slot's holder should retire: as late as is safe, except
// that older ones go early until the crew's retirements are evenly spaced. A
// successor is born when its predecessor retires, so once spaced they stay so at
// no cost, and there is always a young follower for a leader to hand over to.
func (k *Keeper) plan(c *crew) (retires [group.MaxNodes]time.Duration) {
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
		if w.filledVacancy {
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
