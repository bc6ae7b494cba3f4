package node

import (
	"slices"
	"time"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/ferrybook/mayfly/internal/loop"
	"github.com/ferrybook/mayfly/internal/proto/group"
	"github.com/ferrybook/mayfly/internal/proto/mail"
	"github.com/ferrybook/mayfly/store"
)

// Every wait for the store has two lengths: a time that suits a usual store, and a
// number of store calls. The longer counts. Each node measures its own shard, and
// names the result in all its mail, since elections and commits wait for a majority's.
// None of this bears on safety.

const (
	// A write is stalled when it has gone unconfirmed for this long, which is far
	// beyond the store's tail. It may wait for one call to end before its own begins.
	stallLimit = time.Second
	stallCalls = 3

	// remeasureEvery is how often a wait that has been stretched is looked at again,
	// so that it ends soon after the slowness does.
	remeasureEvery = 250 * time.Millisecond
)

// HandoverCalls is how many store calls in a row a leadership transfer may take: those
// that warm the new leader's cache, and then its election.
const HandoverCalls = warmCalls + electionCalls

// stretch returns the longer of a usual wait and of so many calls.
func stretch(usual time.Duration, calls int, latency time.Duration) time.Duration {
	return max(usual, time.Duration(calls)*latency)
}

// An elasticTimer runs a callback after a wait whose length may change meanwhile.
type elasticTimer struct {
	loop   *loop.Loop
	timer  *loop.Timer
	since  time.Duration
	length func() time.Duration
}

func newElasticTimer(l *loop.Loop, f func()) *elasticTimer {
	t := &elasticTimer{loop: l}
	t.timer = l.NewTimer(func() {
		if left := t.since + t.length() - l.Now(); left > 0 {
			t.timer.Reset(min(left, remeasureEvery))
			return
		}
		f()
	})
	return t
}

func (t *elasticTimer) reset(length func() time.Duration) {
	t.since, t.length = t.loop.Now(), length
	t.timer.Reset(min(length(), remeasureEvery))
}

// stalled reports whether the node's shard is hung or out of reach, as opposed to slow.
func (n *Node) stalled() bool { return n.logStalled() || n.cutOff() }

func (n *Node) logStalled() bool {
	return n.log != nil && n.log.Stalled() > stretch(stallLimit, stallCalls, n.latency.Typical())
}

// cutOff reports whether the node cannot reach its own shard, which its log does not
// show while there is nothing to write.
func (n *Node) cutOff() bool { return n.cfg.Unreachable(n.cfg.Group.Shard(n.cfg.Self)) }

// probeShard makes an empty write. It tests the claim, and measures the shard: several
// times over, if a slow shard seems to have recovered.
func (n *Node) probeShard() {
	n.access.TryWrite(store.Batch{}, func(err error) {
		if err == nil && n.latency.Falling() {
			n.probeShard()
		}
	})
}

// quorumLatency returns the latency of the fastest majority, among this node and the
// peers heard since a given time. If those are too few, it returns the slowest of them.
func (n *Node) quorumLatency(since time.Duration) time.Duration {
	latencies := make([]time.Duration, 0, group.MaxNodes)
	if !n.stalled() {
		latencies = append(latencies, n.latency.Typical())
	}
	for i := range n.peers {
		if p := &n.peers[i]; p.heard != 0 && p.heard >= since && !p.stalled {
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
	return n.quorumLatency(n.cfg.Loop.Now() - silence - store.Timeout)
}

// commitLimit returns how long the group's writes may take before they count as stalled.
func (l *leader) commitLimit() time.Duration {
	return stretch(stallLimit, stallCalls, l.StoreLatency())
}

// commitStalled reports whether entries have waited too long for a commit.
func (l *leader) commitStalled() bool {
	return l.resend.Active() && l.now()-l.moved >= l.commitLimit()
}

// inTheWay reports whether the leader lacks a majority that can store entries, while
// another node might have one. The followers that do hear it would vote for nobody
// else, so it must step down. If too many shards are out for anyone to commit, it
// stays, and can go on answering reads.
func (l *leader) inTheWay() bool {
	able, unknown := 0, 0
	for _, n := range l.cfg.Group.Nodes() {
		switch p := &l.peers[n]; {
		case n == l.cfg.Self && l.stalled():
		case n == l.cfg.Self:
			able++
		case l.beyondReach(n):
			unknown++
		case !p.stalled:
			able++
		}
	}
	quorum := l.cfg.Group.Quorum()
	return able < quorum && able+unknown >= quorum
}

// responds reports whether a message shows that its sender hears this node's appends
// or heartbeats in a term. Other mail shows only that the way back is open, or once was.
func responds(m *mail.Peer, term uint64) bool {
	kind := m.Raft.GetType()
	return m.Raft != nil && m.Raft.GetTerm() == term && (kind == raftpb.MsgAppResp || kind == raftpb.MsgHeartbeatResp || kind == raftpb.MsgVoteResp)
}
