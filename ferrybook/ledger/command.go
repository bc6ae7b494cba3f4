package ledger

import (
	"errors"
	"fmt"
	"slices"
	"strconv"

	"github.com/ferrybook/mayfly/internal/base/codec"
)

// Limits on a command's arguments. Times are in milliseconds, sizes in bytes.
const (
	MaxName     = 64
	MaxSeats    = 5000 // in a sailing
	MaxHeld     = 50   // in a booking
	MinTTL      = 100
	DefaultTTL  = 600_000
	MaxTTL      = 86_400_000
	MaxCustomer = 128
	MaxDetails  = 1024
	MaxListed   = 1000 // sailings or bookings in one answer
	MaxPools    = 16   // in a sailing
	MaxPoolSize = 1_000_000_000
	MaxNumber   = 1<<53 - 1 // any other: the most that all readers of JSON take exactly
	// MaxLeases is how many live holds of a sailing may have a take or an amendment. One call must be able to read them all.
	MaxLeases = 100_000
)

// An Op says what a Command asks for. The numbers are stored: never change one.
type Op uint8

// Writes.
const (
	Open    Op = iota + 1 // Capacity, Pools, DepartsAt, Details
	Hold                  // Seats or Count; Take, Customer, TTL, Details
	Sell                  // Booking
	Release               // Booking
	Refund                // Booking
	Retire                // IfEmpty
	Extend                // Booking, TTL
	Alter                 // what is Given of Capacity, Pools, DepartsAt, Details and Selling
	Cancel                // IfEmpty
	Amend                 // Booking; what is Given of Seats, Take, Details and Revision

	// Each of these has a Trip.
	HoldJourney // Customer, TTL, Details
	SellJourney
	ReleaseJourney
	RefundJourney
	ExtendJourney // TTL
	Change        // as HoldJourney; Booking, unless it is of a journey
	Detach        // Booking

	// Messages and timers. Each has an Order.
	SetLeg  // from a home: Booking, State; if that occupies seats, Seats or Count, Take, Customer and Details
	AskHome // from a leg: Booking
	ExpireJourney
	RemindHome // Booking
	Sweep      // From

	Tidy // a timer: Booking
)

// Reads.
const (
	ReadSeats    Op = iota + 64
	ReadBooking     // Booking
	ListSailings    // From, Count; its scope is Directory
	ListBookings    // From, Count; the filters State, Customer and OnlyCancelled
	Search          // Wanted; its scope is Directory
	ReadJourney     // Trip
	ListJourneys    // From, Count, OnlyBroken
	ReadUntold      // its Code is HoldsLive if the sailing is cancelled, and some leg's home may not know
	ReadHeldLegs    // Booking, which is a journey's name. Its Code is HoldsLive while that lacks votes
)

// Directory is the scope in which to ask ListSailings and Search. No sailing has its name.
const Directory = "$sailings"

var opNames = [...]string{
	Open: "open", Hold: "hold", Sell: "sell", Release: "release", Refund: "refund", Retire: "retire", Extend: "extend",
	Alter: "alter", Cancel: "cancel", Amend: "amend",
	HoldJourney: "hold_journey", SellJourney: "sell_journey", ReleaseJourney: "release_journey", RefundJourney: "refund_journey",
	ExtendJourney: "extend_journey", Change: "change", Detach: "detach",
	SetLeg: "set_leg", AskHome: "ask_home", ExpireJourney: "expire_journey", RemindHome: "remind_home", Sweep: "sweep", Tidy: "tidy",
	ReadJourney: "read_journey", ListJourneys: "list_journeys", ReadUntold: "read_untold", ReadHeldLegs: "read_held_legs",
	ReadSeats: "read_seats", ReadBooking: "read_booking", ListSailings: "list_sailings", ListBookings: "list_bookings", Search: "search",
}

// String returns the op's name in the booking API.
func (o Op) String() string { return nameOf(opNames[:], int(o)) }

// Writes reports whether the op goes through the log.
func (o Op) Writes() bool { return o < ReadSeats }

func nameOf(names []string, i int) string {
	if i < len(names) && names[i] != "" {
		return names[i]
	}
	return "#" + strconv.Itoa(i)
}

// Members says which of its optional arguments a command has. The numbers are stored.
type Members uint8

const (
	GivenSeats Members = 1 << iota // Capacity, or Seats
	GivenPools                     // Pools, or Take
	GivenDetails
	GivenDeparture
	GivenSelling
	GivenRevision
)

// Has reports whether a member is given.
func (m Members) Has(member Members) bool { return m&member != 0 }

// An Optional is a value that may be left out.
type Optional[T any] struct {
	Value T
	Given bool
}

// A Command is a write to one sailing, or a read. Each Op lists the fields that
// it uses, and the others are ignored.
type Command struct {
	Op            Op
	Given         Members // of Open, only GivenDeparture counts
	Selling       bool
	State         State
	OnlyCancelled bool // list only the bookings that the sailing's cancellation has ended
	OnlyBroken    bool // list only the journeys that are
	IfEmpty       bool // go ahead only if that ends no booking, and no sold journey loses its home

	Capacity  int
	Seats     []int // numbered from 1
	Count     int
	Customer  string
	TTL       int64
	Details   string
	Booking   string
	From      string
	Pools     Amounts // their sizes
	Take      Amounts
	DepartsAt int64
	Revision  int64 // that the booking must have
	Wanted    *Wanted
	Trip      *Trip
	Order     *Order
}

// Version returns the first version of the ledger that knows the command.
func (c *Command) Version() int {
	switch c.Op {
	case Tidy:
		return 4
	case Retire, Cancel:
		if c.IfEmpty {
			return 4
		} else if c.Op == Cancel {
			return 3
		}
	case Alter, Amend, ListBookings, Search:
		return 3
	case Open:
		if len(c.Pools) > 0 || c.Given.Has(GivenDeparture) || c.Details != "" {
			return 3
		}
	case Hold:
		if len(c.Take) > 0 {
			return 3
		}
	default:
		if c.Op.ofJourneys() {
			return 3
		}
	}
	return 1
}

// ValidName reports whether s can name a route, a sailing, a pool or a booking.
func ValidName(s string) bool {
	for i := range len(s) {
		switch c := s[i]; {
		case 'a' <= c && c <= 'z', '0' <= c && c <= '9', 'A' <= c && c <= 'Z', c == '-', c == '_':
		default:
			return false
		}
	}
	return 1 <= len(s) && len(s) <= MaxName
}

// Validate says what is wrong with the command whatever the state, in words
// meant for whoever sent it.
func (c Command) Validate() error {
	switch c.Op {
	case Open:
		return errors.Join(within("seats", c.Capacity, 1, MaxSeats), c.validateTimetable())
	case Alter:
		return c.validateAlter()
	case Hold:
		return errors.Join(
			c.validateHeld(),
			within("the bytes in customer", len(c.Customer), 1, MaxCustomer),
			within("ttl_ms", c.TTL, MinTTL, MaxTTL),
			validateDetails(c.Details))
	case Amend:
		return c.validateAmend()
	case Sell, Release, Refund, ReadBooking, Tidy:
		return CheckName("booking", c.Booking)
	case Extend:
		return errors.Join(CheckName("booking", c.Booking), within("ttl_ms", c.TTL, MinTTL, MaxTTL))
	case ReadHeldLegs:
		return CheckName("journey", c.Booking)
	case Retire, Cancel, ReadSeats, ReadUntold:
		return nil
	case ListSailings:
		if c.From != "" && !ValidName(c.From) {
			return CheckName("sailing", c.From)
		}
		return within("limit", c.Count, 1, MaxListed)
	case ListBookings:
		if c.From != "" && (!ValidName(c.From) || HoldIndex(c.From) == 0) {
			return errors.New("from must be the next of an earlier page")
		}
		return errors.Join(
			within("limit", c.Count, 1, MaxListed),
			within("state", int(c.State), 0, int(Expired)),
			within("the bytes in customer", len(c.Customer), 0, MaxCustomer))
	case Search:
		return c.Wanted.validate()
	}
	if c.Op.ofJourneys() {
		return c.validateJourneys()
	}
	return fmt.Errorf("unknown op %v", c.Op)
}

func validateDetails(details string) error {
	return within("the bytes in details", len(details), 0, MaxDetails)
}

func (c *Command) validateTimetable() error {
	return errors.Join(c.Pools.validate("pools", 0, MaxPoolSize), within("departs_at", c.DepartsAt, 0, MaxNumber), validateDetails(c.Details))
}

func (c *Command) validateAlter() error {
	if c.Given == 0 || c.Given >= GivenRevision {
		return errors.New("give one or more of seats, pools, departs_at, details and selling")
	}
	if c.Given.Has(GivenSeats) {
		return errors.Join(within("seats", c.Capacity, 1, MaxSeats), c.validateTimetable())
	}
	return c.validateTimetable()
}

func (c *Command) validateAmend() error {
	const changes = GivenSeats | GivenPools | GivenDetails
	if !c.Given.Has(changes) || c.Given&^(changes|GivenRevision) != 0 {
		return errors.New("give one or more of seats, take and details")
	}
	return errors.Join(CheckName("booking", c.Booking), validateSeats(c.Seats), c.Take.validate("take", 1, MaxNumber),
		validateDetails(c.Details), within("if_revision", c.Revision, 0, MaxNumber))
}

func (c *Command) validateHeld() error {
	switch err := c.Take.validate("take", 1, MaxNumber); {
	case err != nil:
		return err
	case len(c.Seats) > 0 && c.Count != 0:
		return errors.New("give seats or count, not both")
	case len(c.Seats) > 0:
		return validateSeats(c.Seats)
	case len(c.Take) > 0 && c.Count == 0:
		return nil
	}
	return within("count", c.Count, 1, MaxHeld)
}

func validateSeats(seats []int) error {
	if len(seats) > MaxHeld {
		return within("the length of seats", len(seats), 1, MaxHeld)
	}
	for i, seat := range seats {
		if seat < 1 {
			return fmt.Errorf("seats are numbered from 1, not %d", seat)
		}
		if slices.Contains(seats[:i], seat) {
			return fmt.Errorf("seat %d is repeated", seat)
		}
	}
	return nil
}

// CheckName explains why name is not a ValidName for a kind of thing.
func CheckName(kind, name string) error {
	if ValidName(name) {
		return nil
	}
	return fmt.Errorf("a %s's name must match [A-Za-z0-9_-]{1,64}", kind)
}

func within[N int | int64](what string, n, least, most N) error {
	if n < least || n > most {
		return fmt.Errorf("%s must be from %d to %d, not %d", what, least, most, n)
	}
	return nil
}

// Encode returns the command's bytes. The same op and arguments always give the
// same bytes, which is how the library tells a retry from a reused key. What
// a version has added to an older op comes last, and only if it is used.
func (c Command) Encode() []byte {
	w := make(codec.Writer, 0, 14+2*len(c.Seats)+len(c.Customer)+len(c.Details)+len(c.Booking))
	w.Byte(byte(c.Op))
	switch c.Op {
	case Open:
		if w.Uint(uint64(c.Capacity)); c.Version() > 1 {
			c.Pools.write(&w)
			w.String(c.Details)
			if c.Given.Has(GivenDeparture) {
				w.Int(c.DepartsAt)
			}
		}
	case Hold:
		writeSeats(&w, c.Seats)
		w.Uint(uint64(c.Count))
		w.Uint(uint64(c.TTL))
		w.String(c.Customer)
		if w.String(c.Details); len(c.Take) > 0 {
			c.Take.write(&w)
		}
	case Sell, Release, Refund, ReadBooking, ReadHeldLegs, Tidy:
		w.String(c.Booking)
	case Extend:
		w.String(c.Booking)
		w.Uint(uint64(c.TTL))
	case Retire, Cancel:
		if c.IfEmpty {
			w.Bool(true)
		}
	case Alter:
		w.Byte(byte(c.Given))
		w.Uint(uint64(c.Capacity))
		c.Pools.write(&w)
		w.String(c.Details)
		w.Int(c.DepartsAt)
		w.Bool(c.Selling)
	case Amend:
		w.String(c.Booking)
		w.Byte(byte(c.Given))
		writeSeats(&w, c.Seats)
		c.Take.write(&w)
		w.String(c.Details)
		w.Int(c.Revision)
	case ListSailings:
		w.String(c.From)
		w.Uint(uint64(c.Count))
	case ListBookings:
		w.String(c.From)
		w.Uint(uint64(c.Count))
		w.Byte(byte(c.State))
		w.String(c.Customer)
		w.Bool(c.OnlyCancelled)
	case Search:
		c.Wanted.write(&w)
	default:
		if c.Op.ofJourneys() {
			c.writeJourneys(&w)
		}
	}
	return w
}

// DecodeCommand undoes Command.Encode. It returns only valid commands.
func DecodeCommand(data []byte) (Command, error) { return (*Viewer)(nil).Command(data) }

// readCommand reads to the end of r.
func readCommand(r *codec.Reader, v *Viewer) Command {
	c := Command{Op: Op(r.Byte())}
	switch c.Op {
	case Open:
		if c.Capacity = int(r.Uint()); r.Len() > 0 {
			if c.Pools, c.Details = readAmounts(r), r.String(); r.Len() > 0 {
				c.Given, c.DepartsAt = GivenDeparture, r.Int()
			}
			if c.Version() == 1 { // the older versions refuse these bytes, and so must their replay
				r.Fail()
			}
		}
	case Hold:
		c.Seats, c.Count, c.TTL = readSeats(r, v), int(r.Uint()), int64(r.Uint())
		if c.Customer, c.Details = r.String(), r.String(); r.Len() > 0 {
			if c.Take = readAmounts(r); c.Take == nil { // likewise
				r.Fail()
			}
		}
	case Sell, Release, Refund, ReadBooking, ReadHeldLegs, Tidy:
		c.Booking = r.String()
	case Extend:
		c.Booking, c.TTL = r.String(), int64(r.Uint())
	case Retire, Cancel:
		if c.IfEmpty = r.Len() > 0; c.IfEmpty && r.Byte() != 1 {
			r.Fail()
		}
	case Alter:
		c.Given, c.Capacity, c.Pools = Members(r.Byte()), int(r.Uint()), readAmounts(r)
		c.Details, c.DepartsAt, c.Selling = r.String(), r.Int(), r.Bool()
	case Amend:
		c.Booking, c.Given = r.String(), Members(r.Byte())
		c.Seats, c.Take, c.Details, c.Revision = readSeats(r, v), readAmounts(r), r.String(), r.Int()
	case ListSailings:
		c.From, c.Count = r.String(), int(r.Uint())
	case ListBookings:
		c.From, c.Count = r.String(), int(r.Uint())
		c.State, c.Customer, c.OnlyCancelled = State(r.Byte()), r.String(), r.Bool()
	case Search:
		c.Wanted = readWanted(r)
	default:
		if c.Op.ofJourneys() {
			return readJourneys(r, c.Op)
		}
	}
	return c
}

func writeSeats(w *codec.Writer, seats []int) {
	w.Uint(uint64(len(seats)))
	for _, seat := range seats {
		w.Uint(uint64(seat))
	}
}

func readSeats(r *codec.Reader, v *Viewer) []int {
	n := r.Count()
	if n > MaxHeld {
		r.Fail()
	}
	if n == 0 || n > MaxHeld {
		return nil
	}
	seats := v.makeSeats(n)
	for i := range seats {
		seats[i] = int(r.Uint())
	}
	return seats
}

// finish returns an error unless r has been read exactly to its end.
func finish(r *codec.Reader) error {
	if r.Len() > 0 {
		r.Fail()
	}
	return r.Err()
}
