package node

import (
	"cmp"
	"time"
)

// wordPatience is how long a node waits for its launcher's word, before it leaves its place to a
// worker on another machine.
const wordPatience = 2 * time.Second

// consult reports whether the launcher's word lets this machine's clock be believed. sole says that
// no other machine's clock bears this one out.
func (c *clock) consult(sole bool) bool {
	if c.word == nil {
		return true
	}
	w := c.word()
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
