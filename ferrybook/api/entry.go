package api

import (
	"errors"
	"strconv"

	"github.com/ferrybook/mayfly/ferrybook/ledger"
	"github.com/ferrybook/mayfly/internal/gateway"
	"github.com/ferrybook/mayfly/internal/proto/state"
)

// renderEntry appends one write to the log's list.
func renderEntry(r *gateway.Reply, d *state.Decision) error {
	if len(d.Answer) == 0 || ledger.IsReport(d.Answer) {
		return renderReportedEntry(r, d)
	}
	v := viewers.Get().(*ledger.Viewer)
	defer viewers.Put(v)
	c, unreadable := v.Command(d.Body)
	a, err := v.Answer(&c, d.Index, d.At, d.Answer)
	if err != nil {
		return err
	}
	op := c.Op.String()
	if a.Code == ledger.Invalid {
		op, c = "invalid", ledger.Command{} // a library client can write any bytes, and some have become commands since
	} else if unreadable != nil || !c.Op.Writes() {
		return errors.Join(unreadable, errors.New("the ledger has taken a command that is no write"))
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

// renderArguments appends a body that, sent again, is the same request as c. Only if_empty goes in the query.
func renderArguments(r *gateway.Reply, c *ledger.Command) {
	switch c.Op {
	case ledger.Open:
		r.Raw("body", "{")
		renderTimetable(r, new(c.Opened()))
	case ledger.Alter, ledger.Amend:
		r.Raw("body", "{")
		renderGiven(r, c)
	case ledger.Hold, ledger.HoldJourney, ledger.Change:
		if r.Raw("body", "{"); c.Op == ledger.Hold {
			renderAsked(r, c.Seats, c.Count, c.Take)
		} else {
			renderWishes(r, c.Trip.Legs)
		}
		r.Text("customer", c.Customer)
		r.Number("ttl_ms", c.TTL)
		if c.Details != "" {
			r.Text("details", c.Details)
		}
	case ledger.Extend, ledger.ExtendJourney:
		r.Raw("body", "{")
		r.Number("ttl_ms", c.TTL)
	default:
		if !c.IfEmpty {
			return
		}
		r.Raw("body", "{")
		r.Raw("if_empty", "true")
	}
	r.Close('}')
}

// renderAsked appends what a hold, or a leg, has asked for.
func renderAsked(r *gateway.Reply, seats []int, count int, take ledger.Amounts) {
	if count > 0 {
		r.Number("count", int64(count))
	} else if len(seats) > 0 {
		renderSeats(r, seats)
	}
	if len(take) > 0 {
		renderAmounts(r, "take", take)
	}
}

// renderGiven appends the members that an Alter or an Amend was given.
func renderGiven(r *gateway.Reply, c *ledger.Command) {
	switch has := c.Given.Has(ledger.GivenSeats); {
	case has && c.Op == ledger.Alter:
		r.Number("seats", int64(c.Capacity))
	case has:
		renderSeats(r, c.Seats)
	}
	switch has := c.Given.Has(ledger.GivenPools); {
	case has && c.Op == ledger.Alter:
		renderAmounts(r, "pools", c.Pools)
	case has:
		renderAmounts(r, "take", c.Take)
	}
	if c.Given.Has(ledger.GivenDeparture) {
		r.Number("departs_at", c.DepartsAt)
	}
	if c.Given.Has(ledger.GivenDetails) {
		r.Text("details", c.Details)
	}
	if c.Given.Has(ledger.GivenSelling) {
		r.Raw("selling", strconv.FormatBool(c.Selling))
	}
	if c.Given.Has(ledger.GivenRevision) {
		r.Number("if_revision", c.Revision)
	}
}
