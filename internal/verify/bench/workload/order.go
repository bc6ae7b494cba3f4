package workload

import (
	"math/rand/v2"
	"sync"

	"github.com/ferrybook/mayfly/internal/base/memory"
	"github.com/ferrybook/mayfly/internal/verify/bench/httpclient"
	"github.com/ferrybook/mayfly/internal/verify/check/history"
)

// An Order is one request, both as the history records it and as it is sent.
// It never changes, so it can be sent again.
type Order struct {
	history.Request
	Old     bool // its sailing is older than the run
	NewHold bool // it is a hold on a sailing that is on sale
	Size    int  // what a hold adds to its route, if it succeeds

	sailing *sailing
	booking string
	key     [36]byte
	body    []byte
	then    history.Op // what the customer means to do with a hold; unknown for nothing
}

var spareOrders = sync.Pool{New: func() any { return new(Order) }}

// Free lets a later order have the memory of o, which nobody may be using.
func (o *Order) Free() { spareOrders.Put(o) }

// newOrder gives a write its key, a random UUID. It owes nothing to the seed,
// or a run that was repeated would meet its own keys on the old sailings.
func newOrder(op history.Op, s *sailing, booking string) *Order {
	o := spareOrders.Get().(*Order)
	memory.Preload(o)
	memory.PreloadList(o.body)
	*o = Order{Old: s.old, sailing: s, booking: booking, body: o.body[:0]}
	o.Request = history.Request{Op: op, Sailing: s.name, Booking: history.DigestOf([]byte(booking))}
	if op.Write() {
		var bits uint64
		for i := range o.key {
			if i%16 == 0 {
				bits = rand.Uint64()
			}
			o.key[i], bits = "0123456789abcdef"[bits&15], bits>>4
		}
		o.key[8], o.key[13], o.key[14], o.key[18], o.key[23] = '-', '-', '4', '-', '-'
		o.Key = history.DigestOf(o.key[:])
	}
	return o
}

func openOrder(s *sailing) *Order {
	o := newOrder(history.Open, s, "")
	o.Count = uint16(s.size)
	o.body = append(appendInt([]byte(`{"seats":`), s.size), '}')
	return o
}

// holdOrder asks for the seats, or for count seats if none are named.
func (s *Shop) holdOrder(sl *sailing, seats []int, count, ttl int) *Order {
	o := newOrder(history.Hold, sl, "")
	b := o.body
	if len(seats) == 0 {
		o.Count = uint16(count)
		b = appendInt(append(b, `{"count":`...), count)
	} else {
		b = append(b, `{"seats":[`...)
		for _, n := range seats {
			b = append(appendInt(b, n), ',')
		}
		b[len(b)-1] = ']'
		o.Seats = history.SeatsOf(seats...)
	}
	o.TTL = uint32(ttl)
	b = appendInt(append(b, `,"ttl_ms":`...), ttl)

	who := s.rng.IntN(Customers)
	b = append(b, `,"customer":"`...)
	from := len(b)
	b = appendInt(append(b, 'c'), who)
	customer := b[from:]
	b = append(b, `","details":"`...)
	from = len(b)
	b = s.appendDetails(b, who, count)
	o.Party = history.PartyOf(customer, b[from:])
	o.Size = bookingSize(len(b) - from)
	o.body = append(b, `"}`...)
	return o
}

// HTTP returns the order as it is sent to a route.
func (o *Order) HTTP(route string) httpclient.Request {
	r := httpclient.Request{Method: "POST", Body: o.body}
	switch o.Op {
	case history.Open:
		r.Method = "PUT"
	case history.Retire:
		r.Method = "DELETE"
	case history.ReadSailing, history.ReadBooking:
		r.Method = "GET"
	}
	b := append(append(make([]byte, 0, 192), "/v1/routes/"...), route...)
	b = append(append(b, "/sailings/"...), o.Sailing...)
	switch o.Op {
	case history.Hold:
		b = append(b, "/bookings"...)
	case history.ReadBooking:
		b = append(append(b, "/bookings/"...), o.booking...)
	case history.Sell, history.Release, history.Refund:
		b = append(append(append(append(b, "/bookings/"...), o.booking...), '/'), o.Op.String()...)
	}
	path := len(b)
	if o.Op.Write() {
		b = append(b, o.key[:]...)
	}
	both := string(b)
	r.Path, r.Key = both[:path], both[path:]
	return r
}
