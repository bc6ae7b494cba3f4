package ledger_test

import (
	"testing"

	"github.com/ferrybook/mayfly/ferrybook/ledger"
)

func TestAHoldThatTheClockLeapsOverLastsForTheRestOfItsTime(t *testing.T) {
	s := newSailing()
	s.do(t, ledger.Command{Op: ledger.Open, Capacity: 5})
	var names []string
	for _, ttl := range []int64{1000, 5000, 5000, 5000, 12_000} {
		a, _ := s.do(t, ledger.Command{Op: ledger.Hold, Count: 1, Customer: "c", TTL: ttl})
		names = append(names, a.Booking.Name)
	}
	want := func(seats string) {
		t.Helper()
		if a, _ := s.do(t, ledger.Command{Op: ledger.ReadSeats}); a.Map.String() != seats {
			t.Fatalf("the seats are %s, not %s", a.Map, seats)
		}
		for i, name := range names {
			if a, _ := s.do(t, ledger.Command{Op: ledger.ReadBooking, Booking: name}); (a.Booking.State == ledger.Expired) != (seats[i] == '.') {
				t.Fatalf("the seats are %s, and booking %d is %v", seats, i+1, a.Booking.State)
			}
		}
	}
	s.Pass(1000)
	s.Leap(10_000)
	want(".HHHH")
	s.do(t, ledger.Command{Op: ledger.Sell, Booking: names[2]})
	s.do(t, ledger.Command{Op: ledger.Extend, Booking: names[3], TTL: ledger.MinTTL}) // which never shortens
	s.Pass(999)
	want(".HSHH")
	s.Pass(1) // the last was not leapt over, and keeps its time too
	want(".HSHH")
	if a, _ := s.do(t, ledger.Command{Op: ledger.Retire}); a.Code != ledger.HoldsLive {
		t.Fatalf("a retirement is answered %v", a.Code)
	}
	s.Pass(2999)
	want(".HSHH")
	s.Pass(1)
	want("..S.H")
	s.do(t, ledger.Command{Op: ledger.Extend, Booking: names[4], TTL: ledger.MinTTL})
	s.Pass(6999)
	want("..S.H")
	s.Pass(1)
	want("..S..")
}

// Bug K102. The two holds have the same expires_at.
func TestALeapPutsOffOnlyTheHoldsFromBeforeIt(t *testing.T) {
	s := newSailing()
	s.do(t, ledger.Command{Op: ledger.Open, Capacity: 4})
	s.do(t, ledger.Command{Op: ledger.Hold, Count: 2, Customer: "before", TTL: 40_000})
	s.Leap(25_000)
	after, _ := s.do(t, ledger.Command{Op: ledger.Hold, Count: 2, Customer: "after", TTL: 15_000})
	for _, step := range []struct {
		pass  int64
		seats string
	}{{14_999, "HHHH"}, {1, "HH.."}, {24_999, "HH.."}, {1, "...."}} {
		s.Pass(step.pass)
		a, _ := s.do(t, ledger.Command{Op: ledger.ReadSeats})
		b, _ := s.do(t, ledger.Command{Op: ledger.ReadBooking, Booking: after.Booking.Name})
		if a.Map.String() != step.seats || (b.Booking.State == ledger.Held) != (step.seats[2] == 'H') {
			t.Fatalf("the seats are %s and the later hold is %v, for %s", a.Map, b.Booking.State, step.seats)
		}
	}
}
