package node

import (
	"slices"
	"time"

	"github.com/ferrybook/mayfly/internal/node/wal"
	"github.com/ferrybook/mayfly/internal/proto/group"
)

// Raft elects whoever has the log, but a leader also needs its own shard, and a way to
// its followers. This file finds the leaders that another node would do better than.
// None of it bears on safety.

// replayWait is how long a replay may take before the leader asks whether its shard is why.
const replayWait = 500 * time.Millisecond

// shardFailing reports whether the leader's own shard has stopped taking its writes.
//
// Followers can commit without it, but the leader could take no snapshot, and would in
// the end refuse every write. Nor can it read the tables that they have not yet copied.
// Once its state is full it logs nothing, so its log no longer shows the stall.
func (l *leader) shardFailing() bool {
	limit := l.commitLimit()
	return l.cutOff() || l.log.Stalled() > limit || l.applier.state.Full() && l.shard.silence() > limit
}

func (l *leader) replaying() bool { return l.applier.state.LogIndex() < l.termStart }

// checkReplay runs at intervals until the leader has replayed the log. That is one store
// call after another, so a follower on a much faster shard would finish first.
func (l *leader) checkReplay() {
	if !l.replaying() {
		return
	}
	l.job.Loop.After(remeasureEvery, l.checkReplay)
	h := handover{leader: l}
	faster := slices.DeleteFunc(h.candidates(), func(n group.Node) bool { return !slower(l.latency.Typical(), l.peers[n].latency) })
	if l.handover == nil && len(faster) > 0 {
		l.compareShard(faster[0])
	}
}

// compareShard makes the same read of the leader's shard and of a follower's, and hands
// over if its own is much slower. Its writes alone would not show that: they are slow too
// if its worker is merely busy, as any transferee would be in its turn.
func (l *leader) compareShard(follower group.Node) {
	began := l.now()
	var theirs time.Duration // 0 until it has answered
	wal.PeekHardState(l.job, l.cfg.Self, func(_ wal.View, err error) {
		if err == nil && theirs > 0 && slower(l.now()-began, theirs) && l.replaying() && l.handover == nil {
			l.reached("leader replays on a slow shard")
			l.handOver()
		}
	})
	wal.PeekHardState(l.job, follower, func(_ wal.View, err error) {
		if err == nil {
			theirs = l.now() - began
		}
	})
}

// poorlyPlaced reports whether work is waiting for a reason that another leader might
// not have: a slow shard, or followers that this one does not reach.
func (l *leader) poorlyPlaced() bool {
	busy := l.replaying() || len(l.requests) > 0
	if busy && l.latency.Typical() > slowShard {
		return true
	}
	stuck := l.resend.Active() && l.now()-l.moved >= resendAfter
	return stuck && slices.ContainsFunc(l.cfg.Group.Nodes(), l.beyondReach)
}

// beyondReach reports whether a follower is of no use to this leader, though it might be
// to another. Either it does not hear this one, or it has failed to copy its snapshot
// since the last commit, perhaps because only this worker reaches that shard.
func (l *leader) beyondReach(n group.Node) bool {
	p := &l.peers[n]
	return n != l.cfg.Self && (l.now()-p.responded > silence || p.lacked > l.moved && !p.stalled)
}

// slower reports whether one latency exceeds another by enough to matter in a leader.
func slower(latency, than time.Duration) bool { return latency > max(slowShard, 3*than) }
