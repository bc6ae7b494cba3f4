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
	MaxListed   = 1000 // sailings in one answer
)

// An Op says what a Command asks for. The numbers are stored: never change one.
type Op uint8

// Writes.
const (
	Open    Op = iota + 1 // Capacity
	Hold                  // Seats or Count; Customer, TTL, Details
	Sell                  // Booking
	Release               // Booking
	Refund                // Booking
	Retire
	Extend // Booking, TTL
)

// Reads.
const (
	ReadSeats    Op = iota + 64
	ReadBooking     // Booking
	ListSailings    // From, Count; its scope is Directory
)

// Directory is the scope in which to ask ListSailings. No sailing has its name.
const Directory = "$sailings"

var opNames = [...]string{
	Open: "open", Hold: "hold", Sell: "sell", Release: "release", Refund: "refund", Retire: "retire", Extend: "extend",
	ReadSeats: "read_seats", ReadBooking: "read_booking", ListSailings: "list_sailings",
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

// A Command is a write to one sailing, or a read. Each Op lists the fields that
// it uses, and the others are ignored.
type Command struct {
	Op       Op
	Capacity int
	Seats    []int // numbered from 1
	Count    int
	Customer string
	TTL      int64
	Details  string
	Booking  string
	From     string
}

// ValidName reports whether s can name a route, a sailing or a booking.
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
		return within("seats", c.Capacity, 1, MaxSeats)
	case Hold:
		return errors.Join(
			c.validateSeats(),
			within("the bytes in customer", len(c.Customer), 1, MaxCustomer),
			within("ttl_ms", c.TTL, MinTTL, MaxTTL),
			within("the bytes in details", len(c.Details), 0, MaxDetails))
	case Sell, Release, Refund, ReadBooking:
		return CheckName("booking", c.Booking)
	case Extend:
		return errors.Join(CheckName("booking", c.Booking), within("ttl_ms", c.TTL, MinTTL, MaxTTL))
	case Retire, ReadSeats:
		return nil
	case ListSailings:
		if c.From != "" && !ValidName(c.From) {
			return CheckName("sailing", c.From)
		}
		return within("limit", c.Count, 1, MaxListed)
	}
	return fmt.Errorf("unknown op %v", c.Op)
}

func (c Command) validateSeats() error {
	switch {
	case len(c.Seats) == 0:
		return within("count", c.Count, 1, MaxHeld)
	case c.Count != 0:
		return errors.New("give seats or count, not both")
	case len(c.Seats) > MaxHeld:
		return within("the length of seats", len(c.Seats), 1, MaxHeld)
	}
	for i, seat := range c.Seats {
		if seat < 1 {
			return fmt.Errorf("seats are numbered from 1, not %d", seat)
		}
		if slices.Contains(c.Seats[:i], seat) {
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
// same bytes, which is how the library tells a retry from a reused key.
func (c Command) Encode() []byte {
	w := make(codec.Writer, 0, 14+2*len(c.Seats)+len(c.Customer)+len(c.Details)+len(c.Booking))
	w.Byte(byte(c.Op))
	switch c.Op {
	case Open:
		w.Uint(uint64(c.Capacity))
	case Hold:
		writeSeats(&w, c.Seats)
		w.Uint(uint64(c.Count))
		w.Uint(uint64(c.TTL))
		w.String(c.Customer)
		w.String(c.Details)
	case Sell, Release, Refund, ReadBooking:
		w.String(c.Booking)
	case Extend:
		w.String(c.Booking)
		w.Uint(uint64(c.TTL))
	case ListSailings:
		w.String(c.From)
		w.Uint(uint64(c.Count))
	}
	return w
}

// DecodeCommand undoes Command.Encode. It returns only valid commands.
func DecodeCommand(data []byte) (Command, error) {
	r := codec.NewReader(data)
	c := readCommand(&r)
	if err := finish(&r); err != nil {
		return Command{}, err
	}
	return c, c.Validate()
}

func readCommand(r *codec.Reader) Command {
	c := Command{Op: Op(r.Byte())}
	switch c.Op {
	case Open:
		c.Capacity = int(r.Uint())
	case Hold:
		c.Seats, c.Count, c.TTL = readSeats(r), int(r.Uint()), int64(r.Uint())
		c.Customer, c.Details = r.String(), r.String()
	case Sell, Release, Refund, ReadBooking:
		c.Booking = r.String()
	case Extend:
		c.Booking, c.TTL = r.String(), int64(r.Uint())
	case ListSailings:
		c.From, c.Count = r.String(), int(r.Uint())
	}
	return c
}

func writeSeats(w *codec.Writer, seats []int) {
	w.Uint(uint64(len(seats)))
	for _, seat := range seats {
		w.Uint(uint64(seat))
	}
}

func readSeats(r *codec.Reader) []int {
	n := r.Count()
	if n > MaxHeld {
		r.Fail()
	}
	if n == 0 || n > MaxHeld {
		return nil
	}
	seats := make([]int, n)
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
