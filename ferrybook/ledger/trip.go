package ledger

import (
	"errors"
	"fmt"
	"slices"

	"github.com/ferrybook/mayfly/internal/base/codec"
)

// maxKey is the most bytes in a command's ID.
const maxKey = 128

// A Trip is what a client's command says of a journey.
type Trip struct {
	Key     string // the command's own ID, for the log to repeat when the legs have answered
	Journey string // that it names
	Route   string // of a hold or a change: the home's own, which no machine is told
	Legs    []Wish // likewise
}

// A Wish is one leg that a hold or a change asks for.
type Wish struct {
	Place
	Seats []int
	Count int
	Take  Amounts

	// Keep, unless it is 0, is the number of the old journey's leg that this is. It then has no Place,
	// and has Seats and Take only if they are Given, to be fewer than before.
	Keep  int
	Given Members
}

// An Order is what a message or a timer says of a leg, beside the command's own fields.
type Order struct {
	Journey string // whose leg it is
	First   string // the journey that made it a leg

	Call Op     // whose answer waits for it, or 0. A Sweep with Change is sweepChanges
	Key  string // of that call, if it is a Detach

	// Of SetLeg.
	By        string // the change whose sale refunds it
	Turn      uint64 // rises each time that it passes to another journey, so that a home which is behind cannot take it back unheard
	Number    uint64 // of the messages that have been sent to it
	ExpiresAt int64
	Part      Part

	Cancelled bool   // of AskHome and ExpireJourney: its sailing is. Of Sweep: that is the reason
	Route     string // of Sweep: the one that has been set back, or "" for any
}

// ofJourneys reports whether an op's arguments and answer are laid out as this file and report.go say.
func (o Op) ofJourneys() bool {
	return HoldJourney <= o && o <= Sweep || o == ReadJourney || o == ListJourneys
}

// Internal reports whether an op is a message's or a timer's, and no client's.
func (o Op) Internal() bool { return SetLeg <= o && o <= Sweep }

// holds reports whether an op makes a journey.
func (o Op) holds() bool { return o == HoldJourney || o == Change }

func (c *Command) validateJourneys() error {
	switch t := c.Trip; {
	case c.Op.Internal():
		return c.validateOrder()
	case c.Op == ListJourneys:
		if c.From != "" && (!ValidName(c.From) || JourneyIndex(c.From) == 0) {
			return errors.New("from must be the next of an earlier page")
		}
		return within("limit", c.Count, 1, MaxListed)
	case t == nil || len(t.Key) > maxKey:
		return errors.New("the command has no trip, or too long a key")
	case c.Op == Detach:
		return CheckName("booking", c.Booking)
	case c.Op == HoldJourney:
		return c.validateLegs(2)
	case c.Op == Change && c.Booking != "" && t.Journey == "":
		return errors.Join(CheckName("booking", c.Booking), c.validateLegs(1))
	case c.Op == Change && c.Booking == "":
		return errors.Join(CheckName("journey", t.Journey), c.validateLegs(1))
	case c.Op == Change:
		return errors.New("a change is of a journey or of a booking, not both")
	case c.Op == ExtendJourney:
		return errors.Join(CheckName("journey", t.Journey), within("ttl_ms", c.TTL, MinTTL, MaxTTL))
	default:
		return CheckName("journey", t.Journey)
	}
}

func (c *Command) validateLegs(least int) error {
	legs := c.Trip.Legs
	if err := within("the length of legs", len(legs), least, MaxLegs); err != nil {
		return err
	}
	for i, w := range legs {
		if err := w.validate(c.Op, legs[:i]); err != nil {
			return fmt.Errorf("leg %d: %w", i+1, err)
		}
	}
	if !slices.ContainsFunc(legs, func(w Wish) bool { return w.Keep == 0 || w.Given != 0 }) {
		return errors.New("every leg is kept as it is: a change needs a new leg, or a kept one with seats or take")
	}
	return errors.Join(
		CheckName("route", c.Trip.Route),
		within("the bytes in customer", len(c.Customer), 1, MaxCustomer),
		within("ttl_ms", c.TTL, MinTTL, MaxTTL),
		validateDetails(c.Details))
}

func (w *Wish) validate(op Op, earlier []Wish) error {
	switch {
	case w.Keep == 0:
		hold := Command{Seats: w.Seats, Count: w.Count, Take: w.Take}
		return errors.Join(CheckName("route", w.Route), CheckName("sailing", w.Sailing), hold.validateHeld())
	case op != Change:
		return errors.New("only a change can keep a leg")
	case w.Place != Place{} || w.Count != 0 || w.Given&^(GivenSeats|GivenPools) != 0:
		return errors.New("a kept leg takes no route, sailing or count")
	case slices.ContainsFunc(earlier, func(e Wish) bool { return e.Keep == w.Keep }):
		return fmt.Errorf("keep %d is repeated", w.Keep)
	}
	return errors.Join(within("keep", w.Keep, 1, MaxLegs), validateSeats(w.Seats), w.Take.validate("take", 1, MaxNumber))
}

func (c *Command) validateOrder() error {
	switch o := c.Order; {
	case o == nil:
		return errors.New("the command has no order")
	case c.Op == Sweep:
		return nil
	case c.Op == ExpireJourney:
		return CheckName("journey", o.Journey)
	case !ValidName(c.Booking) || HoldIndex(c.Booking) == 0 || c.Booking[:1] != firstName:
		return errors.New("the command names no booking")
	case c.Op != SetLeg:
		return nil
	case c.State.Occupies():
		return c.validateHeld()
	}
	return within("state", int(c.State), int(Held), int(Expired))
}

// writeJourneys appends all that follows the op.
func (c *Command) writeJourneys(w *codec.Writer) {
	if c.Op == ListJourneys {
		w.String(c.From)
		w.Uint(uint64(c.Count))
		w.Bool(c.OnlyBroken)
		return
	}
	w.String(c.Booking)
	if c.Op.Internal() {
		c.writeOrder(w)
		return
	}
	t := c.Trip
	w.String(t.Key)
	w.String(t.Journey)
	if c.Op.holds() || c.Op == ExtendJourney {
		w.Uint(uint64(c.TTL))
	}
	if !c.Op.holds() {
		return
	}
	w.String(c.Customer)
	w.String(c.Details)
	w.String(t.Route)
	w.Uint(uint64(len(t.Legs)))
	for _, l := range t.Legs {
		l.Place.write(w)
		writeSeats(w, l.Seats)
		w.Uint(uint64(l.Count))
		l.Take.write(w)
		w.Uint(uint64(l.Keep))
		w.Byte(byte(l.Given))
	}
}

// readJourneys undoes writeJourneys.
func readJourneys(r *codec.Reader, op Op) Command {
	c := Command{Op: op}
	if op == ListJourneys {
		c.From, c.Count, c.OnlyBroken = r.String(), int(r.Uint()), r.Bool()
		return c
	}
	if c.Booking = r.String(); op.Internal() {
		c.readOrder(r)
		return c
	}
	t := &Trip{Key: r.String(), Journey: r.String()}
	if c.Trip = t; op.holds() || op == ExtendJourney {
		c.TTL = int64(r.Uint())
	}
	if !op.holds() {
		return c
	}
	c.Customer, c.Details, t.Route = r.String(), r.String(), r.String()
	t.Legs = make([]Wish, readAtMost(r, MaxLegs))
	for i := range t.Legs {
		t.Legs[i] = Wish{readPlace(r), readSeats(r, nil), int(r.Uint()), readAmounts(r), int(r.Uint()), Members(r.Byte())}
	}
	return c
}

func (c *Command) writeOrder(w *codec.Writer) {
	o := c.Order
	w.String(o.Journey)
	writeUnlessSame(w, o.First, o.Journey)
	if w.Byte(byte(o.Call)); c.Op != SetLeg {
		w.Bool(o.Cancelled)
		w.String(o.Route)
		w.String(c.From)
		w.String(o.Key)
		return
	}
	w.Byte(byte(c.State))
	w.String(o.By)
	w.Uint(o.Turn)
	w.Uint(o.Number)
	w.Int(o.ExpiresAt)
	if o.Part.write(w); c.State.Occupies() {
		writeSeats(w, c.Seats)
		w.Uint(uint64(c.Count))
		c.Take.write(w)
		w.String(c.Customer)
		w.String(c.Details)
	}
}

func (c *Command) readOrder(r *codec.Reader) {
	o := &Order{Journey: r.String()}
	if c.Order, o.First, o.Call = o, readUnlessSame(r, o.Journey), Op(r.Byte()); c.Op != SetLeg {
		o.Cancelled, o.Route, c.From, o.Key = r.Bool(), r.String(), r.String(), r.String()
		return
	}
	c.State, o.By, o.Turn, o.Number = readAnyState(r), r.String(), r.Uint(), r.Uint()
	if o.ExpiresAt, o.Part = r.Int(), readPart(r); c.State.Occupies() {
		c.Seats, c.Count, c.Take, c.Customer, c.Details = readSeats(r, nil), int(r.Uint()), readAmounts(r), r.String(), r.String()
	}
}
