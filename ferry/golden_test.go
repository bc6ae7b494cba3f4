package ferry_test

import (
	"fmt"
	"maps"
	"slices"
	"testing"

	"github.com/ferrybook/mayfly/ferry"
	"github.com/ferrybook/mayfly/internal/golden"
)

// pinnedCommands takes a sailing through every op, and a booking through every state.
// A second passes before each command. A booking is named after the index of its hold.
var pinnedCommands = []ferry.Command{
	{Op: ferry.ReadSeats},
	{Op: ferry.Open, Capacity: 130},
	{Op: ferry.Open, Capacity: 9},
	{Op: ferry.Hold, Seats: []int{129, 2}, Customer: "ada", TTL: 600_000, Details: "a car"},
	{Op: ferry.Hold, Count: 3, Customer: "ben", TTL: 500_000},
	{Op: ferry.Hold, Count: 1, Customer: "cy", TTL: 1500},
	{Op: ferry.Hold, Seats: []int{2}, Customer: "di", TTL: 100},
	{Op: ferry.Hold, Seats: []int{131}, Customer: "di", TTL: 100},
	{Op: ferry.Sell, Booking: "b7"},
	{Op: ferry.Sell, Booking: "b11"},
	{Op: ferry.Sell, Booking: "b1"},
	{Op: ferry.Extend, Booking: "b9", TTL: 700_000},
	{Op: ferry.Retire},
	{Op: ferry.ReadSeats},
	{Op: ferry.ReadBooking, Booking: "b9"},
	{Op: ferry.ListSailings, From: "a", Count: 10},
	{Op: ferry.Refund, Booking: "b7"},
	{Op: ferry.Release, Booking: "b9"},
	{Op: ferry.Retire},
}

// The log has a digest of what each command answered and wrote. So what the ledger does
// is as much a format as its bytes are, and can change only under a new version.
func TestFormatOfTheLedger(t *testing.T) {
	g := golden.Open(t, "ledger")
	g.Pin("its name and its directory", golden.Table{{ferry.Ledger{}.Name(), ferry.Directory}}.Bytes())
	s := newSailing()
	for i, c := range pinnedCommands {
		name := fmt.Sprintf("%d, %v", i+1, c.Op)
		golden.Format[ferry.Command]{Encode: ferry.Command.Encode, Decode: ferry.DecodeCommand}.Pin(g, name+": the command", c)

		s.Pass(1000)
		a, o := s.do(t, c)
		g.Cover(a)
		var effect golden.Table
		effect.Add("answer", o.Index, o.At, o.Answer)
		b := a.Booking
		effect.Add("which is read as", a.Code, b.Name, b.State, b.Seats, b.Customer, b.Details, b.ExpiresAt, a.Map, a.Sailings)
		if c.Op.Writes() && a.Code == ferry.OK {
			values := s.Values("r", "s")
			for _, key := range slices.Sorted(maps.Keys(values)) {
				effect.Add("stored", key, values[key])
			}
		}
		g.Pin(name+": what it does", effect.Bytes())
	}

	answers := func(c ferry.Command) golden.Format[ferry.Answer] {
		return golden.Format[ferry.Answer]{
			Encode: func(a ferry.Answer) []byte { return a.Encode(c) },
			Decode: func(sample []byte) (ferry.Answer, error) { return ferry.DecodeAnswer(c, 0, 0, sample) },
		}
	}
	for _, code := range []ferry.Code{ferry.SoldOut, ferry.Invalid, ferry.Damaged} {
		answers(ferry.Command{Op: ferry.Hold}).Pin(g, code.String(), ferry.Answer{Code: code})
	}
	answers(ferry.Command{Op: ferry.ListSailings}).
		Pin(g, "a list that goes on", ferry.Answer{Next: "b", Sailings: []ferry.Listing{{Sailing: "a", Capacity: 130, OpenedAt: 5000}}})
}
