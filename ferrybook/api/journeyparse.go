package api

import (
	"cmp"
	"errors"
	"fmt"
	"slices"

	"github.com/ferrybook/mayfly/ferrybook/ledger"
	"github.com/ferrybook/mayfly/internal/base/strict"
	"github.com/ferrybook/mayfly/internal/gateway"
)

// parseTrip returns the valid command that a request makes for an op of journeys, and its sailing.
func parseTrip(op ledger.Op, s *gateway.Steps) (sailing string, c ledger.Command, err error) {
	sailing = s.PathValue("sailing")
	c = ledger.Command{Op: op, Booking: s.PathValue("booking"), Trip: &ledger.Trip{Key: s.Key, Journey: s.PathValue("journey")}}
	if op == ledger.HoldJourney || op == ledger.Change {
		c.Trip.Route, err = s.Route, parseLegs(&c, s.Body)
	} else {
		err = parseBody(&c, s.Body)
	}
	if err = cmp.Or(ledger.CheckName("sailing", sailing), err, c.Validate()); err != nil {
		return "", c, err
	}
	home := ledger.Place{Route: s.Route, Sailing: sailing}
	if op == ledger.HoldJourney && !slices.ContainsFunc(c.Trip.Legs, func(w ledger.Wish) bool { return w.Place == home }) {
		return "", c, errors.New("the path must name one of the legs' sailings: choose the one that sails last")
	}
	return sailing, c, nil
}

type legBody struct {
	Route   string `json:"route"`
	Sailing string `json:"sailing"`
	stockBody
	Keep *int `json:"keep"`
}

func parseLegs(c *ledger.Command, body []byte) error {
	var b struct {
		Legs     []legBody `json:"legs"`
		Customer string    `json:"customer"`
		TTL      *int64    `json:"ttl_ms"`
		Details  string    `json:"details"`
	}
	if err := strict.Unmarshal(body, &b); err != nil {
		return err
	}
	for i, l := range b.Legs {
		w, err := l.wish()
		if err != nil {
			return fmt.Errorf("leg %d: %w", i+1, err)
		}
		c.Trip.Legs = append(c.Trip.Legs, w)
	}
	c.Customer, c.TTL, c.Details = b.Customer, ttlOrDefault(b.TTL), b.Details
	return nil
}

func (l *legBody) wish() (w ledger.Wish, err error) {
	w = ledger.Wish{Place: ledger.Place{Route: l.Route, Sailing: l.Sailing}, Seats: l.Seats, Take: l.Take.amounts()}
	if l.Keep == nil {
		w.Count, err = l.count()
		return w, err
	}
	if l.Seats != nil {
		w.Given |= ledger.GivenSeats
	}
	if l.Take != nil {
		w.Given |= ledger.GivenPools
	}
	if w.Keep = *l.Keep; w.Keep == 0 || l.Count != nil {
		return w, errors.New("keep is the number of a leg, from 1, and takes no count")
	}
	return w, nil
}
