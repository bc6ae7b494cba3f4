package ledger

import (
	"encoding/binary"
	"strconv"
	"strings"

	"github.com/cespare/xxhash/v2"

	"github.com/ferrybook/mayfly"
	"github.com/ferrybook/mayfly/internal/base/codec"
)

// A State is where a booking is in its life. The numbers are stored.
type State uint8

const (
	Held State = iota + 1
	Sold
	Released
	Refunded
	Expired
	Pending // only a journey's, until every leg has voted
)

var stateNames = [...]string{Held: "held", Sold: "sold", Released: "released", Refunded: "refunded", Expired: "expired", Pending: "pending"}

// String returns the state's name in the booking API.
func (s State) String() string { return nameOf(stateNames[:], int(s)) }

// Occupies reports whether a booking in this state has its seats and amounts.
func (s State) Occupies() bool { return s == Held || s == Sold }

// A Booking is one hold and what has become of it.
type Booking struct {
	Name       string
	State      State
	Cancelled  bool // its sailing's cancellation has ended it
	OwnDetails bool // an amendment has replaced its hold's
	Seats      []int
	Take       Amounts
	Customer   string
	Details    string
	ExpiresAt  int64
	Revision   int64 // the number of its amendments
	Tie        *Tie  // nil unless it is, or has been, a journey's leg
}

func newBooking(hold *Command, seats []int, name string, at int64) Booking {
	return Booking{
		Name: name, State: Held, Seats: seats, Take: hold.Take, ExpiresAt: at + hold.TTL,
		Customer: hold.Customer, Details: hold.Details,
	}
}

// plain reports whether the booking has never had a take or an amendment.
func (b *Booking) plain() bool { return len(b.Take) == 0 && b.Revision == 0 }

// leasedBySeats reports whether the booking, while it is held, has a lease for each seat. A leg has no lease at all.
func (b *Booking) leasedBySeats() bool { return b.plain() && b.Tie == nil }

// lapses reports whether the booking does or did expire by time alone.
func (b *Booking) lapses() bool { return (b.State == Held || b.State == Expired) && b.Tie == nil }

// AfterCancel returns what its sailing's cancellation makes of a booking.
func (b Booking) AfterCancel() Booking {
	switch b.State {
	case Held:
		b.State, b.Cancelled = Released, true
	case Sold:
		b.State, b.Cancelled = Refunded, true
	}
	return b
}

// BookingName returns the name of the booking made by the hold at an index, without its mark.
func BookingName(index uint64) string { return string(appendBookingName(make([]byte, 0, 21), index)) }

func appendBookingName(b []byte, index uint64) []byte {
	return strconv.AppendUint(append(b, firstName...), index, 10)
}

const (
	firstName     = "b" // no booking's name sorts before it, and every other key of a sailing does
	markSeparator = "-"
)

// mark returns what tells a booking from any other that its index may be given to, after a restore
// or an accepted loss, or when its route is made again. It takes no right clock: two bookings have
// one name only if they are for the same customer with the same request, in the same millisecond.
func mark(hold *Command, at int64) string {
	var sum xxhash.Digest
	var time [binary.MaxVarintLen64]byte
	sum.Reset()
	sum.Write(hold.Encode())
	sum.Write(binary.AppendVarint(time[:0], at))
	return strconv.FormatUint(sum.Sum64()>>23, 36) // up to 8 characters
}

// HoldIndex undoes BookingName. It returns 0 for what is no booking's name.
func HoldIndex(name string) uint64 {
	name, _, _ = strings.Cut(name, markSeparator)
	index, _ := strconv.ParseUint(strings.TrimPrefix(name, firstName), 10, 64)
	return index
}

// These are stored in the byte of a booking's state, and say what follows it.
const (
	amendedOrTakes = 0x80 >> iota
	hasOwnDetails
	wasCancelled
	hasTie
)

// write appends the part of the booking that its hold's command does not settle.
func (b *Booking) write(w *codec.Writer) {
	w.Byte(byte(b.State) | flag(!b.plain(), amendedOrTakes) | flag(b.OwnDetails, hasOwnDetails) | flag(b.Cancelled, wasCancelled) | flag(b.Tie != nil, hasTie))
	writeSeats(w, b.Seats)
	w.Int(b.ExpiresAt)
	if !b.plain() {
		b.Take.write(w)
		w.Uint(uint64(b.Revision))
	}
	if b.OwnDetails {
		w.String(b.Details)
	}
	if b.Tie != nil {
		b.Tie.write(w)
	}
}

func flag(set bool, bit byte) byte {
	if set {
		return bit
	}
	return 0
}

func (b *Booking) size() int { return 10 + 2*len(b.Seats) }

func (b *Booking) read(r *codec.Reader, v *Viewer, name string) {
	head := r.Byte()
	b.Name, b.State = name, checkState(r, head&^(amendedOrTakes|hasOwnDetails|wasCancelled|hasTie))
	b.Seats, b.ExpiresAt, b.Cancelled = readSeats(r, v), r.Int(), head&wasCancelled != 0
	if head&amendedOrTakes != 0 {
		b.Take, b.Revision = readAmounts(r), int64(r.Uint())
	}
	if b.OwnDetails = head&hasOwnDetails != 0; b.OwnDetails {
		b.Details = r.String()
	}
	if head&hasTie != 0 {
		b.Tie = readTie(r)
	}
}

func checkState(r *codec.Reader, stored byte) State {
	s := State(stored)
	if s < Held || s > Expired {
		r.Fail()
	}
	return s
}

// readHold fills in the rest from the hold's command.
func (b *Booking) readHold(r *codec.Reader, v *Viewer) {
	hold := readCommand(r, v)
	if b.Customer = hold.Customer; !b.OwnDetails {
		b.Details = hold.Details
	}
}

// complete is readHold for a query that answers with more bookings than it can quote.
func (b *Booking) complete(tx mayfly.Tx) (ok bool) {
	r := codec.NewReader(tx.Kept(b.holdIndex()))
	b.readHold(&r, nil)
	return finish(&r) == nil
}

// writeWhole appends a booking of a list.
func (b *Booking) writeWhole(w *codec.Writer) {
	w.String(b.Name)
	b.write(w)
	if w.String(b.Customer); !b.OwnDetails {
		w.String(b.Details)
	}
}

func readWholeBooking(r *codec.Reader) (b Booking) {
	b.read(r, nil, r.String())
	if b.Customer = r.String(); !b.OwnDetails {
		b.Details = r.String()
	}
	return b
}

// A row is a booking as it is stored. Its State is the last that was written.
type row struct {
	Booking
	// Only a held booking that is not plain has these.
	since int64 // when its ExpiresAt was set
	due   int64 // the time in its leaseKey
}

func (b *row) leasedByRow() bool { return b.State == Held && !b.plain() && b.Tie == nil }

func (b *row) put(tx mayfly.Tx) {
	w := make(codec.Writer, 0, b.size())
	if b.write(&w); b.leasedByRow() {
		w.Int(b.since)
		w.Int(b.due)
	}
	tx.Put(b.Name, w)
}

func (b *row) decode(name string, value []byte) Code {
	r := codec.NewReader(value)
	if b.read(&r, nil, name); b.leasedByRow() {
		b.since, b.due = r.Int(), r.Int()
	}
	if finish(&r) != nil || len(b.Seats) == 0 && len(b.Take) == 0 {
		return Damaged
	}
	return OK
}

func (b *row) load(tx mayfly.Tx, name string) Code {
	value, ok := tx.Get(name)
	if !ok {
		return NoSuchBooking
	}
	return b.decode(name, value)
}

// began returns when a held booking's ExpiresAt was set, or 0 if that makes no difference.
func (b *row) began(tx mayfly.Tx) int64 {
	if b.plain() {
		return holdBegan(tx, b.Seats[0], b.ExpiresAt)
	}
	return b.since
}

// ends returns when a held booking does expire.
func (b *row) ends(tx mayfly.Tx) int64 { return tx.DeadlineSince(b.began(tx), b.ExpiresAt) }
