package courier

import (
	"github.com/ferrybook/mayfly/internal/health"
	"github.com/ferrybook/mayfly/internal/proto/mail"
)

// remindEvery is how often a group that has no calls is told what the courier knows to be committed.
const remindEvery = 3 * health.Tick

// remind lets each such group find out that it has lost a write (see node/hearsay.go), while other
// couriers are calling it. It takes one message each way, and as a rule no store call. A node that does
// not lead says who does, and that one is told the next time.
func (c *Courier) remind() {
	for _, d := range c.witnessed {
		if d.owed.first == nil && d.held.first == nil && c.loop.Now()-d.answered >= health.Tick {
			c.serial++
			c.out.Send(d.slots[d.leader-1], &mail.Request{Group: d.ID, Courier: c.name, Serial: c.serial, Verb: mail.Remind, Committed: d.committed})
		}
	}
	c.loop.After(remindEvery, c.remind)
}

// noteCommitted keeps the latest place that a group's replies have named.
func (c *Courier) noteCommitted(d *destination, p mail.Place) {
	if !p.Supersedes(d.committed) {
		return
	}
	if len(c.witnessed) == 0 {
		c.loop.After(remindEvery, c.remind)
	}
	if d.committed.LogIndex == 0 {
		c.witnessed = append(c.witnessed, d)
	}
	d.committed = p
}
