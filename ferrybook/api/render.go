package api

import (
	"net/http"
	"sync"

	"github.com/ferrybook/mayfly/ferrybook/ledger"
	"github.com/ferrybook/mayfly/internal/gateway"
	"github.com/ferrybook/mayfly/internal/proto/state"
)

var errRetired = &gateway.Problem{Status: 410, Code: "sailing_retired", Detail: "the sailing has been retired"}

// errNotRaised is the answer to a new call on a route that is still at an older version.
var errNotRaised = &gateway.Problem{Status: 503, Code: "unavailable", Detail: "the route has yet to be raised to a version of the ledger that has this call"}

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

	ledger.NoSuchPool:       {Status: 409, Detail: "the sailing has no such pool"},
	ledger.PoolShort:        {Status: 409, Detail: "too little of a pool is free"},
	ledger.NotSelling:       {Status: 409, Detail: "the sailing is not selling"},
	ledger.SailingCancelled: {Status: 409, Detail: "the sailing has been cancelled"},
	ledger.InUse:            {Status: 409, Detail: "a seat beyond the new last is held or sold, or a pool would be smaller than what is taken of it"},
	ledger.TooManyPools:     {Status: 409, Detail: "a sailing has 16 pools at most"},
	ledger.NotDeparted:      {Status: 409, Detail: "the sailing has sold bookings, and has not departed"},
	ledger.Changed:          {Status: 409, Detail: "the booking's revision is not if_revision"},
	ledger.NothingLeft:      {Status: 409, Detail: "the booking would have no seat and no amount; release or refund it instead"},
	ledger.TooManyHolds:     {Status: 409, Detail: "the sailing has 100,000 live holds that take from a pool or were amended"},

	ledger.NoSuchJourney: {Status: 404, Detail: "the sailing is the home of no such journey"},
	ledger.LegRefused:    {Status: 409, Detail: "one of the legs cannot be had, so none is held"},
	ledger.JourneyBroken: {Status: 409, Detail: "the call has taken effect, but a leg could not follow; read the journey"},
	ledger.InJourney:     {Status: 409, Detail: "the booking is a leg of a journey, and changes only with that"},

	ledger.HasBookings:     {Status: 409, Detail: "the sailing has bookings, so nothing was done"},
	ledger.HasJourneys:     {Status: 409, Detail: "the sailing is the home of sold journeys, so nothing was done"},
	ledger.TooManyJourneys: {Status: 409, Detail: "the sailing is the home of too many journeys to tell whether one is sold, so nothing was done"},
}

// statusOf returns the HTTP status of a decided answer.
func statusOf(op ledger.Op, code ledger.Code) int {
	switch {
	case code != ledger.OK:
		return refusals[code].Status
	case op == ledger.Open || op == ledger.Hold || op == ledger.HoldJourney || op == ledger.Change:
		return http.StatusCreated
	}
	return http.StatusOK
}

var viewers = sync.Pool{New: func() any { return new(ledger.Viewer) }}

// renderAnswer answers with what the ledger said to a command, which may be one that its older versions do not know.
func renderAnswer(r *gateway.Reply, asked state.Command, o state.Outcome) error {
	if o.Status == state.Retired {
		return errRetired
	}
	v := viewers.Get().(*ledger.Viewer)
	defer viewers.Put(v)
	c, err := v.Command(asked.Body)
	if err != nil {
		return err
	}
	a, err := v.Answer(&c, o.Index, o.At, o.Answer)
	if err != nil {
		return err
	}
	if a.Code == ledger.Invalid && c.Version() > 1 {
		return errNotRaised
	}
	if a.Report != nil {
		renderReport(r, c.Op, &placed{*a.Report, o})
		return nil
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
		renderStock(r, a.Timetable.Pools, a.Free)
		renderTerms(r, &a.Timetable)
	case c.Op == ledger.ListSailings:
		renderSailings(r, &a)
	case c.Op == ledger.ListBookings:
		renderBookings(r, &a, o)
	case b.Name != "":
		renderBooking(r, b)
	}
	r.End()
	return nil
}

// renderBooking appends a booking's members, but for its index and time.
func renderBooking(r *gateway.Reply, b *ledger.Booking) {
	r.Text("booking", b.Name)
	r.Text("state", b.State.String())
	renderHeld(r, b.Seats, b.Take)
	r.Text("customer", b.Customer)
	if r.Text("details", b.Details); b.InJourney() {
		renderTie(r, b.Tie)
	} else {
		r.Number("expires_at", b.ExpiresAt)
	}
	if b.Revision > 0 {
		r.Number("revision", b.Revision)
	}
	if b.Cancelled {
		r.Raw("cancelled", "true")
	}
}

func renderHeld(r *gateway.Reply, seats []int, take ledger.Amounts) {
	if renderSeats(r, seats); len(take) > 0 {
		renderAmounts(r, "take", take)
	}
}

func renderBookings(r *gateway.Reply, a *ledger.Answer, o state.Outcome) {
	r.Raw("bookings", "[")
	for i := range a.Bookings {
		r.Raw("", "{")
		r.Place(o.Index, o.At)
		renderBooking(r, &a.Bookings[i])
		r.Close('}')
	}
	r.Close(']')
	if a.Next != "" {
		r.Text("next", a.Next)
	}
}

// renderTimetable appends a timetable's members. Those of an Open are a body that makes it.
func renderTimetable(r *gateway.Reply, t *ledger.Timetable) {
	if r.Number("seats", int64(t.Seats)); len(t.Pools) > 0 {
		renderAmounts(r, "pools", t.Pools)
	}
	renderTerms(r, t)
}

// renderTerms appends what a timetable has beside its seats and pools.
func renderTerms(r *gateway.Reply, t *ledger.Timetable) {
	if t.DepartsAt.Given {
		r.Number("departs_at", t.DepartsAt.Value)
	}
	if t.Details != "" {
		r.Text("details", t.Details)
	}
	if t.Stopped {
		r.Raw("selling", "false")
	}
	if t.Cancelled {
		r.Raw("cancelled", "true")
	}
}

// renderAmounts needs no escapes, since the ledger takes only valid names.
func renderAmounts(r *gateway.Reply, name string, amounts ledger.Amounts) {
	r.Raw(name, "{")
	for _, a := range amounts {
		r.Number(a.Pool, a.N)
	}
	r.Close('}')
}

// renderStock appends the size of each pool, and how much of it is free.
func renderStock(r *gateway.Reply, sizes, free ledger.Amounts) {
	if len(sizes) == 0 {
		return
	}
	r.Raw("pools", "{")
	for i, size := range sizes {
		r.Raw(size.Pool, "{")
		r.Number("size", size.N)
		r.Number("free", free[i].N)
		r.Close('}')
	}
	r.Close('}')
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

func renderSeats(r *gateway.Reply, seats []int) {
	r.Raw("seats", "[")
	for _, seat := range seats {
		r.Number("", int64(seat))
	}
	r.Close(']')
}
