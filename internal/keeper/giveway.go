package keeper

import (
	"cmp"
	"slices"
	"time"

	"github.com/ferrybook/mayfly/internal/health"
	"github.com/ferrybook/mayfly/internal/proto/group"
)

// No group holds a place that is wanted while it only waits. One that is at rest just falls asleep: see isWatchful. This file is
// about those that never rest, for their timers or their messages. See journal/decisions/places-of-routes-that-wait.md.

// senderTurn is long enough for a place to come free, and for a receiver to wake in it and answer.
const senderTurn = 3 * health.Absence

// A comeback is how a group that has given way is seated again, if nobody calls it.
type comeback uint8

const (
	byTheRounds comeback = iota + 1 // after stuckAfter
	byTheLine
)

// placesLacking returns how many groups wait for a place, but for the rounds' visits.
func (k *Keeper) placesLacking() int {
	d := k.idleGroups
	lacking := max(len(d.awake)+len(d.crowd.line)-k.mostAwake(), 0)
	if slices.ContainsFunc(k.dynamicCrews(), k.keepsCallsWaiting) {
		lacking++
	}
	return lacking
}

// chooseWhoGivesWay returns a group for each place that is wanted, if so many only wait. First come those whose wait may have no end.
//
// A reply needs both its sender and its receiver awake. So of the other senders only the later half go, once in a while,
// and the receivers of those that stay are first in line. Each such step gets some message its reply.
func (k *Keeper) chooseWhoGivesWay() map[group.ID]comeback {
	d, now, wanted := k.idleGroups, k.loop.Now(), k.placesLacking()
	if len(d.rounds.visits) > 0 && len(d.awake) >= k.mostAwake() {
		wanted = max(wanted, 1)
	}
	if wanted == 0 {
		return nil
	}
	var senders []*crewGroup
	yielding, inLine := map[group.ID]comeback{}, map[string]bool{}
	for _, w := range d.crowd.line {
		inLine[w.name] = true
	}
	choose := func(g *crewGroup) {
		m := k.leaderOfSound(g).report.Messages
		if yielding[g.ID] = byTheRounds; k.waited(g) > 0 && m != nil && (m.Overdue == 0 || inLine[g.awaits]) {
			yielding[g.ID] = byTheLine // nothing says that its receiver is down
		}
	}
	for _, c := range k.dynamicCrews() {
		for _, g := range c.groups {
			switch waited := k.waited(g); {
			case waited == 0 && !k.onlyKeepsTime(g):
			case waited > 0 && k.expectsReply(g):
				senders = append(senders, g)
			case len(yielding) < wanted:
				choose(g)
			}
		}
	}
	slices.SortStableFunc(senders, func(a, b *crewGroup) int { return cmp.Compare(k.waited(b), k.waited(a)) })
	stay := len(senders)
	if now >= d.halved+health.Absence {
		stay -= min(len(senders)/2, wanted-len(yielding))
	}
	for _, g := range senders[stay:] {
		choose(g)
		d.halved = now
	}
	k.bringReceiversForward(senders[:stay])
	return yielding
}

// waited returns for how long a group has only waited for replies, or 0 if that is too short to count.
func (k *Keeper) waited(g *crewGroup) time.Duration {
	leader := k.leaderOfSound(g)
	if leader == nil || g.served == 0 || k.loop.Now() < g.mending || leader.report.Waited < health.Absence {
		return 0
	}
	return leader.report.Waited
}

// noteAwaited is called at each tick.
func (g *crewGroup) noteAwaited(now time.Duration) {
	if _, leader, _ := g.lead(now); leader != 0 {
		if r := g.nodes[leader-1].report; r.Waited != 0 && r.Awaits != g.awaits {
			g.awaits, g.awaited = r.Awaits, now
		}
	}
}

// expectsReply reports whether a sender's receiver has yet to have had its turn.
func (k *Keeper) expectsReply(g *crewGroup) bool {
	return g.awaits != "" && min(k.waited(g), k.loop.Now()-g.awaited) < senderTurn
}

// onlyKeepsTime reports whether a group of streams that nobody calls is awake only for its timers, which never let it
// rest while a stream has a TTL. It may give its place up: it takes that time for an outage, and so ends no stream early.
func (k *Keeper) onlyKeepsTime(g *crewGroup) bool {
	now := k.loop.Now()
	if !group.BuiltIn(g.Name) || g.served == 0 || now < max(g.served, g.called, g.mending)+health.Absence {
		return false
	}
	leader := k.leaderOfSound(g)
	return leader != nil && leader.report.Clock != 0 && leader.report.Due < shortestSleep
}
