package series

import (
	"math/rand/v2"
	"sync"
	"time"

	"github.com/ferrybook/mayfly/internal/base/memory"
	"github.com/ferrybook/mayfly/internal/verify/bench/httpclient"
)

// A Recorder builds the series of a run. Times are measured from the run's
// start. It is safe for concurrent use.
//
// Calls leave notes in one of many trays, which are emptied now and then. With one
// mutex for all, thousands of calls that are answered together would put it into its
// fair mode, each holder would wait its turn to run, and the generator would never
// catch up.
type Recorder struct {
	trays  [64]tray
	nearby sync.Pool // of *tray: the one that a core used last, which is in its cache
	closed chan struct{}

	mu      sync.Mutex
	seconds []Period
	spare   []note
}

type tray struct {
	mu    sync.Mutex
	notes []note
	_     [32]byte // fills a cache line
}

// A Call is one that got a decided answer.
type Call struct {
	Due      time.Duration
	Admitted time.Duration // when the try after its last 429 was due; Due if it had none
	Stream   Stream
	OK       bool
	Retried  bool
	Stages   Stages // as its last answer gave them, if they were read
}

type note struct {
	Call
	now       time.Duration
	route     string
	entries   int32
	what      happening
	transport httpclient.Transport
}

type happening uint8

const (
	due happening = iota
	dropped
	started
	sent
	refusal
	decided
	refused
	followed
	watched
	exported
	gap
	holdGap
)

// NewRecorder returns a recorder, which must be closed.
func NewRecorder() *Recorder {
	r := &Recorder{closed: make(chan struct{})}
	go func() {
		for tick := time.Tick(10 * time.Millisecond); ; r.file() {
			select {
			case <-tick:
			case <-r.closed:
				return
			}
		}
	}()
	return r
}

// Due counts a call, which is unanswered until it is Decided or Refused.
func (r *Recorder) Due(s Stream, at time.Duration) {
	r.leave(note{what: due, Call: Call{Stream: s, Due: at}})
}

// Dropped counts a call that was due and will never be sent.
func (r *Recorder) Dropped(s Stream, due time.Duration) {
	r.leave(note{what: dropped, Call: Call{Stream: s, Due: due}})
}

// Started counts a try.
func (r *Recorder) Started(due time.Duration, transport httpclient.Transport) {
	r.leave(note{what: started, Call: Call{Due: due}, transport: transport})
}

// Sent notes when a try left the generator.
func (r *Recorder) Sent(due, now time.Duration) {
	r.leave(note{what: sent, Call: Call{Due: due}, now: now})
}

// Refusal notes that a try got 429.
func (r *Recorder) Refusal(due, now time.Duration) {
	r.leave(note{what: refusal, Call: Call{Due: due}, now: now})
}

// Decided counts a call's decided answer.
func (r *Recorder) Decided(c Call, now time.Duration) {
	r.leave(note{what: decided, Call: c, now: now})
}

// Refused counts a call that was shed, and given up.
func (r *Recorder) Refused(s Stream, due time.Duration) {
	r.leave(note{what: refused, Call: Call{Stream: s, Due: due}})
}

// Followed notes when a follower saw a write.
func (r *Recorder) Followed(acknowledged, now time.Duration) {
	r.leave(note{what: followed, Call: Call{Due: acknowledged}, now: now})
}

// Watched notes when a watcher saw a write.
func (r *Recorder) Watched(acknowledged, now time.Duration) {
	r.leave(note{what: watched, Call: Call{Due: acknowledged}, now: now})
}

// Exported counts the entries of a page that a reader of whole logs got.
func (r *Recorder) Exported(now time.Duration, entries int) {
	r.leave(note{what: exported, Call: Call{Due: now}, entries: int32(entries)})
}

// Gap notes that a route was silent from since until now.
func (r *Recorder) Gap(route string, since, now time.Duration) {
	r.leave(note{what: gap, route: route, Call: Call{Due: since}, now: now})
}

// HoldGap notes that a route decided no new hold from since until now.
func (r *Recorder) HoldGap(route string, since, now time.Duration) {
	r.leave(note{what: holdGap, route: route, Call: Call{Due: since}, now: now})
}

func (r *Recorder) leave(n note) {
	t, _ := r.nearby.Get().(*tray)
	for t == nil || !t.mu.TryLock() {
		t = &r.trays[rand.IntN(len(r.trays))]
	}
	t.notes = append(t.notes, n)
	memory.PreloadEnd(t.notes, 3) // another core has read them last
	t.mu.Unlock()
	r.nearby.Put(t)
}

// file takes in the notes that have been left so far.
func (r *Recorder) file() {
	r.mu.Lock()
	defer r.mu.Unlock()
	for i := range r.trays {
		t := &r.trays[i]
		t.mu.Lock()
		t.notes, r.spare = r.spare[:0], t.notes
		t.mu.Unlock()
		for j := range r.spare {
			r.count(&r.spare[j])
		}
	}
}

func (r *Recorder) count(n *note) {
	first, last := second(n.Due), second(max(n.Due, n.now))
	for len(r.seconds) <= last {
		r.seconds = append(r.seconds, Period{})
	}
	p, wait := &r.seconds[first], n.now-n.Due
	t := &p.Streams[n.Stream]
	switch n.what {
	case due:
		t.Due++
	case dropped:
		t.Dropped++
	case started:
		p.started(n.transport)
	case sent:
		p.Lag.Record(wait)
	case refusal:
		p.Refusals.Record(wait)
	case decided:
		r.seconds[last].Streams[n.Stream].Done++
		t.decided(n.Call, n.now)
		if n.Stages != (Stages{}) {
			p.WriteStages.record(wait, n.Stages)
		}
	case refused:
		t.Refused++
	case followed:
		p.Followed.Record(wait)
	case watched:
		p.Watched.Record(wait)
	case exported:
		p.Exported += int(n.entries)
	case gap:
		for i := first; i <= last; i++ {
			r.seconds[i].Gap = r.seconds[i].Gap.Longer(Gap{n.route, In(wait)})
		}
	case holdGap:
		for i := first; i <= last; i++ {
			r.seconds[i].HoldGap = r.seconds[i].HoldGap.Longer(Gap{n.route, In(wait)})
		}
	}
}

func second(t time.Duration) int { return max(0, int(t/time.Second)) }

func (p *Period) started(transport httpclient.Transport) {
	p.Tries++
	switch transport {
	case httpclient.HTTP1:
		p.HTTP1++
	case httpclient.Spilled:
		p.Spilled++
	}
}

func (t *Tally) decided(c Call, now time.Duration) {
	t.Waits.Record(now - c.Due)
	t.Admitted.Record(now - c.Admitted)
	if c.OK {
		t.OK++
	} else {
		t.Declined++
	}
	if c.Retried {
		t.Retried++
	}
}

// Sum adds up the seconds from <= i < to, as they stand.
func (r *Recorder) Sum(from, to int) Period {
	r.file()
	r.mu.Lock()
	defer r.mu.Unlock()
	return Sum(r.seconds, from, to)
}

// Close returns the series. Nothing may be recorded afterwards.
func (r *Recorder) Close() []Period {
	r.closed <- struct{}{}
	r.file()
	return r.seconds
}
