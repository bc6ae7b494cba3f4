package ledger

import (
	"slices"

	"github.com/ferrybook/mayfly"
)

func hold(tx mayfly.Tx, c *Command, answer *Booking) Code {
	s, code := loadToWrite(tx)
	switch {
	case code != OK:
		return code
	//guard:cancelled-sailing-takes-no-hold false
	case s.cancelled():
		return SailingCancelled
	}
	var none row
	wanted, code := s.grant(c, &none.Booking)
	if code != OK {
		return code
	}
	b := row{Booking: newBooking(c, wanted, BookingName(tx.Index()), tx.Now())}
	if !s.hasRoom(&none, &b) {
		return TooManyHolds
	}
	b.lastUntil(tx, fromNow(tx, b.ExpiresAt))
	//guard:bookings-name-has-mark false
	if tx.Version() >= 2 {
		b.Name += markSeparator + mark(c, tx.Now())
	}
	s.save(tx, &none, &b)
	tx.Keep()
	*answer = b.Booking
	return OK
}

// grant returns the seats that a Hold or a SetLeg gets in place of what a booking has, or why it cannot have all that it asks for.
func (s *sailing) grant(c *Command, old *Booking) ([]int, Code) {
	if !s.selling() && c.State != Sold { // a leg that has been sold only takes back what a setback has undone
		return nil, NotSelling
	}
	if !old.State.Occupies() {
		old = &Booking{}
	}
	wanted := c.Seats
	if c.Count > 0 && s.hasPools(c.Take) {
		if wanted = s.lowest(c.Count); wanted == nil {
			return nil, SoldOut
		}
	}
	return wanted, s.admits(old, wanted, c.Take)
}

// hasRoom reports whether a change to a booking keeps the sailing within MaxLeases.
func (s *sailing) hasRoom(before, after *row) bool {
	return !after.leasedByRow() || before.leasedByRow() || s.header == nil || s.rows < MaxLeases
}

// lastUntil sets a held booking's ExpiresAt, from now.
func (b *row) lastUntil(tx mayfly.Tx, expiresAt int64) {
	if b.ExpiresAt, b.since = expiresAt, tx.Now(); b.plain() {
		noteStart(tx, &b.Booking)
	}
}

// loadBoth returns the sailing and one of its bookings, as they stand at logged time. It is for writes.
func loadBoth(tx mayfly.Tx, name string) (s sailing, b row, code Code) {
	// Ask for both values before judging either, so that a run which finds
	// neither in memory has them fetched together.
	s, code = loadToWrite(tx)
	if bookingCode := b.load(tx, name); code == OK {
		code = bookingCode
	}
	if code != OK {
		return s, b, code
	}
	if s.settle(tx, &b); !s.fits(&b) {
		return s, b, Damaged
	}
	return s, b, OK
}

// change moves a booking on in its life.
func change(tx mayfly.Tx, c *Command, answer *Booking) Code {
	s, before, code := loadBoth(tx, c.Booking)
	if code != OK {
		return code
	}
	after := before
	switch {
	//guard:leg-is-changed-only-through-its-journey false
	case before.InJourney():
		code = InJourney
	case c.Op == Sell && before.State == Held:
		after.State = Sold
	case c.Op == Release && before.State == Held:
		after.State = Released
	case c.Op == Refund && before.State == Sold:
		after.State = Refunded
	case c.Op == Extend && before.State == Held:
		after.lastUntil(tx, max(before.ends(tx), fromNow(tx, tx.Now()+c.TTL)))
	case c.Op == Amend && before.State.Occupies():
		code = s.amend(tx, c, &before, &after)
	default:
		code = WrongState
	}
	if code != OK {
		*answer = before.Booking
		return code
	}
	s.save(tx, &before, &after)
	*answer = after.Booking
	return OK
}

// amend makes a copy of a booking what the command asks for, or says why the booking cannot be that.
func (s *sailing) amend(tx mayfly.Tx, c *Command, before, after *row) Code {
	if c.Given.Has(GivenSeats) {
		after.Seats = c.Seats
	}
	if c.Given.Has(GivenPools) {
		after.Take = c.Take
	}
	if c.Given.Has(GivenDetails) {
		after.Details, after.OwnDetails = c.Details, true
	}
	if after.Revision++; before.State == Held {
		after.since = before.began(tx)
	}
	switch {
	case c.Given.Has(GivenRevision) && c.Revision != before.Revision:
		return Changed
	case len(after.Seats) == 0 && len(after.Take) == 0:
		return NothingLeft
	case !s.selling() && after.exceeds(&before.Booking):
		return NotSelling
	}
	code := s.admits(&before.Booking, after.Seats, after.Take)
	if code == OK && !s.hasRoom(before, after) {
		return TooManyHolds
	}
	return code
}

// exceeds reports whether b has a seat that old lacks, or more of some pool.
func (b *Booking) exceeds(old *Booking) bool {
	return slices.ContainsFunc(b.Seats, func(seat int) bool { return !slices.Contains(old.Seats, seat) }) ||
		slices.ContainsFunc(b.Take, func(a Amount) bool { return a.N > old.Take.Of(a.Pool) })
}

func findBooking(tx mayfly.Tx, name string, answer *Booking) Code {
	var b row
	code := b.load(tx, name)
	if code == NoSuchBooking || code == OK && b.State.Occupies() {
		s, sailingCode := loadSailing(tx)
		if sailingCode != OK {
			return sailingCode
		}
		s.settle(tx, &b)
	}
	*answer = b.Booking
	return code
}
