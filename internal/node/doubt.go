package node

import (
	"time"

	"github.com/ferrybook/mayfly/internal/proto/state"
)

// A group that is heard on fewer machines than a quorum must serve, and cannot tell whether all of those have hidden
// a freeze. Its stamps may then be behind, and the right time would cut short the holds that bear them.
//
// So each such entry has an anchor that is marked as doubted. From there on no wall clock confirms that time has
// passed, and only the monotonic clock of the anchor's machine does. The rest is a leap, which puts the deadlines off.
// The doubt ends with an anchor whose time a quorum of machines has told. Those of the shards count too.

// An uptime is what a peer's monotonic clock showed before a moment.
type uptime struct {
	boot  uint64
	shown int64
	heard time.Duration
}

// reachedSince returns how far the monotonic clock of an anchor's machine has come by the peers' word, or 0.
// This machine's own carries a reading on. One from before the anchor is of no use: the freeze may lie between them.
func (c *clock) reachedSince(a state.Anchor) (reached int64) {
	for _, u := range c.uptimes {
		//guard:uptime-from-before-anchor-confirms-nothing u.shown > a.Uptime => true
		//guard:peers-uptime-confirms-time a.Doubted => false
		if a.Doubted && u.boot == a.Boot && u.shown > a.Uptime {
			reached = max(reached, u.shown+(c.loop.Now()-u.heard).Milliseconds())
		}
	}
	return reached
}

// doubt is told when a call came that now goes on. Unless a quorum of machines has told the
// time since, no answer that is still on its way may make it seem so.
func (c *clock) doubt(came time.Duration) {
	if !c.toldByQuorum(came) {
		//guard:late-answer-ends-no-doubt skip
		c.doubted = max(c.doubted, came)
	}
}

// toldByQuorum reports whether a quorum of machines has told the time since a moment.
func (c *clock) toldByQuorum(since time.Duration) bool {
	var hosts hostSet
	hosts.add(c.host)
	for n, r := range c.readings {
		if n != int(c.self) && r.asked >= since && r.fresh(c.loop.Now()) {
			hosts.add(r.host)
		}
	}
	if hosts.size >= c.group.Quorum() {
		return true
	}
	_, unanimous, _ := c.withShards(since)
	//guard:shards-end-doubt false
	//guard:clock-that-dissents-leaves-doubt unanimous => unanimous || c.shardsTellTime()
	return unanimous
}

// doubtsTime reports whether the next entry's time is in doubt. A lone machine's needs no mark, since nothing else confirms it.
func (l *leader) doubtsTime() bool {
	c := l.node.clock
	if l.doubtIsLogged() { // this worker's older readings may be from before the freeze
		return !c.toldByQuorum(max(c.doubted, l.began))
	}
	return !c.toldByQuorum(c.doubted) && c.inCluster()
}

// inCluster reports whether there is any other machine that could tell the time.
func (c *clock) inCluster() bool { return c.verdict != nil || !c.mayLeap() }

func (l *leader) doubtIsLogged() bool { return l.applier.state.Timeline().Anchor.Doubted }

// awaitsTimeAfter reports whether a leap from t could put off a deadline or a timer.
func (l *leader) awaitsTimeAfter(t int64) bool {
	s := l.applier.state
	return s.Timeline().Awaited > t || s.Due() != 0
}

// carryAnchorOn logs how far the monotonic clock has come since a doubted anchor, while the launcher does not vouch for the wall clock.
// The group is about to leave this machine, and the whole wait would otherwise put its deadlines off.
func (l *leader) carryAnchorOn() {
	s := l.applier.state
	a, uptime := s.Timeline().Anchor, l.node.uptime()
	if a.Boot != l.node.cfg.Boot.ID || uptime <= a.Uptime || l.transferred() || !l.stateReady() || len(l.applier.uncommitted) > 0 {
		return
	}
	a.Time, a.Uptime = a.Time+uptime-a.Uptime, uptime
	draft := s.Draft(a.Time, l.version)
	draft.Stamp, draft.Anchor = 0, a
	e := &execution{logIndex: l.log.Head().Last + 1, before: s.Index(), written: s.Written(), proposed: l.now()}
	batch := draft.Close(l.term)
	l.applier.uncommitted = append(l.applier.uncommitted, e)
	l.replica.Propose(batch.Encode())
}
