package ledger

import "slices"

// A change is a new journey that replaces a sold one, or a sold booking of its home. The old one is
// untouched until the new one's sale, which refunds it and takes over the legs that are kept.

// replaced returns the legs of what a new journey is to replace, if anything.
func (h *home) replaced(j *journeyRow, c *Command) ([]Leg, Verdict) {
	switch {
	case c.Op != Change:
		return nil, missing(h.tx, OK)
	case c.Booking == "":
		old, v := h.find(c.Trip.Journey, Sold)
		if old == nil {
			return nil, v
		}
		j.Replaces = old.Name
		return old.Legs, v
	}
	_, b, v := h.soldBooking(c.Booking)
	j.Replaces, j.revision = b.Name, b.Revision
	return []Leg{{Place: Place{c.Trip.Route, h.tx.Scope()}, Booking: b.Name, Seats: b.Seats, Take: b.Take}}, v
}

// soldBooking returns one of the home's bookings, and why it cannot be changed.
func (h *home) soldBooking(name string) (sailing, row, Verdict) {
	s, b, code := loadBoth(h.tx, name)
	switch {
	case code != OK:
		return s, b, Verdict{Code: code}
	case b.InJourney():
		return s, b, Verdict{Code: InJourney}
	case b.State != Sold:
		return s, b, wrongState(b.State)
	}
	return s, b, Verdict{}
}

// kept returns the leg that a wish keeps of the old ones, or why it cannot.
func (w *Wish) kept(old []Leg) (Leg, Code) {
	if w.Keep > len(old) {
		return Leg{}, NoSuchLeg
	}
	was := old[w.Keep-1]
	leg := was
	if w.Given.Has(GivenSeats) {
		leg.Seats = w.Seats
	}
	if w.Given.Has(GivenPools) {
		leg.Take = w.Take
	}
	switch {
	case was.Lost:
		return leg, LegLost
	case len(leg.Seats) == 0 && len(leg.Take) == 0:
		return leg, NothingLeft
	//guard:kept-leg-only-shrinks false
	case (&Booking{Seats: leg.Seats, Take: leg.Take}).exceeds(&Booking{Seats: was.Seats, Take: was.Take}):
		return leg, NotInLeg
	}
	return leg, OK
}

// keeps returns the place among its legs of the one that a change keeps under an old number, or -1.
func (j *journeyRow) keeps(number int) int {
	return slices.IndexFunc(j.lines, func(l line) bool { return l.keep == number })
}

// mayReplace says why a held journey cannot be sold. One that could only be sold broken is released.
func (h *home) mayReplace(j *journeyRow) Verdict {
	if h.releaseIfLacking(j) {
		return wrongState(Released)
	}
	if j.Replaces == "" {
		return Verdict{}
	}
	if !IsJourney(j.Replaces) {
		_, b, v := h.soldBooking(j.Replaces)
		if v.Code == OK && j.keeps(1) >= 0 && b.Revision != j.revision {
			v.Code = Changed
		}
		return v
	}
	old := h.load(j.Replaces)
	//guard:change-is-sold-only-while-old-journey-is false
	if old.State != Sold {
		return wrongState(old.State)
	}
	for i, l := range j.lines { // as version 3 did
		if l.keep != 0 && old.Legs[l.keep-1].Lost {
			j.State, j.Legs[i].Lost = Released, true
			return wrongState(Released)
		}
	}
	return Verdict{}
}

// sell makes a journey sold, in place of what it replaces. After a setback a leg may show that it was, whatever has
// become of the old one since. The legs that it was to keep are then lost.
func (h *home) sell(j *journeyRow) {
	replaced := false
	if j.State = Sold; IsJourney(j.Replaces) {
		replaced = h.replaceJourney(j, h.load(j.Replaces))
	} else if j.Replaces != "" {
		replaced = h.replaceBooking(j)
	}
	for i := range j.lines {
		if l := &j.lines[i]; l.keep != 0 && (!replaced || l.foreign) {
			l.foreign, j.Legs[i].Lost = true, true
		}
	}
}

func (h *home) replaceJourney(j, old *journeyRow) (ok bool) {
	if old.State != Sold {
		return false
	}
	old.State, old.ReplacedBy = Refunded, j.Name
	for i := range j.lines {
		if l, keep := &j.lines[i], j.lines[i].keep; keep != 0 {
			*l = old.lines[keep-1]
			l.keep, l.count, l.sent, l.turn = keep, 0, 0, l.turn+1
			old.lines[keep-1].passed = true
		}
	}
	return true
}

// replaceBooking refunds the booking, or makes it a leg. It is the home's own, and so needs no message.
func (h *home) replaceBooking(j *journeyRow) (ok bool) {
	s, before, v := h.soldBooking(j.Replaces)
	after, i := before, j.keeps(1)
	switch {
	case v.Code != OK || i >= 0 && before.Revision != j.revision:
		return false
	case i < 0:
		after.State = Refunded
	default:
		leg, l := &j.Legs[i], &j.lines[i]
		after.Tie = &Tie{Home: leg.Place, Journey: j.Name, first: j.Name, hold: JourneyIndex(j.Name)}
		after.Seats, after.Take, after.Details, after.OwnDetails = leg.Seats, leg.Take, "", false
		after.Revision++
		l.sent, l.era, l.confirmed, l.wasSold = Sold, h.tx.Era(), true, true
	}
	s.saveLeg(h.tx, &before, &after)
	h.report.Booking, h.report.Changed = &after.Booking, true
	return true
}
