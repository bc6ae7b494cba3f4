package sim

import (
	"container/heap"
	"time"
)

// An agenda is simulated time: what will happen, in the order that it will.
type agenda struct {
	now    time.Duration
	events events
	added  uint64 // breaks ties, so that runs replay
}

type event struct {
	at    time.Duration
	order uint64
	index int // in the heap, or -1
	do    func()
}

// after runs f once d has passed.
func (a *agenda) after(d time.Duration, f func()) {
	a.move(&event{index: -1, do: f}, a.now+d)
}

// move puts e on the agenda at a time, in place of any earlier booking.
func (a *agenda) move(e *event, at time.Duration) {
	a.added++
	e.at, e.order = max(at, a.now), a.added
	if e.index < 0 {
		heap.Push(&a.events, e)
	} else {
		heap.Fix(&a.events, e.index)
	}
}

// step runs the next event. If none is due by limit, it moves the time there
// and returns false.
func (a *agenda) step(limit time.Duration) bool {
	if len(a.events) == 0 || a.events[0].at > limit {
		a.now = limit
		return false
	}
	e := heap.Pop(&a.events).(*event)
	a.now = e.at
	e.do()
	return true
}

type events []*event

func (h events) Len() int { return len(h) }

func (h events) Less(i, j int) bool {
	return h[i].at < h[j].at || h[i].at == h[j].at && h[i].order < h[j].order
}

func (h events) Swap(i, j int) {
	h[i], h[j] = h[j], h[i]
	h[i].index, h[j].index = i, j
}

func (h *events) Push(x any) {
	e := x.(*event)
	e.index = len(*h)
	*h = append(*h, e)
}

func (h *events) Pop() any {
	last := len(*h) - 1
	e := (*h)[last]
	(*h)[last], *h, e.index = nil, (*h)[:last], -1
	return e
}
