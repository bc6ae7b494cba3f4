package shard

import (
	"container/heap"
	"context"
	"slices"
	"sync"
	"time"

	"github.com/ferrybook/mayfly/internal/base/rawio"
	"github.com/ferrybook/mayfly/store"
	"github.com/ferrybook/mayfly/store/wire"
)

// commitTicks is the least time between two of a disk's commits. Each costs as much as hundreds of writes.
const commitTicks = 4

// restFor is how long a loop must have nothing to do, for it to give up its processor.
const restFor = 20 * time.Millisecond

// A loop is the one goroutine that reads, times and answers all of a shard's
// calls. While there is traffic it runs once a tick and sleeps deaf in between,
// so a call wakes nobody: waking threads costs several times more than the work
// does (journal/decisions/store.md). Ticks make a delay a little longer, never shorter.
//
// For the same reason it does its own waiting for the disk: see chores.go.
type loop struct {
	*Server
	now       func() time.Duration
	tick      time.Duration
	nextStart time.Duration // of calls
	leisure   leisure
	lag       lag
	backlog   backlog
	chores    chores

	conns    map[int]*conn // by file descriptor
	sessions sessions
	unsent   []*conn // those with answers to write
	lined    []*conn // those with reads in line
	agenda   agenda  // calls waiting out a delay
	inStore  int     // calls started and not yet collected
	held     []*call // collected and not yet answered
	spare    []*call
	buffers  [][]byte      // for answers
	rooms    []*wire.Room  // for frames
	nextScan time.Duration // for stalled connections

	mu       sync.Mutex
	finished []*call  // handed back by the store
	landed   []landed // likewise
}

func newLoop(s *Server, now func() time.Duration) *loop {
	tick := min(max(s.delays.latency.P50/20, 100*time.Microsecond), 500*time.Microsecond)
	return &loop{Server: s, now: now, tick: tick, conns: map[int]*conn{}, sessions: sessions{map[uint64]*session{}, map[string]holder{}}}
}

// spacing returns the time between two turns that have no chore between them.
func (l *loop) spacing(leisure time.Duration) time.Duration { return max(l.tick, leisure/10) }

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
	if l.lease != nil {
		l.lease.chores = &l.chores
	}
	scratch, timeout := make([]byte, quantum), time.Duration(0)
	l.chores.run(func() (goOn bool) {
		if ctx.Err() == nil {
			timeout, err = l.turn(door, p, scratch, timeout)
		}
		return ctx.Err() == nil && err == nil
	})
	for _, c := range l.conns {
		l.close(c)
	}
	return err
}

// turn waits for up to a timeout, does what there is to do, and returns the next timeout.
func (l *loop) turn(door *door, p *poller, scratch []byte, timeout time.Duration) (time.Duration, error) {
	wait := p.wait
	if timeout >= restFor {
		wait = p.rest
	}
	ready, err := wait(timeout)
	if err != nil {
		return 0, err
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
	if !l.chores.isEmpty() {
		return 0, nil
	}
	until := woke + l.spacing(leisure)
	if len(l.held) > 0 {
		until = max(until, woke+l.lag.lull(woke, woke-l.held[0].due))
	}
	if len(l.agenda) > 0 {
		until = min(until, max(l.agenda[0].at, l.nextStart))
		timeout = min(timeout, l.agenda[0].at-l.now())
	}
	// The poller counts in whole milliseconds.
	if len(ready) > 0 || l.inStore+len(l.held)+len(l.lined) > 0 || len(l.unsent) > 0 || timeout < time.Millisecond {
		timeout = 0
		rawio.Nap(until-l.now(), true)
	}
	return timeout, nil
}

func (l *loop) welcome(door *door, p *poller) {
	door.hush()
	for len(door.arrivals) > 0 {
		a := <-door.arrivals
		c := l.adopt(descriptor{a.fd, p})
		if c.guest = a.guest; p.watch(a.fd) != nil {
			l.close(c)
		}
	}
}

// advance does everything that is due, and returns how soon the witnesses need another turn.
func (l *loop) advance(leisure time.Duration) (again time.Duration) {
	l.collect()
	again = l.lease.tend(leisure)
	now := l.now()
	if l.agenda.isDue(now) && now >= l.nextStart {
		l.startDue(now)
		switch {
		case l.chores.commit == nil:
			l.nextStart = now + l.spacing(leisure)
		case l.chores.first == nil: // or else those that are due after that chore can still join
			l.nextStart = now + max(commitTicks*l.tick, l.spacing(leisure))
		}
	}
	l.startPages(now)
	l.collect()
	l.settleHeld(now)
	l.flush()
	if now >= l.nextScan {
		l.nextScan = now + time.Second
		l.closeStalled(now)
	}
	return again
}

// settleHeld answers the calls that need be held no longer. An overload brings thousands, and it must not have each turn look at them all.
func (l *loop) settleHeld(now time.Duration) {
	seen := l.backlog.seen
	if seen < manyHeld || l.lease.grant != l.backlog.grant || now >= l.backlog.due {
		if seen, l.backlog.due = 0, now+backlogEvery; l.lease != nil {
			l.backlog.grant = l.lease.grant
		}
	}
	l.held = l.held[:seen+len(slices.DeleteFunc(l.held[seen:], func(c *call) bool { return l.settle(c, now) }))]
	l.backlog.seen = len(l.held)
}

// startDue starts the calls whose delay is over.
func (l *loop) startDue(now time.Duration) {
	start := func() {
		for l.agenda.isDue(now) {
			if c := heap.Pop(&l.agenda).(*call); c.readsPage() {
				l.line(c)
			} else {
				l.inStore++
				c.start()
			}
		}
	}
	if l.disk == nil || l.chores.commit != nil {
		l.store.Together(start)
	} else {
		l.chores.commit = l.disk.Gather(start)
	}
}

// collect takes the calls and frames that the store has finished.
func (l *loop) collect() {
	l.mu.Lock()
	defer l.mu.Unlock()
	for _, f := range l.landed {
		l.end(f)
	}
	for _, c := range l.finished {
		l.hold(c)
	}
	clear(l.landed)
	l.landed, l.finished = l.landed[:0], l.finished[:0]
}

// hold keeps a call that has its answer, until that may leave.
func (l *loop) hold(c *call) {
	c.findStep()
	if c.readsPage() {
		c.pageRead(l.now())
	}
	l.leisure.took(c.due-c.arrived, c.parts())
	l.held, l.inStore = append(l.held, c), l.inStore-1
}

// settle answers a call that the store has finished, unless it must be held longer.
func (l *loop) settle(c *call, now time.Duration) (answered bool) {
	switch {
	//guard:answer-waits-until-its-call-is-cleared l.lease.clears(c.ticket) => true
	//guard:answers-wait-until-new-standby-is-covered l.lease.IsCovered() => true
	//guard:answer-waits-until-its-step-is-saved c.isWitnessed() => true
	case l.lease.clears(c.ticket) && l.lease.IsCovered() && c.isWitnessed():
		l.lag.answered(now - c.due)
		l.answer(c.conn, &c.answer)
	case now-c.due > store.Longest && !c.isWitnessed():
		l.answer(c.conn, &wire.Answer{Number: c.request.Number, Err: errUnwitnessed})
	case l.lease.holds():
		//guard:shard-says-that-it-holds-answer skip
		c.remind(now)
		return false
	default: // it may have taken effect, as after any such error
		l.answer(c.conn, &wire.Answer{Number: c.request.Number, Err: errLapsed})
	}
	l.release(c)
	return true
}

// An agenda is a heap of calls, earliest first.
type agenda []appointment

type appointment struct {
	at   time.Duration
	call *call
}

func (h agenda) isDue(now time.Duration) bool { return len(h) > 0 && h[0].at <= now }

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
