package node

import (
	"time"

	"github.com/ferrybook/mayfly/internal/health"
	"github.com/ferrybook/mayfly/internal/node/rsm"
	"github.com/ferrybook/mayfly/internal/proto/state"
)

// alarmRetry is how soon a leader looks again at timers that are due, and that it could not fire.
const alarmRetry = 10 * time.Millisecond

// watchTimers asks for an entry if the state has work that is due, and otherwise sees to it that the
// leader looks again when it will be. now is the group's time, less any leap that is not yet logged.
func (l *leader) watchTimers(now int64) {
	s := l.applier.state
	if s.Due() == 0 || l.holdsTimers() || l.awaitsTrace(now) {
		return
	}
	if now = max(now, s.At()); s.NeedsEntry(now) {
		l.logTick()
	} else if due := s.Due(); due != 0 && due <= now {
		l.alarm.Within(alarmRetry)
	} else if due != 0 && due-now < 2*health.Tick.Milliseconds() { // a tick will see to a later one
		l.alarm.Within(time.Duration(due-now) * time.Millisecond)
	}
}

// watchTimersAfter is told of an entry, which may have fired or set timers. The next must not wait for its commit, since
// a state machine takes a late timer for an outage. Only a backlog of them does, which would leave the log no room for writes.
func (l *leader) watchTimersAfter(stamp int64) {
	if due := l.applier.state.Due(); due != 0 && due-stamp < 2*health.Tick.Milliseconds() && l.log.Tail() < maxTail/2 {
		l.alarm.Within(max(time.Duration(due-stamp)*time.Millisecond, alarmRetry))
	}
}

// watchTimersOnceTold follows each tick, which asks the time. A leader that lacked it looks again when the answers have come.
func (l *leader) watchTimersOnceTold() {
	if l.applier.state.Due() == 0 {
		return
	}
	if _, known := l.node.clock.now(l.began); !known {
		l.alarm.Within(health.Doubt)
	}
}

// holdsTimers reports whether the group has stopped committing, or turns writes away. Clients can then do nothing, and a timer that fired
// on time would hide that from the state machine, which might take a lease from a holder who had no way to renew it.
// The next commit looks at the timers again.
func (l *leader) holdsTimers() bool {
	//guard:group-that-saves-room-fires-no-timer l.savesRoom() => false
	return l.savesRoom() || l.cannotCommit() || l.awaitsSilentShards()
}

// awaitsSilentShards reports whether calls cannot even be logged, since the shards do not tell the time.
func (l *leader) awaitsSilentShards() bool {
	waiting := l.node.clockWait.waiting
	return l.inClockWait > 0 && len(waiting) > 0 && waiting[0].stalled != 0 && l.isOverdue(l.now()-waiting[0].stalled)
}

func (l *leader) cannotCommit() bool {
	return l.lacksRoom() || l.isOverdue(l.commitOwed())
}

func (l *leader) isOverdue(owed time.Duration) bool {
	//guard:group-that-cannot-commit-fires-no-timer owed > health.Doubt => false
	return owed > health.Doubt && owed > health.Calls(3, l.node.cfg.Shard.Typical())+2*l.node.cfg.Crew.Delay()
}

// inherits reports whether the first timer that is due was so before this node came to lead. It is
// then left out of the leader's first entry, in case it has ended the last leader: see rsm/fatal.go.
func (l *leader) inherits(now int64) bool {
	s := l.applier.state
	return s.FirstDue() != 0 && s.FirstDue() <= now-(l.now()-l.began).Milliseconds()
}

// awaitsTrace reports whether timers wait for the commit of that entry, or of one that is fired by itself.
func (l *leader) awaitsTrace(now int64) bool {
	s, commit := l.applier.state, l.replica.Commit
	return l.inherits(now) && s.LogIndex() > l.termStart && commit <= l.termStart || commit < s.FiredSingly()
}

// fireTimers adds the timers that are due to an entry, after its clients' writes.
func (l *leader) fireTimers(draft *rsm.Draft, e *execution) {
	if !l.tickDue || l.holdsTimers() { // without a tick, the entry may yet be dropped
		return
	}
	if s := l.applier.state; l.awaitsTrace(draft.Stamp) || l.inherits(draft.Stamp) && s.LogIndex() == l.termStart {
		return
	}
	draft.Fire(l.executing.MayStep, func(o state.Outcome) {
		l.node.reached("a timer fires")
		l.work++
		l.noteOutcome(e, o)
		l.posted()
	})
}
