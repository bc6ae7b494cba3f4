package keeper

import (
	"slices"
	"time"

	"github.com/ferrybook/mayfly/internal/health"
	"github.com/ferrybook/mayfly/internal/proto/group"
	"github.com/ferrybook/mayfly/internal/proto/mail"
)

// To wake a group costs as much as dozens of bookings. So while some dynamic crew is busy, a crowd of sleepers
// that are called at once waits in line, and is seated away from that dynamic crew. See journal/decisions/many-routes.md.

const (
	// crowdTime is how long it takes to seat as many groups as may be awake.
	crowdTime = 13 * health.Tick
	// crowdStep is how often the line moves up. So many groups as it then takes need not wait at all.
	crowdStep = health.Retry / 4
	// busyShare is the share of Options.CrewCalls from which a dynamic crew is busy.
	busyShare = 0.02
)

type crowd struct {
	line    []*mail.Wake
	inLine  map[caller]bool
	paidFor time.Duration // the groups that have been seated take up the time until then
}

type caller struct {
	group       group.ID
	groupClient string
}

func (k *Keeper) isBusy(c *crew) bool { return c.rate >= busyShare*k.opt.CrewCalls }

// takeTurn reports whether one more sleeper may be seated now.
func (k *Keeper) takeTurn() bool {
	c, now := &k.idleGroups.crowd, k.loop.Now()
	if !slices.ContainsFunc(k.membership.buckets[group.DynamicCrews.Bucket()].crews, k.isBusy) {
		return true
	}
	if c.paidFor > now+crowdStep {
		return false
	}
	c.paidFor = max(c.paidFor, now-crowdStep) + crowdTime/time.Duration(k.mostAwake())
	return true
}

// waitsInLine reports whether a sleeper's waking is put off, and then tells its group client.
func (k *Keeper) waitsInLine(w *mail.Wake) bool {
	d := k.idleGroups
	c, who := &d.crowd, caller{w.Group, w.GroupClient}
	if d.awake[w.Group] != nil || len(c.line) == 0 && k.takeTurn() {
		return false
	}
	if len(c.line) == 0 {
		c.inLine = map[caller]bool{}
		d.loop.After(crowdStep, k.moveUp)
	}
	if !c.inLine[who] && len(c.line) < k.mostAwake() {
		c.line, c.inLine[who] = append(c.line, w), true
	}
	k.tell(w.GroupClient, mail.Seat{Group: w.Group, Crew: group.DynamicCrews})
	return true
}

func (k *Keeper) moveUp() {
	d := k.idleGroups
	for c := &d.crowd; len(c.line) > 0; c.line = c.line[1:] {
		w := c.line[0]
		if k.isAsleep(w.Group) && !k.takeTurn() {
			d.loop.After(crowdStep, k.moveUp)
			return
		}
		delete(c.inLine, caller{w.Group, w.GroupClient})
		if _, listed := k.byID[w.Group]; listed {
			k.answerWake(w)
		}
	}
}
