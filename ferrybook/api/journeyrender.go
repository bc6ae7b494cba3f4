package api

import (
	"errors"
	"net/http"
	"strconv"

	"github.com/ferrybook/mayfly/ferrybook/ledger"
	"github.com/ferrybook/mayfly/internal/gateway"
	"github.com/ferrybook/mayfly/internal/proto/state"
)

// renderReport answers a call on a journey.
func renderReport(r *gateway.Reply, op ledger.Op, a *placed) {
	r.Begin(statusOf(op, a.Code))
	r.Place(a.Index, a.At)
	switch {
	case a.Code != ledger.OK:
		r.Problem(a.Code.String(), refusals[a.Code].Detail)
		if renderRefusedLeg(r, a.Verdict); a.Code == ledger.WrongState {
			r.Text("state", a.State.String())
		}
	case op == ledger.ListJourneys:
		r.Raw("journeys", "[")
		for i := range a.Journeys {
			r.Raw("", "{")
			r.Place(a.Index, a.At)
			renderJourney(r, &a.Journeys[i])
			r.Close('}')
		}
		if r.Close(']'); a.Next != "" {
			r.Text("next", a.Next)
		}
	case len(a.Journeys) > 0:
		renderJourney(r, &a.Journeys[0])
	case a.Booking != nil:
		renderBooking(r, a.Booking)
	}
	r.End()
}

func renderRefusedLeg(r *gateway.Reply, v ledger.Verdict) {
	if v.Code == ledger.LegRefused {
		r.Number("leg", int64(v.Leg))
		r.Text("reason", v.Reason.String())
	}
}

// renderJourney appends a journey's members, but for its index and time.
func renderJourney(r *gateway.Reply, j *ledger.Journey) {
	r.Text("journey", j.Name)
	r.Text("state", j.State.String())
	r.Raw("legs", "[")
	for _, l := range j.Legs {
		r.Raw("", "{")
		renderPlace(r, l.Place)
		r.Text("booking", l.Booking)
		renderHeld(r, l.Seats, l.Take)
		r.Raw("lost", strconv.FormatBool(l.Lost))
		r.Close('}')
	}
	r.Close(']')
	r.Text("customer", j.Customer)
	r.Text("details", j.Details)
	r.Number("expires_at", j.ExpiresAt)
	if j.Replaces != "" {
		r.Text("replaces", j.Replaces)
	}
	if j.ReplacedBy != "" {
		r.Text("replaced_by", j.ReplacedBy)
	}
	r.Raw("settled", strconv.FormatBool(j.Settled))
	r.Raw("broken", strconv.FormatBool(j.Broken()))
}

func renderPlace(r *gateway.Reply, p ledger.Place) {
	r.Text("route", p.Route)
	r.Text("sailing", p.Sailing)
}

// renderTie appends what a leg has in place of an expiry.
func renderTie(r *gateway.Reply, t *ledger.Tie) {
	r.Raw("home", "{")
	renderPlace(r, t.Home)
	r.Close('}')
	r.Text("journey", t.Journey)
}

// renderReportedEntry appends a write that has to do with journeys to the log's list. Of those that no client has
// made, it lists only what changes a leg or a journey's state, or ends a call.
func renderReportedEntry(r *gateway.Reply, d *state.Decision) error {
	if len(d.Answer) == 0 {
		return nil
	}
	a, err := ledger.DecodeReport(d.Answer)
	if err != nil {
		return err
	}
	if d.Envelope == nil && d.Due == 0 {
		c, err := ledger.DecodeCommand(d.Body)
		if err != nil || !c.Op.Writes() {
			return errors.Join(err, errors.New("the ledger has taken a command that is no write"))
		}
		if !c.Op.Internal() { // a library client can send what a timer would
			renderCallEntry(r, d, &c, &a)
			return nil
		}
	}
	m := a.Move
	if m == nil && !a.Changed {
		return nil
	}
	r.Raw("", "{")
	r.Place(d.Index, d.At)
	ofJourney := m != nil && m.Journey != ""
	if ofJourney {
		r.Text("op", "journey")
	} else {
		r.Text("op", "leg")
	}
	if r.Text("sailing", d.Scope); m != nil && m.Call != 0 {
		r.Text("key", m.Key)
		renderStatus(r, statusOf(m.Call, a.Code), a.Verdict)
	} else {
		r.Number("status", http.StatusOK)
	}
	if ofJourney {
		r.Text("journey", m.Journey)
		r.Text("state", m.State.String())
		renderReplaced(r, &a)
	} else if b := a.Booking; b != nil {
		if renderBookingBriefly(r, b); b.InJourney() {
			r.Text("journey", b.Tie.Journey)
		}
	}
	r.Close('}')
	return nil
}

func renderCallEntry(r *gateway.Reply, d *state.Decision, c *ledger.Command, a *ledger.Report) {
	r.Raw("", "{")
	r.Place(d.Index, d.At)
	r.Text("op", c.Op.String())
	r.Text("sailing", d.Scope)
	r.Text("key", d.ID)
	if renderArguments(r, c); len(a.Parts) > 0 {
		r.Number("status", http.StatusAccepted)
	} else {
		renderStatus(r, statusOf(c.Op, a.Code), a.Verdict)
	}
	switch {
	case len(a.Journeys) > 0:
		j := &a.Journeys[0]
		r.Text("journey", j.Name)
		if r.Text("state", j.State.String()); j.Replaces != "" {
			r.Text("replaces", j.Replaces)
		}
		renderReplaced(r, a)
	case c.Booking != "":
		r.Text("booking", c.Booking)
	case c.Trip.Journey != "":
		r.Text("journey", c.Trip.Journey)
	}
	r.Close('}')
}

func renderStatus(r *gateway.Reply, status int, v ledger.Verdict) {
	if r.Number("status", int64(status)); v.Code != ledger.OK {
		r.Text("code", v.Code.String())
		renderRefusedLeg(r, v)
	}
}

// renderReplaced appends the home's own booking, if the sale of a change has refunded it or made it a leg.
func renderReplaced(r *gateway.Reply, a *ledger.Report) {
	if a.Changed {
		r.Raw("replaced", "{")
		renderBookingBriefly(r, a.Booking)
		r.Close('}')
	}
}

func renderBookingBriefly(r *gateway.Reply, b *ledger.Booking) {
	r.Text("booking", b.Name)
	renderHeld(r, b.Seats, b.Take)
	r.Text("state", b.State.String())
}

// renderWishes appends the legs of a hold or a change, as they were asked for.
func renderWishes(r *gateway.Reply, legs []ledger.Wish) {
	r.Raw("legs", "[")
	for _, w := range legs {
		if r.Raw("", "{"); w.Keep == 0 {
			renderPlace(r, w.Place)
			renderAsked(r, w.Seats, w.Count, w.Take)
		} else {
			r.Number("keep", int64(w.Keep))
			renderGiven(r, &ledger.Command{Given: w.Given, Seats: w.Seats, Take: w.Take})
		}
		r.Close('}')
	}
	r.Close(']')
}
