// Package workload is the benchmark's workload: what the customers of one route ask
// for next, given what they have been told. It has no clock and does no I/O.
package workload

import (
	"math/rand/v2"
	"slices"
	"strconv"
	"sync"
	"time"

	"github.com/ferrybook/mayfly/internal/base/memory"
	"github.com/ferrybook/mayfly/internal/verify/check/history"
)

// Prefix starts the name of every sailing that a shop opens.
const Prefix = "bench-"

const (
	sailingSize = 500
	longTTL     = 600_000
	payAfter    = 500 * time.Millisecond
	refundAfter = 5 * time.Second
)

// Config describes one route's shop.
type Config struct {
	Seed uint64
	Run  string  // makes the names of sailings unique
	Rate float64 // writes a second at first, roughly
	// Heavy customers write details of any size, and a few come in large parties.
	Heavy bool
	// Details, unless it is zero, is the size of every booking's details. They are then random.
	Details int
	// OldShare is the share of calls that go to past bookings, if there are any.
	OldShare float64
	// RetireAfter is how long after it fills a sailing is retired. Zero is never.
	RetireAfter time.Duration
	// Flooded has the shop open sailings ahead of need, since most of its opens will be refused. And some new
	// customers go before the errands, or a route that had lost its popularity would ask for no hold for seconds.
	Flooded bool
}

// A Shop is safe for concurrent use.
type Shop struct {
	counter
	recent [64]booking // the latest, for reads
}

// Preload asks for the memory that any order needs. It is only a hint.
func (s *Shop) Preload() { memory.Preload(&s.counter) }

// A counter is most of a shop.
type counter struct {
	cfg Config

	mu      sync.Mutex
	rng     *rand.Rand
	dice    rand.Rand // what rng points to, and its source. Kept here, they cost no cache misses of their own
	source  rand.PCG
	all     []*sailing // that it has tried to open
	onSale  []*sailing
	reserve []*sailing
	opening int
	booked  int
	size    int // of all bookings

	// The rate of writes is measured, since popularity shifts.
	second                 history.Time // when the present one began
	thisSecond, lastSecond int

	// Errands are done in turn as they fall due, before any new customer is served.
	payments, refunds, retirements []errand

	old       []*sailing // inherited or grown
	inherited map[string]*sailing
	past      past
}

type sailing struct {
	name    string
	size    int
	old     bool // it is older than the run
	grown   bool // the run filled it before the load began
	listed  bool // it has a place in the past's list
	place   uint32
	retired bool
	// Named seats are taken from the top down and counted ones from the bottom
	// up, so that most holds succeed until the two meet.
	top, counted int
}

type booking struct {
	sailing *sailing
	name    string
}

type errand struct {
	booking
	op  history.Op
	due history.Time
}

// New returns a shop with nothing on sale.
func New(cfg Config) *Shop {
	s := &Shop{counter: counter{cfg: cfg, source: *rand.NewPCG(cfg.Seed, 0), thisSecond: int(cfg.Rate)}}
	s.dice, s.rng = *rand.New(&s.source), &s.dice
	return s
}

// wanted is how many sailings are on sale at once. A busy route has more, so
// that it does not run out while the next is being opened.
func (s *Shop) wanted() int { return 3 + max(s.thisSecond, s.lastSecond)/200 }

func (s *Shop) countWrite(now history.Time) {
	if now.Sub(s.second) >= time.Second {
		s.second, s.lastSecond, s.thisSecond = now, s.thisSecond, 0
	}
	s.thisSecond++
}

// Stock returns the orders that open the first sailings.
func (s *Shop) Stock() (orders []*Order) {
	s.mu.Lock()
	defer s.mu.Unlock()
	n := s.wanted()
	if s.cfg.Flooded {
		n += 30 + int(s.cfg.Rate)/4
	}
	for range n {
		orders = append(orders, s.open())
	}
	return orders
}

func (s *Shop) open() *Order {
	sl := &sailing{name: Prefix + s.cfg.Run + "-" + strconv.Itoa(len(s.all)+1), size: sailingSize, top: sailingSize}
	s.all = append(s.all, sl)
	s.opening++
	return openOrder(sl)
}

// Write returns the next write.
func (s *Shop) Write(now history.Time) *Order {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.countWrite(now)
	if len(s.onSale)+s.opening < s.wanted() {
		return s.open()
	}
	if s.cfg.Flooded && s.chance(0.1) {
		return s.hold(now)
	}
	for _, queue := range []*[]errand{&s.payments, &s.refunds, &s.retirements} {
		if q := *queue; len(q) > 0 && q[0].due <= now {
			*queue = q[1:]
			return newOrder(q[0].op, q[0].sailing, q[0].name)
		}
	}
	if s.turnsToPast() {
		return s.onPast(history.Refund)
	}
	return s.hold(now)
}

func (s *Shop) turnsToPast() bool { return len(s.past.bookings) > 0 && s.chance(s.cfg.OldShare) }

// Hold returns a new customer's hold.
func (s *Shop) Hold(now history.Time) *Order {
	s.mu.Lock()
	defer s.mu.Unlock()
	return s.hold(now)
}

// Probe returns a write on a random old sailing, or failing that on one of the run's own.
func (s *Shop) Probe() *Order {
	s.mu.Lock()
	defer s.mu.Unlock()
	if len(s.old) > 0 {
		return s.browse(pick(s.rng, s.old))
	}
	if sl := pick(s.rng, s.all); s.cfg.RetireAfter == 0 {
		return s.browse(sl)
	}
	return s.browse(s.selling())
}

// browse holds a seat and gives it back, so that an old sailing never fills.
func (s *Shop) browse(sl *sailing) *Order {
	o := s.holdOrder(sl, nil, 1, longTTL)
	o.then = history.Release
	return o
}

// selling returns a sailing that is on sale. While the route is stalled there
// may be none, and customers try the last one that was.
func (s *Shop) selling() *sailing {
	if len(s.onSale) == 0 {
		return s.all[max(0, len(s.all)-s.opening-1)]
	}
	return pick(s.rng, s.onSale)
}

var partySizes = []int{1, 1, 1, 2, 2, 2, 2, 3, 4, 4}

// party draws how many seats a customer wants. On a heavy day, one in fifty books for a coach.
func (s *Shop) party() int {
	if s.cfg.Heavy && s.chance(0.02) {
		return 10 + s.rng.IntN(41)
	}
	return pick(s.rng, partySizes)
}

func (s *Shop) hold(now history.Time) *Order {
	sl, party := s.selling(), s.party()
	var seats []int
	switch r := s.rng.Float64(); {
	case r < 0.05: // from a stale map, so they may be taken
		seats = run(1+s.rng.IntN(sl.size-party), party)
	case r < 0.30 || sl.top-party < sl.counted:
		sl.counted += party
	default:
		sl.top -= party
		seats = run(sl.top+1, party)
	}
	if i := slices.Index(s.onSale, sl); i >= 0 && sl.top <= sl.counted {
		s.onSale = slices.Delete(s.onSale, i, i+1)
		s.planRetirement(sl, now)
		if len(s.onSale) == 0 && len(s.reserve) > 0 {
			s.onSale, s.reserve = append(s.onSale, s.reserve[0]), s.reserve[1:]
		}
	}
	ttl, then := longTTL, history.Sell
	switch r := s.rng.Float64(); {
	case r < 0.06: // walks away; the hold is short so that it expires within the run
		ttl, then = 1000+s.rng.IntN(14_000), history.UnknownOp
	case r < 0.07: // pays just as the hold runs out
		ttl = 100 + s.rng.IntN(2*int(payAfter.Milliseconds()))
	case r < 0.17:
		then = history.Release
	}
	o := s.holdOrder(sl, seats, party, ttl)
	o.then, o.NewHold = then, true
	return o
}

func (s *Shop) planRetirement(sl *sailing, now history.Time) {
	if s.cfg.RetireAfter > 0 {
		s.retirements = append(s.retirements, errand{booking{sl, ""}, history.Retire, now.Add(s.cfg.RetireAfter)})
	}
}

// Read returns the next read: mostly of a seat map, else of a booking.
func (s *Shop) Read() *Order {
	s.mu.Lock()
	defer s.mu.Unlock()
	switch {
	case s.turnsToPast():
		return s.onPast(history.ReadBooking)
	case s.booked > 0 && s.chance(0.3):
		b := pick(s.rng, s.recent[:min(s.booked, len(s.recent))])
		return newOrder(history.ReadBooking, b.sailing, b.name)
	}
	return newOrder(history.ReadSailing, s.selling(), "")
}

// Heard tells the shop how a write ended: with its decided answer and the name
// of any booking in it, or with an undecided answer if it was given up.
func (s *Shop) Heard(o *Order, a history.Answer, name string, now history.Time) {
	s.mu.Lock()
	defer s.mu.Unlock()
	switch {
	case o.Op == history.Open:
		switch s.opening--; {
		case !a.OK() || o.sailing.top <= 0:
		case s.cfg.Flooded && len(s.onSale) >= s.wanted():
			s.reserve = append(s.reserve, o.sailing)
		default:
			s.onSale = append(s.onSale, o.sailing)
		}
	case o.Op == history.Retire:
		if o.sailing.retired = a.OK() || a.Code == history.SailingRetired; !o.sailing.retired {
			s.planRetirement(o.sailing, now)
		}
	case o.Op == history.Hold && a.OK():
		s.size += o.Size
		b := booking{o.sailing, name}
		s.recent[s.booked%len(s.recent)] = b
		if s.booked++; o.then != history.UnknownOp {
			s.payments = append(s.payments, errand{b, o.then, now.Add(payAfter)})
		}
	case o.Op == history.Sell && a.OK():
		s.sold(booking{o.sailing, o.booking}, now)
	}
}

// sold plans a booking's future. A route that began with a past adds to it, unless
// the booking's sailing will be retired.
func (s *Shop) sold(b booking, now history.Time) {
	switch {
	case b.sailing.grown:
		s.past.add(b.sailing, b.name)
	case s.chance(0.05):
		s.refunds = append(s.refunds, errand{b, history.Refund, now.Add(refundAfter)})
	case len(s.past.bookings) > 0 && s.cfg.RetireAfter == 0:
		s.past.add(b.sailing, b.name)
	}
}

// Misuse returns another request under the key of o.
func (s *Shop) Misuse(o *Order) *Order {
	s.mu.Lock()
	defer s.mu.Unlock()
	other := s.holdOrder(o.sailing, nil, 1, 1000)
	other.key, other.Key = o.key, o.Key
	return other
}

// Audit returns reads of the run's sailings that are not retired: of all, or of a sample of limit.
func (s *Shop) Audit(limit int) (orders []*Order) {
	s.mu.Lock()
	defer s.mu.Unlock()
	for _, i := range s.rng.Perm(len(s.all)) {
		if sl := s.all[i]; !sl.retired && len(orders) < limit {
			orders = append(orders, newOrder(history.ReadSailing, sl, ""))
		}
	}
	return orders
}

// Sound returns a read of a sailing that does not exist, whose answer tells how
// long the log is.
func (s *Shop) Sound() *Order {
	return newOrder(history.ReadSailing, &sailing{name: Prefix + s.cfg.Run + "-0"}, "")
}

func (s *Shop) chance(p float64) bool { return s.rng.Float64() < p }

func pick[T any](rng *rand.Rand, from []T) T { return from[rng.IntN(len(from))] }

func run(first, n int) []int {
	seats := make([]int, n, max(n, 4))
	for i := range seats {
		seats[i] = first + i
	}
	return seats
}
