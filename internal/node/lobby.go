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

// echoGrain is the most that an echo loses to rounding in the mail.
const echoGrain = time.Millisecond

// PathAsksTime tells the simulator of each round in which the peers are asked the time.
const PathAsksTime = "a request waits for the time"

// A lobby is where requests wait until the peers have told the time since they came.
//
// A machine may have been frozen with both its clocks, and the leader's readings are then older than
// they seem. The request's courier may have been frozen too, on this machine or another, so only news
// from the peers can show that. It must come before the stamp: an entry that has been proposed may be
// committed whatever the leader learns later, and a follower cannot tell it from a late letter.
type lobby struct {
	waiting []arrival
	asked   time.Duration // one round is under way at a time, and serves all that came before it
	few     []group.Node  // the peers that it went to, unless it went to all
	timer   *loop.Timer
}

type arrival struct {
	request *mail.Request
	at      time.Duration
}

// receive begins a request that the leader has taken on, at once if nobody could show a freeze.
func (l *leader) receive(r *mail.Request) {
	//guard:request-from-another-machine-waits-for-peers-clocks c.selfSufficient(l.now()) => r.Host != c.host || c.selfSufficient(l.now())
	if c := &l.node.clock; c.selfSufficient(l.now()) && !c.awaitsWord(l.now()) {
		l.begin(r)
		return
	}
	l.lobby.waiting = append(l.lobby.waiting, arrival{r, l.now()})
	l.lobby.timer.Within(echoGrain)
}

// serveLobby serves the requests that have waited enough, and asks the time for the rest. If too
// few peers answer, a request goes on without the older readings, and may then wait for the time like any other.
func (l *leader) serveLobby() {
	b, c := &l.lobby, &l.node.clock
	for len(b.waiting) > 0 {
		first := b.waiting[0]
		switch {
		//guard:request-waits-for-peers-clocks true
		case c.confirmSince(first.at):
			//guard:on-too-few-machines-request-waits-for-launchers-next-check false
			if c.awaitsWord(first.at) {
				if l.now()-first.at >= vouch.Wait {
					l.job.Loop.After(0, l.node.leaveUnvouched)
				}
				b.timer.Within(wordPoll)
				return
			}
		case l.now() >= first.at+maxRoundTrip+2*l.node.cfg.Crew.Delay(): // the round under way came too soon for it
			c.forgetBefore(first.at)
		default:
			l.askTime(first.at)
			return
		}
		b.waiting[0], b.waiting = arrival{}, b.waiting[1:]
		l.begin(first.request)
	}
	b.timer.Stop()
}

// askTime sees to it that a round of heartbeats leaves after a moment. To spare the mail, it goes only to
// as many peers as make a quorum. If their answers are late or do not suffice, the next rounds go to all.
// None leaves while the answers to other heartbeats may be on their way, so in slow mail the ticks do the asking.
func (l *leader) askTime(after time.Duration) {
	b, due := &l.lobby, after+echoGrain
	switch next := max(due, l.beat+2*l.node.cfg.Crew.Delay()); {
	case l.now() < next:
		b.timer.Within(next - l.now())
		return
	case b.asked < due:
		followers := l.node.clock.since(l.began) // the last leader may have left
		l.askPeers(followers.quickest(l.now()))
	case l.now() >= l.roundOverdue(), b.few != nil && l.awaitsStragglers():
		l.askPeers(nil)
	}
	b.timer.Within(min(l.roundOverdue()-l.now(), health.Doubt))
}

// askPeers begins a round, with all peers if none is named.
func (l *leader) askPeers(few []group.Node) {
	l.node.reached(PathAsksTime)
	l.lobby.asked, l.lobby.few = l.now(), few
	l.replica.Heartbeat(few...)
}

// roundOverdue returns when the answers to the last round should have come. Slow mail is not made slower by repeats.
func (l *leader) roundOverdue() time.Duration {
	wait := health.Doubt
	if l.lobby.few != nil {
		wait = health.Call
	}
	return l.lobby.asked + wait + 2*l.node.cfg.Crew.Delay()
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
func (l *leader) awaitsStragglers() bool {
	if len(l.lobby.waiting) == 0 {
		return false
	}
	newer := l.node.clock.since(l.lobby.waiting[0].at)
	return newer.nodes(l.now()) >= newer.group.Quorum()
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

// estimate returns the time by the nodes' readings, with the couriers' if they leave doubt.
func (c *clock) estimate(now time.Duration) (int64, bool) {
	if t, ok := c.bracket(now, reading{}); ok {
		return t, true
	}
	return c.bracket(now, c.couriers)
}

// forgetBefore drops the readings that were asked for before a moment, and those still on their way.
func (c *clock) forgetBefore(moment time.Duration) {
	for n := range c.readings {
		if r := &c.readings[n]; r.asked < moment {
			r.wall, r.asked = 0, moment
		}
	}
}
