package node

import (
	"cmp"
	"time"
)

// wordPatience is how long a node waits for its launcher's word, before it leaves its place to a
// worker on another machine.
const wordPatience = 2 * time.Second

const (
	// wordOverdue is how long a launcher takes over its checks if it is stalled, or gets no quick answers. Only a machine that is heard alone waits for that one.
	wordOverdue = 600 * time.Millisecond
	wordPoll    = 5 * time.Millisecond
)

// awaitsWord reports whether the time rests on a word from before a moment, and a newer one is due. The few
// machines that are heard may all have hidden a freeze. Their launchers then find that out at their next
// check, and end the workers in place of renewing the word. A machine that is heard alone has
// nothing else to go by, so it waits however late that is: see vouch.Wait.
func (c *clock) awaitsWord(moment time.Duration) bool {
	now := c.look()
	heard := c.heard(now)
	if c.word == nil || !c.tooFew(heard) {
		return false
	}
	w := c.word()
	if now-w.Age > moment+time.Millisecond {
		return false
	}
	//guard:call-that-waits-for-word-asks-for-one skip
	w.Ask()
	//guard:machine-that-is-heard-alone-waits-for-its-launchers-word-however-late heard.size == 1 => false
	//guard:leap-needs-launchers-word heard.size == 1 => false
	//guard:launcher-that-has-rested-is-waited-for w.Age-w.Rest => w.Age
	return heard.size == 1 || w.Age-w.Rest < wordOverdue
}

// consult reports whether the launcher's word lets this machine's clock be believed. sole says that
// no other machine's clock bears this one out.
func (c *clock) consult(sole bool) bool {
	if c.word == nil {
		return true
	}
	w := c.word()
	//guard:clock-is-compared-with-launchers-word max(ahead, -ahead) > maxDoubt => false
	//guard:leap-needs-launchers-word max(ahead, -ahead) > maxDoubt => false
	//guard:launchers-word-on-only-clock-grows-old sole && w.Old() => false
	if ahead := c.loop.Wall() - w.Time; max(ahead, -ahead) > maxDoubt || sole && w.Old() {
		c.unvouched = cmp.Or(c.unvouched, c.loop.Now())
		return false
	}
	c.unvouched = 0
	return true
}

// stranded reports whether the node has long been without its launcher's word. After a leap any node
// is, since its clock would tie with the others'. A word that is only old strands those that have needed it.
func (c *clock) stranded() bool {
	c.consult(c.unvouched != 0)
	return c.unvouched != 0 && c.loop.Now()-c.unvouched >= wordPatience
}
