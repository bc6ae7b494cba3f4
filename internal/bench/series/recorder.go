package series

import (
	"sync"
	"time"
)

// A Recorder builds the series of a run. Times are measured from the run's
// start. It is safe for concurrent use.
//
// Calls leave notes in a channel, which is emptied now and then. They take no
// mutex: when thousands are answered together one goes into its fair mode, each
// holder then waits its turn to run, and the generator never catches up.
type Recorder struct {
	notes  chan note
	closed chan struct{}

	mu      sync.Mutex
	seconds []Period
}

type note struct {
	what        happening
	stream      Stream
	from, now   time.Duration
	ok, retried bool
	route       string
}

type happening uint8

const (
	sent happening = iota
	decided
	refused
	gap
)

// NewRecorder returns a recorder, which must be closed.
func NewRecorder() *Recorder {
	r := &Recorder{notes: make(chan note, 1<<17), closed: make(chan struct{})}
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

// Sent counts a call, which is unanswered until it is Decided or Refused.
func (r *Recorder) Sent(s Stream, due, now time.Duration) {
	r.notes <- note{what: sent, stream: s, from: due, now: now}
}

// Decided counts a call's decided answer.
func (r *Recorder) Decided(s Stream, due, now time.Duration, ok, retried bool) {
	r.notes <- note{what: decided, stream: s, from: due, now: now, ok: ok, retried: retried}
}

// Refused counts a call that was shed.
func (r *Recorder) Refused(s Stream, due time.Duration) {
	r.notes <- note{what: refused, stream: s, from: due}
}

// Gap notes that a route was silent from since until now.
func (r *Recorder) Gap(route string, since, now time.Duration) {
	r.notes <- note{what: gap, route: route, from: since, now: now}
}

// file takes in the notes that have been left so far.
func (r *Recorder) file() {
	r.mu.Lock()
	defer r.mu.Unlock()
	for range len(r.notes) {
		n := <-r.notes
		r.at(max(n.from, n.now)) // so that the pointers below stay good
		began, ended, wait := r.at(n.from), r.at(n.now), n.now-n.from
		switch t := &began.Streams[n.stream]; n.what {
		case sent:
			t.Due++
			began.Lag.Record(wait)
		case decided:
			ended.Streams[n.stream].Done++
			t.decided(wait, n.ok, n.retried)
		case refused:
			t.Refused++
		case gap:
			if In(wait) > ended.Gap.Length {
				ended.Gap = Gap{n.route, In(wait)}
			}
		}
	}
}

func (r *Recorder) at(t time.Duration) *Period {
	i := max(0, int(t/time.Second))
	for len(r.seconds) <= i {
		r.seconds = append(r.seconds, Period{})
	}
	return &r.seconds[i]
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
