package check

import (
	"bytes"
	"cmp"
	"slices"

	h "github.com/ferrybook/mayfly/internal/verify/check/history"
)

// A sailing is the checker's own model of one sailing of the ledger.
//
// It knows all about a sailing that it saw opened. Of one that is older than
// the history it starts by knowing nothing, takes an answer's word for whatever
// it does not know, and from then on holds the ledger to that word.
type sailing struct {
	phase phase
	whole bool // every booking is known
	lost  bool // nothing more can be predicted

	size     int    // 0 while unknown
	seats    []byte // by number: '.', 'H', 'S' or unknown; a seat shown 'H' has its booking in holds
	bookings map[h.Digest]*booking
	holds    []*booking // soonest to expire first; the first is always still held
}

type phase uint8

const (
	unseen phase = iota
	absent
	open
	retired
)

const (
	unknown  = 0
	maxSeats = 5000
)

type booking struct {
	name    h.Digest
	party   h.Digest
	seats   h.Seats
	expires int64
	state   h.State
}

func (b *booking) answer(status uint16) h.Answer {
	return h.Answer{Status: status, Booking: b.name, Party: b.party, Seats: b.seats, Expires: b.expires, State: b.state}
}

func refusal(status uint16, code h.Code) h.Answer { return h.Answer{Status: status, Code: code} }

// answer applies an event and returns the answer that it must have had.
func (s *sailing) answer(e *event) h.Answer {
	r, got := e.request, e.answer
	if s.phase == unseen {
		if got.Code == h.NoSuchSailing || r.Op == h.Open && got.OK() {
			s.phase = absent
		} else {
			*s = sailing{phase: open, seats: make([]byte, maxSeats+1), bookings: map[h.Digest]*booking{}}
		}
	}
	switch {
	case s.phase == retired:
		return refusal(410, h.SailingRetired)
	case s.phase == absent && r.Op == h.Open:
		*s = sailing{phase: open, whole: true, size: int(r.Count), bookings: map[h.Digest]*booking{},
			seats: bytes.Repeat([]byte{'.'}, int(r.Count)+1)}
		return h.Answer{Status: 201}
	case s.phase == absent:
		return refusal(404, h.NoSuchSailing)
	}
	switch r.Op {
	case h.Open:
		return refusal(409, h.SailingExists)
	case h.Hold:
		return s.hold(r, got)
	case h.Sell:
		return s.move(e, h.Held, h.Sold)
	case h.Release:
		return s.move(e, h.Held, h.Released)
	case h.Refund:
		return s.move(e, h.Sold, h.Refunded)
	case h.Retire:
		if len(s.holds) > 0 || !s.whole && got.Code == h.HoldsLive {
			return refusal(409, h.HoldsLive)
		}
		*s = sailing{phase: retired}
		return h.Answer{Status: 200}
	case h.ReadSailing:
		return s.show(e)
	}
	if b := s.bookings[r.Booking]; b != nil {
		return b.answer(200)
	}
	return s.stranger(e, got.State)
}

func (s *sailing) hold(r *h.Request, got *h.Answer) h.Answer {
	seats, code := r.Seats, h.NoCode
	if seats == "" {
		seats, code = s.lowest(int(r.Count), got)
	} else {
		code = s.obstacle(seats, got)
	}
	if code != h.NoCode {
		return refusal(409, code)
	}
	if got.Booking == 0 || s.bookings[got.Booking] != nil {
		return h.Answer{Status: 201, State: h.Held, Seats: seats} // under a new name, which got lacks
	}
	b := &booking{name: got.Booking, party: r.Party, seats: seats, expires: got.At + int64(r.TTL)}
	s.bookings[b.name] = b
	s.set(b, h.Held)
	i, _ := slices.BinarySearchFunc(s.holds, b, func(a, b *booking) int { return cmp.Compare(a.expires, b.expires) })
	s.holds = slices.Insert(s.holds, i, b)
	return b.answer(201)
}

// obstacle returns why the seats cannot be held, if they cannot.
func (s *sailing) obstacle(seats h.Seats, got *h.Answer) (code h.Code) {
	for n := range seats.All {
		switch {
		case n >= len(s.seats), s.size == 0 && s.seats[n] == unknown && got.Code == h.NoSuchSeat:
			return h.NoSuchSeat
		case s.seats[n] == unknown && got.Code == h.SeatTaken, s.seats[n] != unknown && s.seats[n] != '.':
			code = h.SeatTaken
		}
	}
	return code
}

// lowest picks the lowest-numbered free seats.
func (s *sailing) lowest(count int, got *h.Answer) (h.Seats, h.Code) {
	given := slices.Collect(got.Seats.All)
	picked := make([]int, 0, count)
	for n := 1; n < len(s.seats) && len(picked) < count; n++ {
		if s.seats[n] == '.' || s.seats[n] == unknown && slices.Contains(given, n) {
			picked = append(picked, n)
		}
	}
	if len(picked) < count {
		return "", h.SoldOut
	}
	return h.SeatsOf(picked...), h.NoCode
}

func (s *sailing) move(e *event, from, to h.State) h.Answer {
	b := s.bookings[e.request.Booking]
	switch {
	case b == nil:
		return s.stranger(e, to)
	case b.state != from:
		return h.Answer{Status: 409, Code: h.WrongState, State: b.state}
	}
	s.set(b, to)
	s.expire(e.answer.At)
	return b.answer(200)
}

// stranger answers a call on a booking that the model has not seen made. If it
// can be older than the history, the answer stands, and tells of its seats.
func (s *sailing) stranger(e *event, state h.State) h.Answer {
	got := e.answer
	if s.whole {
		return refusal(404, h.NoSuchBooking)
	}
	if got.OK() && (e.request.Op.Write() || state == h.Sold) {
		s.set(&booking{seats: got.Seats}, state)
	}
	if got.OK() && e.ended != nil && state != h.Held {
		s.bookings[e.request.Booking] = &booking{e.request.Booking, got.Party, got.Seats, got.Expires, state}
		return s.bookings[e.request.Booking].answer(200)
	}
	return *got
}

func (s *sailing) show(e *event) h.Answer {
	seats := s.seats[1:]
	if !s.whole {
		shown := e.ended.Map
		if len(shown) == 0 || len(shown) > len(seats) {
			return *e.answer
		}
		if s.size == 0 {
			s.size, s.seats = len(shown), s.seats[:len(shown)+1]
		}
		seats = slices.Clone(s.seats[1:])
		for i := range shown {
			if seats[i] != unknown {
				continue
			}
			// A stranger's hold may expire at any time, so it teaches nothing.
			if seats[i] = shown[i]; shown[i] != 'H' {
				s.seats[i+1] = shown[i]
			}
		}
	}
	return h.Answer{Status: 200, Size: uint16(s.size), Free: uint16(bytes.Count(seats, []byte{'.'})), Map: h.DigestOf(seats)}
}

func (s *sailing) set(b *booking, state h.State) {
	b.state = state
	mark := byte('.')
	switch state {
	case h.Held:
		mark = 'H'
	case h.Sold:
		mark = 'S'
	}
	for n := range b.seats.All {
		if n < len(s.seats) {
			s.seats[n] = mark
		}
	}
}

// expire ends the holds that are due at the ledger's time.
func (s *sailing) expire(at int64) {
	for ; len(s.holds) > 0; s.holds = s.holds[1:] {
		if b := s.holds[0]; b.state == h.Held && b.expires > at {
			return
		} else if b.state == h.Held {
			s.set(b, h.Expired)
		}
	}
}

// shownHeld returns the hold that is soonest to expire of those that a read shows.
func (s *sailing) shownHeld(e *event) *booking {
	if e.request.Op == h.ReadSailing && len(s.holds) > 0 {
		return s.holds[0]
	}
	if b := s.bookings[e.request.Booking]; e.read && b != nil && b.state == h.Held {
		return b
	}
	return nil
}
