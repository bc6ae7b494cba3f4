package node

import (
	"fmt"
	"time"

	"github.com/ferrybook/mayfly/internal/loop"
	"github.com/ferrybook/mayfly/internal/node/record"
	"github.com/ferrybook/mayfly/internal/node/replica"
	"github.com/ferrybook/mayfly/internal/node/rsm"
	"github.com/ferrybook/mayfly/internal/proto/state"
)

const (
	// maxReplay is the time that commands may take to run before a snapshot is due, since a
	// new leader must run them again before it answers anything.
	maxReplay = 500 * time.Millisecond
	// The nodes of one worker recover together, so they share these too: the time to replay the
	// groups that it leads, the bytes that those replays fetch, and the bytes of all their logs.
	workerReplay = 2 * time.Second
	workerFetch  = 96 << 20
	WorkerTail   = 48 << 20
	// workerReload bounds those logs on a thin link, by the time that a new worker needs to read them.
	workerReload = 1500 * time.Millisecond

	longestSpan = loop.CommonRank // see tailSpan
)

// An applier keeps a state in step with the log.
//
// Raft applies an entry once it is committed (thesis 3.5). A leader here applies
// it first, so that the entry can carry a digest of the results, and holds the
// results back instead: no answer and no snapshot leaves before its entry is
// committed. A leader never overwrites its own log, so its state is right for as
// long as it leads. When it stops leading, the state is thrown away.
type applier struct {
	*member
	state *rsm.State

	// The machine may be slow, and its commands many. A worker that ran them all in one turn would
	// hold up its other groups, and be taken for dead. So each is a step of background work.
	replaying loop.Background
	lookahead lookahead
	uncovered time.Duration // see spent

	uncommitted []*execution    // applied and not known to be committed, oldest first
	few         [4]*execution   // room for those
	roots       []state.Root    // snapshots of such entries, oldest first
	replayed    []state.Outcome // of the entry that is being replayed, for the Trace
	broken      bool            // replay has failed, and the applier is about to be closed

	askedAt   time.Duration // to take over; it is closed if the node is not elected
	standing  bool          // it was opened for a campaign, and nothing else
	bytesRead uint64        // at opening; see NodeReport.BytesToAnswer
	answered  bool
	waking    bool
	warmed    func() // see warm
}

// An execution is an entry that has been applied, and what waits for its commit.
type execution struct {
	logIndex uint64
	before   uint64      // the index of the last command before it, if this leader proposed it
	written  rsm.Written // and likewise the last write
	commands []state.Command
	outcomes []state.Outcome // one for each command, if there is a Trace
	writes   []heldWrite     // those commands and the failed ones, if this leader proposed the entry
	bytes    int             // of the commands among them
	reads    uint64          // how many had arrived before it did
	proposed time.Duration   // and when that was

	fewWrites   [1]heldWrite
	fewCommands [1]state.Command
}

// openApplier must be called only on a node whose program has the group's machine.
func (m *member) openApplier() *applier {
	if m.applier == nil {
		m.copier.stop()
		a := &applier{member: m, bytesRead: m.meter.BytesRead}
		a.replaying = *m.job.Loop.NewBackground(a.resume)
		a.replaying.Rank = m.tailSpan()
		a.lookahead.start(a)
		a.state = rsm.Open(rsm.Config{
			Shelf: m.tables, Release: m.eligibility.release, Version: m.cfg.Group.Version, Retention: m.cfg.Retention,
			Wake: a.wake, Checkpointed: a.checkpointed, Panicked: m.eligibility.panicked, MayReplay: a.replaying.MayStep,
			Era: m.cfg.Group.Era, Backlogged: a.backlogged, MayWarm: a.mayWarm,
			Shared: &m.cfg.Shared.state,
		}, m.log.Head().Root)
		m.applier = a
	}
	m.applier.state.AcceptDivergence(m.eligibility.acceptedDivergence())
	m.applier.askedAt, m.applier.standing = m.now(), false
	return m.applier
}

// prepareToLead has a node that will probably be elected fetch its state and replay its log meanwhile.
func (m *member) prepareToLead() {
	standing := m.applier == nil || m.applier.standing
	a := m.openApplier()
	a.standing = standing
	a.wake()
}

// standAgain is asked when the node has stepped down, and reports whether its state stays, as one that was opened for a campaign.
// A rejoin ends the term of every group on a shard, and as a rule the same nodes are elected. All their replays would come at once.
func (a *applier) standAgain() bool {
	committed := a.state.LogIndex() <= a.replica.Commit && len(a.uncommitted)+len(a.roots) == 0 && a.state.Next() == 0
	if !committed || a.state.Busy() || a.broken || a.election.standsLast || a.retiring || a.replica.Leader != 0 {
		return false
	}
	a.reached("a leader that steps down keeps its state")
	a.askedAt, a.standing, a.answered, a.bytesRead = a.now(), true, false, a.meter.BytesRead
	return true
}

// tailSpan returns for how long the log after the snapshot has been growing, up to a limit.
//
// A worker's replays go in that order. Each takes time in proportion to its commands, and holds up calls at the
// rate at which those came. So the fewest calls wait if the one whose commands came in the shortest time goes first.
func (m *member) tailSpan() time.Duration {
	for head, i := m.log.Head(), uint64(1); head.Root.LogIndex+i <= head.Last; i++ {
		if stamp := state.PeekBatch(m.log.Entry(head.Root.LogIndex + i).Data).Stamp; stamp != 0 {
			return time.Duration(min(max(m.job.Loop.Wall()-stamp, 0), longestSpan.Milliseconds())) * time.Millisecond
		}
	}
	return 0
}

func (m *member) closeApplier() {
	if m.applier != nil {
		m.applier.state.Close()
		m.applier = nil
	}
}

// mayWarm reports whether the cache may be filled. After a death a crowded worker has dozens of groups to
// replay, which need all of its link and its core. A transferee warms at once, since its leader waits for that.
func (a *applier) mayWarm() bool {
	return a.warmed != nil || !a.crowded() || a.now() >= a.cfg.Shared.replayingUntil
}

// wake goes on, at the end of the turn, with whatever waited for the state.
func (a *applier) wake() {
	if a.waking {
		return
	}
	a.waking = true
	a.job.Loop.Defer(func() {
		a.waking = false
		a.resume()
	})
}

func (a *applier) resume() {
	if a.applier != a {
		return
	}
	if a.leader != nil {
		a.leader.watchdog.fetched()
		a.leader.retryFetched()
	}
	a.advance()
}

// spent notes that the machine has been running commands since a reading of the stopwatch,
// and asks for a snapshot once a recovery would take too long. That moves only the time of
// a snapshot, on which no outcome depends.
func (a *applier) spent(since time.Duration) {
	nodes := a.cfg.Siblings()
	a.uncovered += a.job.Loop.Worked() - since
	// A shard's restart ends every term, and as a rule the same leaders replay. That may be far more than an even share.
	even := workerReplay * time.Duration(a.cfg.Group.Size()) / time.Duration(nodes)
	slow := a.uncovered >= min(maxReplay, even, workerReplay/time.Duration(max(a.cfg.Shared.leading, 1)))
	long := a.log.Tail() >= min(WorkerTail, a.job.Scheduler.Carries(workerReload))/nodes && !a.state.Busy() && len(a.roots) == 0
	heavy := a.state.ReplayBytes() >= workerFetch/nodes*a.cfg.Group.Size()
	if slow || long || heavy {
		a.uncovered = 0
		a.state.Cover(a.state.LogIndex())
	}
}

func (a *applier) checkpointed(root state.Root) {
	a.roots = append(a.roots, root)
	a.wake()
}

// advance applies what it can, and lets go of what is committed.
func (a *applier) advance() {
	a.replay()
	if a.broken {
		return
	}
	a.releaseCommitted()
	if a.leader != nil {
		a.leader.progress()
	}
	caughtUp := a.state.LogIndex() >= a.replica.Commit || a.state.Full()
	if a.warmed != nil && a.state.Warm() && caughtUp {
		a.warmed()
	}
}

// replayEnd returns the log index of the last entry to replay. A follower
// applies only those that are committed, since the rest may yet be overwritten.
func (a *applier) replayEnd() uint64 {
	//guard:heir-applies-only-what-is-committed a.log.Head().Last
	end := a.replica.Commit
	//guard:heirs-replay-must-match-it-too insert if a.leader == nil { a.state.AcceptDivergence(end) }
	if a.leader != nil {
		end = a.leader.termStart
	}
	return end
}

// replay applies the entries of earlier leaders, up to the first miss.
func (a *applier) replay() {
	for end := a.replayEnd(); !a.broken && a.state.LogIndex() < end && !a.replaying.Waiting(); {
		if a.state.Full() && !a.overfills() {
			return
		}
		if !a.replayNext() {
			return
		}
	}
}

// overfills is asked when the state is full. A leader then begins a flush, and reports whether its replay goes on beside that.
// It does for all that a follower may hold, since each wait would be more store calls in a row while the group is down.
func (a *applier) overfills() bool {
	if a.leader == nil {
		return false
	}
	a.state.Flush()
	return a.state.Unflushed() < maxReplayWeight
}

func (a *applier) replayNext() (done bool) {
	if a.replica.Role != replica.Follower {
		a.cfg.Shared.replayingUntil = a.now() + 2*record.Patience // if it misses, it will be back by then
	}
	logIndex := a.state.LogIndex() + 1
	batch := a.batch(logIndex)
	began := a.job.Loop.Worked()
	done, err := a.state.Replay(a.log.Term(logIndex), batch, a.noteReplayed)
	a.spent(began)
	switch {
	case err != nil:
		a.broken = true
		a.eligibility.fail(logIndex, err)
	case a.replaying.Waiting():
		a.reached("replay waits for another turn")
	case !done:
		a.reached("apply missed")
		a.lookahead.missed()
	case a.cfg.Trace != nil:
		a.uncommitted = append(a.uncommitted, &execution{logIndex: logIndex, commands: batch.Commands, outcomes: a.replayed})
		a.replayed = nil
	}
	return done
}

func (a *applier) noteReplayed(o state.Outcome) {
	if a.cfg.Trace != nil {
		a.replayed = append(a.replayed, o)
	}
}

// releaseCommitted acknowledges the writes whose entries are committed, and points
// the record at the snapshots of such entries. It does not wait for the node's own
// copy of an entry: a majority has it.
func (a *applier) releaseCommitted() {
	commit := a.replica.Commit
	//guard:write-is-answered-only-once-it-is-committed a.uncommitted[0].logIndex <= commit => a.uncommitted[0].logIndex <= commit+1
	for len(a.uncommitted) > 0 && a.uncommitted[0].logIndex <= commit {
		e := a.uncommitted[0]
		a.uncommitted[0], a.uncommitted = nil, a.uncommitted[1:]
		a.trace(e)
		if a.leader != nil {
			a.leader.acknowledge(e)
		}
		a.cfg.Shared.recycle(e)
	}
	//guard:snapshot-holds-only-what-is-committed a.roots[0].LogIndex <= commit => true
	for len(a.roots) > 0 && a.roots[0].LogIndex <= commit {
		//guard:each-snapshot-waits-for-its-own-commit insert a.roots = a.roots[len(a.roots)-1:]
		root := a.roots[0]
		//guard:root-names-its-last-entry skip
		root.Sum = a.log.Sum(root.LogIndex)
		a.log.SetRoot(root)
		a.roots = a.roots[1:]
		if a.leader != nil {
			a.leader.watchdog.trimmed()
		}
	}
}

// committedIndex returns the index of the last command that is committed. Only a leader
// that has replayed may ask.
func (a *applier) committedIndex() uint64 {
	if len(a.uncommitted) > 0 {
		return a.uncommitted[0].before
	}
	return a.state.Index()
}

func (a *applier) trace(e *execution) {
	trace := a.cfg.Trace
	if trace == nil {
		return
	}
	entry := a.log.Entry(e.logIndex)
	trace.Committed(a.who(), e.logIndex, entry.Term, entry.Data)
	for i, o := range e.outcomes {
		trace.Decided(a.who(), e.logIndex, i, e.commands[i], o)
	}
}

func (a *applier) batch(logIndex uint64) state.Batch {
	batch, err := state.DecodeBatch(a.log.Entry(logIndex).Data)
	if err != nil {
		panic(fmt.Sprintf("entry %d passed its checksum and does not decode", logIndex))
	}
	return batch
}
