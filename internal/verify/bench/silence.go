package bench

import (
	"sync"
	"time"
)

// A silence follows how long a route has been asked and has decided nothing. Only
// a decided answer ends it: a refusal does not, nor does a customer who gives up.
type silence struct {
	mu      sync.Mutex
	waiting int
	silent  bool
	since   time.Duration
}

func (s *silence) ask(now time.Duration) {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.waiting++
	if !s.silent {
		s.silent, s.since = true, max(s.since, now)
	}
}

// giveUp notes that a call has ended undecided.
func (s *silence) giveUp() {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.waiting--
}

// answer ends the silence, and returns when that began.
func (s *silence) answer(now time.Duration) (since time.Duration) {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.waiting--
	since = s.since
	s.silent, s.since = s.waiting > 0, max(s.since, now)
	return since
}

// ongoing returns when the present silence began, if there is one.
func (s *silence) ongoing() (since time.Duration, silent bool) {
	s.mu.Lock()
	defer s.mu.Unlock()
	return s.since, s.silent
}

func (c *call) silence() *silence {
	if c.order.Op.Write() {
		return &c.route.writes
	}
	return &c.route.reads
}

func (c *call) watch(due time.Duration) {
	c.watched = true
	c.silence().ask(due)
	if c.order.NewHold {
		c.route.holds.ask(due)
	}
}

func (c *call) unwatch(now time.Duration, decided bool) {
	r, series := c.route, c.load.series
	if decided {
		series.Gap(r.name, c.silence().answer(now), now)
	} else {
		c.silence().giveUp()
	}
	switch {
	case !c.order.NewHold:
	case decided:
		series.HoldGap(r.name, r.holds.answer(now), now)
	default:
		r.holds.giveUp()
	}
}

// noteSilences records those that have not ended, at their length so far.
func (l *Load) noteSilences() {
	now := l.Elapsed()
	for _, r := range l.routes {
		for _, s := range []*silence{&r.writes, &r.reads} {
			if since, silent := s.ongoing(); silent {
				l.series.Gap(r.name, since, now)
			}
		}
		if since, silent := r.holds.ongoing(); silent {
			l.series.HoldGap(r.name, since, now)
		}
	}
}
