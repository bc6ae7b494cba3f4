package keeper

import (
	"cmp"
	"maps"
	"slices"
	"time"

	"github.com/ferrybook/mayfly/internal/health"
	"github.com/ferrybook/mayfly/internal/keeper/plan"
	"github.com/ferrybook/mayfly/internal/loop"
	"github.com/ferrybook/mayfly/internal/proto/group"
	"github.com/ferrybook/mayfly/internal/proto/mail"
)

// Sleep is only a matter of staffing. A sleeping group is one that has no workers, and to wake it is to give it some,
// whose claims fence any that are left. So no safety rests on who is believed to be asleep.
//
// With Options.IdleAfter, no group but the catalog runs in the crew that the catalog gives it. One keeper seats
// those that are called in dynamic crews (wake.go, crowd.go, dynamiccrews.go), and has them leave when they are idle (this file)
// or only wait (giveway.go). It reads the records of the rest, and wakes for a moment those that need it (rounds.go).

const (
	// visitFor is the least that a group stays once it serves. Its followers hear of the log's end meanwhile.
	visitFor = health.Silence
	// shortestSleep is the least that is worth an election.
	shortestSleep = 5 * health.Tick
	// wakeWithin is how long a group that is being woken still counts as asleep, and not as down.
	wakeWithin = 3 * health.Tick
	// stuckAfter is how long a group that cannot catch up may keep a place that is wanted.
	stuckAfter = 30 * health.Tick
	// agreeAfter is how long groups stay in their own crews, after a keeper without IdleAfter was last heard.
	agreeAfter = 30 * health.Tick
	// usualMostAwake is about as many groups as one keeper's loop can look after.
	usualMostAwake = 20_000
)

// A idle groups is what the keeper of the dynamic crews knows of sleep. It goes with their bucket.
type idleGroups struct {
	loop  *loop.Loop
	opens time.Duration // by when the dynamic crews that an earlier keeper has left have answered its roll call
	early []*mail.Wake  // that wait for then
	// moves is the Moves of the next group to be seated. It is above that of every node that has been told to leave.
	moves    uint32
	awake    map[group.ID]*crewGroup
	byID     map[group.ID]*idleGroup           // of the sleepers that have been checked, or were seen to fall asleep
	troubles map[group.ID]*mail.Correspondence // of the sleepers that have alarms or overdue messages
	changed  []*crew                           // see touch
	ticked   time.Duration
	crowded  time.Duration // until when calls are waiting for a seat
	halved   time.Duration // when senders last gave way to each other's receivers
	proving  int
	crowd    crowd
	rounds   rounds
	time     reckoning
}

// A stay is one group's time awake.
type stay struct {
	left    seating // the one before, whose nodes may not have heard that yet
	since   time.Duration
	called  time.Duration // when it last was, or 0
	served  time.Duration // when it was first seen to, or 0
	mending time.Duration // until when; see Mend
	wrote   time.Duration // see copying
	written uint64        // bytes, as of then
	round   bool          // it was woken by the rounds, and has not been called since
	callers []string      // group clients that wait for its first leader
	calls   [group.MaxNodes]uint64
	rate    float64       // calls a second
	awaits  string        // as in its leader's Stint, when that last named a group
	awaited time.Duration // since when
}

// A idle group is one group's time asleep.
type idleGroup struct {
	end      mail.End
	left     seating
	due      int64       // see mail.Sleeper
	recheck  *loop.Timer // see checkAfterLeaving
	alarm    *loop.Timer // nil if it never has work of its own
	watchers []watcher
	proving  bool
}

// checkSleep is called at each tick. Groups sleep only while all keepers agree, or two would staff each in different crews.
func (k *Keeper) checkSleep() {
	now, b := k.loop.Now(), &k.membership.buckets[group.DynamicCrews.Bucket()]
	if sleeps := k.opt.IdleAfter > 0 && now >= k.sleeplessUntil; sleeps != k.sleeps {
		k.opt.Logger.Warn("routes sleep only while every keeper's machine has --idle-after", "sleep", sleeps)
		k.forget(k.staffedGroups()[1:])
		k.sleeps = sleeps
		k.closeIdleGroups()
		k.enrolAll()
	}
	if k.idleGroups == nil && k.sleeps && k.listed && b.loop != nil {
		k.openIdleGroups(b)
	}
	if d := k.idleGroups; d != nil && k.judges() {
		k.watchBoots()
		k.reviewAlarms()
		k.reviewLine()
		if now >= d.opens+health.Tick { // a roll call may have been lost
			if k.placesLacking() > 0 {
				d.crowded = now + health.Tick
			}
			yielding := k.chooseWhoGivesWay()
			for _, c := range k.dynamicCrews() {
				k.checkIdle(c, yielding)
			}
			k.balanceDynamicCrews()
			k.makeRounds()
		}
		k.moveUp()
		d.ticked = now
	}
}

// sleeplessFor returns what the other keepers are told, so that one which has only just started waits as long as the rest.
// Each telling takes a little off, or the time that letters take would prolong it for ever.
func (k *Keeper) sleeplessFor() time.Duration {
	if k.opt.IdleAfter == 0 {
		return agreeAfter
	}
	//guard:new-keeper-lets-routes-sleep-no-sooner-than-the-rest k.sleeplessUntil => 0
	return max(k.sleeplessUntil-k.loop.Now()-health.Retry, 0)
}

func (k *Keeper) openIdleGroups(b *crewBucket) {
	now, wait := k.loop.Now(), min(health.Doubt+k.allowance(), health.Stall)
	if k.nothingRuns() {
		wait = 0
	}
	d := &idleGroups{
		loop: b.loop.Child(), opens: now + wait, moves: 1, ticked: now,
		awake: map[group.ID]*crewGroup{}, byID: map[group.ID]*idleGroup{}, troubles: map[group.ID]*mail.Correspondence{},
		crowd:  crowd{inLine: map[group.ID]*waiter{}},
		rounds: rounds{queued: map[group.ID]urgency{}, unknowns: map[group.ID]*unknown{}},
	}
	k.idleGroups, d.crowd.timer = d, d.loop.NewTimer(k.moveUp)
	k.doubtAll(func(group.Group) bool { return true })
	for id := range d.rounds.queued {
		d.rounds.distrust(id, everyRecord(k.byID[id]))
	}
	for i := range group.Crew(8 + 2*min(len(k.byID), k.mostAwake())/k.opt.CrewSize) {
		for _, n := range group.Catalog.Nodes() {
			k.out.Send(group.Slot{Crew: group.DynamicCrews + 1 + i, Node: n}.Address(), &mail.RollCall{Number: k.rollNumber()})
		}
	}
	d.loop.After(wait, func() {
		for _, w := range d.early {
			k.heardWake(w)
		}
		d.early = nil
	})
}

func (k *Keeper) closeIdleGroups() {
	if k.idleGroups != nil {
		k.idleGroups.loop.Close()
		k.idleGroups = nil
	}
}

// staffedGroups returns the catalog, and then the other groups in the keeper's crews, in order of number.
func (k *Keeper) staffedGroups() []group.Group {
	groups := []group.Group{group.CatalogOf(k.opt.Cluster)}
	for c := range maps.Values(k.crews) {
		for _, g := range c.groups {
			if !g.IsCatalog() {
				groups = append(groups, g.Group)
			}
		}
	}
	slices.SortFunc(groups, byNumber)
	return groups
}

func byNumber(a, b group.Group) int {
	return cmp.Or(cmp.Compare(a.Number, b.Number), cmp.Compare(a.ID, b.ID))
}

// checkIdle puts to sleep those of a dynamic crew's groups that can go.
func (k *Keeper) checkIdle(c *crew, yielding map[group.ID]comeback) {
	d, now, patience := k.idleGroups, k.loop.Now(), k.opt.IdleAfter
	if now < d.crowded {
		patience = min(patience, health.Absence)
	}
	var idle, stuck, waiting []*crewGroup
	c.rate, c.forRounds = 0, c.forRounds && slices.ContainsFunc(c.groups, func(g *crewGroup) bool { return g.round })
	for _, g := range c.groups {
		g.countCalls(now, now-d.ticked)
		c.rate += g.rate
		k.noteService(g)
		g.noteAwaited(now)
		if g.served == 0 && !g.down() {
			g.served, g.callers = now, nil
		}
		if g.served != 0 && now >= max(g.served+visitFor, g.mending) && (g.called == 0 || now >= g.called+patience) && k.atRest(g) {
			idle = append(idle, g)
		} else if k.inTheWay(g) || k.cannotRest(c, g) {
			stuck = append(stuck, g)
		} else if yielding[g.ID] != 0 {
			waiting = append(waiting, g)
		} else if g.round && (k.isWatchful(g) || k.onlyKeepsTime(g) || k.waited(g) > 0) {
			g.round = false // its visit would never end, and would hold up the rest
		}
	}
	for len(waiting) > 0 && !c.mayShrink(len(idle)+len(stuck)+len(waiting)) {
		waiting = waiting[1:]
	}
	if !c.mayShrink(len(idle) + len(stuck) + len(waiting)) {
		return
	}
	for _, g := range stuck {
		k.letGo(g, stuckAfter, inTurn)
	}
	for _, g := range waiting {
		if k.letGo(g, stuckAfter, inTurn); yielding[g.ID] == byTheLine {
			k.joinLine(g.ID).hasWork = true
		}
	}
	if len(idle) == 0 {
		return
	}
	order := new(mail.Sleep)
	for _, g := range idle {
		order.Groups = append(order.Groups, k.putToSleep(g))
	}
	for _, n := range idle[0].Nodes() {
		k.out.Send(idle[0].Slot(n).Address(), order)
	}
}

// wantsPlace reports whether a call or a visit waits for a place.
func (k *Keeper) wantsPlace() bool {
	d := k.idleGroups
	return k.loop.Now() < d.crowded || len(d.rounds.visits) > 0 && len(d.awake) >= k.mostAwake()
}

// isWatchful reports whether a group stays awake unless its place is wanted: for its deadlines (see mail.Stint), or for operators to see its alarms.
func (k *Keeper) isWatchful(g *crewGroup) bool {
	leader := k.leaderOfSound(g)
	return leader != nil && (leader.report.Watchful || leader.report.Messages != nil && leader.report.Messages.Alarms > 0)
}

// inTheWay reports whether a group that nobody calls has long been awake in vain, while others wait for its place.
func (k *Keeper) inTheWay(g *crewGroup) bool {
	d, now := k.idleGroups, k.loop.Now()
	wanted := now < d.crowded || g.round && len(d.rounds.visits) > 0
	since := max(g.since, g.called, g.mending)
	due := since + stuckAfter
	// One that saves room will never be at rest, and no wait would mend it.
	if _, leader, _ := g.lead(now); leader != 0 && g.served != 0 && g.nodes[leader-1].report.Trouble == mail.SavesRoom {
		due = max(since, g.served) + health.Absence
	}
	//guard:routes-that-are-down-give-other-sleepers-their-turn wanted && => wanted && false &&
	return wanted && now >= due && k.leaderOfSound(g) == nil && !g.copying(now)
}

// keepsCallsWaiting reports whether a group that is called is down, while full launchers keep its dynamic crew's workers out.
func (k *Keeper) keepsCallsWaiting(c *crew) bool {
	now := k.loop.Now()
	return k.shortage.lasts(now) && c.count(func(s *slot) bool { return s.keptOut(now, plan.Refused) }) > 0 &&
		slices.ContainsFunc(c.groups, func(g *crewGroup) bool { return g.called != 0 && g.down() })
}

// cannotRest reports whether an idle group's place is wanted, while it has too few workers ever to be at rest. The rounds see to it later.
func (k *Keeper) cannotRest(c *crew, g *crewGroup) bool {
	now := k.loop.Now()
	if now >= k.idleGroups.crowded || g.served == 0 || now < max(g.served, g.called, g.mending)+health.Absence ||
		!k.shortage.lasts(now) || c.count((*slot).unplaced) == 0 {
		return false
	}
	_, leader, serving := g.lead(now)
	return serving && !c.suspect() && cmp.Or(g.nodes[leader-1].report.Due, stuckAfter) >= stuckAfter
}

// copying reports whether the group's nodes have lately stored more than votes, as in the refill of a large record.
func (g *crewGroup) copying(now time.Duration) bool { return now < g.wrote+stuckAfter/2 }

// letGo unseats a group that is not at rest, and has it checked again after a wait.
func (k *Keeper) letGo(g *crewGroup, wait time.Duration, u urgency) {
	d, id := k.idleGroups, g.ID
	_, leader, _ := g.lead(k.loop.Now())
	d.noteTroubles(id, g.messages(leader))
	k.unseat(g)
	k.noteIdleGroup(id, mail.End{}, 0).left = g.seating()
	d.loop.After(wait, func() { d.rounds.enqueue(id, u) })
}

// countCalls takes in what the group's nodes have reported since the last tick.
func (g *crewGroup) countCalls(now, passed time.Duration) {
	const (
		over      = 5 * health.Tick
		copyBytes = 64 << 10
	)
	var calls, written uint64
	for i := range g.Size() {
		if r := g.nodes[i].report; r != nil {
			calls, g.calls[i] = calls+growth(g.calls[i], r.Calls), r.Calls
			written += r.BytesWritten
		}
	}
	if growth(g.written, written) >= copyBytes {
		g.written, g.wrote = written, now
	}
	if calls > 0 {
		g.called, g.round = now, false
	}
	g.rate += (float64(calls) - g.rate*min(passed, over).Seconds()) / over.Seconds()
}

// leaderOfSound returns the leader of a group in which every node has caught up, but for those whose shards are dead. Otherwise it returns nil.
func (k *Keeper) leaderOfSound(g *crewGroup) *node {
	term, leader, serving := g.lead(k.loop.Now())
	if !serving {
		return nil
	}
	for i := range g.Size() {
		//guard:route-does-not-sleep-while-a-record-rejoins false
		if n := &g.nodes[i]; !n.shardless && (!n.canVote() || n.report.Term != term) {
			return nil
		}
	}
	return &g.nodes[leader-1]
}

// atRest reports whether a group's workers have nothing left to do. One that is down stays awake, where operators see it.
func (k *Keeper) atRest(g *crewGroup) bool {
	leader := k.leaderOfSound(g)
	if leader == nil || leader.report.Due != 0 && leader.report.Due < shortestSleep {
		return false
	}
	//guard:route-in-doubt-stays-awake-for-its-deadlines false
	if k.isWatchful(g) && !k.wantsPlace() {
		return false
	}
	return !slices.ContainsFunc(g.nodes[:g.Size()], func(n node) bool {
		//guard:route-does-not-sleep-while-a-record-rejoins false
		return !n.shardless && lags(n.report, leader.report)
	})
}

// lags reports whether a node has yet to learn or copy something from its leader. One that has led may have a later snapshot, and keeps that.
func lags(n, leader *mail.NodeReport) bool {
	return n.Commit != leader.Commit || n.Snapshot != leader.Snapshot && n.Covered <= leader.Covered
}

// putToSleep returns what the workers of a group that is at rest must be told.
func (k *Keeper) putToSleep(g *crewGroup) mail.Sleeper {
	leader := k.leaderOfSound(g)
	s := mail.Sleeper{Group: g.ID, Moves: g.Moves + 1, End: mail.End{Term: leader.report.Term, LogIndex: leader.report.Commit}, Era: eraToWakeFor(leader.report)}
	if due := leader.report.Due; due != 0 {
		s.Due = leader.report.Clock + due.Milliseconds()
		k.toldTime(leader.report.Clock, leader.worker.heard)
	}
	if m := leader.report.Messages; m != nil {
		//guard:sleepers-note-keeps-its-alarms skip
		s.Alarms, s.Alarm = m.Alarms, m.Alarm
	}
	k.idleGroups.noteTroubles(g.ID, leader.report.Messages)
	k.unseat(g)
	r := k.noteIdleGroup(g.ID, s.End, s.Due)
	r.left = g.seating()
	// A write may overtake the order, and set a timer, or be what a follower waits for.
	k.idleGroups.checkAfterLeaving(g.ID, r)
	k.totals.Sleeps++
	return s
}

// noteIdleGroup notes where a sleeper's log ends, and when it has work: see mail.Sleeper.
func (k *Keeper) noteIdleGroup(id group.ID, end mail.End, due int64) *idleGroup {
	d := k.idleGroups
	r := d.byID[id]
	if r == nil {
		r = new(idleGroup)
		d.byID[id] = r
	}
	r.end = end
	//guard:sleeper-is-woken-for-its-timers false
	if due != 0 {
		r.due = due
		k.setAlarm(id, r)
	}
	return r
}

// noteTroubles keeps what operators must go on seeing of a sleeper's messages, which may be nil.
func (d *idleGroups) noteTroubles(id group.ID, m *mail.Correspondence) {
	if delete(d.troubles, id); m != nil && m.Alarms+m.Overdue > 0 {
		d.troubles[id] = new(*m)
	}
}

// heardStraggler is given the report of a sleeper's node. Those that have missed the order serve on, and
// may take a write until they leave. So the sleeper is checked if one shows that, and once they are silent.
func (k *Keeper) heardStraggler(r *idleGroup, n *mail.NodeReport) {
	if r.end == (mail.End{}) { // see letGo
		return
	}
	d, id := k.idleGroups, n.Group
	if n.Commit > r.end.LogIndex {
		d.rounds.enqueue(id, soon)
	}
	if !n.Leaving {
		d.checkAfterLeaving(id, r)
	}
}

// checkAfterLeaving has a sleeper checked once its nodes have had time to leave.
func (d *idleGroups) checkAfterLeaving(id group.ID, r *idleGroup) {
	if r.recheck == nil {
		r.recheck = d.loop.NewTimer(func() { d.rounds.enqueue(id, soon) })
	}
	//guard:sleeper-is-checked-for-a-write-that-raced skip
	r.recheck.Reset(health.Absence)
}

// endIdleGroup forgets a sleeper, and tells those who follow it of its crew, if it has one.
func (k *Keeper) endIdleGroup(id group.ID, crew group.Crew) {
	r := k.idleGroups.byID[id]
	if r == nil {
		return
	}
	delete(k.idleGroups.troubles, id)
	if delete(k.idleGroups.byID, id); r.alarm != nil {
		r.alarm.Stop()
	}
	if r.recheck != nil {
		r.recheck.Stop()
	}
	for _, w := range r.watchers {
		if k.loop.Now() < w.until {
			k.tell(w.groupClient, mail.Seat{Group: id, Crew: crew})
		}
	}
}

// passesForAsleep reports whether a group that is seated, and does not serve, is shown as asleep. It may only just have been seated.
// And a keeper that abstains is not told what its stand-in has put to sleep, and wakes those groups when it judges again.
func (k *Keeper) passesForAsleep(g *crewGroup) bool {
	now := k.loop.Now()
	//guard:keeper-that-abstains-shows-no-sleeper-as-down k.hearing.abstained => 0
	if !g.Crew.IsDynamicCrew() || now >= max(g.since, k.hearing.abstained)+wakeWithin {
		return false
	}
	_, _, serving := g.lead(now)
	return !serving && !k.untried(g.Group)
}
