package shard

import (
	"time"

	"github.com/ferrybook/mayfly/internal/rollback"
	"github.com/ferrybook/mayfly/store"
	"github.com/ferrybook/mayfly/store/wire"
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
	parted  func([]store.Result)

	changing []*changes // until the store has finished
	tests    [][2]int   // likewise: the frame and the place of each write that only tests a claim, in order

	landings []*landing       // of its frames, until it is released
	verdicts []store.Verdicts // likewise

	progress
}

type progress struct {
	conn     *conn
	session  *session
	request  wire.Call
	answer   wire.Answer
	held     int           // bytes of the budget
	weight   int           // bytes in its pageLine
	due      time.Duration // when its delay ends, and then with the store's time added
	arrived  time.Duration
	started  time.Duration
	reminded time.Duration
	ticket   ticket
	changes  bool          // the tally has been told that it may
	step     rollback.Step // that its answer waits for
	finished bool
	unjudged int  // frames
	isCopy   bool // one of its frames has another call's verdicts

	partitions []string // that Written has been told of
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
		c.claimed = func(claim store.Claim, err error) {
			c.finish(wire.Answer{Page: store.Page{Boot: claim.Boot}, Err: err})
		}
		c.written = func(err error) { c.finish(wire.Answer{Err: err}) }
		c.read = func(page store.Page, err error) { c.finish(wire.Answer{Page: page, Err: err}) }
		c.parted = func(results []store.Result) { c.finish(wire.Answer{Parts: results}) }
	}
	c.conn, c.held = from, overhead+n
	return c
}

// arrive draws the delay of a call that has been read in full.
func (l *loop) arrive(c *call) {
	c.ticket = l.lease.admit(&c.request, &c.conn.clock) // so that it is cleared while it waits for the store
	c.arrived = l.now()
	c.due = l.delays.draw(&c.request, c.arrived)
	l.agenda.add(c.due, c)
}

// start hands the call to the store.
func (c *call) start() {
	c.started = c.loop.now()
	//guard:shard-answers-only-under-its-lease false
	if !c.loop.lease.holds() {
		c.finish(wire.Answer{Err: errLapsed})
		return
	}
	switch st, r := c.loop.store, &c.request; r.Op {
	case wire.Claim:
		//guard:claim-waits-for-step skip
		c.willChange(r.Bid.Partition)
		st.StartClaim(r.Bid, c.claimed)
	case wire.Write:
		//guard:write-waits-for-step skip
		c.willWrite(r.Claim.Partition, &r.Batch)
		st.StartWrite(r.Claim, r.Batch, c.written)
	case wire.Read:
		st.StartRead(r.Query, c.read)
	case wire.WriteFrames:
		c.startFrames()
	case wire.MultiRead:
		c.loop.startMultiRead(r.Queries, c.parted)
	}
}

// finish takes the store's answer, on any goroutine.
func (c *call) finish(a wire.Answer) {
	l := c.loop
	c.conclude(a, l.now())
	l.mu.Lock()
	defer l.mu.Unlock()
	l.finished = append(l.finished, c)
}

// conclude gives the call its answer. The time that the store really took, fsync
// included, is added to the delay and not hidden in it.
func (c *call) conclude(a wire.Answer, at time.Duration) {
	l, took := c.loop, at-c.started
	a.Page = l.auditor.tell(c.request.Query, c.request.Query.Cut(a.Page))
	for i := range min(len(c.request.Queries), len(a.Parts)) {
		a.Parts[i].Page = l.auditor.tell(c.request.Queries[i], c.request.Queries[i].Cut(a.Parts[i].Page))
	}
	size := a.Page.Size() + store.LeaveOut(a.Parts)
	if size == 0 || l.budget.take(size) {
		c.held += size
	} else {
		a = wire.Answer{Err: errBusy}
	}
	l.meter.count(&c.request, &a, took)
	c.answer = a
	c.answer.Number = c.request.Number
	c.due, c.finished = c.due+took, true
}

func (l *loop) release(c *call) {
	if c.request.Op == wire.Claim && c.finished && c.answer.Err == nil {
		l.sessions.won(c.session, c.request.Bid)
	}
	l.sessions.leave(c.session)
	l.budget.give(c.held)
	c.weigh(0)
	clear(c.landings)
	clear(c.verdicts)
	c.progress, c.landings, c.verdicts = progress{}, c.landings[:0], c.verdicts[:0]
	l.spare = append(l.spare, c)
}
