package ledger_test

import (
	"fmt"
	"maps"
	"slices"
	"strconv"
	"testing"
	"time"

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
	marked.Raise(2)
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
	answers(ledger.Command{Op: ledger.ReadHeldLegs}).
		Pin(g, "version 4, held legs", ledger.Answer{HeldLegs: []ledger.HeldLeg{{Booking: "b1-1", Route: "r", RouteID: 7}, {Booking: "b1-2", Route: "back", RouteID: 1 << 60}}})
	answers(ledger.Command{Op: ledger.ListSailings}).
		Pin(g, "a list that goes on", ledger.Answer{Next: "b", Sailings: []ledger.Listing{{Sailing: "a", Capacity: 130, OpenedAt: 5000}}})

	marked.Leap(1000)
	marked.do(t, ledger.Command{Op: ledger.Hold, Seats: []int{77}, Customer: "eve", TTL: 1000})
	g.Pin("when a hold after a leap began", marked.Values("r", "s")["$77"])

	pinVersion3(t, g)
	pinJourneys(t, g)
	pinCancellations(t, g)
	pinDetachments(t, g, 3)
	pinDetachments(t, g, 4)
	for code := ledger.NoSuchPool; code <= ledger.TooManyJourneys; code++ {
		if code == ledger.InJourney {
			continue // which has a booking too
		}
		answers(ledger.Command{Op: ledger.Hold}).Pin(g, code.String(), ledger.Answer{Code: code})
	}
	for _, op := range []ledger.Op{ledger.Cancel, ledger.Retire} {
		golden.Format[ledger.Command]{Encode: ledger.Command.Encode, Decode: ledger.DecodeCommand}.
			Pin(g, fmt.Sprintf("version 4, %v if empty", op), ledger.Command{Op: op, IfEmpty: true})
	}
	next := ledger.Optional[ledger.Departure]{Value: ledger.Departure{At: 7, Sailing: "b"}, Given: true}
	answers(ledger.Command{Op: ledger.Search}).Pin(g, "a search that goes on", ledger.Answer{Found: &ledger.Found{Next: next}})
	answers(ledger.Command{Op: ledger.Search}).Pin(g, "a search of part of the directory", ledger.Answer{Found: &ledger.Found{Next: next, Rest: "m"}})
	commands := golden.Format[ledger.Command]{Encode: ledger.Command.Encode, Decode: ledger.DecodeCommand}
	commands.Pin(g, "a search of the rest of the directory", ledger.Command{Op: ledger.Search, Wanted: &ledger.Wanted{Limit: 1, Names: "m"}})
	commands.Pin(g, "version 4, tidy", ledger.Command{Op: ledger.Tidy, Booking: "b7"})
	pinSweeps(t, g)
}

// pinSweeps has a sailing's rows after a write that cannot delete all that have ended, and when its first timer is due.
func pinSweeps(t *testing.T, g *golden.File) {
	for _, version := range []int{3, 4} {
		c, putOff, _ := takeTurns(t, 1003, version)
		c.want(ledger.Release, putOff[0], ledger.Released)
		var effect golden.Table
		values := c.Values("r", "s")
		effect.Add("stored", len(values), values["$"], values["$s"])
		r := newRush(t, uint32(version))
		r.holds(r.open("r", "s", 1000), 1000, func(i int) time.Duration { return time.Duration(1+i) * time.Second })
		effect.Add("due", r.Group("r").Due())
		g.Pin(fmt.Sprintf("version %d, many holds that end", version), effect.Bytes())
	}
}

// pinnedOfVersion3 is as pinnedCommands. A booking is given by the number of its hold, from 0.
var pinnedOfVersion3 = []ledger.Command{
	{Op: ledger.Open, Capacity: 12, Pools: amounts("cabins", 4, "lane_cm", 9000), Given: ledger.GivenDeparture, DepartsAt: 1_800_000_900_000, Details: "MV Ada"},
	{Op: ledger.Hold, Count: 2, Take: amounts("cabins", 1, "lane_cm", 450), Customer: "ada", TTL: 600_000, Details: "a car"},
	{Op: ledger.Hold, Take: amounts("lane_cm", 1200), Customer: "freight", TTL: 1500},
	{Op: ledger.Hold, Seats: []int{7}, Customer: "ben", TTL: 500_000},
	{Op: ledger.Hold, Seats: []int{9}, Customer: "cy", TTL: 400_000},
	{Op: ledger.Extend, Booking: "0", TTL: 700_000},
	{Op: ledger.Sell, Booking: "0"},
	{Op: ledger.Amend, Booking: "0", Given: ledger.GivenPools, Take: amounts("lane_cm", 500)},
	{Op: ledger.Amend, Booking: "2", Given: ledger.GivenSeats, Seats: []int{8, 3}},
	{Op: ledger.Amend, Booking: "2", Given: ledger.GivenDetails, Details: "a dog"},
	{Op: ledger.Amend, Booking: "2", Given: ledger.GivenSeats | ledger.GivenRevision, Seats: []int{4}, Revision: 1},
	{Op: ledger.Search, Wanted: &ledger.Wanted{From: ledger.Departure{At: 5, Sailing: "a"}, Before: ledger.Undated, Seats: 2, Take: amounts("cabins", 3), Limit: 10}},
	{Op: ledger.Alter, Given: ledger.GivenSelling, Selling: true},
	{Op: ledger.Alter, Given: 31, Capacity: 20, Pools: amounts("bikes", 30), DepartsAt: 1_800_000_950_000, Details: "MV Grace"},
	{Op: ledger.ReadSeats},
	{Op: ledger.ListBookings, From: "b1", Count: 2},
	{Op: ledger.Cancel},
	{Op: ledger.ListBookings, Count: 10, State: ledger.Released, Customer: "ben", OnlyCancelled: true},
	{Op: ledger.Retire},
}

func pinVersion3(t *testing.T, g *golden.File) {
	s := newSailing()
	s.Raise(3)
	g.Cover(ledger.GivenRevision) // which is never given alone
	var held []string
	for i, c := range pinnedOfVersion3 {
		if n, err := strconv.Atoi(c.Booking); err == nil {
			c.Booking = held[n]
		}
		name := fmt.Sprintf("version 3, %d, %v", i+1, c.Op)
		golden.Format[ledger.Command]{Encode: ledger.Command.Encode, Decode: ledger.DecodeCommand}.Pin(g, name+": the command", c)

		s.Pass(1000)
		a, o := s.do(t, c)
		if g.Cover(a); c.Op == ledger.Hold {
			held = append(held, a.Booking.Name)
		}
		var effect golden.Table
		effect.Add("answer", o.Index, o.At, o.Answer)
		effect.Add("which is read as", a.Code, a.Map, a.Free, a.Timetable, a.Next)
		for _, b := range append(a.Bookings, a.Booking) {
			if b.Name != "" {
				effect.Add("with", b.Name, b.State, b.Seats, b.Take, b.Customer, b.Details, b.OwnDetails, b.ExpiresAt, b.Revision, b.Cancelled)
			}
		}
		if a.Found != nil {
			effect.Add("with", a.Found.Offers)
		}
		if c.Op.Writes() && a.Code == ledger.OK {
			values := s.Values("r", "s")
			for _, key := range slices.Sorted(maps.Keys(values)) {
				effect.Add("stored", key, values[key])
			}
			effect.Add("listed", s.Label("r", "s"))
		}
		g.Pin(name+": what it does", effect.Bytes())
	}
}
