package groupclient

import (
	"slices"

	"github.com/ferrybook/mayfly/internal/health"
	"github.com/ferrybook/mayfly/internal/proto/group"
	"github.com/ferrybook/mayfly/internal/proto/mail"
)

// remindEvery is how often a group that has no calls is told what the courier knows to be committed.
const remindEvery = 3 * health.Tick

// remind lets each such group find out that it has lost a write (see node/hearsay.go), while other
// couriers are calling it. It takes one message each way, and as a rule no store call.
//
// The node that calls go to may be gone for good, and a group that has gone back may be led in a lower term than
// the courier believes in. So reminders go to whichever node was last said to lead, or after silence to the next.
// A follower passes it on, since the courier may have no other way to the leader.
func (c *Courier) remind() {
	c.witnessed = slices.DeleteFunc(c.witnessed, func(d *destination) bool { return d.deleted })
	//guard:idle-courier-says-what-it-knows c.witnessed[:0]
	for _, d := range c.witnessed {
		if d.owed.first == nil && d.held.first == nil && c.loop.Now()-d.answered >= health.Tick {
			c.serial++
			//guard:follower-passes-reminder-on d.toRemind => 0
			r := &mail.Request{Group: d.ID, Courier: c.name, Serial: c.serial, Verb: mail.Remind, Via: d.toRemind, Committed: d.committed}
			c.out.Send(d.slots[d.toRemind-1], r)
			d.toRemind = d.toRemind%group.Node(d.Size()) + 1
		}
	}
	if len(c.witnessed) > 0 {
		c.loop.After(remindEvery, c.remind)
	}
}

// Forget ends the reminders to a group that has been deleted or succeeded. No such group serves again.
func (c *Courier) Forget(g group.ID) {
	delete(c.remembered, g)
	if d := c.groups[g]; d != nil {
		d.deleted = true
	}
}

// noteCommitted keeps the latest place that a group's replies have named.
func (c *Courier) noteCommitted(d *destination, p mail.Place) {
	if !d.committed.Before(p) {
		return
	}
	if d.committed.LogIndex == 0 {
		if len(c.witnessed) == 0 {
			c.loop.After(remindEvery, c.remind)
		}
		c.witnessed = append(c.witnessed, d)
	}
	d.committed = p
}
