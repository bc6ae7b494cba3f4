package travel

import (
	"time"

	"github.com/ferrybook/mayfly/ferrybook/client"
	"github.com/ferrybook/mayfly/internal/verify/check"
)

// A fedJourney is the last state that the feed has given of one, and when it was first seen to have settled at each rank.
type fedJourney struct {
	client.Journey
	settled [ranks]time.Duration
}

const ranks = 4

// rank orders the states, which only rise.
func rank(s client.State) int {
	switch s {
	case client.Held:
		return 0
	case client.Sold:
		return 2
	case client.Refunded:
		return 3
	}
	return 1
}

// Fed takes an update of the feed. Those of one route must come in order.
func (l *Line) Fed(u client.Update) {
	r, now := l.byName[u.Route], l.caller.Elapsed()
	if r == nil {
		return
	}
	r.mu.Lock()
	defer r.mu.Unlock()
	if u.Reset && r.listed > 0 {
		r.gapped, r.listed = true, 0
		for i := range r.sailings {
			r.sailings[i].bookings = nil
		}
		l.mu.Lock()
		l.resets = append(l.resets, now)
		l.mu.Unlock()
	}
	for _, c := range u.Changes {
		s, index := l.find(u.Route, c.Sailing), uint64(0)
		switch {
		case s == nil:
		case c.Timetable != nil:
			if index = c.Timetable.Index; s.bookings == nil {
				s.bookings = map[string]*client.Booking{}
				r.listed++
			}
			if c.Timetable.Cancelled && s.cancelledAt == 0 {
				s.cancelledAt = index
			}
		case s.bookings == nil:
			l.fail(check.NeverWrong, "the feed has a change of %s before its timetable", l.path(s))
		case c.Booking != nil:
			if index, s.bookings[c.Booking.Name] = c.Booking.Index, c.Booking; !r.gapped {
				s.history = append(s.history, c.Booking)
			}
		case c.Journey != nil:
			index = c.Journey.Index
			l.fedJourney(s, c.Journey, now)
		}
		if !r.gapped {
			r.fedUpTo = max(r.fedUpTo, index)
		}
	}
}

func (l *Line) fedJourney(home *sailing, j *client.Journey, now time.Duration) {
	if home.journeys == nil {
		home.journeys = map[string]*fedJourney{}
	}
	f := home.journeys[j.Customer]
	switch {
	case f == nil:
		f = new(fedJourney)
		home.journeys[j.Customer] = f
	case home.gapped:
	case f.Name != j.Name:
		l.fail(check.AtMostOnce, "one hold of %s has made %s and %s", j.Customer, f.Name, j.Name)
	case rank(j.State) < rank(f.State):
		l.fail(check.Linearizable, "the feed has %s go from %s to %s", j.Name, f.State, j.State)
	}
	f.Journey = *j
	for i := range f.settled[:rank(j.State)+1] {
		if j.Settled && f.settled[i] == 0 {
			f.settled[i] = now
		}
	}
}

// Listed reports whether the feed has given the whole timetable. No order may be made before that.
func (l *Line) Listed() bool {
	for _, r := range l.routes {
		r.mu.Lock()
		listed := r.listed
		r.mu.Unlock()
		if listed < len(r.sailings) {
			return false
		}
	}
	return true
}
