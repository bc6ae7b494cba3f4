package shard

import (
	"time"

	"github.com/ferrybook/mayfly/internal/storewire"
	"github.com/ferrybook/mayfly/store"
)

// overhead is what the budget charges for a call beyond its bytes. It covers the
// goroutine that a blocking store needs.
const overhead = 8 << 10

// A call is one store call on its way through the shard. Calls are reused, and
// belong to one goroutine at a time.
type call struct {
	server *Server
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
	earliest time.Duration // to answer, were the store to take no time
	started  time.Duration
	finished bool
}

func newCall(s *Server) *call {
	c := &call{server: s}
	c.claimed = func(claim store.Claim, err error) { c.finish(store.Page{Boot: claim.Boot}, err) }
	c.written = func(err error) { c.finish(store.Page{}, err) }
	c.read = c.finish
	return c
}

// arrive draws the call's delay.
func (c *call) arrive() {
	var effect time.Duration
	effect, c.earliest = c.server.delays.draw(c.request.Partition(), c.server.agenda.now())
	c.server.agenda.add(effect, c)
}

// start hands the call to the store.
func (c *call) start() {
	c.started = c.server.agenda.now()
	switch st, r := c.server.store, &c.request; r.Op {
	case storewire.Claim:
		st.StartClaim(r.Bid, c.claimed)
	case storewire.Write:
		st.StartWrite(r.Claim, r.Batch, c.written)
	case storewire.Read:
		st.StartRead(r.Query, c.read)
	}
}

// finish takes the store's answer. The time that the store really took, fsync
// included, is added to the delay and not hidden in it.
func (c *call) finish(page store.Page, err error) {
	s, took := c.server, c.server.agenda.now()-c.started
	if size := page.Size(); size > 0 {
		if s.budget.take(size) {
			c.held += size
		} else {
			page, err = store.Page{}, errBusy
		}
	}
	s.meter.count(&c.request, err, took)
	c.answer, c.finished = storewire.Answer{Number: c.request.Number, Page: page, Err: err}, true
	s.agenda.add(c.earliest+took, c)
}

// release ends the call.
func (c *call) release() {
	c.server.budget.give(c.held)
	c.progress = progress{}
	c.server.calls.Put(c)
}
