package ledgertest

import (
	"bytes"
	"cmp"
	"maps"
	"slices"

	"github.com/ferrybook/mayfly/ferrybook/ledger"
)

// A Model is the booking rules for one sailing, with no thought for speed. It shares no logic with the ledger:
// it has only a list of bookings, and works out from that whatever is free. The zero Model has not been opened.
type Model struct {
	Timetable ledger.Timetable
	Bookings  []*ledger.Booking // in the order of their holds
	Retired   bool

	ends map[*ledger.Booking]int64 // when each held one does expire
}

// PutOff is told of a leap of the clock that nothing confirms, from a time and by so much.
func (m *Model) PutOff(from, ms int64) {
	for _, b := range m.Bookings {
		if b.State == ledger.Held && m.ends[b] > from {
			m.ends[b] += ms
		}
	}
}

// Do decides a write, or a read of a booking, at a logged time. If a hold succeeds, its booking gets the given name.
// It returns as much of the booking as the ledger's answer has. Any other read only lets the time pass.
func (m *Model) Do(c ledger.Command, at int64, name string) (ledger.Code, ledger.Booking) {
	for _, b := range m.Bookings {
		if b.State == ledger.Held && at >= m.ends[b] {
			b.State = ledger.Expired
		}
	}
	var none ledger.Booking
	switch opened := m.Timetable.Seats > 0; {
	case c.Op == ledger.Open && opened:
		return ledger.SailingExists, none
	case c.Op == ledger.Open:
		m.Timetable = ledger.Timetable{Seats: c.Capacity, Pools: c.Pools, Details: c.Details}
		m.Timetable.DepartsAt.Value, m.Timetable.DepartsAt.Given = c.DepartsAt, c.Given.Has(ledger.GivenDeparture)
	case !opened:
		return ledger.NoSuchSailing, none
	case c.Booking != "":
		return m.change(c, at)
	case c.Op == ledger.Retire:
		return m.retire(c, at), none
	case c.Op.Writes() && m.Timetable.Cancelled:
		return ledger.SailingCancelled, none
	case c.Op == ledger.Hold:
		return m.hold(c, at, name)
	case c.Op == ledger.Alter:
		return m.alter(c), none
	case c.Op == ledger.Cancel && c.IfEmpty && (m.has(ledger.Held) || m.has(ledger.Sold)):
		return ledger.HasBookings, none
	case c.Op == ledger.Cancel:
		m.Timetable.Cancelled = true
		for _, b := range m.Bookings {
			if next, ok := map[ledger.State]ledger.State{ledger.Held: ledger.Released, ledger.Sold: ledger.Refunded}[b.State]; ok {
				b.State, b.Cancelled = next, true
			}
		}
	}
	return ledger.OK, none
}

// Left returns the seat map, and what is free of each pool.
func (m *Model) Left() (seats []byte, pools map[string]int64) { return m.leftWithout(nil) }

func (m *Model) leftWithout(own *ledger.Booking) (seats []byte, pools map[string]int64) {
	seats, pools = bytes.Repeat([]byte{'.'}, m.Timetable.Seats), byPool(m.Timetable.Pools)
	for _, b := range m.Bookings {
		mark, occupies := map[ledger.State]byte{ledger.Held: 'H', ledger.Sold: 'S'}[b.State]
		if !occupies || b == own {
			continue
		}
		for _, seat := range b.Seats {
			seats[seat-1] = mark
		}
		for _, a := range b.Take {
			pools[a.Pool] -= a.N
		}
	}
	return seats, pools
}

func byPool(amounts ledger.Amounts) map[string]int64 {
	m := map[string]int64{}
	for _, a := range amounts {
		m[a.Pool] = a.N
	}
	return m
}

// refusal says why a booking, which is nil if it is new, cannot have so much.
func (m *Model) refusal(own *ledger.Booking, seats []int, count int, take ledger.Amounts) ledger.Code {
	text, pools := m.leftWithout(own)
	switch {
	case slices.ContainsFunc(seats, func(seat int) bool { return seat > len(text) }):
		return ledger.NoSuchSeat
	case slices.ContainsFunc(take, func(a ledger.Amount) bool { _, ok := pools[a.Pool]; return !ok }):
		return ledger.NoSuchPool
	case len(seats) < count:
		return ledger.SoldOut
	case slices.ContainsFunc(seats, func(seat int) bool { return text[seat-1] != '.' }):
		return ledger.SeatTaken
	case slices.ContainsFunc(take, func(a ledger.Amount) bool { return a.N > pools[a.Pool] }):
		return ledger.PoolShort
	}
	return ledger.OK
}

func (m *Model) hold(c ledger.Command, at int64, name string) (ledger.Code, ledger.Booking) {
	if m.Timetable.Stopped {
		return ledger.NotSelling, ledger.Booking{}
	}
	text, _ := m.Left()
	seats := c.Seats
	for i, char := range text {
		if char == '.' && len(seats) < c.Count {
			seats = append(seats, i+1)
		}
	}
	if code := m.refusal(nil, seats, c.Count, c.Take); code != ledger.OK {
		return code, ledger.Booking{}
	}
	b := &ledger.Booking{Name: name, State: ledger.Held, Seats: seats, Take: c.Take, Customer: c.Customer, Details: c.Details, ExpiresAt: at + c.TTL}
	m.Bookings = append(m.Bookings, b)
	if m.ends == nil {
		m.ends = map[*ledger.Booking]int64{}
	}
	m.ends[b] = b.ExpiresAt
	return ledger.OK, *b
}

func (m *Model) change(c ledger.Command, at int64) (ledger.Code, ledger.Booking) {
	i := slices.IndexFunc(m.Bookings, func(b *ledger.Booking) bool { return b.Name == c.Booking })
	if i < 0 {
		return ledger.NoSuchBooking, ledger.Booking{}
	}
	b, code := m.Bookings[i], ledger.OK
	step, steps := map[ledger.Op][2]ledger.State{
		ledger.Sell: {ledger.Held, ledger.Sold}, ledger.Release: {ledger.Held, ledger.Released},
		ledger.Refund: {ledger.Sold, ledger.Refunded}, ledger.Extend: {ledger.Held, ledger.Held},
	}[c.Op]
	switch {
	case c.Op == ledger.Amend:
		code = m.amend(b, c)
	case steps && b.State != step[0]:
		code = ledger.WrongState
	case c.Op == ledger.Extend:
		m.ends[b] = max(m.ends[b], at+c.TTL)
		b.ExpiresAt = m.ends[b]
	case steps:
		b.State = step[1]
	}
	if code != ledger.OK {
		return code, ledger.Booking{Name: b.Name, State: b.State, Seats: b.Seats}
	}
	return code, *b
}

func (m *Model) amend(b *ledger.Booking, c ledger.Command) ledger.Code {
	next, more := *b, false
	if c.Given.Has(ledger.GivenSeats) {
		next.Seats = c.Seats
	}
	if c.Given.Has(ledger.GivenPools) {
		next.Take = c.Take
	}
	if c.Given.Has(ledger.GivenDetails) {
		next.Details, next.OwnDetails = c.Details, true
	}
	for _, seat := range next.Seats {
		more = more || !slices.Contains(b.Seats, seat)
	}
	for _, a := range next.Take {
		more = more || a.N > byPool(b.Take)[a.Pool]
	}
	switch {
	case b.State != ledger.Held && b.State != ledger.Sold:
		return ledger.WrongState
	case c.Given.Has(ledger.GivenRevision) && c.Revision != b.Revision:
		return ledger.Changed
	case len(next.Seats)+len(next.Take) == 0:
		return ledger.NothingLeft
	case more && m.Timetable.Stopped:
		return ledger.NotSelling
	}
	code := m.refusal(b, next.Seats, 0, next.Take)
	if next.Revision++; code == ledger.OK {
		*b = next
	}
	return code
}

func (m *Model) alter(c ledger.Command) ledger.Code {
	t, sizes := m.Timetable, byPool(m.Timetable.Pools)
	maps.Copy(sizes, byPool(c.Pools))
	t.Seats, t.Pools = cmp.Or(c.Capacity, t.Seats), ledger.AmountsOf(sizes)
	if c.Given.Has(ledger.GivenDeparture) {
		t.DepartsAt.Value, t.DepartsAt.Given = c.DepartsAt, true
	}
	if c.Given.Has(ledger.GivenDetails) {
		t.Details = c.Details
	}
	if c.Given.Has(ledger.GivenSelling) {
		t.Stopped = !c.Selling
	}
	text, free := m.Left()
	switch {
	case len(sizes) > ledger.MaxPools:
		return ledger.TooManyPools
	case bytes.ContainsAny(text[min(t.Seats, len(text)):], "HS"),
		slices.ContainsFunc(m.Timetable.Pools, func(old ledger.Amount) bool { return sizes[old.Pool] < old.N-free[old.Pool] }):
		return ledger.InUse
	}
	m.Timetable = t
	return ledger.OK
}

func (m *Model) has(s ledger.State) bool {
	return slices.ContainsFunc(m.Bookings, func(b *ledger.Booking) bool { return b.State == s })
}

func (m *Model) retire(c ledger.Command, at int64) ledger.Code {
	switch departure := m.Timetable.DepartsAt; {
	case m.has(ledger.Held):
		return ledger.HoldsLive
	case m.has(ledger.Sold) && c.IfEmpty:
		return ledger.HasBookings
	case m.has(ledger.Sold) && departure.Given && at < departure.Value:
		return ledger.NotDeparted
	}
	m.Retired = true
	return ledger.OK
}
