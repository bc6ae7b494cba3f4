package node

import (
	"fmt"
	"time"

	"github.com/ferrybook/mayfly/internal/loop"
	"github.com/ferrybook/mayfly/internal/node/rsm"
	"github.com/ferrybook/mayfly/internal/proto/state"
)

const (
	// After a miss the commands behind it are run dry, so that their fetches
	// overlap: a new leader has a whole tail to apply, and nothing in its cache.
	lookAhead      = 2048
	lookAheadEvery = 5 * time.Millisecond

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

	// The machine may be slow, and its calls many. A leader that ran them all in one turn would
	// be taken for dead meanwhile, and so would each one after it. So each is a step of a chore.
	replaying loop.Chore
	uncovered time.Duration // see spent

	uncommitted []*execution    // applied and not known to be committed, oldest first
	few         [4]*execution   // room for those
	roots       []state.Root    // snapshots of such entries, oldest first
	replayed    []state.Outcome // of the entry that is being replayed, for the Trace
	broken      bool            // replay has failed, and the applier is about to be closed

	askedAt   time.Duration // to take over; it is closed if the node is not elected
	bytesRead uint64        // at opening; see NodeReport.BytesToAnswer
	answered  bool
	lookAt    time.Duration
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
		a.replaying = *m.job.Loop.NewChore(a.resume)
		a.state = rsm.Open(rsm.Config{
			Shelf: m.tables, Release: m.eligibility.release, Version: m.cfg.Group.Version, Retention: m.cfg.Retention,
			Wake: a.wake, Checkpointed: a.checkpointed, Panicked: m.eligibility.panicked, MayReplay: a.replaying.MayStep,
			Era: m.cfg.Group.Era, Backlogged: a.backlogged,
			Shared: &m.cfg.Shared.state,
		}, m.log.Head().Root)
		m.applier = a
	}
	m.applier.state.AcceptDivergence(m.eligibility.acceptedDivergence())
	m.applier.askedAt = m.now()
	return m.applier
}

func (m *member) closeApplier() {
	if m.applier != nil {
		m.applier.state.Close()
		m.applier = nil
	}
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
	slow := a.uncovered >= min(maxReplay, workerReplay*time.Duration(a.cfg.Group.Size())/time.Duration(nodes))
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

// replay applies the entries of earlier leaders, up to the first miss. A follower
// applies only those that are committed, since the rest may yet be overwritten.
func (a *applier) replay() {
	//guard:heir-applies-only-what-is-committed a.log.Head().Last
	end := a.replica.Commit
	//guard:heirs-replay-must-match-it-too insert if a.leader == nil { a.state.AcceptDivergence(end) }
	if a.leader != nil {
		end = a.leader.termStart
	}
	for !a.broken && a.state.LogIndex() < end && !a.replaying.Waiting() {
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
		a.prefetch(logIndex)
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

func (a *applier) prefetch(from uint64) {
	if a.now() < a.lookAt {
		return
	}
	a.lookAt = a.now() + lookAheadEvery
	for logIndex, seen := from, 0; logIndex <= a.log.Head().Last && seen < lookAhead; logIndex++ {
		batch := a.batch(logIndex)
		if logIndex == from {
			batch.Commands = batch.Commands[a.state.Next():]
		}
		for _, c := range batch.Commands {
			if !a.job.Loop.Spare() || !a.state.Anticipate(c) {
				return
			}
		}
		seen += len(batch.Commands) + 1
	}
}
