package ledger

import (
	"slices"

	"github.com/ferrybook/mayfly"
)

var _ mayfly.Correspondent = Ledger{}

// answerJourneys carries out any op of journeys. Its command is a copy, which keeps every other off the heap.
func answerJourneys(tx mayfly.Tx, c Command) []byte {
	h := &home{tx: tx}
	var r *Report
	switch from, isMessage := tx.Sender(); {
	//guard:only-a-message-moves-a-leg false
	case isMessage != (c.Op == SetLeg || c.Op == AskHome):
		return []byte{byte(Invalid)}
	case c.Op == SetLeg:
		r = setLeg(tx, &c, from)
	case c.Op == AskHome:
		h.onAsk(&c, from)
		r = h.end(false)
	case c.Op == ExpireJourney:
		h.onTimer(&c)
		r = h.end(false)
	case c.Op == RemindHome:
		remind(tx, c.Booking)
		return nil
	case c.Op == Sweep && c.Order.Call == Change && tx.Version() >= 4:
		sweepChanges(tx, c.From)
		return nil
	case c.Op == Sweep:
		sweep(tx, *c.Order, c.From)
		return nil
	case c.Op == Detach:
		r = detach(tx, &c)
	case c.Op == ListJourneys:
		r = listJourneys(tx, &c)
	case c.Op == ReadJourney:
		r = h.read(c.Trip.Journey)
	default:
		r = h.decide(&c)
	}
	return r.Encode()
}

// Replied is given a leg's reply to its home, or a home's to its leg.
func (Ledger) Replied(tx mayfly.Tx, _ string, command []byte, reply mayfly.Reply) {
	c, err := DecodeCommand(command)
	var r *Report
	if mustRead(err == nil); c.Op == AskHome {
		r = onHomesReply(tx, &c, reply)
	} else {
		h := &home{tx: tx}
		h.onReply(&c, reply)
		r = h.end(false)
	}
	if r.Move != nil || r.Changed || len(r.Journeys) > 0 {
		tx.Note(r.Encode())
	}
}

func refusal(code Code) *Report { return &Report{Verdict: Verdict{Code: code}} }

// missing says why something is not there.
func missing(tx mayfly.Tx, thing Code) Verdict {
	if _, code := loadSailing(tx); code != OK {
		return Verdict{Code: code}
	}
	return Verdict{Code: thing}
}

func wrongState(s State) Verdict { return Verdict{Code: WrongState, State: s} }

func (h *home) read(name string) *Report {
	j := h.load(name)
	if j == nil {
		return &Report{Verdict: missing(h.tx, NoSuchJourney)}
	}
	r := &Report{Journeys: []Journey{j.read(h.tx)}, Hold: j.hold}
	if IsJourney(j.Replaces) {
		r.Journeys = append(r.Journeys, h.load(j.Replaces).Journey)
	}
	h.tx.Quote(JourneyIndex(name))
	return r
}

// read returns the journey as it stands at logged time.
func (j *journeyRow) read(tx mayfly.Tx) Journey {
	shown := j.Journey
	if shown.State = j.present(tx); shown.State != j.State {
		shown.Settled = false
	}
	return shown
}

// listJourneys leaves out those that lack votes, as a feed does. Like listBookings, it goes on past whatever is missing.
func listJourneys(tx mayfly.Tx, c *Command) *Report {
	from, r := "", &Report{Verdict: missing(tx, OK)}
	if c.From != "" {
		from = journeyKey(c.From)
	}
	rows, read, size, whole := 0, 0, 0, true
	for _, j := range journeyRows(tx, from) {
		if len(r.Journeys) == c.Count || rows == pageRows || read >= pageRead || size >= pageBytes {
			r.Next = j.Name
			break
		}
		if rows, read = rows+1, read+len(j.stored); j.State == Pending || c.OnlyBroken && !j.broken {
			continue
		}
		shown, ok := j.read(tx), false
		shown.Customer, shown.Details, ok = getText(tx, j.Name)
		r.Journeys, whole = append(r.Journeys, shown), whole && ok
		size += j.shown + 4 + len(shown.Customer) + len(shown.Details)
	}
	mustRead(whole)
	return r
}

// decide carries out a client's write. Whatever is refused sends nothing, so that it waits for no other route.
func (h *home) decide(c *Command) *Report {
	var v Verdict
	if c.Op.holds() {
		v = h.hold(c)
	} else {
		v = h.move(c)
	}
	if len(h.journeys) == 0 || v.Code != OK && h.journeys[0].State == h.journeys[0].was.State {
		return &Report{Verdict: v}
	}
	j := h.journeys[0]
	if h.report.Verdict = v; v.Code == OK {
		h.call = c.Op
	}
	if h.tell(); len(h.report.Parts) > 0 {
		j.calls = append(j.calls, call{op: c.Op, key: c.Trip.Key, left: len(h.report.Parts)})
	}
	h.tx.Quote(JourneyIndex(j.Name))
	return h.end(true)
}

// find returns a journey that a client has named, if it is in a state. If it still lacks votes, the call waits for them.
func (h *home) find(name string, needs State) (*journeyRow, Verdict) {
	j := h.load(name)
	if j == nil {
		return nil, missing(h.tx, NoSuchJourney)
	}
	state := j.present(h.tx)
	if state == Pending {
		h.tx.Wait()
	}
	//guard:journey-is-sold-only-if-it-is-held state != needs => state != needs && !(needs == Held && state.rank() <= Expired.rank())
	if state != needs {
		return nil, wrongState(state)
	}
	return j, Verdict{}
}

// move takes a journey on in its life.
func (h *home) move(c *Command) Verdict {
	needs := Held
	if c.Op == RefundJourney {
		needs = Sold
	}
	j, v := h.find(c.Trip.Journey, needs)
	switch {
	case j == nil:
	case c.Op == ReleaseJourney:
		j.State = Released
	case c.Op == RefundJourney:
		j.State = Refunded
	case c.Op == ExtendJourney:
		h.lastUntil(j, max(j.ends(h.tx), fromNow(h.tx, h.tx.Now()+c.TTL)))
	default:
		if v = h.mayReplace(j); v.Code == OK {
			h.sell(j)
		}
	}
	return v
}

// hold makes a journey, which may be a change.
func (h *home) hold(c *Command) Verdict {
	tx := h.tx
	j := &journeyRow{Journey: Journey{Name: journeyName(tx.Index(), mark(c, tx.Now())), State: Held}}
	old, v := h.replaced(j, c)
	for i := 0; i < len(c.Trip.Legs) && v.Code == OK; i++ {
		w := &c.Trip.Legs[i]
		leg, reason := Leg{Place: w.Place, Booking: legName(j.Name, i+1), Seats: w.Seats, Take: w.Take}, OK
		if w.Keep == 0 {
			j.State = Pending
		} else if leg, reason = w.kept(old); reason != OK {
			v = Verdict{Code: LegRefused, Leg: i + 1, Reason: reason}
		}
		j.Legs, j.lines = append(j.Legs, leg), append(j.lines, line{keep: w.Keep, count: w.Count, first: j.Name})
	}
	if v.Code != OK {
		return v
	}
	j.hold.Given = j.State == Held
	h.journeys = slices.Insert(h.journeys, 0, j)
	h.lastUntil(j, fromNow(tx, tx.Now()+c.TTL))
	putText(tx, j.Name, c)
	tx.Keep()
	return v
}
