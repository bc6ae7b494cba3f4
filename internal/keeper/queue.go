package keeper

import (
	"cmp"
	"container/list"
	"errors"
	"strconv"
	"time"

	"github.com/ferrybook/mayfly/internal/health"
	"github.com/ferrybook/mayfly/internal/keeper/plan"
	"github.com/ferrybook/mayfly/internal/loop"
	"github.com/ferrybook/mayfly/internal/platform"
	"github.com/ferrybook/mayfly/internal/proto/group"
	"github.com/ferrybook/mayfly/internal/proto/invocation"
	"github.com/ferrybook/mayfly/store"
)

const (
	// A counterRead repeats its unanswered reads after firstRepeat, and then at twice
	// the wait each time. When the answers are in doubt, it bids blind.
	firstRepeat = health.Call / 4
	// counterReadWindow is how many partitions are being read at once.
	counterReadWindow = 2048
)

// A slotState is how far the keeper has come with a slot's next worker.
type slotState uint8

const (
	content  slotState = iota // it wants none
	unread                    // in line to have its partitions' counters read
	reading                   // they are being read
	ready                     // in line for a launcher
	asking                    // a launcher has been asked, and has not answered
	starting                  // the launcher has accepted, and the worker has not reported
)

// A launch is a slot's next worker.
type launch struct {
	reason launchReason
	rank   plan.Rank
	wanted time.Duration // since when

	counters *counterRead  // from reading on
	place    *list.Element // in a line, while unread or ready

	// From asking on.
	invocation string
	at         time.Duration
	launcher   *launcherState
	retry      bool // the slot's last launch has failed
}

// pressing reports whether the crew cannot serve without it.
func (l *launch) pressing() bool { return l.reason != nothing && l.rank < plan.Vacancy }

// launching reports whether a worker has been asked for, and not yet heard from.
func (s *slot) launching() bool { return s.state >= asking }

// awaits reports whether that worker is the given invocation.
func (s *slot) awaits(invocation string) bool {
	return s.launching() && s.launch.invocation == invocation
}

// The queue holds the slots that want a worker. Both lines are served in order of rank.
type queue struct {
	unread, ready [plan.Ranks]list.List // of *slot
	reading       int                   // partitions in running counterReads
	pressing      int                   // launches for a quorum that are not yet accepted
	launching     int                   // launches that have not been heard from
	awaited       int                   // those of them that are for a quorum, and are likely to be
	window        window
	lastStart     time.Duration // how long the launch that was heard from last had taken
	lastDeath     time.Duration
	timer         *loop.Timer
	kicked        bool
}

// A counterRead reads the counters of a slot's partitions.
type counterRead struct {
	loop     *loop.Loop // closed when it ends
	answered []bool     // by group
	left     int
	size     int
}

// transition is the only place where a slot's state or its launch's reason changes, so
// the lines and the counts always agree with them.
func (k *Keeper) transition(s *slot, state slotState, reason launchReason) {
	q := &k.queue
	if line := q.line(s); line != nil {
		line.Remove(s.launch.place)
	}
	q.count(s, -1)
	if s.state == reading && state != reading {
		s.launch.counters.loop.Close()
	}

	if s.state, s.launch.reason = state, reason; !s.launching() {
		s.launch.rank = s.rank(reason)
	}
	if state == content {
		s.launch = launch{}
	}

	q.count(s, +1)
	if line := q.line(s); line != nil {
		s.launch.place = line.PushBack(s)
	}
	k.kick()
}

// line returns the line that a slot waits in, if any.
func (q *queue) line(s *slot) *list.List {
	switch s.state {
	case unread:
		return &q.unread[s.launch.rank]
	case ready:
		return &q.ready[s.launch.rank]
	}
	return nil
}

// count adds a slot to the counts that its state belongs in, or with -1 takes it out.
func (q *queue) count(s *slot, sign int) {
	if s.state == reading {
		q.reading += sign * s.launch.counters.size
	}
	if s.launch.pressing() && s.state != starting {
		q.pressing += sign
	}
	if s.launching() {
		q.launching += sign
		s.launch.launcher.starting += sign
		if s.launch.pressing() && !s.launch.retry {
			q.awaited += sign
		}
	}
}

// setLaunchReason moves a slot that is not launching to its place in the queue. Counters
// stay good for as long as it wants a worker: a bid that has gone stale can only lose.
func (k *Keeper) setLaunchReason(s *slot, reason launchReason) {
	switch {
	case s.state == content && reason == nothing:
	case reason == nothing:
		k.transition(s, content, nothing)
	case s.state == content:
		s.launch.wanted = k.loop.Now()
		k.transition(s, unread, reason)
	case reason != s.launch.reason || s.rank(reason) != s.launch.rank:
		k.transition(s, s.state, reason)
	}
}

// kick has the queue served at the end of this turn, when all its news is in.
func (k *Keeper) kick() {
	if q := &k.queue; !q.kicked {
		q.kicked = true
		k.loop.Defer(func() {
			k.dispatch()
			q.kicked = false
		})
	}
}

func (k *Keeper) dispatch() {
	if !k.judges() || k.isolated() {
		return
	}
	q := &k.queue
	for rank := range plan.Ranks {
		for q.unread[rank].Len() > 0 && q.reading < counterReadWindow {
			k.beginCounterRead(q.unread[rank].Front().Value.(*slot))
		}
	}
	for rank := range plan.Ranks {
		for q.ready[rank].Len() > 0 && (q.launching < maxProbes || !k.alone()) {
			if k.shortage.yields(rank) {
				k.shortage.refused(k.loop.Now())
				break
			}
			s := q.ready[rank].Front().Value.(*slot)
			wait := k.heldUntil(s) - k.loop.Now()
			if wait > 0 {
				q.timer.Reset(wait)
				return
			}
			launcher := k.choose(s)
			if launcher == nil || k.mayWake(s) && k.windowFull() {
				return // whatever opens a launcher or the window kicks the queue
			}
			k.launch(s, launcher)
			q.bringForward(s.crew)
		}
	}
	if q.launching == 0 {
		q.window = window{} // the storm is over
	}
}

// bringForward puts first the launches that a crew still needs for its quorum. Otherwise, after a
// storm, every crew gets its last worker at the very end, and the others campaign in vain until then.
func (q *queue) bringForward(c *crew) {
	for i := range c.slots {
		if s := &c.slots[i]; s.state == ready && s.launch.pressing() {
			q.line(s).MoveToFront(s.launch.place)
		}
	}
}

// heldUntil returns when a slot that is ready may be launched. A platform rations starts,
// and the news of a storm takes a moment to arrive. So a launch that no quorum needs waits
// a little for the deaths to stop, and for those that are needed to be accepted.
//
// While starts share the cores, a worker that may only be paused is given until the quorums have started.
// So is each of a crowd of them, whose successors would take the cores just as those quorums elect.
func (k *Keeper) heldUntil(s *slot) time.Duration {
	latest := s.launch.wanted + 2*health.Doubt
	switch {
	case s.launch.pressing():
		return 0
	case (k.queue.awaited > 0 || k.queue.ready[plan.Vacancy].Len() > leastWindow) && k.mayWake(s) && k.slowsOthers(s):
		return s.launch.wanted + health.Absence + k.allowance()
	case k.queue.pressing > 0:
		return latest
	case group.Crowded(s.size):
		return 0 // such workers are few, and share the reading of the logs that a quorum waits for
	}
	return min(k.queue.lastDeath+health.Retry, latest)
}

func (k *Keeper) beginCounterRead(s *slot) {
	v := &counterRead{loop: k.loop.Child(), answered: make([]bool, len(s.crew.groups)), left: s.size, size: s.size}
	s.launch.counters = v
	for _, g := range s.crew.groups {
		if c := g.nodes[s.Node-1].newcomer; c != nil {
			c.covered = true
		}
	}
	k.transition(s, reading, s.launch.reason)
	v.loop.After(health.Doubt, func() { k.endCounterRead(s) })
	k.read(s, v, firstRepeat)
}

// endCounterRead notes how many counters are missing. That is the first sign of a dead shard, and a slot with fewer serves a quorum better.
func (k *Keeper) endCounterRead(s *slot) {
	was := s.unread
	s.unread = s.launch.counters.left
	next := ready
	if k.awaitsShard(s) {
		next = unread
	}
	if k.transition(s, next, s.launch.reason); s.unread != was {
		k.reconcile(s.crew)
	}
}

func (k *Keeper) read(s *slot, v *counterRead, wait time.Duration) {
	read := k.readerFor(s)
	for i, g := range s.crew.groups[:len(v.answered)] {
		if v.answered[i] || !g.Has(s.Node) {
			continue
		}
		k.readCounter(read, s, g, func() {
			if v.loop.Closed() || v.answered[i] {
				return
			}
			v.answered[i] = true
			v.left--
			if v.left == 0 {
				k.endCounterRead(s)
			}
		})
	}
	v.loop.After(wait, func() { k.read(s, v, 2*wait) })
}

// readCounter reads the counter of one of a slot's nodes, and tells done if that is answered.
func (k *Keeper) readCounter(read reader, s *slot, g *crewGroup, done func()) {
	record := g.Record(s.Node)
	read(record.Shard, store.Counter(g.Partition(s.Node)), func(p store.Page, err error) {
		if err != nil || record != g.Record(s.Node) {
			return
		}
		// On a slow store every answer is too late for its own counterRead, but serves the next.
		n := &g.nodes[s.Node-1]
		//guard:closed-records-counter-is-not-remembered false
		if p.Incarnation == store.LastIncarnation { // which no bid beats, and which the shard's next disk will not have
			n.closedAt = cmp.Or(n.closedAt, k.loop.Now())
		} else {
			k.checkRival(s, n, p.Incarnation)
			n.counter, n.closedAt = max(n.counter, p.Incarnation), 0
		}
		if n.counter > 1 && len(s.workers) == 0 {
			k.tryLaunchers() // the first claim made the record, and a later one's worker may only be paused
		}
		done()
	})
}

// orders leaves out the groups that have joined the crew since its counters were read. The worker is offered those.
func (k *Keeper) orders(s *slot, at *launcherState) invocation.Orders {
	alone := k.alone()
	o := invocation.Orders{
		Invocation: strconv.FormatUint(k.loop.Rand().Uint64(), 36) + launcherMark + at.Name,
		Slot:       s.Slot, Handover: s.launch.reason.relieves(), Retention: k.opt.Retention, Bandwidth: k.opt.Bandwidth,
		Piggybacks: k.opt.Piggybacks, StoreLatency: s.storeLatency(), Vital: s.launch.rank == plan.Catalog,
	}
	for _, g := range s.crew.groups {
		if n := &g.nodes[s.Node-1]; g.Has(s.Node) {
			if c := n.newcomer; c != nil && !c.covered && !c.counted && len(o.Assignments) > 0 {
				continue
			}
			s.admit(n)
			if n.bid = max(n.bid, n.reported+1); !alone {
				n.bid = max(n.counter, n.reported, n.offer) + 1
			}
			// As a rule the group has just been deleted, and the keeper is about to hear of it.
			// If not, the node is given no bid, and waits for another disk.
			if n.closedAt != 0 && k.loop.Now() >= n.closedAt+health.Absence {
				n.bid = 0
			}
			o.Assignments = append(o.Assignments, g.assignment(n.bid))
		}
	}
	return o
}

func (k *Keeper) launch(s *slot, at *launcherState) {
	o, reason, backoff, leaving := k.orders(s, at), s.launch.reason, k.reasonToMove(s), s.holder
	s.launch.invocation, s.launch.at, s.launch.launcher, s.launch.retry = o.Invocation, k.loop.Now(), at, s.failures > 0
	k.transition(s, asking, reason)
	s.settle() // for the newcomers in its orders
	k.ask(at, o, func(err error) {
		switch {
		case err == nil:
			k.totals.launched(reason)
			k.opt.Logger.Debug("launched", "slot", s.Slot, "for", reason, "invocation", o.Invocation)
		case errors.Is(err, platform.ErrThrottled):
			k.totals.Throttled++
		default:
			k.totals.LaunchErrors++
			s.erredTill = k.loop.Now() + health.Absence
		}
		if err == nil && reason == relocation && backoff != nil {
			backoff.moved(k.loop.Now(), leaving)
		}
		if s.awaits(o.Invocation) {
			k.answered(s, err)
		}
	})
}

// answered takes a launcher's answer. After an error the slot goes back to the head of the
// line, with the same bids in case the worker did start.
func (k *Keeper) answered(s *slot, err error) {
	if err == nil {
		k.transition(s, starting, s.launch.reason)
		return
	}
	k.transition(s, ready, s.launch.reason)
	k.queue.line(s).MoveToFront(s.launch.place)
	k.reconcile(s.crew) // the worker may no longer be wanted
}

// endLaunch notes that a launch has been heard from, or given up.
func (k *Keeper) endLaunch(s *slot) {
	s.launched, s.busyUntil = s.launch.at, s.launch.at+k.lead(s)
	k.transition(s, content, nothing)
}
