package record

import (
	"math"
	"slices"
	"sort"
	"time"

	"github.com/ferrybook/mayfly/internal/loop"
	"github.com/ferrybook/mayfly/internal/proto/group"
	"github.com/ferrybook/mayfly/store"
)

// A Priority says who waits for a read of a table.
type Priority uint8

const (
	Recovery   Priority = iota // the whole group: its leader is opening the state or replaying the log
	Call                       // one client
	Background                 // nobody yet: the read is for a merge, a copy or a repair

	priorities = iota
)

// DefaultBandwidth is the bytes a second that a function platform gives a worker.
const DefaultBandwidth = 75e6

const (
	// utilization is the share of the bandwidth that a Scheduler fills. The rest keeps
	// the network's queue short.
	utilization = 0.8
	// logShare is how much of that the logs' frames may take before they lose rides, one for each rideDebt beyond it.
	logShare = 0.7
	rideDebt = 25 * time.Millisecond

	// These are amounts of data, each given as the time that it takes to move.
	burst      = 20 * time.Millisecond  // may be asked for ahead of the rate
	maxDebt    = 250 * time.Millisecond // is remembered of calls that did not wait their turn
	hedgeLimit = 35 * time.Millisecond  // may be on its way when a slow read is repeated
	nodeLimit  = 70 * time.Millisecond  // may be awaited by one node's calls

	// maxAwaited bounds in bytes what nodeLimit allows, since a call pins what it fetches.
	maxAwaited = 8 << 20
	// Once so many nodes' allowances are queued, each node gets that fraction of its own.
	crowd = 8
)

// A Scheduler shares one worker's bandwidth among its nodes' store calls.
//
// The network has no priorities. If a worker asks for more than it can carry, log
// writes queue with everything else, and the group stops. So the excess waits here,
// where it can be put in order. Only reads of tables wait here, and
// every other call's bytes delay them. Writes are bounded by a [budget]. Recovery goes first, and calls and background
// work then take equal shares, so that neither starves the other. Of the background
// work, what a group needs for its quorum goes first.
//
// A nil Scheduler starts everything at once.
type Scheduler struct {
	loop  *loop.Loop
	rate  float64 // bytes a second
	timer *loop.Timer

	busyUntil time.Duration // when all that has been asked for will have moved, at the rate
	logsUntil time.Duration // likewise for the logs' frames, at their share of it
	reading   int           // bytes of scheduled reads that are on their way
	budgets   budgets
	queues    [priorities]queue
	ahead     int // by how many bytes calls have been served more than background work
}

// A queue holds the reads of one priority: those that are needed and then the rest, each oldest first.
type queue struct {
	reads []queuedRead
	bytes int
}

type queuedRead struct {
	owner  *loop.Loop
	size   int
	start  func()
	needed bool
}

// NewScheduler returns the scheduler of a worker that can move so many bytes a
// second. Zero means DefaultBandwidth.
func NewScheduler(l *loop.Loop, bandwidth float64) *Scheduler {
	if bandwidth == 0 {
		bandwidth = DefaultBandwidth
	}
	s := &Scheduler{loop: l, rate: utilization * bandwidth}
	s.timer = l.NewTimer(s.dispatch)
	return s
}

// Fetch is TryRead for about size bytes of a table. It waits for its turn, and calls
// started when that comes.
func (a *Access) Fetch(p Priority, size int, n group.Node, q store.Query, started func(), done func(store.Page, error)) {
	s := a.Scheduler
	if s == nil {
		started()
		a.TryRead(n, q, done)
		return
	}
	start := func() {
		started()
		a.read(n, q, func(page store.Page, err error) {
			s.ended(size, page.Size())
			if !a.Loop.Closed() {
				done(page, err)
			}
		})
	}
	s.enqueue(p, queuedRead{a.Loop, size, start, a.Needed})
}

func (s *Scheduler) enqueue(p Priority, r queuedRead) {
	q := &s.queues[p]
	at := len(q.reads)
	//guard:copies-for-routes-without-a-quorum-go-first false
	if r.needed {
		at = sort.Search(at, func(i int) bool { return !q.reads[i].needed })
	}
	q.reads = slices.Insert(q.reads, at, r)
	q.bytes += r.size
	s.dispatch()
}

// ended puts a read's true size in the place of its estimate.
func (s *Scheduler) ended(estimate, size int) {
	s.reading -= estimate
	s.Charge(size - estimate)
	s.dispatch()
}

// Charge counts bytes against the rate.
func (s *Scheduler) Charge(bytes int) {
	if s == nil {
		return
	}
	now := s.loop.Now()
	cost := time.Duration(float64(bytes) / s.rate * float64(time.Second))
	s.busyUntil = min(max(s.busyUntil, now)+cost, now+maxDebt)
}

// noteFrame counts a copy of a frame against the logs' share. It has been charged too.
func (s *Scheduler) noteFrame(bytes int) {
	if s == nil {
		return
	}
	now := s.loop.Now()
	cost := time.Duration(float64(bytes) / (logShare * s.rate) * float64(time.Second))
	s.logsUntil = min(max(s.logsUntil, now)+cost, now+(maxRides+1)*rideDebt)
}

// rides returns in how many calls a frame may ride. A ride gains a millisecond or two, but piggybacks
// that fill the link keep customers' fetches waiting for all of maxDebt. See journal/decisions/long-run.md.
func (s *Scheduler) rides() int {
	if s == nil {
		return maxRides
	}
	return maxRides - int(max(s.logsUntil-s.loop.Now(), 0)/rideDebt)
}

// dispatch starts the reads whose turn has come. One may always be on its way, so
// that no amount of writing stops them altogether.
func (s *Scheduler) dispatch() {
	for p, ok := s.next(); ok; p, ok = s.next() {
		wait := s.busyUntil - burst - s.loop.Now()
		if wait > 0 && s.reading > 0 {
			s.timer.Reset(wait)
			return
		}
		r := s.queues[p].pop()
		if r.owner.Closed() {
			continue
		}
		s.served(p, r.size)
		s.reading += r.size
		s.Charge(r.size)
		r.start()
	}
	s.timer.Stop()
}

// next returns the queue to serve.
func (s *Scheduler) next() (p Priority, ok bool) {
	switch {
	case s.waiting(Recovery):
		return Recovery, true
	case s.waiting(Call) && (s.ahead <= 0 || !s.waiting(Background)):
		return Call, true
	}
	return Background, s.waiting(Background)
}

func (s *Scheduler) waiting(p Priority) bool { return len(s.queues[p].reads) > 0 }

// served keeps the score between calls and background work. Bytes count only while
// the other side waits, so neither saves up a claim while it is idle.
func (s *Scheduler) served(p Priority, size int) {
	switch {
	case p == Call && s.waiting(Background):
		s.ahead += size
	case p == Background && s.waiting(Call):
		s.ahead -= size
	}
}

func (q *queue) pop() queuedRead {
	r := q.reads[0]
	q.reads[0], q.reads = queuedRead{}, q.reads[1:]
	q.bytes -= r.size
	return r
}

// bytesIn returns how many bytes move in a time.
func (s *Scheduler) bytesIn(d time.Duration) int { return int(s.rate * d.Seconds()) }

// Carries returns how many bytes the worker can move in a time.
func (s *Scheduler) Carries(d time.Duration) int {
	if s == nil {
		return math.MaxInt
	}
	return s.bytesIn(d)
}

// Spare reports whether there is bandwidth for repeating a slow read. When there is
// none, the read is probably slow for want of it, and a repeat would make that worse.
// The test of what is on its way holds even if the network is slower than it was said to be.
func (s *Scheduler) Spare() bool {
	return s == nil || s.busyUntil-s.loop.Now() < burst/2 && s.reading < s.bytesIn(hedgeLimit)
}

// Allowance returns how many bytes one node's calls may be waiting for. A call that
// wants more would only lengthen the queue, and is better refused.
func (s *Scheduler) Allowance() int {
	if s == nil {
		return maxAwaited
	}
	allowance := min(s.bytesIn(nodeLimit), maxAwaited)
	if s.queues[Call].bytes >= crowd*allowance {
		return allowance / crowd
	}
	return allowance
}
