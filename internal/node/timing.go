package node

import (
	"slices"
	"time"

	"github.com/ferrybook/mayfly/internal/health"
	"github.com/ferrybook/mayfly/internal/loop"
	"github.com/ferrybook/mayfly/internal/proto/group"
	"github.com/ferrybook/mayfly/store"
)

// Every wait for the store is a number of store calls. Each node knows how long its own
// shard takes, and says so in all its mail, since elections and commits wait for a
// majority's. None of this bears on safety.

// storeOwed returns for how long the node has been waiting for its shard. The gauge shows
// a shard that answers no write, and the log one that takes only the empty ones.
func (n *Node) storeOwed() time.Duration {
	owed := n.cfg.Shard.Owed(n.now())
	if n.log != nil {
		owed = max(owed, n.log.Stalled())
	}
	return owed
}

// storeDelay returns how long the node's shard takes, counting a call that is still under way.
func (n *Node) storeDelay() time.Duration { return n.delayOwing(n.storeOwed()) }

func (n *Node) delayOwing(owed time.Duration) time.Duration { return max(n.cfg.Shard.Typical(), owed) }

// stalled reports whether the node's shard is hung or out of reach, as opposed to slow.
func (n *Node) stalled() bool { return n.stalledOwing(n.storeOwed()) }

func (n *Node) stalledOwing(owed time.Duration) bool {
	return owed >= health.StallAfter(n.cfg.Shard.Typical())
}

// quorumLatency returns the latency of the fastest majority, among this node and the
// peers heard since a given time. If those are too few, it returns the slowest of them.
func (n *Node) quorumLatency(since time.Duration) time.Duration {
	latencies := make([]time.Duration, 0, group.MaxNodes)
	if !n.stalled() {
		latencies = append(latencies, n.storeDelay())
	}
	for i := range n.peers {
		if p := &n.peers[i]; p.heardSince(since) && !p.stalled {
			latencies = append(latencies, p.latency)
		}
	}
	if len(latencies) == 0 {
		return 0
	}
	slices.Sort(latencies)
	return latencies[min(n.cfg.Group.Quorum(), len(latencies))-1]
}

// StoreLatency returns how long a majority takes to store an entry. Only a leader
// hears enough of its peers to know; for others it is a guess.
func (n *Node) StoreLatency() time.Duration {
	return n.quorumLatency(n.now() - health.Silence - store.Timeout)
}

// An elasticTimer runs a callback after a wait whose length may change meanwhile. It looks
// again at intervals, so that a wait which was stretched ends soon after the slowness does.
type elasticTimer struct {
	loop   *loop.Loop
	timer  *loop.Timer
	since  time.Duration
	length func() time.Duration
}

func newElasticTimer(l *loop.Loop, f func()) *elasticTimer {
	t := &elasticTimer{loop: l}
	t.timer = l.NewTimer(func() {
		left := t.since + t.length() - l.Now()
		if left > 0 {
			t.timer.Reset(min(left, health.Doubt))
			return
		}
		f()
	})
	return t
}

func (t *elasticTimer) reset(length func() time.Duration) {
	t.since, t.length = t.loop.Now(), length
	t.timer.Reset(min(length(), health.Doubt))
}
