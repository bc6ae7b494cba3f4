package node

import (
	"slices"
	"time"

	"github.com/ferrybook/mayfly/internal/health"
	"github.com/ferrybook/mayfly/internal/proto/group"
	"github.com/ferrybook/mayfly/internal/proto/mail"
	"github.com/ferrybook/mayfly/store"
)

// A group's workers may be on fewer machines than a quorum, when its shards as a rule are not. Its leader
// then asks those the time too, for each call and at each tick. Any other leader asks them nothing.
//
// Each machine counts once, whether it has a node, a shard or both. If most of them, and a quorum, agree on the time,
// that is the group's. If all do, it is not in doubt. Otherwise the nodes' clocks have to do, once a quorum of shards show
// that those are not behind. So a minority of shards that are silent or wrong stops no call.

// shardClocks is what the shards have told the leaders of one worker.
type shardClocks struct {
	source store.Clocks  // nil if they tell no time
	since  time.Duration // a reading that was asked for earlier may be from before a freeze
	polled time.Duration
	of     [group.MaxNodes + 1]shardClock
}

// A shardClock is that of the shard with one node's record.
type shardClock struct {
	reading
	sent   time.Duration // when the last question left
	failed bool          // that has
	owed   time.Duration // since when it has been asked, and given no quick answer; or 0
}

// isSilent reports whether calls no longer wait for it.
func (s *shardClock) isSilent(now time.Duration) bool {
	return s.owed != 0 && now-s.owed >= health.Doubt && now-s.sent < readingLife
}

// needsShards reports whether the nodes that are heard would leave the time in doubt.
func (c *clock) needsShards() bool {
	return c.inCluster() && c.machines(c.loop.Now()) < c.group.Quorum() && c.shards != nil && c.shards.source != nil && c.host != 0
}

// awaitsShards reports whether some shard of g has yet to tell the time since a moment, and asks it.
func (b *clockWait) awaitsShards(g group.Group, moment time.Duration) (waits bool) {
	c, now := b.clock, b.clock.loop.Now()
	if !c.needsShards() {
		return false
	}
	moment = max(moment, c.shards.since)
	tooFew := now-moment < maxRoundTrip && c.countShards(func(s *shardClock) bool { return s.asked >= moment }) < c.group.Quorum()
	for _, n := range g.Nodes() {
		if s := &c.shards.of[n]; s.asked < moment && (tooFew || !s.isSilent(now)) {
			if waits = true; s.sent < moment || s.failed || tooFew && now-s.sent >= health.Call {
				b.askShard(g, n)
			}
			if b.timer.Within(health.Call); !s.isSilent(now) {
				b.timer.Within(s.owed + health.Doubt - now)
			}
		}
	}
	return waits
}

// pollShards follows each tick. It keeps the readings fresh, and finds the shards that were silent.
func (b *clockWait) pollShards(g group.Group) {
	c, now := b.clock, b.clock.loop.Now()
	if !c.needsShards() || now < c.shards.polled+health.Tick/2 {
		return
	}
	c.shards.polled = now
	for _, n := range g.Nodes() {
		b.askShard(g, n)
	}
}

func (b *clockWait) askShard(g group.Group, n group.Node) {
	c, s := b.clock, &b.clock.shards.of[n]
	asked := c.stamp() - c.origin
	if s.owed == 0 || asked-s.sent >= readingLife {
		s.owed = asked
	}
	s.sent, s.failed = asked, false
	c.shards.source.Time(g.Shard(n), func(t store.Time, err error) {
		now := c.look()
		s.failed = s.failed || err != nil && s.sent == asked
		if err != nil || asked < s.asked || now-asked >= maxRoundTrip {
			return
		}
		s.reading = reading{t.Wall, asked, now, mail.HostOf(t.Machine)}
		if now-asked < health.Doubt {
			if s.owed = 0; s.sent > asked {
				s.owed = s.sent
			}
		}
		b.heard()
	})
}

// forgetShardsBefore drops what the shards were asked before a moment.
func (c *clock) forgetShardsBefore(moment time.Duration) {
	if c.shards != nil {
		//guard:shards-answer-from-before-call-tells-no-time skip
		c.shards.since = max(c.shards.since, moment)
	}
}

// withShards returns the time by the machines, with nodes or with shards, that have been asked since a moment.
// unanimous reports whether every one of them bears it out.
func (c *clock) withShards(moment time.Duration) (t int64, unanimous, ok bool) {
	if !c.needsShards() {
		return 0, false, false
	}
	now, moment := c.loop.Now(), max(moment, c.shards.since)
	var (
		hosts       = make([]uint32, 0, 2*group.MaxNodes)
		least, most = make([]int64, 0, 2*group.MaxNodes), make([]int64, 0, 2*group.MaxNodes)
	)
	count := func(r reading) {
		//guard:shards-clock-counts-once-for-its-machine !slices.Contains(hosts, r.host) => true
		if r.host != 0 && !slices.Contains(hosts, r.host) {
			hosts, least, most = append(hosts, r.host), append(least, r.least(now)), append(most, r.most(now))
		}
	}
	count(reading{c.loop.Wall(), now, now, c.host})
	for n, shard := range c.shards.of {
		for _, r := range [...]reading{c.readings[n], shard.reading} {
			if r.fresh(now) && r.asked >= moment {
				count(r)
			}
		}
	}
	//guard:shards-move-time-only-with-most-clocks len(hosts)/2+1 => 0
	need, last := max(c.group.Quorum(), len(hosts)/2+1), len(hosts)-1
	if len(hosts) < need {
		return 0, false, false
	}
	slices.Sort(least)
	slices.Sort(most)
	t = least[len(hosts)-need]
	return t, most[last]-least[0] <= maxDoubt, most[need-1]-t <= maxDoubt
}

func (c *clock) shardsTellTime() bool {
	_, _, ok := c.withShards(0)
	return ok
}

// shardsBearOut reports whether a quorum of the shards, which any write needs, show that t is not behind.
// Otherwise the machines that tell t may be a frozen minority, unless every shard has had its say.
func (c *clock) shardsBearOut(t int64) bool {
	now := c.loop.Now()
	told := func(s *shardClock) bool { return s.fresh(now) && s.asked >= c.shards.since }
	return c.countShards(told) == c.group.Size() ||
		c.countShards(func(s *shardClock) bool { return told(s) && s.least(now)-t <= maxDoubt }) >= c.group.Quorum()
}

func (c *clock) countShards(counts func(*shardClock) bool) (n int) {
	for i := range c.group.Size() {
		if counts(&c.shards.of[i+1]) {
			n++
		}
	}
	return n
}
