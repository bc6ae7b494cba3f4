package ledger_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/ferrybook/mayfly/ferrybook/ledger"
)

func TestTheHomeOfASoldJourneyIsNotEmpty(t *testing.T) {
	f, home, away := newReturn(t)
	j := f.sold(wish(home, 1), wish(away, 1))
	retire := ledger.Command{Op: ledger.Retire, IfEmpty: true}
	f.expect(away, retire, ledger.HasBookings)
	f.expect(home, ledger.Command{Op: ledger.Cancel, IfEmpty: true}, ledger.HasBookings)
	f.expect(home, ledger.Command{Op: ledger.Cancel}, ledger.OK)
	f.expect(home, retire, ledger.HasJourneys)
	f.expect(home, ledger.Command{Op: ledger.RefundJourney, Trip: &ledger.Trip{Journey: j.Name}}, ledger.OK)
	f.expect(home, retire, ledger.OK)
}

func TestASailingWithTooManyJourneysToLookThroughIsNotEmpty(t *testing.T) {
	s, here := newSailing(), ledger.Place{Route: "r", Sailing: "s"}
	s.Upgrade()
	s.do(t, ledger.Command{Op: ledger.Open, Capacity: 5})
	c := holdJourney(time.Minute, wish(here, 1), wish(here, 2))
	c.Trip.Key = "k"
	s.do(t, c)
	values := s.Values("r", "s")
	delete(values, "$h") // the count of open journeys
	var row []byte
	for key, value := range values {
		if ledger.IsJourneyKey(key) {
			row = value
		}
	}
	for i := range 8 << 20 / len(row) {
		values[fmt.Sprint("$j", i)] = row
	}
	if a, _ := s.do(t, ledger.Command{Op: ledger.Retire, IfEmpty: true}); a.Code != ledger.TooManyJourneys {
		t.Errorf("a retirement is answered %v", a.Code)
	}
}

// A library client could log these bytes under version 3, which refused them.
func TestVersion3TakesNoCondition(t *testing.T) {
	s := newSailing()
	s.Raise(3)
	s.do(t, ledger.Command{Op: ledger.Open, Capacity: 5})
	for _, op := range []ledger.Op{ledger.Cancel, ledger.Retire} {
		if a, _ := s.do(t, ledger.Command{Op: op, IfEmpty: true}); a.Code != ledger.Invalid {
			t.Errorf("%v is answered %v", op, a.Code)
		}
	}
}
