package node

import (
	"fmt"
	"time"

	"github.com/ferrybook/mayfly/internal/proto/state"
)

const (
	// A node whose machine could not replay the log waits before it stands again, for
	// twice as long each time. Meanwhile a node with another program may do better.
	firstBackoff = 2 * time.Second
	lastBackoff  = time.Minute

	panicLogEvery = time.Second
	// panicShows is for how long a command that panicked shows in the node's reports.
	panicShows = 30 * time.Second
)

// A machine decides whether this worker's program may lead the group. It may not if
// it lacks the group's state machine, or a version that the log needs, or if it has
// lately worked out other results than the log records.
//
// Such a node still votes and stores entries, which needs no machine. So a wrong
// program costs a group its service at worst, and never its data.
type machine struct {
	m       *member
	release state.Release
	missing error // why there is no release

	// The last replay that failed.
	failure  error
	failedAt uint64 // the entry's position
	backoff  time.Duration
	retryAt  time.Duration

	waived   uint64        // see waiver
	reported string        // the reason that was last given to setTrouble
	logAt    time.Duration // when a panic may next be logged
	calmAt   time.Duration // when the last command that panicked stops showing
}

func (k *machine) start(m *member) {
	k.m = m
	k.release, k.missing = m.cfg.Program.Find(m.cfg.Group.Machine)
	k.report()
}

// mayLead reports whether the node should stand for election, or take over.
func (k *machine) mayLead() bool { return k.unfit() == nil && k.m.now() >= k.retryAt }

// unfit returns why the program cannot run the log as it is now, or nil.
func (k *machine) unfit() error {
	if k.missing != nil {
		return k.missing
	}
	lowest, highest := k.versions()
	if err := k.release.Supports(highest); err != nil {
		return err
	}
	return k.release.Supports(lowest)
}

// versions returns the range of versions that a leader would have to behave as: those
// of the entries after the snapshot, and the one at the end of the log.
func (k *machine) versions() (lowest, highest uint32) {
	log := k.m.log
	head, last := log.Head(), k.lastStamped()
	if last == 0 {
		version := max(head.Root.Version, k.m.cfg.Group.Version)
		return version, version
	}
	for position := head.Root.Position + 1; lowest == 0; position++ {
		lowest = state.PeekBatch(log.Entry(position).Data).Version
	}
	return lowest, state.PeekBatch(log.Entry(last).Data).Version
}

// lastStamped returns the position of the last entry after the snapshot that does more
// than open a term, or 0 if there is none.
func (k *machine) lastStamped() uint64 {
	log := k.m.log
	for position := log.Head().Last; position > log.Head().Root.Position; position-- {
		if len(log.Entry(position).Data) > 0 {
			return position
		}
	}
	return 0
}

// fail takes the node out of the running, because its state is not the group's. It
// steps down at the end of the turn: it may be in the middle of a step of Raft.
func (k *machine) fail(position uint64, err error) {
	m := k.m
	m.reached("replay failed")
	k.failure, k.failedAt = err, position
	k.backoff = min(max(2*k.backoff, firstBackoff), lastBackoff)
	k.retryAt = m.now() + k.backoff
	k.report()
	broken := m.applier
	m.job.Loop.Defer(func() {
		if m.applier != broken {
			return
		}
		if m.reign != nil {
			m.replica.Resign()
		}
		m.closeApplier()
	})
}

// report brings the node's trouble up to date. A failure is over once the node has
// got past its entry, by a replay that went well or by another leader's snapshot.
func (k *machine) report() {
	m := k.m
	replayed := m.applier != nil && m.applier.state.Position() >= k.failedAt
	if k.failure != nil && (replayed || m.log.Head().Root.Position >= k.failedAt) {
		k.failure, k.backoff, k.retryAt = nil, 0, 0
	}
	if m.now() >= k.calmAt {
		m.report.LastPanic = ""
	}
	reason := ""
	if err := k.unfit(); err != nil {
		reason = err.Error()
	} else if k.failure != nil {
		reason = fmt.Sprintf("%v; the log ends at position %d", k.failure, k.lastStamped())
	}
	if reason != k.reported {
		k.reported = reason
		m.setTrouble(reason)
	}
}

// waive takes an operator's word that the log which ends at a position may be given
// other results than it had.
func (k *machine) waive(position uint64) {
	if position == 0 || position != k.lastStamped() || position == k.waived {
		return
	}
	k.m.job.Log.Warn("an operator accepts that answers may change", "position", position)
	k.waived, k.backoff, k.retryAt = position, 0, 0
}

// waiver returns the position up to which replay need not match the log's digests.
// An operator's word lapses as soon as the group logs anything more, so neither it
// nor a late copy of it can excuse a later mistake.
func (k *machine) waiver() uint64 {
	if k.waived != k.lastStamped() {
		return 0
	}
	return k.waived
}

// panicked is told of each call in which the machine panicked.
func (k *machine) panicked(p *state.Panic) {
	m := k.m
	m.reached("the machine panicked")
	m.report.Panics++
	if p.ID != "" {
		m.report.LastPanic, k.calmAt = p.Error(), m.now()+panicShows
	}
	if m.now() < k.logAt {
		return
	}
	k.logAt = m.now() + panicLogEvery
	m.job.Log.Error("the state machine panicked", "scope", p.Scope, "id", p.ID, "index", p.Index, "cause", p.Cause, "stack", string(p.Stack))
	m.cfg.Changed()
}
