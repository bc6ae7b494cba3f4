package shard

import (
	"container/heap"
	"context"
	"math"
	"sync"
	"time"
)

const never = time.Duration(math.MaxInt64)

// An agenda holds every call that is waiting out its delay. One goroutine wakes
// at most once a tick and does all that is due, so that writes share an fsync
// and a connection's answers share a system call. Nothing is ever done early.
type agenda struct {
	epoch time.Time
	tick  time.Duration
	timer *time.Timer

	mu      sync.Mutex
	waiting appointments
	woke    time.Duration
	alarm   time.Duration // what timer is set for; 0 while run is at work
}

func newAgenda(tick time.Duration) *agenda {
	return &agenda{epoch: time.Now(), tick: tick, timer: time.NewTimer(never), alarm: never}
}

// now returns the time as the agenda keeps it.
func (a *agenda) now() time.Duration { return time.Since(a.epoch) }

// add has c started, or answered if it has finished, at the given time.
func (a *agenda) add(at time.Duration, c *call) {
	a.mu.Lock()
	defer a.mu.Unlock()
	a.waiting = append(a.waiting, appointment{at, c})
	heap.Fix(&a.waiting, len(a.waiting)-1)
	a.wakeBy(at)
}

func (a *agenda) wakeBy(at time.Duration) {
	if at = max(at, a.woke+a.tick); at < a.alarm {
		a.alarm = at
		a.timer.Reset(at - a.now())
	}
}

func (a *agenda) run(ctx context.Context) {
	var due []*call
	var answered []*conn
	for {
		select {
		case <-ctx.Done():
			return
		case <-a.timer.C:
		}
		due, answered = a.takeDue(due[:0]), answered[:0]
		for _, c := range due {
			if !c.finished {
				c.start()
				continue
			}
			if c.conn.queue(&c.answer) {
				answered = append(answered, c.conn)
			}
			c.release()
		}
		for _, conn := range answered {
			conn.flush()
		}
		clear(answered)
		a.rest()
	}
}

func (a *agenda) takeDue(due []*call) []*call {
	a.mu.Lock()
	defer a.mu.Unlock()
	a.woke, a.alarm = a.now(), 0
	for len(a.waiting) > 0 && a.waiting[0].at <= a.woke {
		due = append(due, heap.Pop(&a.waiting).(*call))
	}
	return due
}

func (a *agenda) rest() {
	a.mu.Lock()
	defer a.mu.Unlock()
	if a.alarm = never; len(a.waiting) > 0 {
		a.wakeBy(a.waiting[0].at)
	}
}

type appointment struct {
	at   time.Duration
	call *call
}

// appointments is a heap, earliest first. Pop returns just the call, which
// unlike an appointment fits in an interface without an allocation.
type appointments []appointment

func (h appointments) Len() int           { return len(h) }
func (h appointments) Less(i, j int) bool { return h[i].at < h[j].at }
func (h appointments) Swap(i, j int)      { h[i], h[j] = h[j], h[i] }
func (h *appointments) Push(x any)        { *h = append(*h, x.(appointment)) }

func (h *appointments) Pop() any {
	last := (*h)[len(*h)-1]
	*h = (*h)[:len(*h)-1]
	return last.call
}
