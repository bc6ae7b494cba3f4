package ledger

import (
	"encoding/binary"
	"strconv"
	"strings"

	"github.com/cespare/xxhash/v2"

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
)

var codeNames = [...]string{
	"ok", "sailing_exists", "no_such_sailing", "no_such_booking", "seat_taken", "no_such_seat",
	"sold_out", "wrong_state", "holds_live", "invalid_command", "damaged_state",
}

// String returns the code's name in the booking API.
func (c Code) String() string { return nameOf(codeNames[:], int(c)) }

// A State is where a booking is in its life. The numbers are stored.
type State uint8

const (
	Held State = iota + 1
	Sold
	Released
	Refunded
	Expired
)

var stateNames = [...]string{Held: "held", Sold: "sold", Released: "released", Refunded: "refunded", Expired: "expired"}

// String returns the state's name in the booking API.
func (s State) String() string { return nameOf(stateNames[:], int(s)) }

// A Booking is one hold and what has become of it.
type Booking struct {
	Name      string
	State     State
	Seats     []int
	Customer  string
	Details   string
	ExpiresAt int64
}

// BookingName returns the name of the booking made by the hold at an index, without its mark.
func BookingName(index uint64) string {
	var name [21]byte
	return string(strconv.AppendUint(append(name[:0], 'b'), index, 10))
}

const markSeparator = "-"

// mark returns what tells a booking from any other that its index may be given to, after a restore
// or an accepted loss, or when its route is made again. It takes no right clock: two bookings have
// one name only if they are for the same customer with the same request, in the same millisecond.
func mark(hold Command, at int64) string {
	var sum xxhash.Digest
	var time [binary.MaxVarintLen64]byte
	sum.Reset()
	sum.Write(hold.Encode())
	sum.Write(binary.AppendVarint(time[:0], at))
	return strconv.FormatUint(sum.Sum64()>>23, 36) // up to 8 characters
}

// holdIndex undoes BookingName.
func holdIndex(name string) uint64 {
	name, _, _ = strings.Cut(name, markSeparator)
	index, _ := strconv.ParseUint(strings.TrimPrefix(name, "b"), 10, 64)
	return index
}

// write appends the part of the booking that its hold's command does not settle.
func (b *Booking) write(w *codec.Writer) {
	w.Byte(byte(b.State))
	writeSeats(w, b.Seats)
	w.Int(b.ExpiresAt)
}

func (b *Booking) size() int { return 10 + 2*len(b.Seats) }

func readBooking(r *codec.Reader, name string) Booking {
	return Booking{Name: name, State: readState(r), Seats: readSeats(r), ExpiresAt: r.Int()}
}

func readState(r *codec.Reader) State {
	s := State(r.Byte())
	if s < Held || s > Expired {
		r.Fail()
	}
	return s
}

// A Listing is one sailing in a route's directory.
type Listing struct {
	Sailing  string
	Capacity int
	OpenedAt int64
}

// An Answer is the ledger's reply to a Command.
type Answer struct {
	Code     Code
	Booking  Booking   // of an op that makes or names one
	Map      SeatMap   // of ReadSeats
	Sailings []Listing // of ListSailings
	Next     string    // of ListSailings: the From that continues it, if there is more
}

// Encode returns the bytes of the answer to c. A write's answer is kept for as
// long as its sailing, so it leaves out whatever DecodeAnswer can work out from
// c and from c's place in the log: most take one byte. A booking's customer and
// details are left out too. The ledger quotes its hold, which has them.
func (a Answer) Encode(c Command) []byte {
	w := append(make(codec.Writer, 0, 1+a.Booking.size()+a.Map.size()), byte(a.Code))
	if a.Code == WrongState {
		w.Byte(byte(a.Booking.State))
		writeSeats(&w, a.Booking.Seats)
	}
	if a.Code != OK {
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
	case Sell, Release, Refund, Extend, ReadBooking:
		a.Booking.write(&w)
	case ReadSeats:
		a.Map.write(&w)
	case ListSailings:
		w.String(a.Next)
		for _, l := range a.Sailings {
			w.String(l.Sailing)
			l.writeLabel(&w)
		}
	}
	return w
}

// DecodeAnswer undoes Answer.Encode, given the command that was answered and
// the index and logged time of its outcome. The answer may share data's bytes.
// The history leaves quotations out, so a booking from there has no customer or details.
func DecodeAnswer(c Command, index uint64, at int64, data []byte) (Answer, error) {
	r := codec.NewReader(data)
	a := Answer{Code: Code(r.Byte())}
	switch {
	case a.Code > Damaged:
		r.Fail()
	case a.Code == WrongState:
		a.Booking = Booking{Name: c.Booking, State: readState(&r), Seats: readSeats(&r)}
	case a.Code != OK:
	case c.Op == Hold:
		seats := c.Seats
		if c.Count > 0 {
			seats = readSeats(&r)
		}
		a.Booking = newBooking(c, seats, index, at)
		if r.Len() > 0 {
			a.Booking.Name += markSeparator + r.String()
		}
	case c.Op == Sell, c.Op == Release, c.Op == Refund, c.Op == Extend, c.Op == ReadBooking:
		a.Booking = readBooking(&r, c.Booking)
		if r.Len() > 0 {
			hold := readCommand(&r)
			a.Booking.Customer, a.Booking.Details = hold.Customer, hold.Details
		}
	case c.Op == ReadSeats:
		a.Map = readSeatMap(&r)
	case c.Op == ListSailings:
		for a.Next = r.String(); r.Len() > 0; {
			a.Sailings = append(a.Sailings, readLabel(&r, r.String()))
		}
	}
	if err := finish(&r); err != nil {
		return Answer{}, err
	}
	return a, nil
}

func newBooking(hold Command, seats []int, index uint64, at int64) Booking {
	return Booking{
		Name: BookingName(index), State: Held, Seats: seats, ExpiresAt: at + hold.TTL,
		Customer: hold.Customer, Details: hold.Details,
	}
}

func (l Listing) writeLabel(w *codec.Writer) {
	w.Uint(uint64(l.Capacity))
	w.Int(l.OpenedAt)
}

func readLabel(r *codec.Reader, sailing string) Listing {
	return Listing{Sailing: sailing, Capacity: int(r.Uint()), OpenedAt: r.Int()}
}
