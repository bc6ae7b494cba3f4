package shard

import (
	"sync/atomic"
	"time"

	"github.com/ferrybook/mayfly/store"
	"github.com/ferrybook/mayfly/store/wire"
)

// maxGain is how far a caller's clock may move ahead of the shard's, before the shard suspects its own.
const maxGain = 250 * time.Millisecond

// A Turnstile numbers calls as they come, and holds their answers until they are cleared. A lease is measured
// by the machine's own clocks, which go back with it if it is resumed from a snapshot of its memory.
// So other machines are asked, after a call came, whether they have seen the shard come further.
type Turnstile struct {
	screens        atomic.Bool
	calls, cleared atomic.Uint64
}

// Screen says whether each answer must wait for Clear.
func (t *Turnstile) Screen(on bool) { t.screens.Store(on) }

// Admit is told that a call has come, and returns its number. That is 0 if it need not be cleared.
func (t *Turnstile) Admit() uint64 {
	if !t.screens.Load() {
		return 0
	}
	return t.calls.Add(1)
}

// Calls returns the number of the last call that has come.
func (t *Turnstile) Calls() uint64 { return t.calls.Load() }

// Clear lets calls be answered, up to what Calls returned before other machines were asked.
func (t *Turnstile) Clear(calls uint64) {
	for was := t.cleared.Load(); was < calls && !t.cleared.CompareAndSwap(was, calls); {
		was = t.cleared.Load()
	}
}

// IsClear reports whether a call may be answered.
func (t *Turnstile) IsClear(call uint64) bool { return call <= t.cleared.Load() || !t.screens.Load() }

// A ticket is a call's number at each of a lease's turnstiles.
type ticket struct{ usual, census, critical uint64 }

// A callersClock compares the clock of one connection's caller with the shard's.
//
// A caller that has been paused, cut off or started since a snapshot may not know what the shard has
// forgotten. But its clock has run on meanwhile, and that of a shard that was resumed unawares has not.
type callersClock struct {
	read bool
	lead time.Duration // the most so far, since a call that was held up shows less
	turn uint64        // at the critical turnstile, of the last call that showed a gain
}

// gains is told the time at which a call was sent, and reports whether that clock has leapt ahead.
func (c *callersClock) gains(sent int64) bool {
	lead := time.Until(time.UnixMilli(sent))
	gained := lead > c.lead+maxGain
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
	//guard:caller-whose-clock-has-leapt-waits-for-every-machine false
	if l.Critical.screens.Load() && from.gains(call.Clock) {
		from.turn = l.Critical.Admit()
	}
	//guard:later-calls-of-such-caller-wait-too from.turn => 0
	t := ticket{l.Admit(), l.Census.Admit(), from.turn}
	//guard:claim-waits-for-every-machine call.Op == wire.Claim => false
	//guard:critical-call-waits-for-every-machine call.Critical => false
	if call.Op == wire.Claim || call.Critical {
		t.critical = l.Critical.Admit()
	}
	return t
}

// clears reports whether the call with a ticket may be answered.
func (l *Lease) clears(t ticket) bool {
	//guard:answer-waits-for-its-census l.Census.IsClear(t.census) => true
	return l == nil || l.IsClear(t.usual) && l.Census.IsClear(t.census) && l.Critical.IsClear(t.critical)
}

// SetLookout names what clears the calls. The shard's loop calls it in every turn, so that asking wakes
// no thread. It must not block, and returns how soon it needs another turn.
func (l *Lease) SetLookout(tend func() time.Duration) { l.lookout.Store(&tend) }

func (l *Lease) tend() (again time.Duration) {
	if l == nil || l.lookout.Load() == nil {
		return time.Second
	}
	return (*l.lookout.Load())()
}
