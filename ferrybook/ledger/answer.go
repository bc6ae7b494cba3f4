package ledger

import (
	"strings"

	"github.com/ferrybook/mayfly/internal/base/codec"
)

// A Code says whether a command was carried out, or why not. The numbers are
// stored: never change one.
type Code uint8

const (
	OK Code = iota
	SailingExists
	NoSuchSailing
	NoSuchBooking
	SeatTaken
	NoSuchSeat
	SoldOut
	WrongState // the answer has the booking's Name, State and Seats
	HoldsLive
	Invalid // the bytes are no valid command; a gateway never sends such
	Damaged // what is stored for the sailing cannot be read
	NoSuchPool
	PoolShort
	NotSelling
	SailingCancelled
	InUse
	TooManyPools
	NotDeparted
	Changed
	NothingLeft
	TooManyHolds // see MaxLeases
	NoSuchJourney
	LegRefused
	JourneyBroken
	InJourney

	// These are only reasons why a leg is refused.
	NoSuchRoute
	SailingRetired
	NoSuchLeg
	LegLost
	NotInLeg

	// These are for IfEmpty.
	HasBookings
	HasJourneys
	TooManyJourneys // to tell whether one is sold
)

var codeNames = [...]string{
	"ok", "sailing_exists", "no_such_sailing", "no_such_booking", "seat_taken", "no_such_seat",
	"sold_out", "wrong_state", "holds_live", "invalid_command", "damaged_state",
	"no_such_pool", "pool_short", "not_selling", "sailing_cancelled", "in_use", "too_many_pools", "not_departed",
	"changed", "nothing_left", "too_many_holds", "no_such_journey", "leg_refused", "journey_broken", "in_journey",
	"no_such_route", "sailing_retired", "no_such_leg", "leg_lost", "not_in_leg",
	"has_bookings", "has_journeys", "too_many_journeys",
}

// String returns the code's name in the booking API.
func (c Code) String() string { return nameOf(codeNames[:], int(c)) }

// A Listing is one sailing in a route's directory.
type Listing struct {
	Sailing  string
	Capacity int
	OpenedAt int64
}

// An Answer is the ledger's reply to a Command.
type Answer struct {
	Code      Code
	Booking   Booking   // of an op that makes or names one; a refused Amend has its Name, State and Seats
	Map       SeatMap   // of ReadSeats
	Free      Amounts   // of ReadSeats: what is left of each pool
	Timetable Timetable // of Open, Alter, Cancel and ReadSeats: all of it, as the command leaves it
	Sailings  []Listing // of ListSailings
	Bookings  []Booking // of ListBookings
	Next      string    // of either list: the From that continues it, if there is more
	Found     *Found    // of Search
	HeldLegs  []HeldLeg // of ReadHeldLegs
	Report    *Report   // of any op of journeys, unless it is Invalid
}

// Encode returns the bytes of the answer to c. A write's answer is kept for as
// long as its sailing, so it leaves out whatever DecodeAnswer can work out from
// c and from c's place in the log: most take one byte. A booking's customer and
// details are left out too. The ledger quotes its hold, which has them.
func (a Answer) Encode(c Command) []byte { return a.encode(&c) }

func (a *Answer) encode(c *Command) []byte {
	if a.Report != nil {
		return a.Report.Encode()
	}
	w := append(make(codec.Writer, 0, 1+a.Booking.size()+a.Map.size()), byte(a.Code))
	if a.Code != OK {
		if a.Code.showsBooking(c.Op) {
			w.Byte(byte(a.Booking.State))
			writeSeats(&w, a.Booking.Seats)
		}
		return w
	}
	switch c.Op {
	case Hold:
		if c.Count > 0 {
			writeSeats(&w, a.Booking.Seats)
		}
		if _, mark, ok := strings.Cut(a.Booking.Name, markSeparator); ok {
			w.String(mark)
		}
	case Sell, Release, Refund, Extend, Amend, ReadBooking:
		a.Booking.write(&w)
	case Alter, Cancel:
		a.Timetable.write(&w)
	case ReadSeats:
		if a.Map.write(&w); !a.Timetable.plain() {
			a.Timetable.write(&w)
			a.Free.write(&w)
		}
	case ListSailings:
		w.String(a.Next)
		for _, l := range a.Sailings {
			w.String(l.Sailing)
			l.write(&w)
		}
	case ListBookings:
		w.String(a.Next)
		for i := range a.Bookings {
			a.Bookings[i].writeWhole(&w)
		}
	case Search:
		a.Found.write(&w)
	case ReadHeldLegs:
		for _, l := range a.HeldLegs {
			l.write(&w)
		}
	}
	return w
}

// showsBooking reports whether a refusal has the booking's State and Seats.
func (c Code) showsBooking(op Op) bool {
	return c == WrongState || c == InJourney || op == Amend && c != NoSuchSailing && c != NoSuchBooking && c != Invalid && c != Damaged
}

// DecodeAnswer undoes Answer.Encode, given the command that was answered and
// the index and logged time of its outcome. The answer may share data's bytes.
// The history leaves quotations out, so a booking from there has no customer or details.
func DecodeAnswer(c Command, index uint64, at int64, data []byte) (Answer, error) {
	return (*Viewer)(nil).Answer(&c, index, at, data)
}

// Answer is DecodeAnswer.
func (v *Viewer) Answer(c *Command, index uint64, at int64, data []byte) (a Answer, _ error) {
	if IsReport(data) {
		report, err := DecodeReport(data)
		return Answer{Code: report.Code, Report: &report}, err
	}
	r := v.reader(data)
	switch a.Code = Code(r.Byte()); {
	case int(a.Code) >= len(codeNames):
		r.Fail()
	case a.Code == OK:
		a.read(&r, v, c, index, at)
	case a.Code.showsBooking(c.Op):
		a.Booking = Booking{Name: c.Booking, State: checkState(&r, r.Byte()), Seats: readSeats(&r, v)}
	}
	if err := finish(&r); err != nil {
		return Answer{}, err
	}
	return a, nil
}

func (a *Answer) read(r *codec.Reader, v *Viewer, c *Command, index uint64, at int64) {
	switch c.Op {
	case Open:
		a.Timetable = c.Opened()
	case Hold:
		seats := c.Seats
		if c.Count > 0 {
			seats = readSeats(r, v)
		}
		a.Booking = newBooking(c, seats, v.bookingName(index, r), at)
	case Sell, Release, Refund, Extend, Amend, ReadBooking:
		if a.Booking.read(r, v, c.Booking); r.Len() > 0 {
			a.Booking.readHold(r, v)
		}
	case Alter, Cancel:
		a.Timetable = readTimetable(r)
	case ReadSeats:
		a.Map = readSeatMap(r)
		if a.Timetable.Seats = a.Map.capacity; r.Len() > 0 {
			a.Timetable = readTimetable(r)
			a.Free = readFree(r, a.Timetable.Pools)
		}
	case ListSailings:
		for a.Next = r.String(); r.Len() > 0; {
			a.Sailings = append(a.Sailings, readListing(r, r.String()))
		}
	case ListBookings:
		for a.Next = r.String(); r.Len() > 0; {
			a.Bookings = append(a.Bookings, readWholeBooking(r))
		}
	case Search:
		a.Found = readFound(r)
	case ReadHeldLegs:
		for r.Len() > 0 {
			a.HeldLegs = append(a.HeldLegs, readHeldLeg(r))
		}
	}
}

func (l Listing) write(w *codec.Writer) {
	w.Uint(uint64(l.Capacity))
	w.Int(l.OpenedAt)
}

func readListing(r *codec.Reader, sailing string) Listing {
	return Listing{Sailing: sailing, Capacity: int(r.Uint()), OpenedAt: r.Int()}
}
