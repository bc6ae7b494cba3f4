// Package api is Ferrybook's booking API: the endpoints that a gateway serves for the seat ledger.
package api

import (
	"slices"

	"github.com/ferrybook/mayfly/ferrybook/api/openapi"
	"github.com/ferrybook/mayfly/ferrybook/ledger"
	"github.com/ferrybook/mayfly/internal/base/auth"
	"github.com/ferrybook/mayfly/internal/gateway"
	"github.com/ferrybook/mayfly/internal/proto/state"
	"github.com/ferrybook/mayfly/internal/rawapi"
	"github.com/ferrybook/mayfly/internal/streamapi"
)

// Served returns all that one gateway serves: these endpoints, those of users' own machines, and the streams.
func Served() []gateway.Endpoint {
	return slices.Concat(Endpoints, rawapi.Endpoints, streamapi.Endpoints())
}

// Endpoints lists the calls, the commonest first.
var Endpoints = slices.Concat(bookingEndpoints, journeyEndpoints)

var bookingEndpoints = []gateway.Endpoint{
	endpoint(ledger.ReadSeats, auth.Seats, "GET", "/{sailing}"),
	endpoint(ledger.Hold, auth.Sell, "POST", "/{sailing}/bookings"),
	endpoint(ledger.ReadBooking, auth.Sell, "GET", "/{sailing}/bookings/{booking}"),
	endpoint(ledger.Sell, auth.Sell, "POST", "/{sailing}/bookings/{booking}/sell"),
	endpoint(ledger.Release, auth.Sell, "POST", "/{sailing}/bookings/{booking}/release"),
	endpoint(ledger.Refund, auth.Sell, "POST", "/{sailing}/bookings/{booking}/refund"),
	endpoint(ledger.Extend, auth.Sell, "POST", "/{sailing}/bookings/{booking}/extend"),
	endpoint(ledger.Amend, auth.Sell, "POST", "/{sailing}/bookings/{booking}/amend"),
	{Name: ledger.Search.String(), Method: "GET", Path: "/v1/availability", Machine: ledger.Name, Needs: auth.Seats, Lists: true, Gathers: readSearch},
	endpoint(ledger.Open, auth.Schedule, "PUT", "/{sailing}"),
	endpoint(ledger.Alter, auth.Schedule, "PATCH", "/{sailing}"),
	{Name: ledger.Cancel.String(), Method: "POST", Path: "/v1/routes/{route}/sailings/{sailing}/cancel", Machine: ledger.Name, Needs: auth.Schedule, Parameters: []string{"if_empty"}, Steps: cancel},
	endpoint(ledger.Retire, auth.Schedule, "DELETE", "/{sailing}", "if_empty"),
	endpoint(ledger.ListSailings, auth.Seats, "GET", "", "from", "limit"),
	endpoint(ledger.ListBookings, auth.Log, "GET", "/{sailing}/bookings", "state", "customer", "from", "limit"),
	{Name: "read_log", Method: "GET", Path: "/v1/routes/{route}/log", Machine: ledger.Name, Needs: auth.Log, Entry: renderEntry},
	feed,
	{Name: "openapi", Method: "GET", Path: "/openapi.json", Document: openapi.JSON},
}

func endpoint(op ledger.Op, needs auth.Right, method, path string, parameters ...string) gateway.Endpoint {
	return gateway.Endpoint{
		Name: op.String(), Method: method, Path: "/v1/routes/{route}/sailings" + path, Machine: ledger.Name,
		Needs: needs, Parameters: parameters, Watched: op == ledger.ReadSeats || op == ledger.ReadBooking,
		Parse: func(r *gateway.Request) (state.Command, gateway.Renderer, error) {
			scope, c, err := parse(op, r)
			if err != nil {
				return state.Command{}, nil, err
			}
			body := readSeats
			if op != ledger.ReadSeats {
				body = c.Encode()
			}
			return state.Command{Scope: scope, Body: body}, renderAnswer, nil
		},
	}
}

// readSeats is the commonest call's body, which has no arguments.
var readSeats = ledger.Command{Op: ledger.ReadSeats}.Encode()
