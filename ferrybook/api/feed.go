package api

import (
	"github.com/ferrybook/mayfly/ferrybook/ledger"
	"github.com/ferrybook/mayfly/internal/base/auth"
	"github.com/ferrybook/mayfly/internal/gateway"
	"github.com/ferrybook/mayfly/internal/proto/state"
)

var feed = gateway.Endpoint{Name: "feed", Method: "POST", Path: "/v1/feed", Machine: ledger.Name, Needs: auth.Log, Change: renderChange}

// renderChange appends one line of the feed.
func renderChange(r *gateway.Reply, c *state.Change) error {
	switch r.Text("sailing", c.Scope); {
	case c.Kind == state.ScopeRetired:
		r.Raw("retired", "true")
		return nil
	case c.Key == ledger.TimetableKey:
		t, err := ledger.DecodeTimetable(c.Value)
		if err != nil {
			return err
		}
		r.Raw("timetable", "{")
		r.Place(c.Index, c.At)
		renderTimetable(r, &t)
	case ledger.IsJourneyKey(c.Key):
		j, err := ledger.DecodeJourney(c.Value)
		if err != nil {
			return err
		}
		r.Raw("journey", "{")
		r.Place(c.Index, c.At)
		renderJourney(r, &j)
	default:
		v := viewers.Get().(*ledger.Viewer)
		defer viewers.Put(v)
		b, err := v.Booking(c.Key, c.Value)
		if err != nil {
			return err
		}
		r.Raw("booking", "{")
		r.Place(c.Index, c.At)
		renderBooking(r, &b)
	}
	r.Close('}')
	return nil
}
