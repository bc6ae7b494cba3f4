package node

import (
	"math"
	"slices"
	"time"

	"github.com/ferrybook/mayfly/internal/health"
	"github.com/ferrybook/mayfly/internal/loop"
	"github.com/ferrybook/mayfly/internal/proto/group"
	"github.com/ferrybook/mayfly/internal/proto/mail"
)

// A watchdog has a leader resign when it leaves its callers waiting, whatever the cause.
//
// Raft elects whoever has the log. But a leader also needs its shard, a way to a majority
// that can store, their clocks, and tables that they can copy, and the followers that do hear
// it will vote for nobody else. So the leader is measured like anything else that is called,
// by how long it has owed an answer. One that is merely busy answers somebody, and stays.
//
// None of this bears on safety.
type watchdog struct {
	leader *leader
	timer  loop.Timer // runs while anything is owed

	// Reads can go on while no write does, so they have separate accounts.
	reads, writes account
	overdue       bool          // at the last check
	slowUntil     time.Duration // see fetched
	sparedUntil   time.Duration // see followerDied

	// Writes that only a snapshot can make room for are turned away, and so are in neither account.
	shutOut health.Debt
	moved   time.Duration // when the writes last made progress
}

// An account is the calls of one kind that wait.
type account struct {
	health.Debt
	waiting int
}

// progress restarts the debt.
func (a *account) progress(now time.Duration) {
	a.Pay()
	if a.waiting > 0 {
		a.Ask(now)
	}
}

func (w *watchdog) start(l *leader) {
	w.leader = l
	w.timer = *l.job.Loop.NewTimer(w.check)
}

func (w *watchdog) account(r *mail.Request) *account {
	if r.Verb == mail.Write {
		return &w.writes
	}
	return &w.reads
}

// asked notes a call that has to wait.
func (w *watchdog) asked(r *mail.Request) {
	a := w.account(r)
	a.waiting++
	a.Ask(w.leader.now())
	w.timer.Within(health.Doubt)
}

// answered notes that such a call has had its answer, or a refusal.
func (w *watchdog) answered(r *mail.Request) {
	a := w.account(r)
	a.waiting--
	a.progress(w.leader.now())
	if a == &w.writes {
		w.moved = w.leader.now()
	}
	w.rest()
}

// turnedAway notes that a write has been refused, because the log is too long.
func (w *watchdog) turnedAway() {
	w.shutOut.Ask(w.leader.now())
	w.timer.Within(health.Doubt)
}

// followerDied gives that one's successor the time to come, once for as long as no write moves. If it was needed for
// a majority, a resignation would only add an election, which no other node could win against this one's longer log.
func (w *watchdog) followerDied() {
	if w.sparedUntil-health.Silence <= w.moved {
		w.sparedUntil = w.leader.now() + health.Silence
	}
}

// trimmed notes that the log has a new snapshot.
func (w *watchdog) trimmed() {
	w.shutOut.Pay()
	w.rest()
}

// rest stops the checks if nothing is owed.
func (w *watchdog) rest() {
	if w.reads.waiting+w.writes.waiting == 0 && !w.shutOut.Owing() {
		w.overdue = false
		w.timer.Stop()
	}
}

// fetched notes that the leader has read or written some of its state. A replay or a call may
// need that many times over, and a successor would have to begin again. So it counts as
// progress, unless the log is what waits or the successor's shard would be much faster.
func (w *watchdog) fetched() {
	l := w.leader
	if l.onSlowShard() {
		// The latencies are those of a few calls, and one lucky moment would wipe out the whole debt.
		// One unlucky moment does no harm: a resignation takes longer than this.
		w.slowUntil = l.now() + health.Stall
	}
	if l.commitOwed() < health.Doubt && !l.awaitingClock && l.now() >= w.slowUntil {
		w.reads.progress(l.now())
		w.writes.progress(l.now())
		w.moved = l.now()
	}
}

// owed returns for how long calls of some kind have waited, and none been answered.
func (w *watchdog) owed() time.Duration { return max(w.answerOwed(), w.snapshotOwed()) }

func (w *watchdog) answerOwed() time.Duration {
	now := w.leader.now()
	return max(w.reads.Owed(now), w.writes.Owed(now))
}

// snapshotOwed returns for how long writes have needed a snapshot that has come no nearer.
// While one is being written, no fetch and no answer brings it nearer.
func (w *watchdog) snapshotOwed() time.Duration {
	s, now := w.leader.applier.state, w.leader.now()
	moved, writing := s.Writing()
	switch {
	case !writing:
		moved = w.moved
	//guard:fetch-does-not-excuse-a-stuck-snapshot false
	case w.writes.waiting > 0 && s.Full():
		return now - moved
	}
	return min(w.shutOut.Owed(now), now-moved)
}

// snapshotPatience returns how many times the limit a snapshot is given. It is more
// after a resignation, since every shard may be as bad, and each election holds up the reads.
func (w *watchdog) snapshotPatience() time.Duration {
	l := w.leader
	if m := l.member; m.resignations > 0 && l.began-m.resignedAt < health.Absence {
		return 2
	}
	return 1
}

// check acts on the second overdue check in a row. A majority that has only just come back
// is thus given time to answer.
func (w *watchdog) check() {
	l, was := w.leader, w.overdue
	if l.applier.replaying.Waiting() || l.executing.Waiting() || l.readIndex.evaluating.Waiting() || l.readIndex.paging.Waiting() {
		w.fetched() // its worker is busy with other nodes, and an election would only add to the work
	}
	if l.inClockWait > 0 && l.node.clockWait.awaitsStragglers() {
		w.fetched() // a successor would wait for the same clocks, from the start
	}
	limit := w.limit()
	if w.owed() >= health.Retry {
		limit = max(limit, health.Doubt+l.node.cfg.Crew.Allowance()) // no leader does better than the mail
	}
	w.overdue = w.answerOwed() >= limit || w.snapshotOwed()/w.snapshotPatience() >= limit
	if was && w.overdue && l.now() >= w.sparedUntil && l.node.cfg.Group.Size() > 1 { // a lone node would only begin its replay again
		l.node.reached("resigned for want of progress")
		l.resign()
		return
	}
	if w.timer.Reset(health.Doubt); !w.overdue && l.missesFollower() {
		w.timer.Reset(health.Retry) // the limit may be about to fall
	}
}

// limit returns how long the best leader that the group could have might owe an answer. If
// it is the store that holds a majority up, their delays grow as fast as the debt does. So
// the leader stays, and can go on answering reads.
func (w *watchdog) limit() time.Duration {
	const calls = health.LoadCalls + health.ElectionCalls // what a new leader would need
	l := w.leader
	call, trip := l.bestQuorumDelay(), l.node.cfg.Crew.Delay()
	wait := health.Calls(calls, call)
	if l.awaitsCopies() {
		wait = max(wait, copyCalls*l.node.cfg.Shard.Typical())
	} else if commit := max(calls*health.Call, health.Threshold(call)) + trip; l.commitOwed() >= commit && l.missesFollower() {
		return commit // the log is what waits, and a leader that reached every node would have needed only one call
	}
	return wait + health.Threshold(trip)
}

// missesFollower reports whether some node has a worker, as far as the leader knows, and does not answer.
func (l *leader) missesFollower() bool {
	n := l.node
	return slices.ContainsFunc(n.cfg.Group.Nodes(), func(id group.Node) bool {
		return id != n.cfg.Self && !n.peers[id].gone && l.now()-max(n.peers[id].news, l.began) > health.Silence
	})
}

// copyCalls is how many store calls in a row a new worker may need to load its record, list its tables and copy
// a small snapshot. Beyond that, it may be this leader's tables that it cannot get.
const copyCalls = 30

// awaitsCopies reports whether there is no majority until some follower has copied a snapshot. Any other leader would wait for that too.
func (l *leader) awaitsCopies() bool {
	n, ready, copying := l.node, 0, 0
	for _, id := range n.cfg.Group.Nodes() {
		switch p := &n.peers[id]; {
		case id == n.cfg.Self || l.now()-p.news > health.Silence:
			ready++
		case p.gone || p.stalled:
		case l.replica.NeedsSnapshot(id):
			copying++
		default:
			ready++
		}
	}
	return copying > 0 && ready < n.cfg.Group.Quorum()
}

// unusable stands for the delay of a node that has no worker.
const unusable = time.Duration(math.MaxInt64 / 100)

// bestQuorumDelay returns the least delay at which a majority might store an entry. A node
// of which there is no news may be well, and only out of this leader's reach.
func (l *leader) bestQuorumDelay() time.Duration {
	n := l.node
	delays := make([]time.Duration, 0, group.MaxNodes)
	for _, id := range n.cfg.Group.Nodes() {
		switch p := &n.peers[id]; {
		case id == n.cfg.Self:
			delays = append(delays, n.storeDelay())
		case l.now()-p.news > health.Silence:
			delays = append(delays, 0)
		case p.gone:
			delays = append(delays, unusable)
		default:
			delays = append(delays, p.latency)
		}
	}
	slices.Sort(delays)
	return delays[n.cfg.Group.Quorum()-1]
}

// slowShard is the least latency of a shard that counts against a leader.
const slowShard = 50 * time.Millisecond

// onSlowShard reports whether the leader's shard is slower than a majority's. A leader
// fetches its state from its own shard, one call after another.
func (l *leader) onSlowShard() bool {
	return health.Slower(l.node.cfg.Shard.Average(), l.node.StoreLatency(), slowShard)
}

// struggling reports whether another node might do better. A wrong guess costs only a cold cache.
func (l *leader) struggling() bool {
	return health.Slower(l.watchdog.owed(), l.node.StoreLatency(), health.Call) || l.node.cfg.Shard.Average() > health.Retry || l.onSlowShard()
}

// shortHanded reports whether one of the group's nodes is of little use just now. A commit then
// waits for three of four writes and not of five, and each has less chance to be outrun.
func (l *leader) shortHanded() bool {
	n := l.node
	quorum := n.StoreLatency()
	slow := func(p peer) bool { return p.gone || health.Slower(p.latency, quorum, slowShard) }
	return health.Slower(n.storeDelay(), quorum, slowShard) || slices.ContainsFunc(n.peers[:], slow)
}
