package node

import (
	"cmp"
	"slices"
	"time"

	"github.com/ferrybook/mayfly/internal/health"
	"github.com/ferrybook/mayfly/internal/loop"
	"github.com/ferrybook/mayfly/internal/proto/group"
	"github.com/ferrybook/mayfly/internal/proto/mail"
	"github.com/ferrybook/mayfly/internal/proto/vouch"
)

// PathAsksTime tells the simulator of each round in which the peers are asked the time.
const PathAsksTime = "a request waits for the time"

// A clock wait is where requests wait until the peers have told the time since they came.
//
// A machine may have been frozen with both its clocks, and the leader's readings are then older than
// they seem. The request's group client may have been frozen too, on this machine or another, so only news
// from the peers can show that. It must come before the stamp: an entry that has been proposed may be
// committed whatever the leader learns later, and a follower cannot tell it from a late letter.
//
// All the leaders that share a clock share a clock wait, and one round serves them all. Any message from a
// peer tells the time, so a read whose proof goes in frames needs no round at all. Nor does a write whose group client
// has had the time told: see cue.go.
type clockWait struct {
	clock   *clock
	crew    Crew
	waiting []arrival
	wanted  time.Duration // when the last of those came that needs a round
	asked   time.Duration // a round serves all that came before it
	again   time.Duration // when one last left, if that was before the answers to that had come
	few     []group.Node  // the peers that it went to, unless it went to all
	widen   bool          // the next goes to all
	timer   *loop.Timer
	cues
}

type arrival struct {
	leader  *leader
	request *mail.Request
	at      time.Duration
	number  uint64        // of a read, which is evaluated and confirmed meanwhile
	nonce   uint64        // of a write that came with cues
	stalled time.Duration // since when it has been first, and has waited only for the shards; or 0
}

// leave sets to work on a request that has been taken out of the clock wait.
func (a arrival) leave() {
	l := a.leader
	switch l.inClockWait--; {
	case l.job.Loop.Closed():
	case a.number != 0:
		l.readIndex.leftClockWait(a.number)
	default:
		l.begin(a.request)
	}
}

// receive begins a request that the leader has taken on, at once if nobody could show a freeze.
func (l *leader) receive(r *mail.Request) {
	b, c := l.node.clockWait, l.node.clock
	//guard:request-from-another-machine-waits-for-peers-clocks c.selfSufficient(l.now()) => r.Host != c.host || c.selfSufficient(l.now())
	if c.selfSufficient(l.now()) && !c.awaitsVerdict(l.now()) && !c.needsShards() {
		c.doubt(l.now() + 1)
		l.begin(r)
		return
	}
	if r.Nonce != 0 {
		l.node.reached(PathCued)
	}
	if b.borneOut(r.Nonce) {
		l.node.reached(PathBorneOut)
		l.begin(r)
		return
	}
	a := arrival{leader: l, request: r, at: c.moment(), nonce: r.Nonce}
	if r.Verb == mail.Read || r.Verb == mail.History {
		a.number = l.readIndex.number()
		l.readIndex.add(r, a.number)
		l.readIndex.schedule()
	}
	// A crowded worker's rounds ride in frames that leave anyway, so they race the cues.
	if (a.number == 0 || !l.readIndex.framed()) && (a.nonce == 0 || l.node.crowded()) {
		b.wanted = a.at
	}
	l.inClockWait++
	b.waiting = append(b.waiting, a)
	b.timer.Within(0)
}

// heard is told that a peer has shown its clock.
func (b *clockWait) heard() {
	if len(b.waiting) > 0 {
		b.timer.Within(0)
	}
}

// serve serves the requests that have waited enough, and asks the time for the rest. If too few
// peers answer, a request goes on without the older readings, and may then wait for the time like any other.
func (b *clockWait) serve() {
	c, now := b.clock, b.clock.loop.Now()
	for cleared := time.Duration(-1); len(b.waiting) > 0; {
		first := b.waiting[0]
		l := first.leader
		switch {
		//guard:round-clears-only-calls-that-came-before-it first.at == cleared => cleared >= 0
		case first.at == cleared || l.job.Loop.Closed():
		//guard:request-waits-for-peers-clocks true
		case c.confirmSince(first.at):
			//guard:on-too-few-machines-request-waits-for-shards-clocks false
			forShards := b.awaitsShards(l.node.cfg.Group, first.at)
			//guard:on-too-few-machines-request-waits-for-launchers-next-check false
			if c.awaitsVerdict(first.at) {
				if now-first.at >= vouch.Wait {
					l.job.Loop.After(0, l.node.leaveUnvouched)
					b.timer.Within(0) // for the other nodes
				}
				b.timer.Within(verdictPoll)
				return
			}
			if forShards {
				b.waiting[0].stalled = cmp.Or(first.stalled, now)
				return
			}
			cleared = first.at
			c.forgetShardsBefore(first.at)
			c.doubt(first.at)
		case now >= first.at+maxRoundTrip+2*b.crew.Delay(): // the round under way came too soon for it
			c.forgetBefore(first.at)
			c.forgetShardsBefore(first.at)
		default:
			b.askTime(first)
			return
		}
		b.waiting[0], b.waiting = arrival{}, b.waiting[1:]
		first.leave()
	}
	b.widen = false
	b.timer.Stop()
}

// askTime sees to it that a round leaves after the first request came. To spare the mail, it goes only to
// as many peers as make a quorum. If their answers are late or do not suffice, the next rounds go to all.
// None leaves while the answers to heartbeats may be on their way, so in slow mail the ticks do the asking.
func (b *clockWait) askTime(first arrival) {
	l, now, delay := first.leader, b.clock.loop.Now(), b.crew.Delay()
	b.widen = b.giveUpCues() || b.widen
	next := l.beat + 2*delay
	if b.wanted < first.at {
		next = max(next, first.at+health.Call+2*delay) // its cues, or the answers to its proof, will probably do
	}
	if !l.applier.answered {
		next = now // its group has waited for an election already
	}
	if b.asked < first.at {
		b.asked = max(b.asked, b.again)
	}
	switch {
	case now < next:
		b.timer.Within(next - now)
		return
	case b.asked < first.at && !b.widen:
		followers := b.clock.since(l.began) // the last leader may have left
		b.few = followers.quickest(now)
		b.asked = b.ask(l)
	case b.asked < first.at, now >= b.roundOverdue(), b.few != nil && b.awaitsStragglers():
		// The peers may have no node of the first request's group.
		if last := b.waiting[len(b.waiting)-1].leader; !last.job.Loop.Closed() {
			l = last
		}
		b.few, b.widen = nil, false
		b.asked = b.ask(l)
	case l.node.crowded() && b.wanted > max(b.asked, b.again) && now >= max(b.asked, b.again)+delay/4:
		b.again = b.ask(l) // in frames that leave anyway
	}
	b.timer.Within(min(b.roundOverdue()-now, health.Doubt))
}

// ask begins a round in a leader's name, and returns its moment.
func (b *clockWait) ask(l *leader) time.Duration {
	l.node.reached(PathAsksTime)
	for _, n := range b.clock.group.Nodes() {
		if n != b.clock.self && (b.few == nil || slices.Contains(b.few, n)) {
			l.node.signal(n, mail.SignalAskTime)
		}
	}
	return max(b.clock.loop.Now(), b.clock.floor)
}

// roundOverdue returns when the answers to the last round should have come. Slow mail is not made slower by repeats.
func (b *clockWait) roundOverdue() time.Duration {
	wait := health.Doubt
	if b.few != nil {
		wait = health.Call
	}
	return b.asked + wait + 2*b.crew.Delay()
}

// quickest returns the peers that last answered first, and make a quorum of machines with this one; or nil.
func (c *clock) quickest(now time.Duration) (few []group.Node) {
	peers := slices.SortedStableFunc(slices.Values(c.group.Nodes()), func(a, b group.Node) int {
		return cmp.Or(cmp.Compare(c.readings[b].asked, c.readings[a].asked), cmp.Compare(c.readings[a].heard, c.readings[b].heard))
	})
	var hosts hostSet
	hosts.add(c.host)
	for _, n := range peers {
		if r := c.readings[n]; n != c.self && r.fresh(now) && !hosts.has(r.host) {
			few = append(few, n)
			if hosts.add(r.host); hosts.size >= c.group.Quorum() {
				return few
			}
		}
	}
	return nil
}

// awaitsStragglers reports whether a quorum has told the time for the first request, which waits for more clocks yet.
func (b *clockWait) awaitsStragglers() bool {
	if len(b.waiting) == 0 {
		return false
	}
	newer := b.clock.since(b.waiting[0].at)
	return newer.nodes(b.clock.loop.Now()) >= newer.group.Quorum()
}

// since returns a copy with only the readings that were asked for since a moment.
func (c *clock) since(moment time.Duration) clock {
	newer := *c
	newer.forgetBefore(moment)
	return newer
}

// selfSufficient reports whether the time rests on this machine alone, so that no peer could show a freeze.
// A leader that lacks a quorum of readings cannot say so: answers from before a freeze may be on their way.
func (c *clock) selfSufficient(now time.Duration) bool {
	elsewhere := func(r reading) bool { return r.fresh(now) && !c.shares(r) }
	//guard:leader-that-lacks-readings-waits-for-new-ones c.nodes(now) >= c.group.Quorum() => true
	return c.group.Size() == 1 || c.nodes(now) >= c.group.Quorum() && !slices.ContainsFunc(c.readings[:], elsewhere)
}

// shares reports whether a reading is known to be of this machine's clock.
func (c *clock) shares(r reading) bool { return r.host != 0 && r.host == c.host }

// confirmSince reports whether the group's time allows for any freeze before a moment. That takes a quorum of
// clocks, not all this machine's, that have been read since. If one of those is well past the group's time,
// it is wrong or the older readings are. Only the newer can say which, so they must tell the time by themselves.
func (c *clock) confirmSince(moment time.Duration) bool {
	now, latest := c.look(), int64(0)
	if c.selfSufficient(now) {
		return true
	}
	newer := c.since(moment)
	for _, r := range newer.readings {
		if r.fresh(now) && !c.shares(r) {
			latest = max(latest, r.least(now))
		}
	}
	if newer.nodes(now) < c.group.Quorum() || latest == 0 {
		return false
	}
	//guard:new-readings-are-from-quorum-of-machines false
	if newer.machines(now) < min(c.machines(now), c.group.Quorum()) {
		if now-moment < health.Doubt {
			return false // these may all have been frozen, so the rest are given time, as in mayDoWith
		}
		c.forgetBefore(moment)
	}
	t, known := c.estimate(now)
	if known && latest-t <= maxDoubt-maxNews {
		return true
	}
	right, settled := newer.estimate(now)
	if settled && (!known || right-t > maxNews) {
		c.forgetBefore(moment)
	}
	return settled
}

// estimate returns the time by the nodes' readings, with the group clients' if they leave doubt.
func (c *clock) estimate(now time.Duration) (int64, bool) {
	if t, ok := c.bracket(now, reading{}); ok {
		return t, true
	}
	return c.bracket(now, c.groupClients)
}

// forgetBefore drops the readings that were asked for before a moment, and those still on their way.
func (c *clock) forgetBefore(moment time.Duration) {
	for n := range c.readings {
		if r := &c.readings[n]; r.asked < moment {
			r.wall, r.asked = 0, moment
		}
	}
}
