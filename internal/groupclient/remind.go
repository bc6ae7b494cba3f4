package groupclient

import (
	"slices"

	"github.com/ferrybook/mayfly/internal/health"
	"github.com/ferrybook/mayfly/internal/proto/group"
	"github.com/ferrybook/mayfly/internal/proto/mail"
)

// remindEvery is how often a group that has no calls is told what the group client knows to be committed.
const remindEvery = 3 * health.Tick

// remind lets each such group find out that it has lost a write (see node/highwater.go), while other
// groupClients are calling it. It takes one message each way, and as a rule no store call.
//
// The node that calls go to may be gone for good, and a group that has gone back may be led in a lower term than
// the group client believes in. So reminders go to whichever node was last said to lead, or after silence to the next.
// A follower passes it on, since the group client may have no other way to the leader.
func (c *Core) remind() {
	c.witnessed = slices.DeleteFunc(c.witnessed, func(d *destination) bool { return d.deleted })
	//guard:idle-group-client-says-what-it-knows c.witnessed[:0]
	for _, d := range c.witnessed {
		if d.owed.first == nil && d.held.first == nil && c.loop.Now()-d.answered >= health.Tick {
			c.serial++
			//guard:follower-passes-reminder-on d.toRemind => 0
			r := &mail.Request{Group: d.ID, GroupClient: c.name, Serial: c.serial, Verb: mail.Remind, Via: d.toRemind, Committed: d.committed.View()}
			c.out.Send(d.slots[d.toRemind-1], r)
			d.toRemind = d.toRemind%group.Node(d.Size()) + 1
		}
	}
	if len(c.witnessed) > 0 {
		c.loop.After(remindEvery, c.remind)
	}
}

// Forget ends the reminders to a group that has been deleted or succeeded. No such group serves again.
func (c *Core) Forget(g group.ID) {
	delete(c.remembered, g)
	if d := c.groups[g]; d != nil {
		d.deleted = true
	}
}

// noteCommitted keeps the latest place that a group's replies have named.
func (c *Core) noteCommitted(d *destination, p mail.Place) {
	if known := d.committed.View(); known.LogIndex == 0 && known.Before(p) && !c.Quiet {
		if len(c.witnessed) == 0 {
			c.loop.After(remindEvery, c.remind)
		}
		c.witnessed = append(c.witnessed, d)
	}
	d.committed.Advance(p)
}
