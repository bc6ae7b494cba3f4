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
	grace       time.Duration // until when it may yet be answered, however long ago that was
}

// callRoll asks a slot's workers to report, or asks again if it is time to.
func (k *Keeper) callRoll(s *slot, r *rollCall) {
	now := k.loop.Now()
	switch {
	case !r.open, r.first < k.membership.since: // an answer may have been lost in a spell of deafness
		r.open, r.first = true, now
	case now < r.last+max(2*health.Retry, k.allowance()):
		return
	case now > r.last+4*health.Retry:
		// The allowance has put this off. If that has just run out, so has the time for an answer, and
		// all whose roll call was lost in the congestion would be given up as soon as it is over.
		r.grace = max(r.grace, now+health.Doubt)
	}
	r.last = now
	k.out.Send(s.Address(), &mail.RollCall{Number: k.rollNumber()})
}

// rollNumber returns the number of a roll call that is asked now.
func (k *Keeper) rollNumber() uint64 { return k.rollOrigin + uint64(k.loop.Now()) }

// answers reports whether a report was written after a roll call was first asked.
func (k *Keeper) answers(report *mail.Report, r rollCall) bool {
	asked := time.Duration(report.RollCall - k.rollOrigin)
	return r.open && r.first <= asked && asked <= k.loop.Now()
}

// sinceRollCall returns how long ago a roll call was asked, if it was this keeper's.
func (k *Keeper) sinceRollCall(number uint64) (since time.Duration, ok bool) {
	asked := time.Duration(number - k.rollOrigin)
	return k.loop.Now() - asked, 0 <= asked && asked <= k.loop.Now()
}

// allowance returns what to add to every wait for a worker. To replace one that is merely as
// slow as the rest, or as the keeper's own mail, would make them all slower.
func (k *Keeper) allowance() time.Duration {
	m, now := &k.membership, k.loop.Now()
	overdue := now - m.keepers[k.opt.Name] - 2*aliveEvery // one of its letters may be lost, but the next is late
	late := max(k.congestion.Allowance(now), health.Threshold(max(m.delay, overdue)))
	return max(late-health.Retry, 0) // the usual waits have that much to spare
}
