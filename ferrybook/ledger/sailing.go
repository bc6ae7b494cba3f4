package ledger

import (
	"slices"

	"github.com/ferrybook/mayfly"
	"github.com/ferrybook/mayfly/internal/base/codec"
)

// A sailing is the value of seatsKey, which every write to a booking reads and writes.
type sailing struct {
	seats
	*header // nil if the sailing has used nothing of version 3
}

// A header comes before a sailing's seats. Its first byte is 0, which no capacity is.
type header struct {
	terms
	hasDetails bool
	pools      []pool // in the order in which they were added; none is ever removed

	rows     int      // how many of its lease rows are live
	first    leaseKey // those from here on are, unless they are spent
	hasSpent bool     // it has a spentKey

	// The rest is this call's, and not in the value.
	spent []uint64 // see spentHolds
	swept swept
}

// terms are what a search must know of a sailing before it looks at the seats.
type terms struct {
	departsAt            Optional[int64]
	stopped, isCancelled bool
}

type pool struct {
	name        string
	size, taken int64
}

// loadSailing returns the sailing as it was last written.
func loadSailing(tx mayfly.Tx) (s sailing, _ Code) {
	value, ok := tx.Get(seatsKey)
	if !ok {
		return s, NoSuchSailing
	}
	if len(value) > 0 && value[0] == 0 {
		r := codec.NewReader(value[1:])
		s.header = readHeader(&r)
		value = value[len(value)-r.Len():] // empty, if that has failed
	}
	if s.seats, ok = readLeasedSeats(value); !ok {
		return sailing{}, Damaged
	}
	return s, OK
}

// loadPresent returns the sailing as it stands at logged time, with all that its expired holds had
// free. A cancelled one stays as it was then, which tells the holds that it ended from those that had expired.
func loadPresent(tx mayfly.Tx) (sailing, Code) {
	s, code := loadSailing(tx)
	if code == OK && !s.cancelled() && !(s.expire(tx) && s.expireRows(tx)) {
		return sailing{}, Damaged
	}
	return s, code
}

func (s *sailing) cancelled() bool { return s.header != nil && s.isCancelled }
func (s *sailing) selling() bool   { return s.header == nil || !s.stopped }

// extend gives the sailing a header.
func (s *sailing) extend() {
	if s.header == nil {
		s.header = new(header)
	}
}

// pool returns the place of a pool, or -1.
func (s *sailing) pool(name string) int {
	if s.header == nil {
		return -1
	}
	return slices.IndexFunc(s.pools, func(p pool) bool { return p.name == name })
}

// amounts returns the pools' sizes, and what is left of each.
func (s *sailing) amounts() (sizes, free Amounts) {
	if s.header == nil || len(s.pools) == 0 {
		return nil, nil
	}
	n := len(s.pools)
	both := make(Amounts, 2*n)
	sizes, free = both[:0:n], both[n:n]
	for _, p := range s.pools {
		if s.isCancelled {
			p.taken = 0
		}
		sizes, free = append(sizes, Amount{p.name, p.size}), append(free, Amount{p.name, p.size - p.taken})
	}
	sizes.sort()
	free.sort()
	return sizes, free
}

// admits says why a booking, which now has what old has, may not have some seats and amounts.
func (s *sailing) admits(old *Booking, seats []int, take Amounts) Code {
	switch {
	case len(seats) > 0 && !s.exists(slices.Max(seats)):
		return NoSuchSeat
	case !s.hasPools(take):
		return NoSuchPool
	}
	for _, seat := range seats {
		if s.taken(seat) && !slices.Contains(old.Seats, seat) {
			return SeatTaken
		}
	}
	for _, a := range take {
		//guard:pools-are-never-oversold false
		if p := &s.pools[s.pool(a.Pool)]; a.N-old.Take.Of(a.Pool) > p.size-p.taken {
			return PoolShort
		}
	}
	return OK
}

func (s *sailing) hasPools(take Amounts) bool {
	return !slices.ContainsFunc(take, func(a Amount) bool { return s.pool(a.Pool) < 0 })
}

// fits reports whether the sailing has all that a stored booking says that it occupies.
func (s *sailing) fits(b *row) bool {
	return !b.State.Occupies() ||
		!slices.ContainsFunc(b.Seats, func(seat int) bool { return !s.exists(seat) }) && s.hasPools(b.Take) && (!b.leasedByRow() || s.header != nil)
}

// settle gives a stored booking the state that time or a cancellation has left it in.
func (s *sailing) settle(tx mayfly.Tx, b *row) {
	switch {
	case !s.cancelled():
		//guard:leg-never-expires-by-itself b.Tie == nil => true
		if b.State == Held && b.Tie == nil && tx.Reached(b.ends(tx)) {
			b.State = Expired
		}
	case b.State == Held && b.Tie == nil && !s.leased(tx, b):
		b.State = Expired
	default:
		b.Booking = b.AfterCancel()
	}
}

// leased reports whether a held booking's lease was live at the sailing's last write.
func (s *sailing) leased(tx mayfly.Tx, b *row) bool {
	if b.plain() {
		return s.leases.has(newLease(b.ExpiresAt, b.Seats[0]))
	}
	key := b.leaseKey()
	//guard:spent-lease-is-not-live key.less(s.first)
	if key.less(s.first) || s.isSpent(tx, key) {
		return false
	}
	_, ok := tx.Get(key.String())
	return ok
}

// save stores a change to a booking, and its effect on the seats and pools. Before a hold, it is the zero row.
func (s *sailing) save(tx mayfly.Tx, before, after *row) {
	if !before.plain() || !after.plain() {
		s.extend()
		s.count(before, -1)
		s.count(after, 1)
		s.moveLease(tx, before, after)
	}
	s.put(tx, &before.Booking, &after.Booking)
	after.put(tx)
}

func (s *sailing) count(b *row, sign int64) {
	if b.State.Occupies() {
		for _, a := range b.Take {
			s.pools[s.pool(a.Pool)].taken += sign * a.N
		}
	}
}

// put stores the sailing, with a booking's seats moved.
func (s *sailing) put(tx mayfly.Tx, before, after *Booking) {
	var w codec.Writer
	if s.header != nil {
		s.storeSweep(tx)
		w = append(make(codec.Writer, 0, 128), 0)
		s.header.write(&w)
	}
	tx.Put(seatsKey, s.encode(w, before, after))
}

// These are stored in the byte after a header's terms.
const (
	hasDetails = 1 << iota
	hasSpent
)

func (h *header) write(w *codec.Writer) {
	h.terms.write(w)
	w.Byte(flag(h.hasDetails, hasDetails) | flag(h.hasSpent, hasSpent))
	w.Uint(uint64(len(h.pools)))
	for _, p := range h.pools {
		w.String(p.name)
		w.Uint(uint64(p.size))
		w.Uint(uint64(p.taken))
	}
	w.Uint(uint64(h.rows))
	w.Int(h.first.due)
	w.Uint(h.first.hold)
}

func readHeader(r *codec.Reader) *header {
	t, flags := readTerms(r), r.Byte()
	h := &header{terms: t, hasDetails: flags&hasDetails != 0, hasSpent: flags&hasSpent != 0, pools: make([]pool, readPoolCount(r))}
	for i := range h.pools {
		p := pool{r.View(), int64(r.Uint()), int64(r.Uint())}
		if h.pools[i] = p; p.taken < 0 || p.taken > p.size {
			r.Fail()
		}
	}
	h.rows, h.first = int(r.Uint()), leaseKey{r.Int(), r.Uint()}
	return h
}

// These are stored in the first byte of terms.
const (
	hasDeparture = 1 << iota
	isStopped
	isCancelled
)

func (t terms) write(w *codec.Writer) {
	w.Byte(flag(t.departsAt.Given, hasDeparture) | flag(t.stopped, isStopped) | flag(t.isCancelled, isCancelled))
	if t.departsAt.Given {
		w.Int(t.departsAt.Value)
	}
}

func readTerms(r *codec.Reader) terms {
	flags := r.Byte()
	t := terms{stopped: flags&isStopped != 0, isCancelled: flags&isCancelled != 0}
	if flags&hasDeparture != 0 {
		t.departsAt = Optional[int64]{r.Int(), true}
	}
	if flags >= isCancelled<<1 {
		r.Fail()
	}
	return t
}
