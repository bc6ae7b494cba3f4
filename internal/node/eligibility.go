package node

import (
	"cmp"
	"fmt"
	"time"

	"github.com/ferrybook/mayfly/internal/health"
	"github.com/ferrybook/mayfly/internal/proto/state"
)

const (
	// A node whose state machine could not replay the log waits before it stands again, for
	// twice as long each time. Meanwhile a node with another program may do better.
	firstBackoff = 2 * time.Second
	lastBackoff  = time.Minute

	panicLogEvery = time.Second
	// panicShows is for how long a command that panicked shows in the node's reports.
	panicShows = 30 * time.Second
)

// An eligibility decides whether this worker's program may lead the group. It may not if
// it lacks the group's state machine, or a version that the log needs, or if it has
// lately worked out other results than the log records.
//
// Such a node still votes and stores entries, which needs no machine. So a wrong
// program costs a group its service at worst, and never its data.
type eligibility struct {
	m       *member
	release state.Release
	missing error // why there is no release

	// The last replay that failed.
	failure  error
	failedAt uint64 // the entry's log index
	backoff  time.Duration
	retryAt  time.Duration

	accepted uint64        // see acceptedDivergence
	reported string        // the reason that was last given to setTrouble
	logAt    time.Duration // when a panic may next be logged
	calmAt   time.Duration // when the last command that panicked stops showing
}

func (e *eligibility) start(m *member) {
	e.m = m
	e.release, e.missing = m.cfg.Program.Find(m.cfg.Group.Machine)
	//guard:successor-takes-no-command-below-its-version skip
	e.release.Least = max(e.release.Least, m.cfg.Group.Version)
	e.report()
}

// mayLead reports whether the node should stand for election, or take over.
func (e *eligibility) mayLead() bool { return e.unfit() == nil && e.m.now() >= e.retryAt }

// unfit returns why the program cannot run the log as it is now, or nil.
func (e *eligibility) unfit() error {
	if e.missing != nil {
		return e.missing
	}
	lowest, highest := e.versions()
	if err := e.release.Supports(max(highest, e.release.Least)); err != nil {
		return err
	}
	return e.release.Supports(lowest)
}

// versions returns the range of versions that a leader would have to behave as: those
// of the entries after the snapshot, and the one at the end of the log.
func (e *eligibility) versions() (lowest, highest uint32) {
	log := e.m.log
	head, last := log.Head(), e.lastStamped()
	if last == 0 {
		//guard:snapshot-remembers-its-version e.m.cfg.Group.Version
		version := cmp.Or(head.Root.Version, e.m.cfg.Group.Version)
		return version, version
	}
	for logIndex := head.Root.LogIndex + 1; lowest == 0; logIndex++ {
		lowest = state.PeekBatch(log.Entry(logIndex).Data).Version
	}
	return lowest, state.PeekBatch(log.Entry(last).Data).Version
}

// lastStamped returns the log index of the last entry after the snapshot that does more
// than open a term, or 0 if there is none.
func (e *eligibility) lastStamped() uint64 {
	log := e.m.log
	for logIndex := log.Head().Last; logIndex > log.Head().Root.LogIndex; logIndex-- {
		if len(log.Entry(logIndex).Data) > 0 {
			return logIndex
		}
	}
	return 0
}

// fail takes the node out of the running, because its state is not the group's. It
// lets go of that after the turn: it may be in the middle of a step of Raft. A leader serves nothing
// more, but first gives its followers time to get its log. One of them may be able to lead, and
// could not be elected with a shorter one.
func (e *eligibility) fail(logIndex uint64, err error) {
	m := e.m
	m.reached("replay failed")
	e.failure, e.failedAt = err, logIndex
	e.backoff = min(max(2*e.backoff, firstBackoff), lastBackoff)
	e.retryAt = m.now() + e.backoff
	e.report()
	broken := m.applier
	var grace time.Duration
	if m.leader != nil {
		grace = health.Doubt + m.StoreLatency()
	}
	m.job.Loop.After(grace, func() {
		if m.applier != broken {
			return
		}
		if m.leader != nil {
			m.replica.Resign()
		}
		m.closeApplier()
	})
}

// report brings the node's trouble up to date. A failure is over once the node has
// got past its entry, by a replay that went well or by another leader's snapshot.
func (e *eligibility) report() {
	m := e.m
	replayed := m.applier != nil && m.applier.state.LogIndex() >= e.failedAt
	if e.failure != nil && (replayed || m.log.Head().Root.LogIndex >= e.failedAt) {
		e.failure, e.backoff, e.retryAt = nil, 0, 0
	}
	if m.now() >= e.calmAt {
		m.report.LastPanic = ""
	}
	reason := ""
	if err := e.unfit(); err != nil {
		reason = err.Error()
	} else if e.failure != nil {
		reason = fmt.Sprintf("%v; the log ends at position %d", e.failure, e.lastStamped())
	}
	if reason != e.reported {
		e.reported = reason
		m.setTrouble(reason)
	}
}

// acceptDivergence takes an operator's word that the log which ends at a log index may be given
// other results than it had.
func (e *eligibility) acceptDivergence(logIndex uint64) {
	//guard:waiver-is-for-one-log logIndex == 0 || logIndex > e.lastStamped() || e.lastStamped() == e.accepted
	if logIndex == 0 || logIndex != e.lastStamped() || logIndex == e.accepted {
		return
	}
	e.m.job.Logger.Warn("an operator accepts that answers may change", "position", logIndex)
	//guard:waiver-is-for-one-log logIndex => e.lastStamped()
	e.accepted, e.backoff, e.retryAt = logIndex, 0, 0
}

// acceptedDivergence returns the log index up to which replay need not match the log's digests.
// An operator's word lapses as soon as the group logs anything more, so neither it
// nor a late copy of it can excuse a later mistake.
func (e *eligibility) acceptedDivergence() uint64 {
	//guard:waiver-lapses false
	if e.accepted != e.lastStamped() {
		return 0
	}
	return e.accepted
}

// panicked is told of each call in which the machine panicked.
func (e *eligibility) panicked(p *state.Panic) {
	m := e.m
	m.reached("the machine panicked")
	m.report.Panics++
	if p.ID != "" {
		m.report.LastPanic, e.calmAt = p.Error(), m.now()+panicShows
	}
	if m.now() < e.logAt {
		return
	}
	e.logAt = m.now() + panicLogEvery
	m.job.Logger.Error("the state machine panicked", "scope", p.Scope, "id", p.ID, "index", p.Index, "cause", p.Cause, "stack", string(p.Stack))
	m.cfg.Changed()
}
