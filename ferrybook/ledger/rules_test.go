package ledger_test

import (
	"bytes"
	"cmp"
	"fmt"
	"math/rand/v2"
	"reflect"
	"slices"
	"strings"
	"testing"

	"github.com/ferrybook/mayfly/ferrybook/ledger"
	"github.com/ferrybook/mayfly/ferrybook/ledger/ledgertest"
)

// amounts takes names and numbers in turn.
func amounts(pairs ...any) (as ledger.Amounts) {
	for i := 0; i < len(pairs); i += 2 {
		as = append(as, ledger.Amount{Pool: pairs[i].(string), N: int64(pairs[i+1].(int))})
	}
	return as
}

// A day draws commands for one sailing, and holds the ledger to the model.
type day struct {
	*testing.T
	*sailing
	*rand.Rand
	model ledgertest.Model
	now   int64
	leaps bool
	seen  map[ledger.Code]bool
}

func (d *day) seats(least int) (seats []int) {
	for _, i := range d.Perm(d.model.Timetable.Seats + 3)[:least+d.IntN(3)] {
		seats = append(seats, i+1)
	}
	return seats
}

// amounts names up to two of the first few pools.
func (d *day) amounts(pools int, least, most int64) ledger.Amounts {
	m := map[string]int64{}
	for range d.IntN(3) {
		m[string(rune('z'-d.IntN(pools)))] = least + d.Int64N(most)
	}
	return ledger.AmountsOf(m)
}

func (d *day) draw(old bool) ledger.Command {
	c := ledger.Command{Op: ledger.Hold, Customer: fmt.Sprint("c", d.IntN(4)), Details: "é"[:2*d.IntN(2)], TTL: 100 * (1 + d.Int64N(5))}
	booking := "nobody"
	if i := len(d.model.Bookings) - 1 - d.IntN(8); i >= 0 {
		booking = d.model.Bookings[i].Name
	}
	switch n := d.IntN(20); {
	case n < 7:
		if !old {
			c.Take = d.amounts(3, 1, 9)
		}
		if n < 3 {
			c.Count = 1 + d.IntN(4)
		} else if n < 5 || c.Take == nil {
			c.Seats = d.seats(1)
		}
		return c
	case n < 14 || old:
		return ledger.Command{Op: []ledger.Op{ledger.Sell, ledger.Release, ledger.Refund, ledger.Extend, ledger.ReadBooking}[n%5], Booking: booking, TTL: c.TTL}
	case n < 18:
		c = ledger.Command{Op: ledger.Amend, Booking: booking, Given: ledger.Members(1 + d.IntN(7)), Seats: d.seats(0), Take: d.amounts(3, 1, 9), Details: c.Details}
		if n == 17 {
			c.Given, c.Revision = c.Given|ledger.GivenRevision, d.Int64N(2)
		}
		return c
	case d.IntN(60) == 0:
		return ledger.Command{Op: ledger.Cancel}
	case d.IntN(20) == 0:
		return ledger.Command{Op: ledger.Cancel, IfEmpty: true}
	}
	c = ledger.Command{Op: ledger.Alter, Given: ledger.Members(1 + d.IntN(31)), DepartsAt: d.now + d.Int64N(4000), Details: c.Details, Selling: d.IntN(4) > 0}
	if c.Given.Has(ledger.GivenSeats) {
		c.Capacity = max(1, d.model.Timetable.Seats-9+d.IntN(20))
	}
	if c.Given.Has(ledger.GivenPools) {
		c.Pools = d.amounts([]int{2, 26}[d.IntN(2)], 0, 60)
	}
	return c
}

func (d *day) check(c ledger.Command) ledger.Answer {
	d.Helper()
	a, o := d.do(d, c)
	code, booking := d.model.Do(c, o.At, a.Booking.Name)
	if d.now, d.seen[code] = o.At, true; a.Code != code || !reflect.DeepEqual(a.Booking, booking) {
		d.Fatalf("%+v\n got %v %+v\nwant %v %+v", c, a.Code, a.Booking, code, booking)
	}
	if slices.Contains([]ledger.Op{ledger.Open, ledger.Alter, ledger.Cancel, ledger.ReadSeats}, c.Op) && code == ledger.OK && !reflect.DeepEqual(a.Timetable, d.model.Timetable) {
		d.Fatalf("%+v\n got %+v\nwant %+v", c, a.Timetable, d.model.Timetable)
	}
	return a
}

func (d *day) checkReads() {
	a := d.check(ledger.Command{Op: ledger.ReadSeats})
	seats, pools := d.model.Left()
	if a.Map.String() != string(seats) || !slices.Equal(a.Free, ledger.AmountsOf(pools)) {
		d.Fatalf("the sailing has %s and %v free, not %s and %v", a.Map, a.Free, seats, pools)
	}

	t, w := d.model.Timetable, ledger.Wanted{Before: ledger.Undated + 1, Seats: d.Int64N(9), Take: d.amounts(3, 1, 30), Limit: 1}
	var offers []ledger.Offer
	if free := bytes.Count(seats, []byte(".")); !t.Stopped && !t.Cancelled && int64(free) >= w.Seats && !slices.ContainsFunc(w.Take, func(a ledger.Amount) bool { return pools[a.Pool] < a.N }) {
		offers = []ledger.Offer{{Departure: ledger.Departure{At: cmp.Or(t.DepartsAt.Value, ledger.Undated), Sailing: "s"}, Seats: t.Seats, FreeSeats: free, Pools: t.Pools, Free: a.Free}}
	}
	if got := d.check(ledger.Command{Op: ledger.Search, Wanted: &w}).Found.Offers; !reflect.DeepEqual(got, offers) {
		d.Fatalf("a search for %+v finds %+v, not %+v", w, got, offers)
	}

	c := ledger.Command{Op: ledger.ListBookings, Count: 1 + d.IntN(30), State: ledger.State(d.IntN(2) * d.IntN(6)), Customer: []string{"", "c1"}[d.IntN(2)], OnlyCancelled: d.IntN(5) == 0}
	var got, want []ledger.Booking
	for _, b := range d.model.Bookings {
		if cmp.Or(c.State, b.State) == b.State && cmp.Or(c.Customer, b.Customer) == b.Customer && (b.Cancelled || !c.OnlyCancelled) {
			want = append(want, *b)
		}
	}
	slices.SortFunc(want, func(a, b ledger.Booking) int { return strings.Compare(a.Name, b.Name) })
	for more := true; more; more = c.From != "" {
		a := d.check(c)
		got, c.From = append(got, a.Bookings...), a.Next
	}
	if !reflect.DeepEqual(got, want) {
		d.Fatalf("%+v lists\n%+v, not\n%+v", c, got, want)
	}
}

// Half of the sailings are opened and first booked under version 1, and the clock of half of them leaps.
func TestVersion3FollowsTheRules(t *testing.T) {
	seen := map[ledger.Code]bool{}
	for seed := range uint64(300) {
		passed := t.Run(fmt.Sprint(seed), func(t *testing.T) {
			d := &day{T: t, sailing: newSailing(), Rand: rand.New(rand.NewPCG(seed, 0)), seen: seen, leaps: seed%4 < 2}
			open, upgrade := ledger.Command{Op: ledger.Open, Capacity: 1 + d.IntN(70)}, 40
			if seed%2 == 0 {
				d.Upgrade()
				open.Pools, upgrade = amounts("y", 20, "z", 50), 0
			}
			d.check(open)
			for i := range 400 {
				if i == upgrade {
					d.Upgrade()
				}
				switch ms := []int64{1, 99, 100}[d.IntN(3)]; { // often exactly to an expiry
				case d.IntN(8) == 0:
					d.Pass(ms)
				case d.IntN(40) == 0 && d.leaps:
					d.Leap(3 * ms)
					d.model.PutOff(d.now, 3*ms)
				}
				if d.check(d.draw(i < upgrade)); d.IntN(6) == 0 {
					d.checkReads()
				}
			}
			for !d.model.Retired && (!d.leaps || !d.model.Timetable.DepartsAt.Given) { // the model puts no departure off
				d.check(ledger.Command{Op: ledger.Retire})
				d.Pass(100)
			}
		})
		if !passed {
			return
		}
	}
	for code := ledger.NoSuchBooking; code < ledger.TooManyHolds; code++ {
		if !seen[code] && code != ledger.Invalid && code != ledger.Damaged {
			t.Errorf("no seed reached %v", code)
		}
	}
}

// A library client could log these bytes under an older version, which refused them. Its replay must too.
func TestAnOlderVersionRefusesTheNewCommands(t *testing.T) {
	s := newSailing()
	s.do(t, ledger.Command{Op: ledger.Open, Capacity: 5})
	commands := [][]byte{append(ledger.Command{Op: ledger.Open, Capacity: 5}.Encode(), 0, 0), append(samples[1].Encode(), 0)}
	for _, c := range pinnedOfVersion3 {
		if c.Op.Writes() && c.Version() == 3 {
			commands = append(commands, c.Encode())
		}
	}
	for _, command := range commands {
		if o := s.send(true, command); !bytes.Equal(o.Answer, []byte{byte(ledger.Invalid)}) {
			t.Errorf("%x is answered %x", command, o.Answer)
		}
	}
}

// So it takes no more room, in the log, the history or the state, and no more keys.
func TestWhatUsesNothingOfVersion3IsStoredAsBefore(t *testing.T) {
	for seed := range uint64(20) {
		before, now := newSailing(), newSailing()
		before.Raise(2)
		now.Upgrade()
		d := &day{T: t, sailing: now, Rand: rand.New(rand.NewPCG(seed, 1)), seen: map[ledger.Code]bool{}}
		for c, i := (ledger.Command{Op: ledger.Open, Capacity: 40}), 0; i < 200; c, i = d.draw(true), i+1 {
			a, _ := before.do(t, c)
			if got := d.check(c); !reflect.DeepEqual(got, a) || !reflect.DeepEqual(now.Values("r", "s"), before.Values("r", "s")) {
				t.Fatalf("%+v is answered %+v, and leaves %q. Version 2 has %+v and %q", c, got, now.Values("r", "s"), a, before.Values("r", "s"))
			}
			now.Pass(20)
			before.Pass(20)
		}
	}
}
