package ledger_test

import (
	"fmt"
	"maps"
	"strings"
	"testing"

	"github.com/ferrybook/mayfly/ferrybook/ledger"
	"github.com/ferrybook/mayfly/internal/proto/state"
)

func TestAPageOfTheLargestBookingsFitsInAnAnswer(t *testing.T) {
	var take ledger.Amounts
	for i := range ledger.MaxPools {
		take = append(take, ledger.Amount{Pool: strings.Repeat(string(rune('a'+i)), ledger.MaxName), N: 1 << 20})
	}
	s := newSailing()
	s.Upgrade()
	open := ledger.Command{Op: ledger.Open, Capacity: ledger.MaxSeats}
	for _, a := range take {
		open.Pools = append(open.Pools, ledger.Amount{Pool: a.Pool, N: ledger.MaxPoolSize})
	}
	s.do(t, open)
	const bookings = 500
	for range bookings {
		s.do(t, ledger.Command{Op: ledger.Hold, Count: 10, Take: take, Customer: strings.Repeat("c", ledger.MaxCustomer), Details: strings.Repeat("d", ledger.MaxDetails), TTL: ledger.MaxTTL})
	}
	listed := 0
	for c, more := (ledger.Command{Op: ledger.ListBookings, Count: ledger.MaxListed}), true; more; more = c.From != "" {
		a, o := s.do(t, c)
		if listed, c.From = listed+len(a.Bookings), a.Next; len(o.Answer) > state.MaxAnswer {
			t.Fatalf("a page has %d bytes", len(o.Answer))
		}
	}
	if listed != bookings {
		t.Errorf("%d bookings are listed", listed)
	}
}

// changes returns how many keys a command writes or deletes, and the bytes of its values.
func (s *sailing) changes(t *testing.T, c ledger.Command) (keys, bytes int) {
	t.Helper()
	before := maps.Clone(s.Values("r", "s"))
	if a, _ := s.do(t, c); a.Code != ledger.OK {
		t.Fatalf("%v is answered %v", c.Op, a.Code)
	}
	for key, value := range s.Values("r", "s") {
		if old, ok := before[key]; !ok || string(old) != string(value) {
			keys, bytes = keys+1, bytes+len(value)
		}
		delete(before, key)
	}
	return keys + len(before), bytes
}

func TestNoWriteGrowsWithTheHoldsOfAPool(t *testing.T) {
	s := newSailing()
	s.Upgrade()
	s.do(t, ledger.Command{Op: ledger.Open, Capacity: 8, Pools: amounts("deck", ledger.MaxPoolSize)})
	hold := ledger.Command{Op: ledger.Hold, Take: amounts("deck", 1), Customer: "c", TTL: 1000}
	var last ledger.Answer
	for range ledger.MaxLeases {
		last, _ = s.do(t, hold)
	}
	if a, _ := s.do(t, hold); last.Code != ledger.OK || a.Code != ledger.TooManyHolds {
		t.Fatalf("the last hold is answered %v, and one more %v", last.Code, a.Code)
	}
	s.do(t, ledger.Command{Op: ledger.Sell, Booking: last.Booking.Name})
	for i, c := range []ledger.Command{hold, hold, {Op: ledger.Cancel}} {
		if i == 1 {
			s.Pass(1000) // all expire at once
		}
		if keys, bytes := s.changes(t, c); keys > 3 || bytes > 150 {
			t.Errorf("%v writes %d keys, with %d bytes", c.Op, keys, bytes)
		}
		if a, _ := s.do(t, ledger.Command{Op: ledger.ReadSeats}); ledger.MaxPoolSize-a.Free.Of("deck") != []int64{ledger.MaxLeases + 1, 2, 0}[i] {
			t.Errorf("after write %d, %v are free", i, a.Free)
		}
	}
}

// BenchmarkPlain is a hold, its sale and a read of each kind, on a sailing of 500 that uses nothing of version 3.
func BenchmarkPlain(b *testing.B) {
	s := newSailing()
	s.do(b, ledger.Command{Op: ledger.Open, Capacity: 500})
	for i := range 20 {
		s.do(b, ledger.Command{Op: ledger.Hold, Count: 2, Customer: fmt.Sprint("c", i), TTL: ledger.DefaultTTL})
	}
	tx := &frozen{values: s.Values("r", "s")}
	for _, c := range []ledger.Command{
		{Op: ledger.Hold, Count: 2, Customer: "c7", Details: strings.Repeat("d", 100), TTL: ledger.DefaultTTL},
		{Op: ledger.Sell, Booking: "b10"},
		{Op: ledger.ReadSeats},
		{Op: ledger.ReadBooking, Booking: "b10"},
	} {
		b.Run(c.Op.String(), func(b *testing.B) {
			b.ReportAllocs()
			run := ledger.Ledger{}.Query
			if c.Op.Writes() {
				run = ledger.Ledger{}.Apply
			}
			for command := c.Encode(); b.Loop(); {
				run(tx, command)
			}
		})
	}
}
