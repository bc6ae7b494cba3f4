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
func (r *reign) shardFailing() bool {
	limit := r.commitLimit()
	return r.cutOff() || r.log.Stalled() > limit || r.applier.state.Full() && r.shard.silence() > limit
}

func (r *reign) replaying() bool { return r.applier.state.Position() < r.opened }

// checkReplay runs at intervals until the leader has replayed the log. That is one store
// call after another, so a follower on a much faster shard would finish first.
func (r *reign) checkReplay() {
	if !r.replaying() {
		return
	}
	r.job.Loop.After(remeasureEvery, r.checkReplay)
	h := handover{r: r}
	faster := slices.DeleteFunc(h.candidates(), func(n group.Node) bool { return !slower(r.latency.Typical(), r.peers[n].latency) })
	if r.handover == nil && len(faster) > 0 {
		r.compareShard(faster[0])
	}
}

// compareShard makes the same read of the leader's shard and of a follower's, and hands
// over if its own is much slower. Its writes alone would not show that: they are slow too
// if its worker is merely busy, as any heir would be in its turn.
func (r *reign) compareShard(follower group.Node) {
	began := r.now()
	var theirs time.Duration // 0 until it has answered
	wal.PeekStanding(r.job, r.cfg.Self, func(_ wal.View, err error) {
		if err == nil && theirs > 0 && slower(r.now()-began, theirs) && r.replaying() && r.handover == nil {
			r.reached("leader replays on a slow shard")
			r.handOver()
		}
	})
	wal.PeekStanding(r.job, follower, func(_ wal.View, err error) {
		if err == nil {
			theirs = r.now() - began
		}
	})
}

// poorlyPlaced reports whether work is waiting for a reason that another leader might
// not have: a slow shard, or followers that this one does not reach.
func (r *reign) poorlyPlaced() bool {
	busy := r.replaying() || len(r.requests) > 0
	if busy && r.latency.Typical() > slowShard {
		return true
	}
	stuck := r.resend.Active() && r.now()-r.moved >= resendAfter
	return stuck && slices.ContainsFunc(r.cfg.Group.Nodes(), r.beyondReach)
}

// beyondReach reports whether a follower is of no use to this leader, though it might be
// to another. Either it does not hear this one, or it has failed to copy its snapshot
// since the last commit, perhaps because only this worker reaches that shard.
func (r *reign) beyondReach(n group.Node) bool {
	p := &r.peers[n]
	return n != r.cfg.Self && (r.now()-p.responded > silence || p.lacked > r.moved && !p.stalled)
}

// slower reports whether one latency exceeds another by enough to matter in a leader.
func slower(latency, than time.Duration) bool { return latency > max(slowShard, 3*than) }
