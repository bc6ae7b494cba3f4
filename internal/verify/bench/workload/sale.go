package workload

import "github.com/ferrybook/mayfly/internal/verify/check/history"

const bestSeats = 100

// A Sale is one sailing that everybody wants at once.
type Sale struct {
	shop    *Shop
	sailing *sailing
	read    *Order
}

// Sale returns a sale, and the order that opens its sailing.
func (s *Shop) Sale(seats int) (*Sale, *Order) {
	s.mu.Lock()
	defer s.mu.Unlock()
	o := s.open()
	*o.sailing = sailing{name: o.Sailing, size: seats} // with no top, it is never put on ordinary sale
	return &Sale{s, o.sailing, newOrder(history.ReadSailing, o.sailing, "")}, openOrder(o.sailing)
}

// Read returns a read of the seat map.
func (sale *Sale) Read() *Order { return sale.read }

// Write returns the next write. Nine in ten want the same few seats. Most
// winners lose heart, so there is always something left to fight over.
func (sale *Sale) Write(now history.Time) *Order {
	s := sale.shop
	s.mu.Lock()
	defer s.mu.Unlock()
	if q := s.payments; len(q) > 0 && q[0].due <= now {
		s.payments = q[1:]
		return newOrder(q[0].op, q[0].sailing, q[0].name)
	}
	among, party := sale.sailing.size, pick(s.rng, partySizes)
	if s.chance(0.9) {
		among = bestSeats
	}
	o := s.holdOrder(sale.sailing, run(1+s.rng.IntN(among-party+1), party), party, 2000+s.rng.IntN(3000))
	switch r := s.rng.Float64(); {
	case r < 0.02:
		o.then = history.Sell
	case r < 0.7:
		o.then = history.Release
	}
	return o
}
