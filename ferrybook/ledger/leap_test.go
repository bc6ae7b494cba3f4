package ledger_test

import (
	"testing"

	"github.com/ferrybook/mayfly/ferrybook/ledger"
	"github.com/ferrybook/mayfly/ferrybook/ledger/ledgertest"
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

// cabins is a sailing with ten of them.
type cabins struct {
	*testing.T
	*sailing
}

func newCabins(t *testing.T) cabins {
	c := cabins{t, newSailing()}
	c.Upgrade()
	c.do(t, ledger.Command{Op: ledger.Open, Capacity: 5, Pools: amounts("cabins", 10)})
	return c
}

func (c cabins) hold(n int, ttl int64) string {
	a, _ := c.do(c, ledger.Command{Op: ledger.Hold, Take: amounts("cabins", n), Customer: "c", TTL: ttl})
	return a.Booking.Name
}

func (c cabins) wantFree(n int64) {
	c.Helper()
	if a, _ := c.do(c, ledger.Command{Op: ledger.ReadSeats}); a.Free.Of("cabins") != n {
		c.Fatalf("%d cabins are free (%v), not %d", a.Free.Of("cabins"), a.Code, n)
	}
}

func TestALeapPutsOffAHoldOfAPoolAndFreesEachOnce(t *testing.T) {
	c := newCabins(t)
	c.hold(4, 1000)
	c.Leap(10_000)
	c.hold(2, 100)
	c.wantFree(4)
	c.Pass(100) // the later hold ends first, though its row comes second
	c.wantFree(6)
	c.hold(3, 60_000)
	c.wantFree(3)
	c.Pass(899)
	c.wantFree(3)
	c.Pass(1)
	c.wantFree(7)
}

func TestAmendingAHoldThatALeapPutOffFreesNothing(t *testing.T) {
	c := newCabins(t)
	c.hold(5, ledger.MaxTTL)
	early, _ := c.do(t, ledger.Command{Op: ledger.Hold, Count: 1, Customer: "c", TTL: 1000})
	c.Leap(10_000)
	c.hold(2, 100)
	c.Pass(100)
	c.do(t, ledger.Command{Op: ledger.Amend, Booking: early.Booking.Name, Given: ledger.GivenPools, Take: amounts("cabins", 1)})
	c.Pass(899)
	c.wantFree(4)
	c.Pass(1)
	c.wantFree(5)
}

func TestALeapOverADepartureDoesNotLetItsBookingsBeDropped(t *testing.T) {
	c := newCabins(t)
	c.do(t, ledger.Command{Op: ledger.Alter, Given: ledger.GivenDeparture, DepartsAt: ledgertest.Epoch + 5000})
	c.do(t, ledger.Command{Op: ledger.Sell, Booking: c.hold(1, 1000)})
	c.Leap(10_000)
	for _, step := range []struct {
		pass int64
		code ledger.Code
	}{{4999, ledger.NotDeparted}, {1, ledger.OK}} {
		c.Pass(step.pass)
		if a, _ := c.do(t, ledger.Command{Op: ledger.Retire}); a.Code != step.code {
			t.Fatalf("a retirement is answered %v, not %v", a.Code, step.code)
		}
	}
}

// Bug YD2.
func TestManyHoldsThatEndBehindOneThatALeapPutOffStopNoWrite(t *testing.T) {
	const many = ledger.MaxLeases / 2
	c := newCabins(t)
	c.do(t, ledger.Command{Op: ledger.Alter, Given: ledger.GivenPools, Pools: amounts("cabins", many+3)})
	first := c.hold(1, 10_050)
	c.hold(2, 10_200) // whose row comes amid the later ones
	c.Leap(10_000)
	for i := range many {
		c.hold(1, 100+int64(i%200))
	}
	c.Pass(300)
	c.wantFree(many)
	if a, _ := c.do(t, ledger.Command{Op: ledger.Sell, Booking: first}); a.Code != ledger.OK {
		t.Fatalf("the sale is answered %v", a.Code)
	}
	c.wantFree(many)
	c.Pass(9900)
	c.wantFree(many + 2)
}

// takeTurns leaves so many holds that a leap has put off, and between each two of their rows one that has ended.
func takeTurns(t *testing.T, many int64, version int) (c cabins, putOff, ended []string) {
	c = newCabins(t)
	c.Raise(version)
	c.do(t, ledger.Command{Op: ledger.Alter, Given: ledger.GivenPools, Pools: amounts("cabins", int(2*many))})
	for i := range many {
		putOff = append(putOff, c.hold(1, 100_100+2*i))
	}
	c.Leap(100_000)
	for i := range many {
		ended = append(ended, c.hold(1, 101+2*i))
	}
	c.Pass(101 + 2*many)
	c.wantFree(many)
	return c, putOff, ended
}

func (c cabins) want(op ledger.Op, booking string, state ledger.State) {
	c.Helper()
	if a, _ := c.do(c, ledger.Command{Op: op, Booking: booking, TTL: ledger.DefaultTTL}); a.Code != ledger.OK || a.Booking.State != state {
		c.Fatalf("%v is answered %v, and the booking is %v, not %v", op, a.Code, a.Booking.State, state)
	}
}

// Bug YD2 again.
func TestHoldsThatEndBetweenManyThatALeapPutOffStopNoWrite(t *testing.T) {
	const many = ledger.MaxLeases / 4
	c, putOff, _ := takeTurns(t, many, 4)
	c.want(ledger.Sell, putOff[many-1], ledger.Sold)
	c.wantFree(many)
	c.hold(many, ledger.MaxTTL)
	c.wantFree(0)
	c.Pass(100_000)
	c.wantFree(many - 1)
}

func TestAnEndedHoldThatNoWriteHasDeletedIsFreedOnce(t *testing.T) {
	const many = 4500
	c, putOff, _ := takeTurns(t, many, 4)
	for i, name := range putOff[:6] {
		c.want(ledger.Release, name, ledger.Released)
		c.wantFree(many + 1 + int64(i))
	}
	if rows := len(c.Values("r", "s")) - 1 - 2*many; rows != many-6 {
		t.Errorf("beside the sailing and its bookings, %d rows are left", rows)
	}
}

func TestACancellationEndsNoHoldThatHadExpiredBehindALeap(t *testing.T) {
	const many = 4500
	c, putOff, ended := takeTurns(t, many, 4)
	c.do(t, ledger.Command{Op: ledger.Cancel})
	for _, i := range []int{0, many / 2, many - 1} {
		c.want(ledger.ReadBooking, putOff[i], ledger.Released)
		c.want(ledger.ReadBooking, ended[i], ledger.Expired)
	}
}
