package keeper

import (
	"cmp"
	"math"
	"slices"
	"time"

	"github.com/ferrybook/mayfly/internal/health"
	"github.com/ferrybook/mayfly/internal/proto/mail"
	"github.com/ferrybook/mayfly/store"
)

// A worker that cannot reach a shard says so. If the shard is down, no other worker
// would do better, and replacing all that use it would be a storm of our own making.
// So the keeper reads the shard too. It moves the worker to another host only if
// its own reads were answered all through the time in which the worker's were not.

// reconnectTime is how long a process may take to find that a shard or a launcher is back.
const reconnectTime = 2 * store.Timeout

// checkLinks follows each report.
func (k *Keeper) checkLinks(w *worker) {
	known := len(w.cutOff) > 0
	w.cutOff = nil
	for _, l := range w.Links {
		if l.Shard < 0 || l.Shard >= k.shards.Len() {
			continue // no group that the keeper knows of is there
		}
		k.shards.Shard(l.Shard).Probe()
		switch wait := k.untilLinkIsBlamed(w, l); {
		case wait <= 0:
			w.cutOff = append(w.cutOff, l.Shard)
		case wait < health.Tick:
			// Only a report can condemn the link, and the next regular one may be most of a second late for that.
			w.slot.crew.bucket.loop.After(wait, func() { k.callRoll(w.slot, new(rollCall)) })
		}
	}
	switch {
	case len(w.cutOff) > 0 && !known:
		k.opt.Logger.Warn("a worker cannot reach a healthy shard", "slot", w.slot.Slot, "worker", w.Worker, "host", w.Host, "shards", w.cutOff)
		k.blameLinks(w)
	case len(w.Links) > 0:
		k.hostOf(w).doubt(k.loop.Now())
		k.tryLaunchers() // if this keeper could not move the worker, another must begin to watch the shard now
	case w == w.slot.holder && w.runs >= w.slot.size:
		w.slot.moves = moveBackoff{}
	}
}

// checkSpeed follows each report. A worker that is slower than its crew first passes on its
// leaderships, which cures one that was only busy. If it stays slow, it is moved.
func (k *Keeper) checkSpeed(w *worker) {
	now := k.loop.Now()
	if !w.Slow || w.leads() {
		w.quickAt, w.lagging = now, false
		return
	}
	if !w.lagging && now >= w.quickAt+health.Absence+k.allowance() {
		w.lagging = true
		k.opt.Logger.Warn("a worker is slower than the rest of its crew", "slot", w.slot.Slot, "worker", w.Worker, "host", w.Host)
		k.hostOf(w).blame(workerSlow, now)
	}
}

// checkVotes follows each report from the worker's crew, since its own may be a second apart. Two workers with no mailbox
// server in common each look well to the keeper. That matters only if dead shards have left a group no vote to spare, and then it elects nobody.
func (k *Keeper) checkVotes(w *worker) {
	now := k.loop.Now()
	if !slices.ContainsFunc(w.slot.crew.groups, w.stands) {
		w.standing, w.apart = 0, false
		return
	}
	w.standing = cmp.Or(w.standing, now) // a dead shard takes a while to show, and that wait overlaps this one
	if !slices.ContainsFunc(w.slot.crew.groups, w.standsInVain) {
		w.apart = false
		return
	}
	// A candidate asks again within health.Stall, unless the mail is late, which the allowance is for.
	election := health.Stall + health.Calls(health.LoadCalls+health.ElectionCalls, w.slot.crew.voteLatency())
	if w.onlyLate() {
		w.apart = false
	} else if !w.apart && now >= w.standing+election+k.allowance() {
		w.apart = true
		k.opt.Logger.Warn("a worker gets no votes from a majority that could give them", "slot", w.slot.Slot, "worker", w.Worker, "host", w.Host)
		k.hostOf(w).blame(workerSlow, now)
	}
}

// voteLatency returns the longest that a write takes for any of the crew's workers. Calls that were never answered do not count.
func (c *crew) voteLatency() (longest time.Duration) {
	for i := range c.slots {
		if w := c.slots[i].holder; w != nil {
			for _, l := range w.Latencies {
				longest = max(longest, l.Average)
			}
		}
	}
	return longest
}

// stands reports whether the worker's node is a candidate, and a majority could vote.
func (w *worker) stands(g *crewGroup) bool {
	own := &g.nodes[w.slot.Node-1]
	return own.worker == w && own.canVote() && own.report.Role == mail.Candidate && g.voters() >= g.Quorum()
}

// standsInVain reports whether the worker's node is a candidate, in a bare majority whose
// nodes give no reason for that. A leader among them is none: it commits nothing without
// this node, and to wait for it to resign would put one timeout after another.
func (w *worker) standsInVain(g *crewGroup) bool {
	if !w.stands(g) || g.voters() != g.Quorum() {
		return false
	}
	shardSilent := false
	for i := range g.Size() {
		n := &g.nodes[i]
		if n.canVote() && n.report.Trouble != "" {
			return false
		}
		shardSilent = shardSilent || n.report != nil && n.report.ShardSilent
	}
	return shardSilent
}

func (w *worker) leads() bool {
	return slices.ContainsFunc(w.Nodes, func(n mail.NodeReport) bool { return n.Role == mail.Leader })
}

// untilLinkIsBlamed returns how much longer a shard must stay well before a link to it that has
// just been reported counts as dead. It returns never if the link may yet be alive, or the shard is not well.
func (k *Keeper) untilLinkIsBlamed(w *worker, l mail.Link) time.Duration {
	p := k.shards.Shard(l.Shard)
	// Until a call has timed out, the worker's connection may only be recovering from a blink.
	untilDead := max(store.Timeout, p.Stall()) + k.allowance() - l.Silent
	// The keeper hears of a silence, and begins to probe, a little after it starts.
	needed := min(l.Silent-health.Stall-health.Doubt, reconnectTime)
	// While the keeper was cut off from the worker, so was any shard on the keeper's side.
	now, healed := k.loop.Now(), w.heardAgain
	if slices.ContainsFunc(w.beforeGap, func(was mail.Link) bool { return was.Shard == l.Shard && was.Silent >= health.Stall }) {
		healed = 0 // it had stalled while mail still came
	}
	switch watched := min(p.WellFor(), now-healed, now-k.membership.since); {
	case l.Silent < store.Timeout || !k.active():
		return never
	case watched >= needed:
		return untilDead
	case watched > 0:
		return max(reconnectTime-watched, untilDead) // the silence grows as fast as the watch
	}
	return never
}

// crowded reports whether a slot's worker is on one host with most of its crew, as when only one
// launcher was up, and a host that is in good standing now has fewer. It then retires early, as does one that may go home.
func (k *Keeper) crowded(s *slot) bool {
	if k.mayGoHome(s) {
		return true
	}
	at := s.holder.launcher
	if at == nil || s.holder.Age < health.Absence {
		return false
	}
	peers := s.peerLaunchers()
	beside := func(at *launcherState) (count int) {
		for _, peer := range peers {
			if peer.Host == at.Host {
				count++
			}
		}
		return count
	}
	if 2*beside(at) < len(peers) || beside(at) == 0 || s.crew.down() {
		return false
	}
	next := k.choose(s)
	return next != nil && beside(next) < beside(at) && math.Round(next.host.trouble(k.loop.Now())) == 0
}

// misplaced reports whether it is time to move a slot's worker.
func (k *Keeper) misplaced(s *slot) bool {
	b := k.reasonToMove(s)
	return b != nil && k.loop.Now() >= b.until
}

// reasonToMove returns the back-off that a move of the slot's worker falls under, or nil
// if there is no reason for one.
func (k *Keeper) reasonToMove(s *slot) (b *moveBackoff) {
	for _, w := range s.workers {
		switch {
		case w.has == 0, len(w.cutOff) == 0 && !w.lagging && !w.apart, k.beingRelieved(w):
		case !w.lagging && !w.apart && k.betterStays(w):
		case slices.ContainsFunc(w.cutOff, s.storesOn):
			return &s.moves
		case w.lagging || w.apart || slices.ContainsFunc(s.crew.groups, w.needsCutOffShard):
			b = &s.crew.moves
		}
	}
	return b
}

// betterStays reports whether a worker's groups can do without the shards that it has lost, and the fault may well lie with those shards'
// own machine, where its successor would go. That is so if most hosts have lost them. The first hosts to notice look like a few,
// so where two have, a crew's workers go one at a time: it can spare one.
func (k *Keeper) betterStays(w *worker) bool {
	few := max(len(k.fleet.hosts)/2, 1)
	if k.peerHasJustMoved(w.slot) {
		few = 1
	}
	lostByFew := func(shard int) bool { return k.hostsThatLost(shard, nil) <= few }
	hasNoVoteToSpare := func(g *crewGroup) bool { return g.down() && g.voters() <= g.Quorum() }
	return !slices.ContainsFunc(w.cutOff, lostByFew) && !slices.ContainsFunc(w.slot.crew.groups, hasNoVoteToSpare)
}

// peerHasJustMoved reports whether another worker of a slot's crew is being moved, or has been too lately for any trouble to show.
func (k *Keeper) peerHasJustMoved(s *slot) bool {
	untried := func(w *worker) bool { return w.launchedFor == relocation && w.age(k.loop.Now()) < 2*health.Absence }
	for i := range s.crew.slots {
		peer := &s.crew.slots[i]
		if peer != s && (peer.launch.reason == relocation || slices.ContainsFunc(peer.workers, untried)) {
			return true
		}
	}
	return false
}

// needsCutOffShard reports whether the worker is of less use to a group for want of its peers'
// shards. Any other move would only take a voter away for a moment.
func (w *worker) needsCutOffShard(g *crewGroup) bool {
	outOfReach := 0  // voters whose records it cannot read
	suspect := false // it cannot read the record of a node that rejoins
	for i, shard := range g.Shards {
		switch n := &g.nodes[i]; {
		case !slices.Contains(w.cutOff, shard):
		case n.canVote():
			outOfReach++
		case n.report != nil && n.report.Suspect:
			suspect = true
		}
	}
	switch r := g.nodes[w.slot.Node-1].report; {
	case r != nil && r.Suspect:
		return true // a rejoin may need every record
	case r != nil && r.Role == mail.Candidate:
		return outOfReach > 0 || suspect // those may be the only voters that hear it, or need it to store their term
	}
	return g.voters() >= g.Quorum() && g.voters()-outOfReach < g.Quorum()
}

// beingRelieved reports whether a younger worker is taking all of w's nodes to another host.
func (k *Keeper) beingRelieved(w *worker) bool {
	return slices.ContainsFunc(w.slot.workers, func(next *worker) bool {
		takesAll := next.deadline > w.deadline && next.has >= w.slot.due() && !next.straggler()
		return takesAll && (next.Host != w.Host || len(k.fleet.hosts) == 1)
	})
}

// straggler reports whether this keeper did not expect a worker that has claimed nothing.
// Its bids are probably old, so it never will.
func (w *worker) straggler() bool { return w.runs == 0 && w.launchedFor == nothing }

// storesOn reports whether a shard holds the record of one of the slot's nodes.
func (s *slot) storesOn(shard int) bool {
	return slices.ContainsFunc(s.crew.groups, func(g *crewGroup) bool { return g.Has(s.Node) && g.Shard(s.Node) == shard })
}

// A moveBackoff spaces out moves, in case the fault lies with every host but the
// keeper's. A slot has one for its own shards, which ends when a worker has claimed its
// nodes. A crew has one for the rest: its peers' shards, which whoever leads needs, and
// its slow workers.
type moveBackoff struct {
	moves int    // in a row
	from  string // the host that the last one left
	until time.Duration
}

// moved notes a move. After two in a row that did not help, each doubles the wait for the next.
// Those who merely follow it off that host say nothing of whether it helped.
func (b *moveBackoff) moved(now time.Duration, w *worker) {
	if now > b.until+troubleHalfLife/2 {
		*b = moveBackoff{}
	}
	if w != nil {
		if b.moves > 0 && w.Host == b.from && len(w.cutOff) > 0 && w.launchedFor != relocation {
			return
		}
		b.from = w.Host
	}
	b.moves++
	b.until = now
	if b.moves >= 2 {
		b.until += doubled(health.Absence, b.moves-2, 2*troubleHalfLife)
	}
}

// doubled returns a wait that has been doubled so many times, up to a limit.
func doubled(wait time.Duration, times int, limit time.Duration) time.Duration {
	return min(wait<<min(times, 16), limit)
}
