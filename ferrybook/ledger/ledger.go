// Package ledger is Ferrybook's seat ledger: the state machine of one route.
//
// A sailing is a scope. It stores one value for its seats and pools, and one for each
// booking's state. The library does the rest: it remembers answers by key, refuses
// calls on a retired sailing, and keeps the history.
//
// A booking's customer and details are most of its bytes, and seldom change. They stay
// in the command that made the hold, which the ledger keeps, and quotes in its answers.
//
// A hold expires by logged time alone. Nothing is written when it does: whoever
// next loads the seats or the booking compares its expiry with the log's time,
// which is the same on every node and never runs backwards. If the clock has leapt
// over the expiry with nothing to confirm it, Tx.Deadline says when it is instead.
// Only where that work piles up is its result stored: see tidy.go.
// Nor does a cancellation write any booking: whoever loads one looks at its sailing.
//
// Journeys span sailings and routes: see journey.go.
//
// A sailing or booking that uses nothing of version 3 is called plain. Its commands,
// answers and values are those of version 2, byte for byte.
package ledger

import "github.com/ferrybook/mayfly"

// A sailing's keys are its bookings' names, and these, which are not valid ones.
const (
	seatsKey    = "$" // and with a seat's number, a startKey
	detailsKey  = "$details"
	leasePrefix = "$t" // see leaseKey
	spentKey    = "$s" // see spentHolds

	tallyKey      = "$h"
	journeyPrefix = "$j" // see journeyKey
	textPrefix    = "$c" // and a journey's name
)

// Ledger is the [mayfly.Machine]. Its commands and queries are encoded
// [Command] values, and its answers are encoded [Answer] values.
type Ledger struct{}

var _ mayfly.Named = Ledger{}

// Name is the name under which routes record that they run the ledger.
const Name = "ferrybook"

// Name returns [Name].
func (Ledger) Name() string { return Name }

// Versions returns the versions that the ledger has. From version 2 on, a booking's name has
// a mark. Version 3 adds commands: see [Command.Version]. Version 4 mends what some of them do.
func (Ledger) Versions() (oldest, newest int) { return 1, 4 }

// LeastVersion has every route raised before its next command. The older versions are
// only for replaying old logs: see journal/decisions/ledger-version-1.md.
func (Ledger) LeastVersion() int { return 4 }

// Apply carries out a write.
func (Ledger) Apply(tx mayfly.Tx, command []byte) []byte { return answer(tx, command, true) }

// Query answers a read.
func (Ledger) Query(tx mayfly.Tx, query []byte) []byte { return answer(tx, query, false) }

func answer(tx mayfly.Tx, data []byte, write bool) []byte {
	c, err := DecodeCommand(data)
	//guard:old-version-refuses-new-commands write && c.Version() > 1 => false
	if err != nil || c.Op.Writes() != write || write && c.Version() > 1 && c.Version() > tx.Version() {
		return []byte{byte(Invalid)}
	}
	if c.Op.ofJourneys() {
		return answerJourneys(tx, c)
	}
	var a Answer
	switch c.Op {
	case Open:
		a.Code = open(tx, &c)
	case Hold:
		a.Code = hold(tx, &c, &a.Booking)
	case Sell, Release, Refund, Extend, Amend:
		a.Code = change(tx, &c, &a.Booking)
	case Alter, Cancel:
		a.Code = alter(tx, &c, &a.Timetable)
	case Retire:
		a.Code = retire(tx, c.IfEmpty)
	case Tidy:
		tidy(tx, c.Booking)
		return nil
	case ReadSeats:
		a.Code = readSeatsOf(tx, &a)
	case ReadBooking:
		a.Code = findBooking(tx, c.Booking, &a.Booking)
	case ListSailings:
		a = listSailings(tx, c.From, c.Count)
	case ListBookings:
		a = listBookings(tx, c)
	case ReadUntold:
		a.Code = untold(tx)
	case ReadHeldLegs:
		a.HeldLegs, a.Code = heldLegs(tx, c.Booking)
		return a.encode(&c)
	case Search:
		a.Found, a.Code = search(tx, c.Wanted)
	}
	if a.Code == OK && c.Booking != "" {
		tx.Quote(a.Booking.holdIndex())
	}
	return a.encode(&c)
}
