package api

import (
	"cmp"
	"errors"
	"slices"

	"github.com/ferrybook/mayfly/ferrybook/ledger"
	"github.com/ferrybook/mayfly/internal/base/auth"
	"github.com/ferrybook/mayfly/internal/gateway"
	"github.com/ferrybook/mayfly/internal/proto/group"
	"github.com/ferrybook/mayfly/internal/proto/result"
	"github.com/ferrybook/mayfly/internal/proto/state"
)

var journeyEndpoints = []gateway.Endpoint{
	journeyEndpoint(ledger.HoldJourney.String(), ledger.HoldJourney, "POST", "/journeys"),
	journeyEndpoint(ledger.SellJourney.String(), ledger.SellJourney, "POST", "/journeys/{journey}/sell"),
	journeyEndpoint(ledger.ReadJourney.String(), ledger.ReadJourney, "GET", "/journeys/{journey}"),
	journeyEndpoint(ledger.ReleaseJourney.String(), ledger.ReleaseJourney, "POST", "/journeys/{journey}/release"),
	journeyEndpoint(ledger.RefundJourney.String(), ledger.RefundJourney, "POST", "/journeys/{journey}/refund"),
	journeyEndpoint(ledger.ExtendJourney.String(), ledger.ExtendJourney, "POST", "/journeys/{journey}/extend"),
	journeyEndpoint("change_journey", ledger.Change, "POST", "/journeys/{journey}/change"),
	journeyEndpoint("change_booking", ledger.Change, "POST", "/bookings/{booking}/change"),
	journeyEndpoint(ledger.Detach.String(), ledger.Detach, "POST", "/bookings/{booking}/detach"),
	endpoint(ledger.ListJourneys, auth.Log, "GET", "/{sailing}/journeys", "broken", "from", "limit"),
}

func journeyEndpoint(name string, op ledger.Op, method, path string) gateway.Endpoint {
	return gateway.Endpoint{
		Name: name, Method: method, Path: "/v1/routes/{route}/sailings/{sailing}" + path, Machine: ledger.Name, Needs: auth.Sell,
		Steps: func(s *gateway.Steps, r *gateway.Reply) error {
			home, c, err := parseTrip(op, s)
			if err != nil {
				return gateway.BadRequest(err)
			}
			a, err := trip{s, home, &c}.answer()
			if err == nil {
				renderReport(r, op, &a)
			}
			return err
		},
	}
}

// cancel cancels a sailing, and answers once the homes of its legs know. So none of those journeys is sold afterwards.
func cancel(s *gateway.Steps, r *gateway.Reply) error {
	sailing, c, err := parse(ledger.Cancel, s.Request)
	if err != nil {
		return gateway.BadRequest(err)
	}
	command := state.Command{Scope: sailing, Body: c.Encode()}
	o, err := s.Write(sailing, command.Body)
	if err == nil && o.Status == state.Decided {
		//guard:cancellation-is-answered-once-its-homes-know skip
		_, err = awaitOK(s, sailing, ledger.Command{Op: ledger.ReadUntold})
	}
	if err != nil {
		return err
	}
	var refusal *gateway.Problem
	if err = renderAnswer(r, command, o); err != nil && !errors.As(err, &refusal) {
		return s.Unreadable(err)
	}
	return err
}

// awaitOK repeats a query until it is not refused. A sailing that is retired has nothing left to wait for, and gives the zero Answer.
func awaitOK(s *gateway.Steps, sailing string, query ledger.Command) (none ledger.Answer, _ error) {
	for {
		o, err := s.Read(sailing, query.Encode())
		if err != nil || o.Status == state.Retired {
			return none, err
		}
		switch a, err := ledger.DecodeAnswer(query, o.Index, o.At, o.Answer); {
		case err != nil:
			return none, s.Unreadable(err)
		case a.Code == ledger.OK:
			return a, nil
		}
		if err := s.Pause(); err != nil {
			return none, err
		}
	}
}

// A trip is one call on a journey. Nothing depends on its getting further than its write: the rest only finds out what has come of that.
type trip struct {
	*gateway.Steps
	sailing string
	*ledger.Command
}

// A placed report has the index and time of its command or read.
type placed struct {
	ledger.Report
	state.Outcome
}

func (t trip) answer() (placed, error) {
	if err := t.authorize(); err != nil {
		return placed{}, err
	}
	if t.Op == ledger.ReadJourney {
		// One that lacks votes has no state to show. Only the log can have named it.
		return t.await(t.Trip.Journey, func(r *ledger.Report) bool { return r.Journeys[0].State != ledger.Pending })
	}
	//guard:sale-looks-for-deleted-routes-first false
	if t.Op == ledger.SellJourney && !t.NoneDeleted() {
		if err := t.tellOfDeletion(); err != nil {
			return placed{}, err
		}
	}
	a, err := t.report(t.Write(t.sailing, t.Encode()))
	if err != nil {
		return a, err
	}
	switch final, err := a.Conclude(t.Op, result.Replies(a.Outcome)); {
	case err != nil:
		return a, t.Unreadable(err)
	case final:
		return a, nil
	case t.Op == ledger.Detach:
		a.Code, err = t.detached(a.Report.Booking.Tie)
		return a, err
	}
	later, err := t.await(a.Journeys[0].Name, holdHasEnded)
	if a.Verdict = later.Hold.Value; err == nil && later.Code != ledger.OK { // the home has been set back since
		return a, errForgotten
	}
	return a, err
}

// tellOfDeletion has a held journey released, if the route of one of its legs has been deleted. Its home would sell the others.
func (t trip) tellOfDeletion() error {
	held, err := awaitOK(t.Steps, t.sailing, ledger.Command{Op: ledger.ReadHeldLegs, Booking: t.Trip.Journey})
	for _, l := range held.HeldLegs {
		if deleted, err := t.Deleted(l.Route, group.ID(l.RouteID)); err != nil {
			return err
		} else if deleted {
			return t.Tell(t.sailing, l.Lost(t.Trip.Journey).Encode())
		}
	}
	return err
}

// holdHasEnded reports whether a journey's home has the verdict on its hold, and after a refusal whether its seats are free again.
func holdHasEnded(r *ledger.Report) bool {
	//guard:refused-hold-is-answered-once-its-seats-are-free r.Hold.Given
	return r.Hold.Given && (r.Journeys[0].Settled || r.Hold.Value.Code == ledger.OK)
}

var errForgotten = &gateway.Problem{Status: 503, Code: "unavailable", Detail: "the route has lost the write; retry it with the same Idempotency-Key"}

func (t trip) report(o state.Outcome, err error) (a placed, _ error) {
	switch {
	case err != nil:
		return a, err
	case o.Status == state.Retired:
		return a, errRetired
	case len(o.Answer) == 1 && ledger.Code(o.Answer[0]) == ledger.Invalid:
		return a, errNotRaised
	}
	if a.Report, err = ledger.DecodeReport(o.Answer); err != nil {
		return a, t.Unreadable(err)
	}
	a.Outcome = o
	return a, nil
}

// await reads a journey until it is as wanted, or is refused.
func (t trip) await(journey string, wanted func(*ledger.Report) bool) (placed, error) {
	query := ledger.Command{Op: ledger.ReadJourney, Trip: &ledger.Trip{Journey: journey}}.Encode()
	for {
		a, err := t.report(t.Read(t.sailing, query))
		if err == nil && a.Code == ledger.OK && len(a.Journeys) == 0 {
			err = t.Unreadable(errors.New("the read has no journey"))
		}
		if err != nil || a.Code != ledger.OK || wanted(&a.Report) {
			return a, err
		}
		if err := t.Pause(); err != nil {
			return a, err
		}
	}
}

// booking reads the one that the call names. It is the zero Booking if there is none.
func (t trip) booking() (ledger.Booking, error) {
	query := ledger.Command{Op: ledger.ReadBooking, Booking: t.Booking}
	o, err := t.Read(t.sailing, query.Encode())
	if err != nil || o.Status == state.Retired {
		return ledger.Booking{}, cmp.Or(err, error(errRetired))
	}
	a, err := ledger.DecodeAnswer(query, o.Index, o.At, o.Answer)
	if err != nil {
		return ledger.Booking{}, t.Unreadable(err)
	}
	return a.Booking, nil
}

// detached says what the leg has made of its home's consent. One that was cancelled first stays a leg for good, so every retry gets the same code.
func (t trip) detached(was *ledger.Tie) (ledger.Code, error) {
	b, err := t.booking()
	if b.Cancelled && b.InJourney() && b.Tie.Journey == was.Journey {
		return ledger.SailingCancelled, err
	}
	return ledger.OK, err
}

// authorize checks the token's right over each route that the call touches. Those of a journey never
// change, so a token that is limited to some costs one read. A call on a journey that is not there
// goes on, to be refused in the log. It cannot find one: its steps go to one group, and nobody can foresee a name's mark.
func (t trip) authorize() error {
	if t.Grant.AllowsUnder(auth.Sell, "") {
		return nil
	}
	var routes []string
	for _, w := range t.Trip.Legs {
		routes = append(routes, cmp.Or(w.Route, t.Route))
	}
	if t.Op == ledger.Detach {
		b, err := t.booking()
		if err != nil {
			return err
		}
		if b.InJourney() {
			routes = append(routes, b.Tie.Home.Route)
		}
	} else if t.Trip.Journey != "" {
		a, err := t.await(t.Trip.Journey, func(*ledger.Report) bool { return true })
		if err != nil {
			return err
		}
		if t.Op != ledger.SellJourney { // which alone touches what a change replaces
			a.Journeys = a.Journeys[:min(len(a.Journeys), 1)]
		}
		for _, j := range a.Journeys {
			for _, l := range j.Legs {
				routes = append(routes, l.Route)
			}
		}
	}
	//guard:journey-needs-its-right-over-each-route i >= 0 => false
	if i := slices.IndexFunc(routes, func(route string) bool { return !t.Grant.Allows(auth.Sell, route) }); i >= 0 {
		return gateway.Forbidden(t.Grant, auth.Sell, routes[i])
	}
	return nil
}
