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
	s.Pass(1) // the last was not leapt over, so it ends as it said
	want(".HSH.")
	if a, _ := s.do(t, ledger.Command{Op: ledger.Retire}); a.Code != ledger.HoldsLive {
		t.Fatalf("a retirement is answered %v", a.Code)
	}
	s.Pass(2999)
	want(".HSH.")
	s.Pass(1)
	want("..S..")
}
