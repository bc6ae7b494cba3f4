package groupclient

import (
	"time"

	"github.com/ferrybook/mayfly/internal/health"
	"github.com/ferrybook/mayfly/internal/proto/state"
)

// A leader takes only so many bytes of writes at once, from all its group clients together. One that it has no room
// for goes back to its line, where only an overload has it refused.

// longestPutOff is the age from which such a write is refused all the same, while its caller still has time to act.
const longestPutOff = 5 * time.Second

// A room is what a line has learned from the writes that came back. The zero room has no bounds.
type room struct {
	limit  int  // of the bytes on their way, or 0
	paused bool // none is on its way whose answer could show that there is room again
}

// widen is told of an answer. The limit doubles with each round of those.
func (r *room) widen(bytes int) {
	if r.limit > 0 {
		r.limit += bytes
	}
}

// fits reports whether the leader may have room for another of the line's calls.
func (l *line) fits() bool { return !l.room.paused && (l.room.limit == 0 || l.bytes < l.room.limit) }

// putOff takes back a write that its leader has no room for.
func (c *Core) putOff(k *call) {
	l, d, now := k.line(), k.to, c.loop.Now()
	if now-k.began >= longestPutOff {
		c.finish(k, state.Outcome{}, ErrBusy)
		return
	}
	l.room.limit = max(l.bytes-k.Size(), 1)
	c.unqueue(k)
	k.queue = &l.queue
	l.pushFront(k)
	c.waiting.Add(1)
	k.timer.Reset(k.ends - now)
	if l.bytes == 0 && !l.room.paused {
		l.room.paused = true
		c.loop.After(c.loop.Jitter(health.Retry/2), func() {
			l.room.paused = false
			c.awaitTurn(l, d.gate)
		})
	}
}
