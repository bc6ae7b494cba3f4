package shard

import (
	"time"

	"github.com/ferrybook/mayfly/internal/rollback"
	"github.com/ferrybook/mayfly/store"
	"github.com/ferrybook/mayfly/store/wire"
)

// This file holds each answer until other machines have been asked, after its call came, whether they have seen the
// shard come further. A lease alone would not do. It is measured by the machine's own clocks, which go back with
// it if it is resumed from a snapshot of its memory.

// Witnesses say which answers may leave, and how soon they need another turn. They must not block.
type Witnesses func(rollback.Demand) (rollback.Grant, time.Duration)

// SetWitnesses names them, before the first Renew. The shard's loop calls them in every turn.
func (l *Lease) SetWitnesses(w Witnesses) { l.witnesses.Store(&w) }

// A ticket is a call's number, and that of the last critical call which it waits for.
type ticket struct{ call, critical uint64 }

// A callersClock compares the clock of one connection's caller with the shard's.
//
// A caller that has been paused, cut off or started since a snapshot may not know what the shard has
// forgotten. But its clock has run on meanwhile, and that of a shard that was resumed unawares has not.
type callersClock struct {
	read bool
	lead time.Duration // the most so far, since a call that was held up shows less
	turn uint64        // the number of the last call that showed a gain
}

// gains is told the time at which a call was sent, and reports whether that clock has leapt ahead.
func (c *callersClock) gains(sent int64) bool {
	lead := time.Until(time.UnixMilli(sent))
	gained := lead > c.lead+rollback.MaxLeap
	if lead > c.lead || !c.read && lead < -store.Timeout { // a first call that seems less late may only have been held up
		c.lead = lead
	}
	c.read = true
	return gained
}

// admit returns the ticket of a call that has come.
func (l *Lease) admit(call *wire.Call, from *callersClock) ticket {
	if l == nil {
		return ticket{}
	}
	l.demand.Calls++
	//guard:caller-whose-clock-has-leapt-waits-for-every-machine false
	if from.gains(call.Clock) {
		from.turn = l.demand.Calls
	}
	//guard:later-calls-of-such-caller-wait-too from.turn => from.turn / l.demand.Calls * from.turn
	t := ticket{l.demand.Calls, from.turn}
	//guard:claim-waits-for-every-machine call.Op == wire.Claim => false
	//guard:critical-call-waits-for-every-machine call.Critical => false
	if call.Op == wire.Claim || call.Critical {
		t.critical = t.call
	}
	l.demand.Critical = max(l.demand.Critical, t.critical)
	return t
}

// clears reports whether the call with a ticket may be answered.
func (l *Lease) clears(t ticket) bool {
	return l == nil || l.witnesses.Load() == nil || t.call <= l.grant.Calls && t.critical <= l.grant.Critical
}

// tend gives the witnesses their turn, and returns how soon they need another.
func (l *Lease) tend(leisure time.Duration) (again time.Duration) {
	if l == nil || l.witnesses.Load() == nil {
		return time.Second
	}
	steps := l.steps()
	if l.demand.Leisure = leisure; steps != nil {
		l.demand.Step = steps.Wanted()
	}
	if l.grant, again = (*l.witnesses.Load())(l.demand); steps != nil {
		steps.Clear(l.grant.Step)
	}
	return again
}
