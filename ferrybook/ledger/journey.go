package ledger

import (
	"slices"
	"strconv"
	"strings"

	"github.com/ferrybook/mayfly/internal/base/codec"
)

// A journey is bookings on several sailings, its legs, which are held, sold and ended together. One sailing,
// its home, decides everything about it, expiry included, and tells the legs by messages. home.go has the
// home's part, and leg.go a leg's. internal/verify/model/journeys is a model of both.

// MaxLegs is the most that a journey has.
const MaxLegs = 8

// A Place is a sailing of any route.
type Place struct{ Route, Sailing string }

// A Leg is one booking of a journey, as its home knows it.
type Leg struct {
	Place
	Booking string
	Seats   []int
	Take    Amounts
	Lost    bool // it does not have what the journey has called for
}

// A Journey is one hold of several legs, and what has become of it.
type Journey struct {
	Name       string
	State      State
	Legs       []Leg
	Customer   string
	Details    string
	ExpiresAt  int64
	Replaces   string // the journey or booking of which it is a change
	ReplacedBy string
	Settled    bool // every leg has confirmed its state
}

// Broken reports whether the journey is sold, and lacks a leg.
func (j *Journey) Broken() bool {
	return j.State == Sold && slices.ContainsFunc(j.Legs, func(l Leg) bool { return l.Lost })
}

// open reports whether the journey can still expire.
func (s State) open() bool { return s == Pending || s == Held }

// rank orders the states of a journey, and of a leg. Either only rises. A sale is above an expiry, since
// only a home that has been set back can have both, and then the sale has been paid for.
func (s State) rank() int {
	return [...]int{Pending: 1, Held: 2, Released: 3, Expired: 3, Sold: 4, Refunded: 5}[s]
}

const journeyLetter = "j"

func journeyName(index uint64, mark string) string {
	return journeyLetter + strconv.FormatUint(index, 10) + markSeparator + mark
}

// legName returns the name of the booking that a journey makes. The home chooses it, so that a leg which is made again keeps it.
func legName(journey string, number int) string {
	return firstName + strings.TrimPrefix(journey, journeyLetter) + markSeparator + strconv.Itoa(number)
}

// IsJourney reports whether a name is a journey's, and not a booking's.
func IsJourney(name string) bool { return strings.HasPrefix(name, journeyLetter) }

// JourneyIndex returns the index of the call that made a journey, or 0 for what is no journey's name.
func JourneyIndex(name string) uint64 {
	if !IsJourney(name) {
		return 0
	}
	return HoldIndex(name[len(journeyLetter):])
}

// journeyKey puts the newest first, since a setback is likeliest to have undone those.
func journeyKey(name string) string {
	w := append(make(codec.Writer, 0, len(journeyPrefix)+8+len(name)), journeyPrefix...)
	w.Fixed(^JourneyIndex(name))
	return string(append(w, name...))
}

func (p Place) write(w *codec.Writer) {
	w.String(p.Route)
	w.String(p.Sailing)
}

func readPlace(r *codec.Reader) Place { return Place{r.String(), r.String()} }

func (j *Journey) write(w *codec.Writer) {
	w.String(j.Name)
	w.Byte(byte(j.State))
	w.String(j.Customer)
	w.String(j.Details)
	w.Int(j.ExpiresAt)
	w.String(j.Replaces)
	w.String(j.ReplacedBy)
	w.Bool(j.Settled)
	w.Uint(uint64(len(j.Legs)))
	for _, l := range j.Legs {
		l.Place.write(w)
		w.String(l.Booking)
		writeSeats(w, l.Seats)
		l.Take.write(w)
		w.Bool(l.Lost)
	}
}

func readJourney(r *codec.Reader) Journey {
	j := Journey{
		Name: r.String(), State: readAnyState(r), Customer: r.String(), Details: r.String(),
		ExpiresAt: r.Int(), Replaces: r.String(), ReplacedBy: r.String(), Settled: r.Bool(),
	}
	j.Legs = make([]Leg, readAtMost(r, MaxLegs))
	for i := range j.Legs {
		j.Legs[i] = Leg{readPlace(r), r.String(), readSeats(r, nil), readAmounts(r), r.Bool()}
	}
	return j
}

// readHold fills in the rest from the command that made the journey.
func (j *Journey) readHold(r *codec.Reader) {
	hold := readCommand(r, nil)
	j.Customer, j.Details = hold.Customer, hold.Details
}

// readAnyState reads a journey's or a booking's, or 0.
func readAnyState(r *codec.Reader) State {
	s := State(r.Byte())
	if s > Pending {
		r.Fail()
		return 0
	}
	return s
}

func readAtMost(r *codec.Reader, most int) int {
	n := r.Uint()
	if n > uint64(most) {
		r.Fail()
		return 0
	}
	return int(n)
}

// A Tie is what a booking knows of the journey whose leg it is, or was. One that is stored is never changed in place.
type Tie struct {
	Home     Place
	Journey  string
	Detached bool // its home has gone, or has forgotten it, and it is an ordinary booking

	homeID uint64
	first  string // the journey that made it a leg. A change that keeps it replaces only Journey
	turn   uint64 // see Order.Turn
	by     string // the change whose sale has refunded it
	hold   uint64 // the index of the kept command that has its customer and details
}

// InJourney reports whether the booking is a leg.
func (b *Booking) InJourney() bool { return b.Tie != nil && !b.Tie.Detached }

// holdIndex returns the index of the command that has the booking's customer and details.
func (b *Booking) holdIndex() uint64 {
	if b.Tie != nil {
		return b.Tie.hold
	}
	return HoldIndex(b.Name)
}

func (t *Tie) write(w *codec.Writer) {
	t.Home.write(w)
	w.String(t.Journey)
	w.Bool(t.Detached)
	w.Uint(t.homeID)
	writeUnlessSame(w, t.first, t.Journey)
	w.Uint(t.turn)
	w.String(t.by)
	w.Uint(t.hold)
}

func readTie(r *codec.Reader) *Tie {
	t := &Tie{Home: readPlace(r), Journey: r.String(), Detached: r.Bool(), homeID: r.Uint()}
	t.first, t.turn, t.by, t.hold = readUnlessSame(r, t.Journey), r.Uint(), r.String(), r.Uint()
	return t
}

// writeUnlessSame saves the bytes of a name that is nearly always another.
func writeUnlessSame(w *codec.Writer, name, usual string) {
	if name == usual {
		name = ""
	}
	w.String(name)
}

func readUnlessSame(r *codec.Reader, usual string) string {
	if name := r.String(); name != "" {
		return name
	}
	return usual
}
