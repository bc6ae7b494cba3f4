package bench

import (
	"sync"
	"sync/atomic"
	"time"

	"github.com/ferrybook/mayfly/internal/bench/series"
)

// maxWaiting bounds the generator's memory. A call beyond it is never sent, and
// so never answered.
const maxWaiting = 2 << 20

// An arrival is a call that has fallen due.
type arrival struct {
	due    time.Duration
	route  int32 // a place in Load.routes
	stream series.Stream
}

// A queue hands arrivals to a bounded number of callers.
//
// A call that has to wait costs sixteen bytes. With a goroutine for each, a
// stall of a second or two at full rate leaves so many stacks to scan that the
// generator falls further behind, and then measures only itself.
type queue struct {
	serve    func(arrival)
	arrivals chan arrival
	limit    int64 // of callers
	lines    []line

	callers, busy atomic.Int64
	bypassing     atomic.Int64
	waiting       atomic.Int64 // arrivals that have not been served to the end
	done          sync.WaitGroup
}

// A line keeps one route from taking more than two thirds of the callers, so that
// when it stalls the others do not.
type line struct {
	mu      sync.Mutex
	served  int64
	backlog []arrival

	bypassing atomic.Int64
}

func newQueue(routes, callers int, serve func(arrival)) *queue {
	return &queue{serve: serve, arrivals: make(chan arrival, maxWaiting), limit: int64(callers), lines: make([]line, routes)}
}

// add never blocks, so the arrivals keep their times.
func (q *queue) add(a arrival) {
	if q.waiting.Load() >= maxWaiting {
		return
	}
	q.waiting.Add(1)
	if n := q.callers.Load(); q.busy.Add(1) > n && n < q.limit {
		q.callers.Add(1)
		q.done.Go(q.call)
	}
	q.arrivals <- a
}

// bypass reports whether a may be served without a caller, within like bounds.
// If so, bypassed must follow.
func (q *queue) bypass(a arrival) bool {
	line := &q.lines[a.route]
	if q.bypassing.Load() >= q.limit || line.bypassing.Load() >= q.limit/3 {
		return false
	}
	q.done.Add(1)
	q.waiting.Add(1)
	q.bypassing.Add(1)
	line.bypassing.Add(1)
	return true
}

func (q *queue) bypassed(a arrival) {
	q.lines[a.route].bypassing.Add(-1)
	q.bypassing.Add(-1)
	q.waiting.Add(-1)
	q.done.Done()
}

func (q *queue) call() {
	for a := range q.arrivals {
		line := &q.lines[a.route]
		for ok := line.enter(a, q.limit*2/3); ok; a, ok = line.next() {
			q.serve(a)
			q.waiting.Add(-1)
		}
		q.busy.Add(-1)
	}
}

// close waits until every arrival has been served.
func (q *queue) close() {
	close(q.arrivals)
	q.done.Wait()
}

// enter reports whether the caller may serve a. If not, a is left for one who may.
func (l *line) enter(a arrival, limit int64) bool {
	l.mu.Lock()
	defer l.mu.Unlock()
	if l.served >= limit {
		l.backlog = append(l.backlog, a)
		return false
	}
	l.served++
	return true
}

// next returns an arrival that was left, or has the caller leave.
func (l *line) next() (a arrival, ok bool) {
	l.mu.Lock()
	defer l.mu.Unlock()
	if ok = len(l.backlog) > 0; ok {
		a, l.backlog = l.backlog[0], l.backlog[1:]
	} else {
		l.served--
	}
	return a, ok
}
