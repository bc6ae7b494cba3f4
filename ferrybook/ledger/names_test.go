package ledger_test

import (
	"fmt"
	"testing"

	"github.com/ferrybook/mayfly/ferrybook/ledger"
)

// refundLostBooking has ada buy a seat, in a life of the route that is then lost. In the next, a customer
// buys one at the same index, so many milliseconds later by the log. It fails if ada's refund finds that.
func refundLostBooking(t *testing.T, upgraded bool, customer string, later int64) error {
	buy := func(upgraded bool, customer string, after int64) (*sailing, string) {
		s := newSailing()
		if upgraded {
			s.Upgrade()
		}
		s.do(t, ledger.Command{Op: ledger.Open, Capacity: 9})
		s.Pass(after)
		held, _ := s.do(t, ledger.Command{Op: ledger.Hold, Count: 1, Customer: customer, TTL: ledger.DefaultTTL})
		sold, _ := s.do(t, ledger.Command{Op: ledger.Sell, Booking: held.Booking.Name})
		if sold.Code != ledger.OK || sold.Booking.Customer != customer {
			t.Fatalf("the sale of %s is answered %+v", held.Booking.Name, sold)
		}
		return s, held.Booking.Name
	}
	_, lost := buy(upgraded, "ada", 0)
	s, _ := buy(upgraded || ledger.Ledger{}.LeastVersion() > 1, customer, later)
	if a, _ := s.do(t, ledger.Command{Op: ledger.Refund, Booking: lost}); a.Code != ledger.NoSuchBooking {
		return fmt.Errorf("the refund of the lost %s gives back %s's seat: %v", lost, a.Booking.Customer, a.Code)
	}
	return nil
}

func TestALostBookingsNameLeadsToNoOther(t *testing.T) {
	if err := refundLostBooking(t, true, "grace", 0); err != nil {
		t.Errorf("with a clock that has gone back too, %v", err)
	}
	if err := refundLostBooking(t, true, "ada", 1); err != nil {
		t.Errorf("with the same request, %v", err)
	}
}

// The index does not leap here, as it does not when nobody knows that the route has gone back.
func TestALostBookingsNameLeadsToNoOtherAtVersion1(t *testing.T) {
	if err := refundLostBooking(t, false, "grace", 1000); err != nil {
		t.Error(err)
	}
}

func TestABookingKeepsItsNameThroughAnUpgrade(t *testing.T) {
	s := newSailing()
	s.do(t, ledger.Command{Op: ledger.Open, Capacity: 9})
	held, _ := s.do(t, ledger.Command{Op: ledger.Hold, Count: 1, Customer: "ada", TTL: ledger.DefaultTTL})
	s.Upgrade()
	if sold, _ := s.do(t, ledger.Command{Op: ledger.Sell, Booking: held.Booking.Name}); sold.Code != ledger.OK || sold.Booking.Customer != "ada" {
		t.Errorf("the sale of %s is answered %+v", held.Booking.Name, sold)
	}
}
