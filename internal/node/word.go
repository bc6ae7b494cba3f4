package node

import (
	"cmp"
	"time"

	"github.com/ferrybook/mayfly/internal/proto/vouch"
)

// wordPatience is how long a node waits for its launcher's word, before it leaves its place to a
// worker on another machine.
const wordPatience = 2 * time.Second

// consult asks the launcher's word on this machine's clock. It reports whether that may be believed, and if
// not, the time to go by instead, or 0. sole says that no other machine's clock bears this one out.
func (c *clock) consult(sole bool) (instead int64, believed bool) {
	if c.word == nil {
		return 0, true
	}
	w := c.word()
	switch ahead := c.loop.Wall() - w.Time; {
	case w.Alone && ahead > vouch.MaxLoneLeap.Milliseconds():
		instead = w.Time // nobody will ever check the leap, and holds that end late do less harm
	case max(ahead, -ahead) > maxDoubt, sole && w.Old():
		c.unvouched = cmp.Or(c.unvouched, c.loop.Now())
		return 0, false
	default:
		believed = true
	}
	c.unvouched = 0
	return instead, believed
}

// stranded reports whether the node has long been without its launcher's word. After a leap any node
// is, since its clock would tie with the others'. A word that is only old strands those that have needed it.
func (c *clock) stranded() bool {
	c.consult(c.unvouched != 0)
	return c.unvouched != 0 && c.loop.Now()-c.unvouched >= wordPatience
}
