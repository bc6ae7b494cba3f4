package keeper

import (
	"slices"
	"time"

	"github.com/ferrybook/mayfly/internal/health"
	"github.com/ferrybook/mayfly/internal/loop"
	"github.com/ferrybook/mayfly/internal/proto/group"
	"github.com/ferrybook/mayfly/internal/proto/mail"
)

// Sleepers wait in one line for their seats, when all are taken.
//
// And to wake a group costs as much as dozens of bookings. So while some dynamic crew is busy, a crowd of sleepers
// that are called at once waits in line, and is seated away from that dynamic crew. See journal/decisions/many-routes.md.

const (
	// crowdTime is how long it takes to seat as many groups as may be awake.
	crowdTime = 13 * health.Tick
	// crowdStep is how often the line moves up. So many groups as it then takes need not wait at all.
	crowdStep = health.Retry / 4
	// busyShare is the share of Options.CrewCalls from which a dynamic crew is busy.
	busyShare = 0.02
	// shutOutAfter is about when a call that has found no place fails.
	shutOutAfter = 9 * health.Tick
)

type crowd struct {
	line    []*waiter
	inLine  map[group.ID]*waiter
	timer   *loop.Timer
	paidFor time.Duration // the groups that have been seated take up the time until then
}

// A waiter is a sleeper in line.
type waiter struct {
	id           group.ID
	name         string
	since, asked time.Duration // when it joined, and when a group client last asked for it
	wakes        []*mail.Wake  // the last of each group client
	hasWork      bool          // of its own, so it stays in line though nobody asks
}

func (k *Keeper) isBusy(c *crew) bool { return c.rate >= busyShare*k.opt.CrewCalls }

// takeTurn reports whether one more sleeper may be seated now.
func (k *Keeper) takeTurn() bool {
	c, now := &k.idleGroups.crowd, k.loop.Now()
	if len(k.idleGroups.awake) >= k.mostAwake() {
		return false
	}
	if !slices.ContainsFunc(k.membership.buckets[group.DynamicCrews.Bucket()].crews, k.isBusy) {
		return true
	}
	if c.paidFor > now+crowdStep {
		c.timer.Within(crowdStep)
		return false
	}
	c.paidFor = max(c.paidFor, now-crowdStep) + crowdTime/time.Duration(k.mostAwake())
	return true
}

// waitsInLine reports whether a sleeper's waking is put off, and then tells its group client.
func (k *Keeper) waitsInLine(w *mail.Wake) bool {
	d := k.idleGroups
	if d.awake[w.Group] != nil || len(d.crowd.line) == 0 && k.takeTurn() {
		return false
	}
	e := k.joinLine(w.Group)
	e.wakes = slices.DeleteFunc(e.wakes, func(old *mail.Wake) bool { return old.GroupClient == w.GroupClient })
	e.wakes, e.asked = append(e.wakes[:min(len(e.wakes), maxWatchers)], w), k.loop.Now()
	k.tell(w.GroupClient, mail.Seat{Group: w.Group, Crew: group.DynamicCrews})
	return true
}

func (k *Keeper) joinLine(id group.ID) *waiter {
	c := &k.idleGroups.crowd
	if c.inLine[id] == nil {
		c.inLine[id] = &waiter{id: id, name: k.byID[id].Name, since: k.loop.Now()}
		c.line = append(c.line, c.inLine[id])
	}
	return c.inLine[id]
}

// reviewLine is called at each tick. It drops the groups that have been seated or deleted, or whose callers have given up.
func (k *Keeper) reviewLine() {
	c := &k.idleGroups.crowd
	c.line = slices.DeleteFunc(c.line, func(w *waiter) bool {
		if k.isAsleep(w.id) && (w.hasWork || k.loop.Now() < w.asked+health.Absence) {
			return false
		}
		delete(c.inLine, w.id)
		return true
	})
}

// shutOut returns the groups that have waited for a place for longer than a call does. They are shown as down.
func (k *Keeper) shutOut() map[group.ID]bool {
	d, out := k.idleGroups, map[group.ID]bool{}
	for _, w := range d.crowd.line {
		if len(d.awake) >= k.mostAwake() && k.loop.Now() >= w.since+shutOutAfter && k.isAsleep(w.id) {
			out[w.id] = true
		}
	}
	return out
}

// bringReceiversForward puts first in line the groups for which some senders wait, in their order.
func (k *Keeper) bringReceiversForward(senders []*crewGroup) {
	if len(senders) == 0 {
		return
	}
	ahead := map[string]int{}
	for i, g := range senders {
		ahead[g.awaits] = max(ahead[g.awaits], len(senders)-i)
	}
	slices.SortStableFunc(k.idleGroups.crowd.line, func(a, b *waiter) int { return ahead[b.name] - ahead[a.name] })
}

func (k *Keeper) moveUp() {
	for c := &k.idleGroups.crowd; len(c.line) > 0 && k.judges(); c.line = c.line[1:] {
		w := c.line[0]
		if k.isAsleep(w.id) && (!k.takeTurn() || k.wake(w.id) == nil) {
			return
		}
		if delete(c.inLine, w.id); k.idleGroups.awake[w.id] != nil {
			for _, wake := range w.wakes {
				k.answerWake(wake)
			}
		}
	}
}
