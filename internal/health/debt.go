package health

import "time"

// A Debt is for how long something has been asked, and has answered nothing. A call that
// fails leaves it standing. Any answer pays it, so what is merely busy owes little.
type Debt struct {
	owing bool
	since time.Duration
}

// Ask notes a call.
func (d *Debt) Ask(now time.Duration) {
	if !d.owing {
		d.owing, d.since = true, now
	}
}

// Pay notes an answer.
func (d *Debt) Pay() { d.owing = false }

// Owing reports whether anything has been asked since the last answer.
func (d *Debt) Owing() bool { return d.owing }

// Owed returns for how long it has been.
func (d *Debt) Owed(now time.Duration) time.Duration {
	if !d.owing {
		return 0
	}
	return now - d.since
}

// A Gauge is all that is known of one thing that is called.
type Gauge struct {
	Latency
	Debt
}

// Answered notes the answer to a call that took so long.
func (g *Gauge) Answered(took time.Duration) {
	g.Observe(took)
	g.Pay()
}
