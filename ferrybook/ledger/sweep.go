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
	reviewChanges(tx) // one may keep a booking of this sailing
}

// untold answers ReadUntold. A home sells without asking its legs, so a cancellation is answered only once every home knows of it.
func untold(tx mayfly.Tx) Code {
	if s, code := loadSailing(tx); code == OK && s.cancelled() && loadTally(tx).legs > 0 {
		return HoldsLive
	}
	return OK
}

// reviewChanges follows the loss of something sold, which does not know of the held changes that keep it.
func reviewChanges(tx mayfly.Tx) {
	//guard:held-change-follows-its-kept-leg false
	if tx.Version() >= 4 && loadTally(tx).open > 0 {
		sweepLater(tx, Order{Call: Change}, "")
	}
}

// sweepChanges sets a timer to release each open journey that lacks a leg, from a key on.
func sweepChanges(tx mayfly.Tx, from string) {
	const mostChanges = 64 // each reads what it replaces, wherever that lies
	rows, read, changes := 0, 0, 0
	for key, j := range journeyRows(tx, from) {
		if rows++; rows > pageRows || read >= pageRead || changes == mostChanges {
			sweepLater(tx, Order{Call: Change}, key)
			return
		}
		if read += len(j.stored); !j.State.open() || j.Replaces == "" {
			continue
		}
		if changes++; (&home{tx: tx}).lacking(j) >= 0 {
			tx.SetTimer("$kept "+j.Name, tx.Now(), Command{Op: ExpireJourney, Order: &Order{Journey: j.Name}}.Encode())
		}
	}
}

func sweepLater(tx mayfly.Tx, why Order, from string) {
	name := "$recheck " + why.Route
	if why.Cancelled {
		name = "$cancel"
	} else if why.Call == Change {
		name = "$changes"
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
		asked, question := 0, Order{}
		//guard:cancellation-waits-for-its-homes-replies false
		if why.Cancelled && s.cancelled() && tx.Version() >= 4 {
			question.Call = Cancel // so its reply is counted, and not its sending
		}
		for b, ok := range s.bookings(tx, from) {
			if mustRead(ok); rows >= pageRows || sends+asked == sweepSends {
				next = b.Name
				break
			}
			//guard:leg-rechecks-its-home concerns(b.Tie.Home) => why.Cancelled
			if rows++; b.InJourney() && (b.State.Occupies() || b.Cancelled) && concerns(b.Tie.Home) {
				ask(tx, &b, question)
				asked++
			}
		}
		if why.Cancelled && s.cancelled() && question.Call == 0 {
			tally{legs: -int64(asked)}.add(tx)
		}
	}
	if next != "" {
		sweepLater(tx, why, next)
	}
}
