package mail

import (
	"math/rand/v2"
	"time"

	"github.com/ferrybook/mayfly/internal/health"
	"github.com/ferrybook/mayfly/internal/loop"
	"github.com/ferrybook/mayfly/mailbox"
)

// An Echo tells a process how far behind the mail is, by letters that it sends to itself.
//
// Silence does not say whether a peer is dead or the mail is late. The first calls for quick repeats. In the second
// they are what keeps it late, since each must be carried and answered. A process's own letters are late only
// in the second. So nothing is repeated while the last try may still be on its way. See journal/decisions/echoes.md.
//
// Nothing is sent until somebody asks, and nothing here bears on safety.
type Echo struct {
	out  *Outbox
	self mailbox.Address
	// origin is added to the times in the letters, so that those of another process at the address do not count.
	origin time.Duration
	pause  time.Duration // the longest between two, while none comes back

	sent   time.Duration // when the latest left
	newest time.Duration // when the latest left that has come back
	took   time.Duration // that one
	debt   health.Debt
	again  *loop.Timer // runs until one has come back, since any may be lost
}

// NewOrigin draws what a process adds to the times that are echoed to it. It is one of 140 years' microseconds,
// so that an echo which was meant for another process does not pass for fresh.
func NewOrigin(random *rand.Rand) time.Duration {
	//guard:workers-echoes-are-far-apart 1<<52 => 1<<36
	return time.Duration(1+random.Int64N(1<<52)) * time.Microsecond
}

// NewEcho returns an Echo. Its owner gives Receive the pulses that are from no node.
func NewEcho(out *Outbox, origin, pause time.Duration) *Echo {
	e := &Echo{out: out, origin: origin, pause: pause, sent: -health.Stall}
	e.again = out.loop.NewTimer(e.send)
	return e
}

// Allowance returns how long to allow for the mail before a letter is repeated. It sends one to
// the process's own address if that is due, so the answer keeps up for as long as it is asked for.
func (e *Echo) Allowance(self mailbox.Address) time.Duration {
	e.self, e.self.Echo = self, true
	if !e.again.Active() && e.out.loop.Now() >= e.sent+health.Doubt {
		e.send()
	}
	return health.Threshold(e.Delay())
}

// Delay returns how long a letter takes just now, or 0 if that has not lately been asked.
func (e *Echo) Delay() time.Duration {
	now := e.out.loop.Now()
	if now >= e.newest+e.took+health.Stall {
		return e.debt.Owed(now)
	}
	return max(e.took, e.debt.Owed(now))
}

func (e *Echo) send() {
	e.sent = e.out.loop.Now()
	e.debt.Ask(e.sent)
	e.again.Reset(min(max(2*e.Delay(), health.Retry), e.pause))
	e.out.Send(e.self, &Pulse{Sent: e.sent + e.origin})
}

// Receive takes a letter that may be one of this Echo's.
func (e *Echo) Receive(p *Pulse) {
	if sent := p.Sent - e.origin; e.newest <= sent && sent <= e.sent {
		e.newest, e.took = sent+1, e.out.loop.Now()-sent
		e.debt.Pay()
		e.again.Stop()
	}
}
