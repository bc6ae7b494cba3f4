package ledger

import (
	"cmp"

	"github.com/ferrybook/mayfly"
)

// A sweep has a sailing's journeys and legs speak to their other ends, after a setback or a cancellation.
// It takes as many commands as it needs, each of which sets a timer for the next.

// sweepSends is the most messages that one command may send.
const sweepSends = 64

// Recheck has whatever occupies seats compare itself with a route that has been set back. Each side need look at no
// more: if the other thinks that they are free, this has them, and if the other has them, that side speaks.
func (Ledger) Recheck(tx mayfly.Tx, route string) { sweep(tx, Order{Route: route}, "") }

// tellHomes follows a cancellation, which itself touches no booking.
func tellHomes(tx mayfly.Tx) {
	//guard:cancellation-tells-homes false
	if loadTally(tx).legs > 0 {
		sweepLater(tx, Order{Cancelled: true}, firstName)
	}
}

func sweepLater(tx mayfly.Tx, why Order, from string) {
	name := "$recheck " + why.Route
	if why.Cancelled {
		name = "$cancel"
	}
	tx.SetTimer(name, tx.Now(), Command{Op: Sweep, From: from, Order: &why}.Encode())
}

// sweep goes on from a key, first through the journeys and then through the bookings.
func sweep(tx mayfly.Tx, why Order, from string) {
	concerns := func(p Place) bool { return p.Route == cmp.Or(why.Route, p.Route) }
	h, rows, sends, next := &home{tx: tx}, 0, 0, ""
	read := 0
	for key, j := range journeyRows(tx, from) {
		if rows++; rows > pageRows || read >= pageRead || sends > sweepSends-MaxLegs {
			next = key
			break
		}
		read += len(j.stored)
		before := sends
		for i := range j.lines {
			//guard:home-rechecks-its-legs false
			if j.wants(i).Occupies() && concerns(j.Legs[i].Place) && h.set(j, i) {
				sends++
			}
		}
		if sends > before {
			h.journeys = append(h.journeys, j)
		}
	}
	h.end(false)
	s, code := loadSailing(tx)
	if mustRead(code != Damaged); next == "" && (loadTally(tx).legs > 0 || s.cancelled()) {
		asked := 0
		for b, ok := range s.bookings(tx, from) {
			if mustRead(ok); rows >= pageRows || sends+asked == sweepSends {
				next = b.Name
				break
			}
			//guard:leg-rechecks-its-home concerns(b.Tie.Home) => why.Cancelled
			if rows++; b.InJourney() && (b.State.Occupies() || b.Cancelled) && concerns(b.Tie.Home) {
				ask(tx, &b, Order{})
				asked++
			}
		}
		if why.Cancelled && s.cancelled() {
			tally{legs: -int64(asked)}.add(tx)
		}
	}
	if next != "" {
		sweepLater(tx, why, next)
	}
}
