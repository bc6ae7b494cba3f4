// Package ledger is Ferrybook's seat ledger: the state machine of one route.
//
// A sailing is a scope. It stores one value for its seats, and one for each
// booking's state. The library does the rest: it remembers answers by key, refuses
// calls on a retired sailing, and keeps the history.
//
// A booking's customer and details are most of its bytes, and never change. They stay
// in the command that made the hold, which the ledger keeps, and quotes in its answers.
//
// A hold expires by logged time alone. Nothing is written when it does: whoever
// next loads the seats or the booking compares its expiry with the log's time,
// which is the same on every node and never runs backwards. If the clock has leapt
// over the expiry with nothing to confirm it, Tx.Deadline says when it is instead.
package ledger

import (
	"slices"

	"github.com/ferrybook/mayfly"
	"github.com/ferrybook/mayfly/internal/base/codec"
)

// seatsKey holds a sailing's seats. Every other key but a startKey is a booking's name, and
// this is not a valid one.
const seatsKey = "$"

// Ledger is the [mayfly.Machine]. Its commands and queries are encoded
// [Command] values, and its answers are encoded [Answer] values.
type Ledger struct{}

var _ mayfly.Named = Ledger{}

// Name is the name under which routes record that they run the ledger.
const Name = "ferrybook"

// Name returns [Name].
func (Ledger) Name() string { return Name }

// Versions returns the versions that the ledger has. From version 2 on, a booking's name has a mark.
func (Ledger) Versions() (oldest, newest int) { return 1, 2 }

// LeastVersion has every route raised to version 2 before its next command. A name with no mark
// could be given out again, so version 1 is only for replaying old logs: see journal/decisions/ledger-version-1.md.
func (Ledger) LeastVersion() int { return 2 }

// Apply carries out a write.
func (Ledger) Apply(tx mayfly.Tx, command []byte) []byte { return answer(tx, command, true) }

// Query answers a read.
func (Ledger) Query(tx mayfly.Tx, query []byte) []byte { return answer(tx, query, false) }

func answer(tx mayfly.Tx, data []byte, write bool) []byte {
	c, err := DecodeCommand(data)
	if err != nil || c.Op.Writes() != write {
		return Answer{Code: Invalid}.Encode(c)
	}
	var a Answer
	switch c.Op {
	case Open:
		a.Code = open(tx, c.Capacity)
	case Hold:
		a.Booking, a.Code = hold(tx, c)
	case Sell, Release, Refund, Extend:
		a.Booking, a.Code = change(tx, c)
	case Retire:
		a.Code = retire(tx)
	case ReadSeats:
		s, code := loadSeats(tx)
		a.Map, a.Code = s.SeatMap, code
	case ReadBooking:
		a.Booking, a.Code = findBooking(tx, c.Booking)
	case ListSailings:
		a = list(tx, c.From, c.Count)
	}
	if a.Code == OK && c.Booking != "" {
		tx.Quote(holdIndex(c.Booking))
	}
	return a.Encode(c)
}

func open(tx mayfly.Tx, capacity int) Code {
	if _, ok := tx.Get(seatsKey); ok {
		return SailingExists
	}
	tx.Put(seatsKey, newSeats(capacity).encode(&Booking{}, &Booking{}))
	var label codec.Writer
	Listing{Capacity: capacity, OpenedAt: tx.Now()}.writeLabel(&label)
	tx.List(label)
	return OK
}

func hold(tx mayfly.Tx, c Command) (Booking, Code) {
	s, code := loadSeats(tx)
	if code != OK {
		return Booking{}, code
	}
	wanted := c.Seats
	switch {
	case c.Count > 0:
		if wanted = s.lowest(c.Count); wanted == nil {
			return Booking{}, SoldOut
		}
	case !s.exists(slices.Max(wanted)):
		return Booking{}, NoSuchSeat
	case slices.ContainsFunc(wanted, s.taken):
		return Booking{}, SeatTaken
	}
	b := newBooking(c, wanted, tx.Index(), tx.Now())
	b.ExpiresAt = fromNow(tx, b.ExpiresAt)
	noteStart(tx, &b)
	//guard:bookings-name-has-mark false
	if tx.Version() >= 2 {
		b.Name += markSeparator + mark(c, tx.Now())
	}
	save(tx, s, &Booking{}, &b)
	tx.Keep()
	return b, OK
}

// change moves a booking on in its life.
func change(tx mayfly.Tx, c Command) (Booking, Code) {
	// Ask for both values before judging either, so that a run which finds
	// neither in memory has them fetched together.
	s, seatsCode := loadSeats(tx)
	before, bookingCode := loadBooking(tx, c.Booking)
	switch {
	case seatsCode != OK:
		return Booking{}, seatsCode
	case bookingCode != OK:
		return Booking{}, bookingCode
	case !s.exists(slices.Min(before.Seats)) || !s.exists(slices.Max(before.Seats)):
		return Booking{}, Damaged
	}
	after := before
	switch {
	case c.Op == Sell && before.State == Held:
		after.State = Sold
	case c.Op == Release && before.State == Held:
		after.State = Released
	case c.Op == Refund && before.State == Sold:
		after.State = Refunded
	case c.Op == Extend && before.State == Held:
		after.ExpiresAt = max(holdEnds(tx, before.Seats[0], before.ExpiresAt), fromNow(tx, tx.Now()+c.TTL))
		noteStart(tx, &after)
	default:
		return before, WrongState
	}
	save(tx, s, &before, &after)
	return after, OK
}

func retire(tx mayfly.Tx) Code {
	s, code := loadSeats(tx)
	if code != OK {
		return code
	}
	if s.leases.len() > 0 {
		return HoldsLive
	}
	tx.Retire()
	return OK
}

func findBooking(tx mayfly.Tx, name string) (Booking, Code) {
	b, code := loadBooking(tx, name)
	if code == NoSuchBooking {
		if _, ok := tx.Get(seatsKey); !ok {
			code = NoSuchSailing
		}
	}
	return b, code
}

func list(tx mayfly.Tx, from string, limit int) (a Answer) {
	for sailing, label := range tx.Listed(from) {
		if len(a.Sailings) == limit {
			a.Next = sailing
			break
		}
		r := codec.NewReader(label)
		a.Sailings = append(a.Sailings, readLabel(&r, sailing))
		if finish(&r) != nil {
			return Answer{Code: Damaged}
		}
	}
	return a
}

func loadSeats(tx mayfly.Tx) (seats, Code) {
	value, ok := tx.Get(seatsKey)
	if !ok {
		return seats{}, NoSuchSailing
	}
	s, ok := decodeSeats(value, tx)
	if !ok {
		return seats{}, Damaged
	}
	return s, OK
}

func loadBooking(tx mayfly.Tx, name string) (Booking, Code) {
	value, ok := tx.Get(name)
	if !ok {
		return Booking{}, NoSuchBooking
	}
	r := codec.NewReader(value)
	b := readBooking(&r, name)
	if finish(&r) != nil || len(b.Seats) == 0 {
		return Booking{}, Damaged
	}
	if b.State == Held && tx.Reached(holdEnds(tx, b.Seats[0], b.ExpiresAt)) {
		b.State = Expired
	}
	return b, OK
}

// save stores a change to a booking, and its effect on the seats.
func save(tx mayfly.Tx, s seats, before, after *Booking) {
	tx.Put(seatsKey, s.encode(before, after))
	w := make(codec.Writer, 0, after.size())
	after.write(&w)
	tx.Put(after.Name, w)
}
