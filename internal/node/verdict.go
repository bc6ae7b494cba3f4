package node

import (
	"cmp"
	"time"
)

// verdictPatience is how long a node waits for its launcher's verdict, before it leaves its place to a
// worker on another machine.
const verdictPatience = 2 * time.Second

const (
	// verdictOverdue is how long a launcher takes over its checks if it is stalled, or gets no quick answers. Only a machine that is heard alone waits for that one.
	verdictOverdue = 600 * time.Millisecond
	verdictPoll    = 5 * time.Millisecond
)

// awaitsVerdict reports whether the time rests on a verdict from before a moment, and a newer one is due. The few
// machines that are heard may all have hidden a freeze. Their launchers then find that out at their next
// check, and end the workers in place of renewing the verdict. A machine that is heard alone has
// nothing else to go by, so it waits however late that is: see vouch.Wait.
func (c *clock) awaitsVerdict(moment time.Duration) bool {
	now := c.look()
	heard := c.heard(now)
	if c.verdict == nil || !c.tooFew(heard) {
		return false
	}
	v := c.verdict()
	if now-v.Age > moment+time.Millisecond {
		return false
	}
	//guard:call-that-waits-for-verdict-asks-for-one skip
	v.Ask()
	//guard:machine-that-is-heard-alone-waits-for-its-launchers-verdict-however-late heard.size == 1 => false
	//guard:leap-needs-launchers-verdict heard.size == 1 => false
	//guard:launcher-that-has-rested-is-waited-for v.Age-v.Rest => v.Age
	return heard.size == 1 || v.Age-v.Rest < verdictOverdue
}

// consult reports whether the launcher's verdict lets this machine's clock be believed. sole says that
// no other machine's clock bears this one out.
func (c *clock) consult(sole bool) bool {
	if c.verdict == nil {
		return true
	}
	v := c.verdict()
	//guard:clock-is-compared-with-launchers-verdict max(ahead, -ahead) > maxDoubt => false
	//guard:leap-needs-launchers-verdict max(ahead, -ahead) > maxDoubt => false
	//guard:launchers-verdict-on-only-clock-grows-old sole && v.Old() => false
	if ahead := c.loop.Wall() - v.Time; max(ahead, -ahead) > maxDoubt || sole && v.Old() {
		c.unvouched = cmp.Or(c.unvouched, c.loop.Now())
		return false
	}
	c.unvouched = 0
	return true
}

// stranded reports whether the node has long been without its launcher's verdict. After a leap any node
// is, since its clock would tie with the others'. A verdict that is only old strands those that have needed it.
func (c *clock) stranded() bool {
	c.consult(c.unvouched != 0)
	return c.unvouched != 0 && c.loop.Now()-c.unvouched >= verdictPatience
}
