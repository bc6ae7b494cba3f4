package shard

import (
	"container/heap"
	"context"
	"sync"
	"time"

	"github.com/ferrybook/mayfly/internal/base/rawio"
	"github.com/ferrybook/mayfly/store"
	"github.com/ferrybook/mayfly/store/wire"
)

// clearPoll is how often an answer that waits to be cleared under the lease is looked at.
const clearPoll = 500 * time.Microsecond

// restFor is how long a loop must have nothing to do, for it to give up its processor.
const restFor = 20 * time.Millisecond

// A loop is the one goroutine that reads, times and answers all of a shard's
// calls. While there is traffic it runs once a tick and sleeps deaf in between,
// so a call wakes nobody: waking threads costs several times more than the work
// does (journal/decisions/store.md). Ticks make a delay a little longer, never shorter.
type loop struct {
	*Server
	now     func() time.Duration
	tick    time.Duration // a tenth of the leisure, if that is more
	leisure leisure

	conns    map[int]*conn // by file descriptor
	sessions sessions
	unsent   []*conn // those with answers to write
	agenda   agenda  // calls waiting out a delay
	inStore  int     // calls started and not yet collected
	spare    []*call
	buffers  [][]byte      // for answers
	nextScan time.Duration // for stalled connections

	mu       sync.Mutex
	finished []*call // handed back by the store
}

func newLoop(s *Server, now func() time.Duration) *loop {
	tick := min(max(s.delays.latency.P50/20, 100*time.Microsecond), 500*time.Microsecond)
	return &loop{Server: s, now: now, tick: tick, conns: map[int]*conn{}, sessions: sessions{map[uint64]*session{}, map[string]holder{}}}
}

// run serves the connections that come through the door until ctx is done.
func (l *loop) run(ctx context.Context, door *door) error {
	p, err := newPoller()
	if err != nil {
		return err
	}
	defer p.close()
	if err := p.watch(door.fd()); err != nil {
		return err
	}
	defer func() {
		for _, c := range l.conns {
			l.close(c)
		}
	}()
	scratch := make([]byte, quantum)
	for timeout := time.Duration(0); ctx.Err() == nil; {
		wait := p.wait
		if timeout >= restFor {
			wait = p.rest
		}
		ready, err := wait(timeout)
		if err != nil {
			return err
		}
		woke := l.now()
		for _, fd := range ready {
			if c := l.conns[fd]; c != nil {
				l.receive(c, scratch)
			} else if fd == door.fd() {
				l.welcome(door, p)
			}
		}
		leisure := l.leisure.at(woke)
		timeout = min(l.advance(leisure), time.Second)

		// The poller counts in whole milliseconds.
		if len(l.agenda) > 0 {
			timeout = min(timeout, l.agenda[0].at-l.now())
		}
		if len(ready) > 0 || l.inStore > 0 || len(l.unsent) > 0 || timeout < time.Millisecond {
			timeout = 0
			rawio.Nap(woke+max(l.tick, leisure/10)-l.now(), true)
		}
	}
	return nil
}

func (l *loop) welcome(door *door, p *poller) {
	door.hush()
	for len(door.arrivals) > 0 {
		fd := <-door.arrivals
		if c := l.adopt(descriptor{fd, p}); p.watch(fd) != nil {
			l.close(c)
		}
	}
}

// advance does everything that is due, and returns how soon the witnesses need another turn.
func (l *loop) advance(leisure time.Duration) (again time.Duration) {
	l.collect()
	again = l.lease.tend(leisure)
	now := l.now()
	l.store.Together(func() { l.runAgenda(now) })
	l.collect()
	l.flush()
	if now >= l.nextScan {
		l.nextScan = now + time.Second
		l.closeStalled(now)
	}
	return again
}

// runAgenda starts the calls whose moment has come, and answers those whose delay is over.
func (l *loop) runAgenda(now time.Duration) {
	for len(l.agenda) > 0 && l.agenda[0].at <= now {
		switch c := heap.Pop(&l.agenda).(*call); {
		case !c.finished:
			l.inStore++
			c.start()
		//guard:answer-waits-until-its-call-is-cleared l.lease.clears(c.ticket) => true
		//guard:answers-wait-until-new-standby-is-covered l.lease.IsCovered() => true
		//guard:answer-waits-until-its-step-is-saved c.isWitnessed() => true
		case l.lease.clears(c.ticket) && l.lease.IsCovered() && c.isWitnessed():
			l.answer(c.conn, &c.answer)
			l.release(c)
		case now-c.due > store.Longest && !c.isWitnessed():
			l.answer(c.conn, &wire.Answer{Number: c.request.Number, Err: errUnwitnessed})
			l.release(c)
		case l.lease.holds():
			//guard:shard-says-that-it-holds-answer skip
			c.remind(now)
			l.agenda.add(now+clearPoll, c)
		default: // it may have taken effect, as after any such error
			l.answer(c.conn, &wire.Answer{Number: c.request.Number, Err: errLapsed})
			l.release(c)
		}
	}
}

// collect puts the calls that the store has finished back on the agenda.
func (l *loop) collect() {
	l.mu.Lock()
	defer l.mu.Unlock()
	for _, c := range l.finished {
		c.findStep()
		l.agenda.add(c.due, c)
		l.leisure.took(c.due-c.arrived, c.parts())
	}
	l.inStore -= len(l.finished)
	l.finished = l.finished[:0]
}

// An agenda is a heap of calls, earliest first.
type agenda []appointment

type appointment struct {
	at   time.Duration
	call *call
}

// add and Pop keep appointments out of interfaces, which would allocate.
func (h *agenda) add(at time.Duration, c *call) {
	*h = append(*h, appointment{at, c})
	heap.Fix(h, len(*h)-1)
}

func (h *agenda) Pop() any {
	last := (*h)[len(*h)-1]
	*h = (*h)[:len(*h)-1]
	return last.call
}

func (h *agenda) Push(x any)        { *h = append(*h, x.(appointment)) }
func (h agenda) Len() int           { return len(h) }
func (h agenda) Less(i, j int) bool { return h[i].at < h[j].at }
func (h agenda) Swap(i, j int)      { h[i], h[j] = h[j], h[i] }
