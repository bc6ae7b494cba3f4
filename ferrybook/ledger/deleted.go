package ledger

import (
	"github.com/ferrybook/mayfly"
	"github.com/ferrybook/mayfly/internal/base/codec"
)

// A home sells without asking its legs, and a route that is deleted tells nobody. So before a sale, a gateway
// compares the journey's legs with the catalog, and gives the home the word that such a leg could not send.

// A HeldLeg is a leg that its journey's sale is to sell.
type HeldLeg struct {
	Booking, Route string
	RouteID        uint64
}

// Lost returns the command that tells a journey's home that the leg is gone for good. It is the one that follows word of a cancellation.
func (l HeldLeg) Lost(journey string) Command { return loss(journey, l.Booking) }

func loss(journey, booking string) Command {
	return Command{Op: ExpireJourney, Booking: booking, Order: &Order{Journey: journey, Cancelled: true}}
}

// heldLegs answers ReadHeldLegs. A leg that a change keeps is sold already, and may have sailed.
func heldLegs(tx mayfly.Tx, journey string) (legs []HeldLeg, _ Code) {
	j := (&home{tx: tx}).load(journey)
	if j == nil || !j.State.open() {
		return nil, OK
	} else if j.State == Pending {
		return nil, HoldsLive
	}
	for i, l := range j.lines {
		if l.keep == 0 {
			legs = append(legs, HeldLeg{j.Legs[i].Booking, j.Legs[i].Route, l.routeID})
		}
	}
	return legs, OK
}

func (l HeldLeg) write(w *codec.Writer) {
	w.String(l.Booking)
	w.String(l.Route)
	w.Uint(l.RouteID)
}

func readHeldLeg(r *codec.Reader) HeldLeg { return HeldLeg{r.String(), r.String(), r.Uint()} }
