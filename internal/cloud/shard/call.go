package shard

import (
	"time"

	"github.com/ferrybook/mayfly/internal/storewire"
	"github.com/ferrybook/mayfly/store"
)

// overhead is what the budget charges for a call beyond its bytes. It covers the
// goroutine that a blocking store needs.
const overhead = 8 << 10

// A call is one store call on its way through the shard. It is the store's from
// start to finish, and otherwise the loop's, which reuses it.
type call struct {
	loop *loop
	// The store's callbacks, bound once so that a call allocates none.
	claimed func(store.Claim, error)
	written func(error)
	read    func(store.Page, error)

	progress
}

type progress struct {
	conn     *conn
	request  storewire.Call
	answer   storewire.Answer
	held     int           // bytes of the budget
	due      time.Duration // when to answer
	started  time.Duration
	finished bool
}

// admit returns a call with room for n bytes, or nil if the budget has none.
func (l *loop) admit(from *conn, n int) (c *call) {
	if !l.budget.take(overhead + n) {
		return nil
	}
	if last := len(l.spare) - 1; last >= 0 {
		c, l.spare = l.spare[last], l.spare[:last]
	} else {
		c = &call{loop: l}
		c.claimed = func(claim store.Claim, err error) { c.finish(store.Page{Boot: claim.Boot}, err) }
		c.written = func(err error) { c.finish(store.Page{}, err) }
		c.read = c.finish
	}
	c.conn, c.held = from, overhead+n
	return c
}

// arrive draws the delay of a call that has been read in full.
func (l *loop) arrive(c *call) {
	var effect time.Duration
	effect, c.due = l.delays.draw(c.request.Partition(), c.request.Op == storewire.Write, l.now())
	l.agenda.add(effect, c)
}

// start hands the call to the store.
func (c *call) start() {
	c.started = c.loop.now()
	switch st, r := c.loop.store, &c.request; r.Op {
	case storewire.Claim:
		st.StartClaim(r.Bid, c.claimed)
	case storewire.Write:
		st.StartWrite(r.Claim, r.Batch, c.written)
	case storewire.Read:
		st.StartRead(r.Query, c.read)
	}
}

// finish takes the store's answer, on any goroutine. The time that the store
// really took, fsync included, is added to the delay and not hidden in it.
func (c *call) finish(page store.Page, err error) {
	l := c.loop
	took := l.now() - c.started
	if size := page.Size(); size > 0 && !l.budget.take(size) {
		page, err = store.Page{}, errBusy
	} else {
		c.held += size
	}
	l.meter.count(&c.request, err, took)
	c.answer = storewire.Answer{Number: c.request.Number, Page: page, Err: err}
	c.due, c.finished = c.due+took, true
	l.mu.Lock()
	defer l.mu.Unlock()
	l.finished = append(l.finished, c)
}

func (l *loop) release(c *call) {
	l.budget.give(c.held)
	c.progress = progress{}
	l.spare = append(l.spare, c)
}
