package ledger

import "github.com/ferrybook/mayfly"

// A leg never expires by itself, and has no lease: its sale and its expiry race only in its home's log.
// If it is still held when that should have spoken, it asks.

// askAfter is how long after its journey's expiry a held leg first asks, in milliseconds.
const askAfter = 5000

// setLeg carries out a SetLeg. Its report is the reply: the leg as it now stands, and OK if that is as its home wants.
func setLeg(tx mayfly.Tx, c *Command, from mayfly.Address) *Report {
	s, before, code := loadBoth(tx, c.Booking)
	mustRead(code != Damaged)
	r, after := new(Report), before
	switch t := before.Tie; {
	case code == NoSuchSailing:
	case code == OK && (t == nil || t.first != c.Order.First || t.Detached && before.State != Sold):
		code, after = WrongState, row{} // it has been its customer's own since it was detached, and says nothing of the journey
	//guard:cancelled-leg-is-never-written false
	case s.cancelled():
		code = SailingCancelled
	default:
		if code, r.Changed = s.follow(tx, c, from, &before, &after); r.Changed {
			s.saveLeg(tx, &before, &after)
		}
	}
	if after.State != 0 {
		r.Booking = &after.Booking
	}
	if r.Late = c.State == Held && tx.Reached(c.Order.ExpiresAt); !c.satisfiedBy(&after.Booking) {
		r.Code = code
	}
	return r
}

// satisfiedBy reports whether a leg is as a SetLeg wants, or has gone on from there as it might.
func (c *Command) satisfiedBy(b *Booking) bool {
	if !c.State.Occupies() {
		return !b.State.Occupies()
	}
	return b.State == c.State && b.Tie.Journey == c.Order.Journey || b.State == Sold && c.State == Held
}

// follow moves a copy of a leg up to what its home wants, and otherwise says why not. It takes only what is free.
func (s *sailing) follow(tx mayfly.Tx, c *Command, from mayfly.Address, before, after *row) (_ Code, changed bool) {
	o, tie := c.Order, Tie{first: c.Order.First}
	if before.Tie != nil {
		tie = *before.Tie
	}
	other := tie.Journey != o.Journey
	//guard:home-that-is-behind-takes-no-leg-back o.Turn >= tie.turn => true
	passes := before.State == Sold && c.State == Sold && other && o.Turn >= tie.turn
	switch {
	case before.State == 0 && !c.State.Occupies(): // there is nothing to remember
		return OK, false
	//guard:leg-only-moves-up c.State.rank() <= before.State.rank() => c.State == before.State
	case c.State.rank() <= before.State.rank() && !passes:
		if changed = tie.Detached; changed { // its home has been reverted, and knows it again
			tie.Detached, after.Tie = false, &tie
		}
		return WrongState, changed
	case c.State.Occupies() && (other || !before.State.Occupies()):
		seats, code := s.grant(c, &before.Booking)
		//guard:held-leg-that-cannot-be-sold-is-released false
		if code != OK && before.State == Held { // it has been held again since a setback, with other seats than a change has kept
			after.State = Released
			return code, true
		}
		if code != OK {
			return code, false
		}
		if before.State.Occupies() {
			after.Revision++
		}
		after.Name, after.Seats, after.Take, after.ExpiresAt = c.Booking, seats, c.Take, o.ExpiresAt
		after.Details, after.OwnDetails, tie.hold = "", false, tx.Index()
		tx.Keep()
	}
	tie.Home, tie.homeID, tie.Detached = Place{from.Group, from.Scope}, from.ID, false
	tie.Journey, tie.turn, tie.by = o.Journey, o.Turn, o.By
	after.State, after.Tie = c.State, &tie
	return OK, true
}

// saveLeg is save for a booking that is a leg before or after.
func (s *sailing) saveLeg(tx mayfly.Tx, before, after *row) {
	s.save(tx, before, after)
	counts := func(b *row) bool { return b.InJourney() && b.State.Occupies() }
	tally{held: rise(before.State == Held, after.State == Held), legs: rise(counts(before), counts(after))}.add(tx)
	if after.State == Held {
		askLater(tx, after.Name, after.ExpiresAt)
	} else if before.State == Held {
		tx.StopTimer(after.Name)
	}
}

// askLater has a held leg ask its home a little after an expiry, and then at intervals that double. The time is the home's.
func askLater(tx mayfly.Tx, booking string, expiresAt int64) {
	left := expiresAt - tx.Now()
	//guard:held-leg-asks-its-home skip
	tx.SetTimer(booking, tx.Now()+min(max(left+askAfter, -left, askAfter), MaxTTL+askAfter), Command{Op: RemindHome, Booking: booking, Order: &Order{}}.Encode())
}

// ask has a leg's home say again what it wants.
func ask(tx mayfly.Tx, b *Booking, o Order) {
	t := b.Tie
	o.Journey, o.First, o.Cancelled = t.Journey, t.first, b.Cancelled
	c := Command{Op: AskHome, Booking: b.Name, Order: &o}
	tx.Send("?"+b.Name, mayfly.Address{Group: t.Home.Route, ID: t.homeID, Scope: t.Home.Sailing}, c.Encode(), 0)
}

// remind carries out a RemindHome.
func remind(tx mayfly.Tx, booking string) {
	var b Booking
	if mustRead(findBooking(tx, booking, &b) != Damaged); b.State == Held && b.InJourney() {
		ask(tx, &b, Order{})
	}
}

// detach carries out a Detach, which is for the home's reply to end.
func detach(tx mayfly.Tx, c *Command) *Report {
	r := &Report{Booking: new(Booking)}
	switch code := findBooking(tx, c.Booking, r.Booking); {
	case code != OK:
		return refusal(code)
	case !r.Booking.InJourney():
	case r.Booking.Cancelled:
		return refusal(SailingCancelled)
	default:
		ask(tx, r.Booking, Order{Call: Detach, Key: c.Trip.Key})
		r.Parts = []Part{{}}
	}
	tx.Quote(r.Booking.holdIndex())
	return r
}

// orphan makes a leg what it is without its home. No sold seat is freed unasked.
func (b *Booking) orphan(detach bool) {
	tie := *b.Tie
	//guard:sold-orphan-keeps-its-seats b.State == Held => b.State.Occupies()
	if b.State == Held {
		b.State = Released
	}
	tie.Detached, b.Tie = detach || b.State == Sold, &tie
}

// onHomesReply is given the reply to an AskHome.
func onHomesReply(tx mayfly.Tx, c *Command, reply mayfly.Reply) *Report {
	heard, gone := hear(reply)
	r, detaching := new(Report), c.Order.Call == Detach
	var v Verdict
	if v.weigh(Detach, Part{}, &heard, gone); detaching {
		r.Verdict, r.Move = v, &Move{Call: Detach, Key: c.Order.Key}
	}
	if c.Order.Call == Cancel {
		tally{legs: -1}.add(tx)
	}
	s, before, code := loadBoth(tx, c.Booking)
	mustRead(code == OK)
	after := before
	switch r.Booking = &after.Booking; {
	case !before.InJourney() || before.Tie.first != c.Order.First:
	case s.cancelled() && tx.Version() < 4:
	case before.Cancelled: // and so never changes again
		if detaching && v.Code == OK {
			r.Code = SailingCancelled
		}
	case v.Code != OK:
		if before.State == Held {
			askLater(tx, before.Name, max(heard.Until, before.ExpiresAt))
		}
	case detaching || before.State.Occupies():
		after.orphan(detaching)
		s.saveLeg(tx, &before, &after)
		r.Changed = true
	}
	return r
}

// mayRetire says why a sailing's journeys and legs keep it from being retired.
func (s *sailing) mayRetire(tx mayfly.Tx) Code {
	switch t := loadTally(tx); {
	//guard:sailing-with-held-leg-is-not-retired false
	case t.open > 0 || t.held > 0 && !s.cancelled():
		return HoldsLive
	//guard:cancelled-sailing-tells-homes-before-it-is-retired false
	case t.legs > 0 && s.cancelled():
		tx.Wait()
		return HoldsLive
	}
	return OK
}
