package loop

import "time"

// A Timer runs one callback each time it is set.
type Timer struct {
	owner *Loop
	f     func()
	at    time.Duration
	index int // in the heap, or -1
}

// NewTimer returns a timer that is not yet set.
func (l *Loop) NewTimer(f func()) *Timer { return &Timer{owner: l, f: f, index: -1} }

// Active reports whether the timer is set.
func (t *Timer) Active() bool { return t.index >= 0 }

// Reset sets the timer to run after d, in place of any earlier setting.
func (t *Timer) Reset(d time.Duration) {
	s := t.owner.schedule
	s.armed++
	if t.at = s.now + d; !t.Active() {
		t.index, s.timers = len(s.timers), append(s.timers, setting{})
	}
	s.timers.put(t.index, setting{t.at, s.armed, t})
}

// Within sets the timer to run after d, unless it is set to run sooner.
func (t *Timer) Within(d time.Duration) {
	if !t.Active() || t.at > t.owner.now+d {
		t.Reset(d)
	}
}

// Stop unsets the timer.
func (t *Timer) Stop() {
	if t.Active() {
		t.owner.timers.remove(t.index)
	}
}

// timers is a heap of those that are set. It holds their times itself, since a busy process has thousands, and
// to look at each on the way would be a cache miss. That rules out container/heap, whose elements are allocated.
type timers []setting

type setting struct {
	at    time.Duration
	order uint64
	timer *Timer
}

const children = 4

func (s *setting) before(other *setting) bool {
	return s.at < other.at || s.at == other.at && s.order < other.order
}

// put fills the place i with s, and moves that up or down to where it belongs.
func (h timers) put(i int, s setting) {
	for parent := (i - 1) / children; i > 0 && s.before(&h[parent]); parent = (i - 1) / children {
		h.set(i, h[parent])
		i = parent
	}
	for children*i+1 < len(h) {
		first := children*i + 1
		for child := first + 1; child <= children*(i+1) && child < len(h); child++ {
			if h[child].before(&h[first]) {
				first = child
			}
		}
		if !h[first].before(&s) {
			break
		}
		h.set(i, h[first])
		i = first
	}
	h.set(i, s)
}

func (h timers) set(i int, s setting) { h[i], s.timer.index = s, i }

// remove takes out the timer at a place.
func (h *timers) remove(i int) *Timer {
	t, end := (*h)[i].timer, len(*h)-1
	last := (*h)[end]
	(*h)[end], *h, t.index = setting{}, (*h)[:end], -1
	if i < end {
		h.put(i, last)
	}
	return t
}
