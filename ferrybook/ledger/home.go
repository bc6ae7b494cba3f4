package ledger

import (
	"bytes"
	"cmp"
	"iter"
	"slices"
	"strings"

	"github.com/ferrybook/mayfly"
)

// A home is one command's work on a sailing's journeys. The command changes only what they should be.
// Its end then tells each leg whatever is new to it, and stores them.
type home struct {
	tx       mayfly.Tx
	journeys []*journeyRow // that it has loaded or made
	report   Report
	call     Op // of the client whose answer is to wait for its messages
}

// load returns a journey, or nil.
func (h *home) load(name string) *journeyRow {
	if i := slices.IndexFunc(h.journeys, func(j *journeyRow) bool { return j.Name == name }); i >= 0 {
		return h.journeys[i]
	}
	value, ok := h.tx.Get(journeyKey(name))
	if !ok {
		return nil
	}
	j := decodeJourneyRow(value)
	h.journeys = append(h.journeys, j)
	return j
}

// journeyRows yields the sailing's journeys and their keys, from a key on.
func journeyRows(tx mayfly.Tx, from string) iter.Seq2[string, *journeyRow] {
	return func(yield func(string, *journeyRow) bool) {
		if from > journeyPrefix && !strings.HasPrefix(from, journeyPrefix) {
			return
		}
		for key, value := range tx.Scan(max(from, journeyPrefix)) {
			if !strings.HasPrefix(key, journeyPrefix) || !yield(key, decodeJourneyRow(value)) {
				return
			}
		}
	}
}

// owner follows a leg through the changes that have kept it. It returns the journey that decides for it, or nil.
func (h *home) owner(journey, booking string) (_ *journeyRow, leg int) {
	for j := h.load(journey); j != nil; j = h.load(j.ReplacedBy) {
		if leg = j.leg(booking); leg >= 0 && j.wants(leg) != 0 {
			return j, leg
		} else if leg < 0 || !j.lines[leg].passed {
			break
		}
	}
	return nil, 0
}

// expire stores what time has done to a journey.
func (h *home) expire(j *journeyRow) { j.State = j.present(h.tx) }

// lastUntil sets when an open journey expires, from now.
func (h *home) lastUntil(j *journeyRow, expiresAt int64) {
	j.ExpiresAt, j.since = expiresAt, h.tx.Now()
	h.awaitExpiry(j)
}

func (h *home) awaitExpiry(j *journeyRow) {
	h.tx.SetTimer(j.Name, j.ends(h.tx), Command{Op: ExpireJourney, Order: &Order{Journey: j.Name}}.Encode())
}

// onTimer carries out an ExpireJourney, which may instead be for a leg that is lost: see onAsk and sweepChanges.
func (h *home) onTimer(c *Command) {
	if c.Order.Cancelled {
		h.lose(c.Order.Journey, c.Booking)
	} else if j := h.load(c.Order.Journey); j != nil {
		if h.expire(j); j.State.open() && !h.releaseIfLacking(j) { // a leap of the clock has put it off
			h.awaitExpiry(j)
		}
	}
}

// set tells a leg what is wanted of it, once for each state and era.
func (h *home) set(j *journeyRow, leg int) (sent bool) {
	l, to, want := &j.lines[leg], &j.Legs[leg], j.wants(leg)
	if l.sent == want && l.era == h.tx.Era() {
		return false
	}
	l.wasHeld = l.sent == Held && l.confirmed && !to.Lost && l.era == h.tx.Era()
	l.confirmed = l.confirmed && l.sent == want
	l.sent, l.era = want, h.tx.Era()
	l.number++
	o := &Order{Journey: j.Name, First: l.first, By: j.ReplacedBy, Turn: l.turn, Number: l.number, ExpiresAt: j.ExpiresAt, Call: h.call}
	if h.call != 0 {
		if o.Part.MayBeGone = !want.Occupies() || l.wasSold; j == h.journeys[0] {
			o.Part.Leg = leg + 1
		}
		h.report.Parts = append(h.report.Parts, o.Part)
	}
	c := Command{Op: SetLeg, Booking: to.Booking, State: want, Order: o}
	if want.Occupies() {
		var ok bool
		c.Seats, c.Count, c.Take = to.Seats, l.count, to.Take
		c.Customer, c.Details, ok = getText(h.tx, j.Name)
		mustRead(ok)
	}
	h.tx.Send(to.Booking, mayfly.Address{Group: to.Route, ID: l.routeID, Scope: to.Sailing}, c.Encode(), 0)
	return true
}

// tell sends each leg whose journey has moved on its new state.
func (h *home) tell() {
	for _, j := range h.journeys {
		for i := range j.lines {
			switch l, want := &j.lines[i], j.wants(i); {
			case want == 0 || want == l.sent:
			case l.sent == Held && l.confirmed && j.Legs[i].Lost && !want.Occupies(): // it has refused, and has nothing to free
				l.sent = want
			default:
				h.set(j, i)
			}
		}
	}
}

// end stores the journeys, and reports those that read differently. A client's call has its own reported in any case.
func (h *home) end(client bool) *Report {
	h.tell()
	var by tally
	for i, j := range h.journeys {
		j.Settled = j.confirmed()
		row, shown := j.encode()
		if client && i == 0 || !bytes.Equal(row[:shown], j.stored[:j.shown]) && j.State != Pending {
			h.report.Journeys = append(h.report.Journeys, j.Journey)
		}
		if !bytes.Equal(row, j.stored) {
			h.tx.Put(journeyKey(j.Name), row)
		}
		if j.was.State.open() && !j.State.open() {
			h.tx.StopTimer(j.Name)
		}
		if !client && j.State != j.was.State && (h.report.Move == nil || h.report.Move.Call == 0 && j.State == Sold) {
			h.report.Move = &Move{Journey: j.Name, State: j.State}
		}
		by.open += rise(j.was.State.open(), j.State.open())
		by.broken += rise(j.broken, j.Broken())
	}
	by.add(h.tx)
	return &h.report
}

// onReply is given a leg's reply to a SetLeg.
func (h *home) onReply(set *Command, reply mayfly.Reply) {
	o := set.Order
	j, leg := h.owner(o.Journey, set.Booking)
	mustRead(j != nil)
	h.expire(j)
	r, gone := hear(reply)
	switch l := &j.lines[leg]; {
	case !l.fixed && r.Code == NoSuchRoute:
		l.fixed, l.routeID = true, noRoute
	case !l.fixed:
		l.fixed, l.routeID = true, reply.From.ID
	//guard:later-route-of-its-name-is-no-leg false
	case l.routeID != reply.From.ID && !gone:
		r, gone = Report{Verdict: Verdict{Code: NoSuchRoute}}, true
	}
	if b := r.Booking; b != nil && b.Tie != nil {
		h.learn(j, leg, b)
		h.tell()
		j, leg = h.owner(j.Name, set.Booking)
	}
	//guard:only-last-reply-says-how-leg-stands true
	if o.Number == j.lines[leg].number {
		h.confirm(j, leg, &r, gone)
	}
	if o.Call != 0 {
		h.count(o, &r, gone)
	}
}

// learn takes from a leg what its home does not know: which seats it has, and any decision that a setback has undone here.
func (h *home) learn(j *journeyRow, leg int, b *Booking) {
	l, cause := &j.lines[leg], b.State
	if b.Cancelled { // as it was before
		cause = Held
		if b.State == Refunded {
			cause = Sold
		}
	}
	if l.wasSold = l.wasSold || cause == Sold; b.Tie.Journey == j.Name && b.State.Occupies() {
		j.Legs[leg].Seats, j.Legs[leg].Take, l.count = b.Seats, b.Take, 0
	}
	name := b.Tie.Journey
	if b.Tie.by != "" {
		name, cause = b.Tie.by, Sold
	} else if cause == Sold && h.load(name) == nil { // only a sold journey can have been changed
		name = j.Name
	}
	//guard:leg-that-is-ahead-raises-its-journey false
	if ahead := h.load(name); ahead != nil && cause != Held && cause.rank() > ahead.State.rank() {
		if ahead.State.rank() < Sold.rank() && cause.rank() >= Sold.rank() {
			h.sell(ahead)
		}
		ahead.State = cause
	}
}

// confirm is given the reply to the last message that a leg was sent.
func (h *home) confirm(j *journeyRow, leg int, r *Report, gone bool) {
	l := &j.lines[leg]
	switch b := r.Booking; {
	case !l.sent.Occupies():
	case gone && l.wasSold: // it has sailed
	case r.Code == SailingRetired && l.wasHeld && l.era == h.tx.Era(): // likewise: no sailing is retired with a held leg, and a cancelled one tells its homes first
		l.wasSold = true
	case r.Code != OK && l.sent == Sold && b != nil && b.Tie != nil && b.State == Sold && b.Tie.turn > l.turn:
		l.turn, l.sent = b.Tie.turn+1, 0 // it has passed to a change that this home has never heard of, and is called back
		return
	default:
		if r.Code != OK && j.State == Sold && !j.Legs[leg].Lost {
			reviewChanges(h.tx)
		}
		j.Legs[leg].Lost = r.Code != OK
	}
	l.confirmed = true
	switch {
	//guard:lost-leg-ends-held-journey false
	case j.State.open() && j.Legs[leg].Lost:
		j.State = Released
	//guard:journey-is-held-only-with-every-vote j.confirmed() => true
	case j.State == Pending && j.confirmed():
		j.State = Held
	}
}

// count adds a reply to the verdict of the call that has waited for it.
func (h *home) count(o *Order, r *Report, gone bool) {
	j := h.load(cmp.Or(o.By, o.Journey))
	i := slices.IndexFunc(j.calls, func(c call) bool { return c.op == o.Call })
	c := &j.calls[i]
	c.weigh(c.op, o.Part, r, gone)
	if c.late, c.left = c.late || r.Late, c.left-1; c.left > 0 {
		return
	}
	if c.op.holds() {
		// Unless a leg's reply says that it was late, the client may have been told of success by now.
		if c.Code == OK && c.late && j.State == Expired {
			c.Verdict = Verdict{Code: WrongState, State: Expired}
		}
		//guard:refused-hold-stays-refused false
		if c.Code != OK && j.State.open() { // the leg has been asked again in a new era, and may yet agree
			j.State = Released
		}
		j.hold = Optional[Verdict]{c.Verdict, true}
	}
	h.report.Verdict, h.report.Move = c.Verdict, &Move{j.Name, j.State, c.op, c.key}
	j.calls = slices.Delete(j.calls, i, i+1)
}

// onAsk carries out an AskHome.
func (h *home) onAsk(c *Command, from mayfly.Address) {
	j, leg := h.owner(c.Order.Journey, c.Booking)
	if j == nil {
		j, leg = h.owner(c.Order.First, c.Booking)
	}
	// A late copy of a leg's first message may have reached a later route of its name.
	if j == nil || j.Legs[leg].Place != (Place{from.Group, from.Scope}) || j.lines[leg].fixed && j.lines[leg].routeID != from.ID {
		h.report.Code = NoSuchJourney
		return
	}
	// A feed has what a command changes from its answer, and a journey may not fit in a message's. So timers make the changes.
	if h.report.Until = j.ExpiresAt; c.Order.Cancelled {
		//guard:no-sale-goes-ahead-of-word-of-a-cancellation false
		j.lines[leg].doomed = h.tx.Version() >= 4
		h.tx.SetTimer("$lost "+c.Booking, h.tx.Now(), loss(j.Name, c.Booking).Encode())
	} else if j.present(h.tx) == j.State {
		h.set(j, leg)
	}
}

// lose takes word that a leg's sailing is cancelled, or its route deleted.
func (h *home) lose(journey, booking string) {
	j, leg := h.owner(journey, booking)
	if j == nil {
		return
	}
	h.expire(j)
	// Any reply that is on its way may be from before, and a later one may find the sailing retired.
	j.lines[leg].number++
	j.lines[leg].doomed = false
	h.confirm(j, leg, &Report{Verdict: Verdict{Code: SailingCancelled}}, false)
}

// releaseIfLacking releases an open journey that could only be sold broken. Before version 4 only a sale did: see mayReplace.
func (h *home) releaseIfLacking(j *journeyRow) bool {
	if h.tx.Version() < 4 {
		return false
	}
	leg := h.lacking(j)
	if leg >= 0 {
		j.State, j.Legs[leg].Lost = Released, true
	}
	return leg >= 0
}

// lacking returns a leg of an open journey that the home knows it cannot have, or -1.
func (h *home) lacking(j *journeyRow) int {
	return slices.IndexFunc(j.lines, func(l line) bool {
		switch {
		case l.keep == 0:
			return l.doomed
		case !IsJourney(j.Replaces):
			_, b, _ := h.soldBooking(j.Replaces)
			return b.Cancelled
		}
		old := h.load(j.Replaces)
		return old.State == Sold && (old.Legs[l.keep-1].Lost || old.lines[l.keep-1].doomed)
	})
}
