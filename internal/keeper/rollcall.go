package keeper

import (
	"time"

	"github.com/ferrybook/mayfly/internal/health"
	"github.com/ferrybook/mayfly/internal/proto/mail"
)

// A rollCall asks whether a slot has a worker, or whether one worker still lives. The zero
// value has not been asked.
//
// A report can arrive long after its worker has died, so an ordinary one settles nothing
// once there is a doubt. Each roll call is numbered by the keeper's clock, and workers repeat
// the latest number that they have had. That shows exactly when they were last alive.
type rollCall struct {
	open        bool
	first, last time.Duration // when it was asked
}

// callRoll asks a slot's workers to report, or asks again if it is time to.
func (k *Keeper) callRoll(s *slot, r *rollCall) {
	now := k.loop.Now()
	switch {
	case !r.open, r.first < k.membership.since: // an answer may have been lost in a spell of deafness
		r.open, r.first = true, now
	case now < r.last+2*health.Retry:
		return
	}
	r.last = now
	k.out.Send(s.Address(), &mail.RollCall{Number: k.rollOrigin + uint64(now)})
}

// answers reports whether a report was written after a roll call was first asked.
func (k *Keeper) answers(report *mail.Report, r rollCall) bool {
	asked := time.Duration(report.RollCall - k.rollOrigin)
	return r.open && r.first <= asked && asked <= k.loop.Now()
}
