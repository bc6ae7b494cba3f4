package series

import (
	"sync"
	"time"
)

// A Recorder builds the series of a run. Times are measured from the run's
// start. It is safe for concurrent use.
type Recorder struct {
	mu      sync.Mutex
	seconds []Period
}

func (r *Recorder) at(t time.Duration) *Period {
	i := max(0, int(t/time.Second))
	for len(r.seconds) <= i {
		r.seconds = append(r.seconds, Period{})
	}
	return &r.seconds[i]
}

// Sent counts a call, which is unanswered until it is Decided or Refused.
func (r *Recorder) Sent(s Stream, due, now time.Duration) {
	r.mu.Lock()
	defer r.mu.Unlock()
	p := r.at(due)
	p.Streams[s].Due++
	p.Lag.Record(now - due)
}

// Decided counts a call's decided answer.
func (r *Recorder) Decided(s Stream, due, now time.Duration, ok, retried bool) {
	r.mu.Lock()
	defer r.mu.Unlock()
	r.at(now).Streams[s].Done++
	t := &r.at(due).Streams[s]
	t.Waits.Record(now - due)
	if ok {
		t.OK++
	} else {
		t.Declined++
	}
	if retried {
		t.Retried++
	}
}

// Refused counts a call that was shed.
func (r *Recorder) Refused(s Stream, due time.Duration) {
	r.mu.Lock()
	defer r.mu.Unlock()
	r.at(due).Streams[s].Refused++
}

// Gap notes that a route was silent from since until now.
func (r *Recorder) Gap(route string, since, now time.Duration) {
	r.mu.Lock()
	defer r.mu.Unlock()
	if p := r.at(now); In(now-since) > p.Gap.Length {
		p.Gap = Gap{route, In(now - since)}
	}
}

// Sum adds up the seconds from <= i < to, as they stand.
func (r *Recorder) Sum(from, to int) (sum Period) {
	for i := max(from, 0); i < to; i++ {
		r.mu.Lock() // for one second at a time, so that no call is held up
		if i < len(r.seconds) {
			sum.Add(&r.seconds[i])
		}
		r.mu.Unlock()
	}
	return sum
}

// Seconds returns the series. Nothing may be recorded afterwards.
func (r *Recorder) Seconds() []Period { return r.seconds }
