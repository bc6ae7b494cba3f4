package api

import (
	"errors"
	"net/http"

	"github.com/ferrybook/mayfly/ferrybook/ledger"
	"github.com/ferrybook/mayfly/internal/gateway"
	"github.com/ferrybook/mayfly/internal/proto/state"
)

var errRetired = &gateway.Problem{Status: 410, Code: "sailing_retired", Detail: "the sailing has been retired"}

// refusals gives the status and detail of each of the ledger's refusals.
var refusals = [...]gateway.Problem{
	ledger.SailingExists: {Status: 409, Detail: "the sailing is already open"},
	ledger.NoSuchSailing: {Status: 404, Detail: "the route has no such sailing"},
	ledger.NoSuchBooking: {Status: 404, Detail: "the sailing has no such booking"},
	ledger.SeatTaken:     {Status: 409, Detail: "one of the seats is held or sold"},
	ledger.NoSuchSeat:    {Status: 409, Detail: "one of the seats is beyond the sailing's last"},
	ledger.SoldOut:       {Status: 409, Detail: "too few seats are free"},
	ledger.WrongState:    {Status: 409, Detail: "the booking's state does not allow this"},
	ledger.HoldsLive:     {Status: 409, Detail: "the sailing has holds that have not expired"},
	ledger.Invalid:       {Status: 500, Detail: "the route's workers do not know this call"},
	ledger.Damaged:       {Status: 500, Detail: "what is stored for the sailing cannot be read"},
}

// statusOf returns the HTTP status of a decided answer.
func statusOf(op ledger.Op, code ledger.Code) int {
	switch {
	case code != ledger.OK:
		return refusals[code].Status
	case op == ledger.Open || op == ledger.Hold:
		return http.StatusCreated
	}
	return http.StatusOK
}

// renderAnswer answers with what the ledger said.
func renderAnswer(r *gateway.Reply, c ledger.Command, o state.Outcome) error {
	if o.Status == state.Retired {
		return errRetired
	}
	a, err := ledger.DecodeAnswer(c, o.Index, o.At, o.Answer)
	if err != nil {
		return err
	}
	r.Begin(statusOf(c.Op, a.Code))
	r.Place(o.Index, o.At)
	switch b := &a.Booking; {
	case a.Code != ledger.OK:
		r.Problem(a.Code.String(), refusals[a.Code].Detail)
		if a.Code == ledger.WrongState {
			r.Text("state", b.State.String())
		}
	case c.Op == ledger.ReadSeats:
		r.Number("seats", int64(a.Map.Capacity()))
		r.Number("free", int64(a.Map.Free()))
		r.PlainText("map", a.Map.Append)
	case c.Op == ledger.ListSailings:
		renderSailings(r, &a)
	case b.Name != "":
		r.Text("booking", b.Name)
		r.Text("state", b.State.String())
		renderSeats(r, b.Seats)
		r.Text("customer", b.Customer)
		r.Text("details", b.Details)
		r.Number("expires_at", b.ExpiresAt)
	}
	r.End()
	return nil
}

func renderSailings(r *gateway.Reply, a *ledger.Answer) {
	r.Raw("sailings", "[")
	for _, l := range a.Sailings {
		r.Raw("", "{")
		r.Text("sailing", l.Sailing)
		r.Number("seats", int64(l.Capacity))
		r.Number("opened_at", l.OpenedAt)
		r.Close('}')
	}
	r.Close(']')
	if a.Next != "" {
		r.Text("next", a.Next)
	}
}

// renderEntry appends one write to the log's list.
func renderEntry(r *gateway.Reply, d *state.Decision) error {
	c, unreadable := ledger.DecodeCommand(d.Body)
	a, err := ledger.DecodeAnswer(c, d.Index, d.At, d.Answer)
	if err != nil {
		return err
	}
	op := c.Op.String()
	if unreadable != nil || !c.Op.Writes() {
		if a.Code != ledger.Invalid {
			return errors.Join(unreadable, errors.New("the ledger has taken a command that is no write"))
		}
		op, c = "invalid", ledger.Command{} // a library client can write any bytes
	}
	r.Raw("", "{")
	r.Place(d.Index, d.At)
	r.Text("op", op)
	r.Text("sailing", d.Scope)
	r.Text("key", d.ID)
	renderArguments(r, &c)
	r.Number("status", int64(statusOf(c.Op, a.Code)))
	if a.Code != ledger.OK {
		r.Text("code", a.Code.String())
	}
	if c.Booking != "" {
		r.Text("booking", c.Booking)
	} else if a.Booking.Name != "" {
		r.Text("booking", a.Booking.Name)
	}
	if len(a.Booking.Seats) > 0 {
		renderSeats(r, a.Booking.Seats)
	}
	r.Close('}')
	return nil
}

// renderArguments appends a body that, sent again, is the same request as c.
func renderArguments(r *gateway.Reply, c *ledger.Command) {
	switch c.Op {
	case ledger.Open:
		r.Raw("body", "{")
		r.Number("seats", int64(c.Capacity))
	case ledger.Hold:
		r.Raw("body", "{")
		if c.Count > 0 {
			r.Number("count", int64(c.Count))
		} else {
			renderSeats(r, c.Seats)
		}
		r.Text("customer", c.Customer)
		r.Number("ttl_ms", c.TTL)
		if c.Details != "" {
			r.Text("details", c.Details)
		}
	case ledger.Extend:
		r.Raw("body", "{")
		r.Number("ttl_ms", c.TTL)
	default:
		return
	}
	r.Close('}')
}

func renderSeats(r *gateway.Reply, seats []int) {
	r.Raw("seats", "[")
	for _, seat := range seats {
		r.Number("", int64(seat))
	}
	r.Close(']')
}
