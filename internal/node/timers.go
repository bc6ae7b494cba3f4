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
	if s.Due() == 0 {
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

// fireTimers adds the timers that are due to an entry, after its clients' writes.
func (l *leader) fireTimers(draft *rsm.Draft, e *execution) {
	if !l.tickDue {
		return // the entry may yet be dropped
	}
	draft.Fire(l.executing.MayStep, func(o state.Outcome) {
		l.node.reached("a timer fires")
		l.work++
		l.noteOutcome(e, o)
	})
}
