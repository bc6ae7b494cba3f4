package health

import "time"

// A Breaker holds calls back from something that answers none in time. Such calls run on when their
// callers have gone, and are repeated. If all were let through, the queue would grow for as long as the
// slowness lasted, and would have to be served before any call that is still wanted.
type Breaker struct {
	Patience time.Duration // how long a caller waits

	debt      Debt
	nextTrial time.Duration
}

// Admit reports whether a call may begin. Once none has ended in time for Patience, only one in each Stall may.
func (b *Breaker) Admit(now time.Duration) bool {
	if b.debt.Ask(now); b.debt.Owed(now) < b.Patience {
		return true
	}
	if now < b.nextTrial {
		return false
	}
	b.nextTrial = now + Stall
	return true
}

// Ended notes the end of a call that took so long.
func (b *Breaker) Ended(took time.Duration) {
	if took < b.Patience {
		b.debt.Pay()
	}
}
