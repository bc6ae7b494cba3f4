package ledger

import (
	"errors"

	"github.com/ferrybook/mayfly"
	"github.com/ferrybook/mayfly/internal/base/codec"
)

// reportMark begins a Report. No Code is so high.
const reportMark = 0x80

// A Verdict is what a call on a journey comes to.
type Verdict struct {
	Code   Code
	State  State // with WrongState
	Leg    int   // with LegRefused, from 1
	Reason Code  // likewise
}

// A Report is the answer to any op of journeys, and to a reply. It can be read without its command, and
// has the whole state of all that has changed. Customers and details are left out, but for a list's. The
// ledger quotes the command that has those of the first journey, or else of the booking.
type Report struct {
	Verdict
	// Journeys begins with the one that a client's call has named or made. The others have changed, or are
	// listed. A read has the one that its journey replaces.
	Journeys []Journey
	Booking  *Booking
	Changed  bool // the booking has

	Parts []Part // one for each message that a client's call has sent. Its Verdict then awaits their replies: see Conclude
	Move  *Move  // of a command that has no client

	Hold  Optional[Verdict] // of ReadJourney: that of the call which made it, once its legs have answered
	Next  string            // of ListJourneys
	Late  bool              // of SetLeg: by the leg's clock, the hold had already expired
	Until int64             // of AskHome: when the journey expires
}

// A Move is a journey's change of state, or the end of a call that has waited for replies, or both.
type Move struct {
	Journey string // empty at the end of a Detach
	State   State
	Call    Op // 0 unless one has ended, with the Report's Verdict
	Key     string
}

// A Part is what a call needs of one message.
type Part struct {
	Leg       int  // its number in the call's journey, or 0 if it is of the one that this replaces
	MayBeGone bool // the call succeeds even if the leg's sailing has been retired, or its route deleted
}

// hear returns a message's reply. An error is made into a refusal, and has no booking.
func hear(reply mayfly.Reply) (r Report, gone bool) {
	switch {
	case errors.Is(reply.Err, mayfly.ErrRetired):
		r.Code, gone = SailingRetired, true
	case errors.Is(reply.Err, mayfly.ErrGone):
		r.Code, gone = NoSuchRoute, true
	default:
		var err error
		if r, err = DecodeReport(reply.Answer); err != nil || reply.Err != nil {
			r = Report{Verdict: Verdict{Code: Damaged}}
		}
	}
	return r, gone
}

// weigh adds one reply to a call's verdict. Their order makes no difference.
func (v *Verdict) weigh(call Op, p Part, reply *Report, gone bool) {
	switch {
	case call == Detach:
		if !gone && reply.Code != NoSuchJourney {
			v.Code = InJourney
		}
	case reply.Code == OK || gone && p.MayBeGone:
	case !call.holds():
		v.Code = JourneyBroken
	case v.Code == OK || p.Leg < v.Leg:
		*v = Verdict{Code: LegRefused, Leg: p.Leg, Reason: reply.Code}
	}
}

// Conclude makes the report of a client's call what the replies to its messages make it, which is the same for
// every retry. If it is not final, the caller must read what the home or the leg has made of them:
// for a hold that is Hold, and for a Detach whether a cancellation has kept the booking a leg.
func (r *Report) Conclude(call Op, replies []mayfly.Reply) (final bool, _ error) {
	if len(r.Parts) == 0 {
		return true, nil
	}
	if len(replies) != len(r.Parts) || call == Detach && r.Booking == nil || call != Detach && len(r.Journeys) == 0 {
		return false, errors.New("the replies do not match the messages")
	}
	late := false
	for i, p := range r.Parts {
		reply, gone := hear(replies[i])
		r.weigh(call, p, &reply, gone)
		if call.holds() && reply.Code == OK && reply.Booking != nil && 0 < p.Leg && p.Leg <= len(r.Journeys[0].Legs) {
			late, r.Journeys[0].Legs[p.Leg-1].Seats = late || reply.Late, reply.Booking.Seats
		}
	}
	if call == Detach {
		r.Booking.orphan(true)
		return r.Code != OK, nil
	}
	j := &r.Journeys[0]
	if j.Settled = true; j.State == Pending {
		j.State = Held
	}
	return !call.holds() || r.Code == OK && !late, nil
}

// These are stored in a report's second byte.
const (
	hasRefusal = 1 << iota
	hasBooking
	hasChanged
	hasMove
	hasHold
	hasNext
	isLate
	hasUntil
)

// Encode returns the report's bytes.
func (r *Report) Encode() []byte {
	w := append(make(codec.Writer, 0, 128+128*len(r.Journeys)), reportMark)
	w.Byte(flag(r.Code != OK, hasRefusal) | flag(r.Booking != nil, hasBooking) | flag(r.Changed, hasChanged) | flag(r.Move != nil, hasMove) |
		flag(r.Hold.Given, hasHold) | flag(r.Next != "", hasNext) | flag(r.Late, isLate) | flag(r.Until != 0, hasUntil))
	if r.Code != OK {
		r.Verdict.write(&w)
	}
	if r.Booking != nil {
		w.String(r.Booking.Name)
		r.Booking.write(&w)
	}
	if m := r.Move; m != nil {
		w.String(m.Journey)
		w.Byte(byte(m.State))
		w.Byte(byte(m.Call))
		w.String(m.Key)
	}
	if r.Hold.Given {
		r.Hold.Value.write(&w)
	}
	if r.Next != "" {
		w.String(r.Next)
	}
	if r.Until != 0 {
		w.Int(r.Until)
	}
	w.Uint(uint64(len(r.Parts)))
	for _, p := range r.Parts {
		p.write(&w)
	}
	w.Uint(uint64(len(r.Journeys)))
	for i := range r.Journeys {
		r.Journeys[i].write(&w)
	}
	return w
}

// IsReport reports whether an answer is for DecodeReport.
func IsReport(answer []byte) bool { return len(answer) > 0 && answer[0] == reportMark }

// DecodeReport undoes Report.Encode. It reads the quotation too, if there is one.
func DecodeReport(data []byte) (p Report, _ error) {
	r := codec.NewReader(data)
	if r.Byte() != reportMark {
		r.Fail()
	}
	has := r.Byte()
	if p.Changed, p.Late = has&hasChanged != 0, has&isLate != 0; has&hasRefusal != 0 {
		p.Verdict = readVerdict(&r)
	}
	if has&hasBooking != 0 {
		p.Booking = new(Booking)
		p.Booking.read(&r, nil, r.String())
	} else if p.Changed {
		r.Fail()
	}
	if has&hasMove != 0 {
		p.Move = &Move{r.String(), readAnyState(&r), Op(r.Byte()), r.String()}
	}
	if has&hasHold != 0 {
		p.Hold = Optional[Verdict]{readVerdict(&r), true}
	}
	if has&hasNext != 0 {
		p.Next = r.String()
	}
	if has&hasUntil != 0 {
		p.Until = r.Int()
	}
	for range readAtMost(&r, 2*MaxLegs) {
		p.Parts = append(p.Parts, readPart(&r))
	}
	for range readAtMost(&r, MaxListed) {
		p.Journeys = append(p.Journeys, readJourney(&r))
	}
	switch {
	case r.Len() == 0:
	case len(p.Journeys) > 0:
		p.Journeys[0].readHold(&r)
	case p.Booking != nil:
		p.Booking.readHold(&r, nil)
	}
	if err := finish(&r); err != nil {
		return Report{}, err
	}
	return p, nil
}

func (v Verdict) write(w *codec.Writer) {
	*w = append(*w, byte(v.Code), byte(v.State), byte(v.Leg), byte(v.Reason))
}

func readVerdict(r *codec.Reader) Verdict {
	code := func() Code { return Code(readAtMost(r, len(codeNames)-1)) }
	return Verdict{code(), readAnyState(r), readAtMost(r, MaxLegs), code()}
}

func (p Part) write(w *codec.Writer) {
	w.Uint(uint64(p.Leg))
	w.Bool(p.MayBeGone)
}

func readPart(r *codec.Reader) Part { return Part{readAtMost(r, MaxLegs), r.Bool()} }
