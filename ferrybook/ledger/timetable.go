package ledger

import (
	"slices"

	"github.com/ferrybook/mayfly"
	"github.com/ferrybook/mayfly/internal/base/codec"
)

// A Timetable is all that is true of a sailing whatever its bookings.
type Timetable struct {
	Seats     int
	Pools     Amounts // their sizes
	DepartsAt Optional[int64]
	Details   string
	Stopped   bool // it is not selling
	Cancelled bool
}

func (t *Timetable) terms() terms { return terms{t.DepartsAt, t.Stopped, t.Cancelled} }

func (t *Timetable) plain() bool {
	return len(t.Pools) == 0 && t.Details == "" && t.terms() == terms{}
}

func (t *Timetable) write(w *codec.Writer) {
	t.terms().write(w)
	w.Uint(uint64(t.Seats))
	t.Pools.write(w)
	w.String(t.Details)
}

func readTimetable(r *codec.Reader) Timetable {
	t := readTerms(r)
	return Timetable{int(r.Uint()), readAmounts(r), t.departsAt, r.String(), t.stopped, t.isCancelled}
}

// Opened returns the timetable that an Open gives.
func (c *Command) Opened() Timetable {
	return Timetable{Seats: c.Capacity, Pools: c.Pools, DepartsAt: Optional[int64]{c.DepartsAt, c.Given.Has(GivenDeparture)}, Details: c.Details}
}

func (s *sailing) timetable(tx mayfly.Tx) Timetable {
	t := Timetable{Seats: s.capacity}
	if s.header == nil {
		return t
	}
	t.Pools, _ = s.amounts()
	t.DepartsAt, t.Stopped, t.Cancelled = s.departsAt, s.stopped, s.isCancelled
	if s.hasDetails {
		details, _ := tx.Get(detailsKey)
		t.Details = string(details)
	}
	return t
}

func open(tx mayfly.Tx, c *Command) Code {
	if _, ok := tx.Get(seatsKey); ok {
		return SailingExists
	}
	s := sailing{seats: newSeats(c.Capacity)}
	if t := c.Opened(); !t.plain() {
		s.header = &header{terms: t.terms()}
		s.resizePools(t.Pools)
		s.setDetails(tx, t.Details)
	}
	s.publish(tx, tx.Now())
	return OK
}

// alter carries out an Alter or a Cancel. Neither reads or writes any booking.
func alter(tx mayfly.Tx, c *Command, answer *Timetable) Code {
	s, code := loadToWrite(tx)
	listed, listedOK := ownLabel(tx)
	switch {
	case code != OK:
		return code
	case !listedOK:
		return Damaged
	case s.cancelled():
		return SailingCancelled
	//guard:cancel-asks-before-it-ends-a-booking false
	case c.IfEmpty && s.occupied():
		return HasBookings
	}
	if s.extend(); c.Op == Cancel {
		s.isCancelled = true
		tellHomes(tx)
	} else if code := s.alter(tx, c); code != OK {
		return code
	}
	s.publish(tx, listed.OpenedAt)
	*answer = s.timetable(tx)
	return OK
}

func (s *sailing) alter(tx mayfly.Tx, c *Command) Code {
	if c.Given.Has(GivenPools) {
		if code := s.resizePools(c.Pools); code != OK {
			return code
		}
	}
	if c.Given.Has(GivenSeats) && !s.resize(c.Capacity) {
		return InUse
	}
	if c.Given.Has(GivenDeparture) {
		s.departsAt = Optional[int64]{c.DepartsAt, true}
	}
	if c.Given.Has(GivenSelling) {
		s.stopped = !c.Selling
	}
	if c.Given.Has(GivenDetails) {
		s.setDetails(tx, c.Details)
	}
	return OK
}

// resizePools sets or adds pools. After a refusal the sailing must not be stored.
func (s *sailing) resizePools(sizes Amounts) Code {
	for _, a := range sizes {
		if i := s.pool(a.Pool); i >= 0 {
			s.pools[i].size = a.N
		} else {
			s.pools = append(s.pools, pool{name: a.Pool, size: a.N})
		}
	}
	switch {
	case len(s.pools) > MaxPools:
		return TooManyPools
	//guard:no-pool-is-altered-below-what-is-taken false
	case slices.ContainsFunc(s.pools, func(p pool) bool { return p.taken > p.size }):
		return InUse
	}
	return OK
}

// setDetails keeps them out of the value that every booking writes.
func (s *sailing) setDetails(tx mayfly.Tx, details string) {
	if details != "" {
		tx.Put(detailsKey, []byte(details))
	} else if s.hasDetails {
		tx.Delete(detailsKey)
	}
	s.hasDetails = details != ""
}

// publish stores the sailing, and enters it in its route's directory.
func (s *sailing) publish(tx mayfly.Tx, openedAt int64) {
	s.put(tx, &Booking{}, &Booking{})
	var w codec.Writer
	if (Listing{Capacity: s.capacity, OpenedAt: openedAt}).write(&w); s.header != nil {
		s.terms.write(&w)
	}
	tx.List(w)
}

// A label is a sailing's entry in the directory.
type label struct {
	Listing
	terms
}

func decodeLabel(sailing string, value []byte) (l label, ok bool) {
	r := codec.NewReader(value)
	if l.Listing = readListing(&r, sailing); r.Len() > 0 {
		l.terms = readTerms(&r)
	}
	return l, finish(&r) == nil
}

func ownLabel(tx mayfly.Tx) (l label, ok bool) {
	for sailing, value := range tx.Listed(tx.Scope()) {
		l, ok = decodeLabel(sailing, value)
		break
	}
	return l, ok && l.Sailing == tx.Scope()
}

func retire(tx mayfly.Tx, ifEmpty bool) Code {
	s, code := loadToWrite(tx)
	if code == OK {
		code = s.mayRetire(tx)
	}
	switch {
	case code != OK:
		return code
	case s.cancelled():
	case s.leases.len() > 0 || s.header != nil && s.rows > 0:
		return HoldsLive
	//guard:retire-asks-before-it-drops-a-sale false
	case ifEmpty && s.occupied():
		return HasBookings
	case s.header != nil && s.departsAt.Given && s.occupied() && !hasCome(tx, s.departsAt.Value):
		return NotDeparted
	}
	if ifEmpty {
		code = soldJourneys(tx)
	}
	if code == OK {
		tx.Retire()
	}
	return code
}

// soldJourneys returns OK only if the sailing is the home of none. An empty one can be, after a cancellation or a change.
func soldJourneys(tx mayfly.Tx) Code {
	read := 0
	for key, j := range journeyRows(tx, "") {
		if j.State == Sold {
			return HasJourneys
		}
		if read += rowBytes(tx.Scope(), key, j.stored); read >= scanBytes {
			return TooManyJourneys
		}
	}
	return OK
}

func (s *sailing) occupied() bool {
	return s.Free() < s.capacity || s.header != nil && slices.ContainsFunc(s.pools, func(p pool) bool { return p.taken > 0 })
}

// hasCome reports whether a date has. It names no deadline that is far off, for which the group would keep its leaps.
func hasCome(tx mayfly.Tx, date int64) bool {
	return tx.Reached(date) && tx.Reached(tx.DeadlineSince(date, date))
}

func readSeatsOf(tx mayfly.Tx, a *Answer) Code {
	s, code := loadPresent(tx)
	if a.Map = s.SeatMap; s.header != nil {
		a.Timetable = s.timetable(tx)
		if _, a.Free = s.amounts(); s.isCancelled {
			a.Map = newSeats(s.capacity).SeatMap
		}
	}
	return code
}
