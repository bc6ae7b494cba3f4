package workload

import "github.com/ferrybook/mayfly/internal/verify/check/history"

// PastBookings is how many bookings a sailing of a grown past has. Its other seats
// are left for probes.
const PastBookings = sailingSize * 4 / 5

// bookingSize is what a booking counts towards its route's size: its details, and
// 100 bytes for its name, customer, seats and times.
func bookingSize(details int) int { return details + 100 }

// A past lists every booking that old calls choose from. There may be millions, so
// it has no pointer for each, which the garbage collector would have to follow.
type past struct {
	sailings []*sailing
	names    []byte
	bookings []pastBooking
}

type pastBooking struct {
	sailing uint32 // its place in sailings
	end     uint32 // of its name in names
}

func (p *past) add(sl *sailing, name string) {
	if !sl.listed {
		sl.listed, sl.place = true, uint32(len(p.sailings))
		p.sailings = append(p.sailings, sl)
	}
	p.names = append(p.names, name...)
	p.bookings = append(p.bookings, pastBooking{sl.place, uint32(len(p.names))})
}

func (p *past) at(i int) booking {
	b, start := p.bookings[i], uint32(0)
	if i > 0 {
		start = p.bookings[i-1].end
	}
	return booking{p.sailings[b.sailing], string(p.names[start:b.end])}
}

// Inherit tells the shop of sailings from before the run.
func (s *Shop) Inherit(sailings []string) {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.inherited = map[string]*sailing{}
	for _, name := range sailings {
		sl := &sailing{name: name, old: true}
		s.old = append(s.old, sl)
		s.inherited[name] = sl
	}
}

// Recall adds to the past those of the bookings that are on inherited sailings.
func (s *Shop) Recall(bookings []history.Booked) {
	s.mu.Lock()
	defer s.mu.Unlock()
	for _, b := range bookings {
		if sl := s.inherited[string(b.Sailing)]; sl != nil {
			s.past.add(sl, string(b.Booking))
			s.size += bookingSize(len(b.Details))
		}
	}
}

// OpenPast returns the order that opens a sailing of the past, which is never put on sale.
func (s *Shop) OpenPast() *Order {
	s.mu.Lock()
	defer s.mu.Unlock()
	o := s.open()
	o.sailing.top, o.sailing.grown = 0, true
	s.old = append(s.old, o.sailing)
	return o
}

// EachPast calls f with every booking of the past so far.
func (s *Shop) EachPast(f func(sailing, booking string)) {
	s.mu.Lock()
	p := s.past // which only grows
	s.mu.Unlock()
	for i := range p.bookings {
		b := p.at(i)
		f(b.sailing.name, b.name)
	}
}

// HoldPast returns a hold on the sailing of an order from OpenPast.
func (s *Shop) HoldPast(open *Order) *Order {
	s.mu.Lock()
	defer s.mu.Unlock()
	return s.holdOrder(open.sailing, nil, 1, longTTL)
}

// Sell returns the order that pays for the booking which a hold made.
func (o *Order) Sell(booking string) *Order { return newOrder(history.Sell, o.sailing, booking) }

// OldWrite returns the refund of any booking of the past, which must not be empty.
func (s *Shop) OldWrite() *Order {
	s.mu.Lock()
	defer s.mu.Unlock()
	return s.onPast(history.Refund)
}

// OldRead returns a read of any booking of the past, which must not be empty.
func (s *Shop) OldRead() *Order {
	s.mu.Lock()
	defer s.mu.Unlock()
	return s.onPast(history.ReadBooking)
}

func (s *Shop) onPast(op history.Op) *Order {
	b := s.past.at(s.rng.IntN(len(s.past.bookings)))
	return newOrder(op, b.sailing, b.name)
}

// Holdings is how much a route holds, as far as its shop knows.
type Holdings struct {
	OldSailings  int `json:"old_sailings"`
	PastBookings int `json:"past_bookings"`
	Bytes        int `json:"bytes"` // of all bookings, old and new
}

// Add adds another route's holdings.
func (h *Holdings) Add(o Holdings) {
	h.OldSailings += o.OldSailings
	h.PastBookings += o.PastBookings
	h.Bytes += o.Bytes
}

// Holdings returns them as they stand.
func (s *Shop) Holdings() Holdings {
	s.mu.Lock()
	defer s.mu.Unlock()
	return Holdings{len(s.old), len(s.past.bookings), s.size}
}
