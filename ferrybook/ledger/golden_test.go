package ledger_test

import (
	"fmt"
	"maps"
	"slices"
	"testing"

	"github.com/ferrybook/mayfly/ferrybook/ledger"
	"github.com/ferrybook/mayfly/internal/verify/golden"
)

// pinnedCommands takes a sailing through every op, and a booking through every state.
// A second passes before each command. A booking is named after the index of its hold.
var pinnedCommands = []ledger.Command{
	{Op: ledger.ReadSeats},
	{Op: ledger.Open, Capacity: 130},
	{Op: ledger.Open, Capacity: 9},
	{Op: ledger.Hold, Seats: []int{129, 2}, Customer: "ada", TTL: 600_000, Details: "a car"},
	{Op: ledger.Hold, Count: 3, Customer: "ben", TTL: 500_000},
	{Op: ledger.Hold, Count: 1, Customer: "cy", TTL: 1500},
	{Op: ledger.Hold, Seats: []int{2}, Customer: "di", TTL: 100},
	{Op: ledger.Hold, Seats: []int{131}, Customer: "di", TTL: 100},
	{Op: ledger.Sell, Booking: "b7"},
	{Op: ledger.Sell, Booking: "b11"},
	{Op: ledger.Sell, Booking: "b1"},
	{Op: ledger.Extend, Booking: "b9", TTL: 700_000},
	{Op: ledger.Retire},
	{Op: ledger.ReadSeats},
	{Op: ledger.ReadBooking, Booking: "b9"},
	{Op: ledger.ListSailings, From: "a", Count: 10},
	{Op: ledger.Refund, Booking: "b7"},
	{Op: ledger.Release, Booking: "b9"},
	{Op: ledger.Retire},
}

// The log has a digest of what each command answered and wrote. So what the ledger does
// is as much a format as its bytes are, and can change only under a new version.
func TestFormatOfTheLedger(t *testing.T) {
	g := golden.Open(t, "ledger")
	g.Pin("its name and its directory", golden.Table{{ledger.Ledger{}.Name(), ledger.Directory}}.Bytes())
	s := newSailing()
	for i, c := range pinnedCommands {
		name := fmt.Sprintf("%d, %v", i+1, c.Op)
		golden.Format[ledger.Command]{Encode: ledger.Command.Encode, Decode: ledger.DecodeCommand}.Pin(g, name+": the command", c)

		s.Pass(1000)
		a, o := s.do(t, c)
		g.Cover(a)
		var effect golden.Table
		effect.Add("answer", o.Index, o.At, o.Answer)
		b := a.Booking
		effect.Add("which is read as", a.Code, b.Name, b.State, b.Seats, b.Customer, b.Details, b.ExpiresAt, a.Map, a.Sailings)
		if c.Op.Writes() && a.Code == ledger.OK {
			values := s.Values("r", "s")
			for _, key := range slices.Sorted(maps.Keys(values)) {
				effect.Add("stored", key, values[key])
			}
		}
		g.Pin(name+": what it does", effect.Bytes())
	}

	marked := newSailing()
	marked.Upgrade()
	marked.do(t, pinnedCommands[1])
	for _, c := range pinnedCommands[3:5] {
		a, o := marked.do(t, c)
		var effect golden.Table
		effect.Add("answer", o.Index, o.At, o.Answer)
		effect.Add("which is read as", a.Code, a.Booking.Name, a.Booking.Seats)
		effect.Add("stored", marked.Values("r", "s")[a.Booking.Name])
		g.Pin("version 2, a hold for "+c.Customer, effect.Bytes())
	}

	answers := func(c ledger.Command) golden.Format[ledger.Answer] {
		return golden.Format[ledger.Answer]{
			Encode: func(a ledger.Answer) []byte { return a.Encode(c) },
			Decode: func(sample []byte) (ledger.Answer, error) { return ledger.DecodeAnswer(c, 0, 0, sample) },
		}
	}
	for _, code := range []ledger.Code{ledger.SoldOut, ledger.Invalid, ledger.Damaged} {
		answers(ledger.Command{Op: ledger.Hold}).Pin(g, code.String(), ledger.Answer{Code: code})
	}
	answers(ledger.Command{Op: ledger.ListSailings}).
		Pin(g, "a list that goes on", ledger.Answer{Next: "b", Sailings: []ledger.Listing{{Sailing: "a", Capacity: 130, OpenedAt: 5000}}})

	marked.Leap(1000)
	marked.do(t, ledger.Command{Op: ledger.Hold, Seats: []int{77}, Customer: "eve", TTL: 1000})
	g.Pin("when a hold after a leap began", marked.Values("r", "s")["$77"])
}
