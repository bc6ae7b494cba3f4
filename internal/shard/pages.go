package shard

import (
	"encoding/binary"
	"slices"
	"sync"
	"time"

	"github.com/ferrybook/mayfly/store"
	"github.com/ferrybook/mayfly/store/wire"
)

const (
	// maxAhead is how far a connection's pages may be read before its socket has taken them.
	maxAhead = 4 << 20
	// A page that is being read counts as its connection's recent ones did: as firstGuess to begin with, and never under leastGuess.
	firstGuess, leastGuess = 512 << 10, 64 << 10
)

// A pageLine has a connection's reads of pages carried out as fast as their answers leave, and no faster.
// A read is far cheaper to ask for than to answer. If all were answered at once, those at the end would come
// too late and be asked for again, and the shard would do nothing else. See journal/bugs/da1-a-shard-that-fell-behind-stayed-behind.md.
type pageLine struct {
	waiting []*call
	ahead   int           // bytes of the pages that have been started and not answered
	guess   int           // at the next one's
	readAt  time.Duration // when the store last had one ready
}

func (c *call) readsPage() bool { return c.request.Op == wire.Read && c.request.Query.IsBulky() }

// line puts a call at the end of its connection's line.
func (l *loop) line(c *call) {
	p := &c.conn.pages
	if len(p.waiting) == 0 {
		l.lined = append(l.lined, c.conn)
	}
	p.waiting = append(p.waiting, c)
}

// startPages starts the reads that have room, and ends those whose callers have stopped waiting.
func (l *loop) startPages(now time.Duration) {
	l.lined = slices.DeleteFunc(l.lined, func(to *conn) (done bool) {
		for p := &to.pages; len(p.waiting) > 0; p.waiting = p.waiting[1:] {
			switch c := p.waiting[0]; {
			case to.closed || now-max(c.due, p.readAt) > store.Timeout || now-c.arrived > store.Longest:
				l.meter.shed.Add(1)
				l.answer(to, &wire.Answer{Number: c.request.Number, Err: errBusy})
				l.release(c)
			case p.ahead+len(to.unsent) < maxAhead:
				c.weigh(min(c.request.Query.Limit(), p.guess))
				l.inStore++
				c.start()
			default:
				return false
			}
		}
		return true
	})
}

// pageRead notes the size of a page that the store has finished.
func (c *call) pageRead(now time.Duration) {
	p, size := &c.conn.pages, c.answer.Page.Size()
	p.guess, p.readAt = max(size, p.guess/2, leastGuess), now
	c.weigh(size)
}

// weigh sets how many bytes the call counts for in its line.
func (c *call) weigh(bytes int) {
	c.conn.pages.ahead += bytes - c.weight
	c.weight = bytes
}

// largeBuffers holds write buffers for long lines of pages, until the collector finds them unused.
var largeBuffers = sync.Pool{New: func() any { return new([]byte) }}

// makeRoom has a page fit behind the connection's unsent bytes. Those are taken from the front, so a buffer that only
// grew would be copied again and again: after a restart that was most of what a shard's loop did, and of its garbage.
func (c *conn) makeRoom(p store.Page) {
	need := len(c.unsent) + p.Size() + (len(p.Items)+8)*binary.MaxVarintLen64
	if len(p.Items) == 0 || need <= max(cap(c.unsent), maxKept) {
		return
	}
	if c.large == nil {
		c.large = largeBuffers.Get().(*[]byte)
	}
	if cap(*c.large) < 2*need { // so that each byte is moved once at most
		*c.large = make([]byte, 0, 3*need)
	}
	c.unsent, c.cut = append((*c.large)[:0], c.unsent...), true
}
