// Package history is the record of what clients sent to the booking API and
// what they got back: its words, and the file that it is saved in.
//
// It is written from the API's documents alone and shares no code with the
// ledger or the gateway, so that a mistake in those is not repeated here.
package history

import (
	"encoding/binary"
	"fmt"
	"slices"
	"time"

	"github.com/cespare/xxhash/v2"
)

// A Time is Unix microseconds by one machine's clock, which never steps.
type Time int64

// A Clock reads the wall clock once, and from then on the monotonic one.
type Clock struct{ origin time.Time }

// NewClock starts a clock.
func NewClock() Clock { return Clock{time.Now()} }

// Now returns the present.
func (c Clock) Now() Time { return Time(c.origin.UnixMicro()).Add(time.Since(c.origin)) }

// Millis returns the Time of one of the API's timestamps.
func Millis(ms int64) Time { return Time(ms * 1000) }

func (t Time) Add(d time.Duration) Time { return t + Time(d.Microseconds()) }
func (t Time) Sub(u Time) time.Duration { return time.Duration(t-u) * time.Microsecond }
func (t Time) String() string           { return time.UnixMicro(int64(t)).UTC().Format("15:04:05.000000") }

// A Digest stands for a string that is only ever compared. Zero is the empty string.
type Digest uint64

// DigestOf returns the digest of b.
func DigestOf(b []byte) Digest {
	if len(b) == 0 {
		return 0
	}
	return Digest(xxhash.Sum64(b))
}

// PartyOf returns the digest of a booking's customer and details.
func PartyOf(customer, details []byte) Digest { return DigestOf(customer)*31 + DigestOf(details) }

// Seats is a set of seat numbers that can be compared with ==.
type Seats string

// SeatsOf returns the set of the numbers, which it sorts.
func SeatsOf(numbers ...int) Seats {
	slices.Sort(numbers)
	b := make([]byte, 0, 16)
	for _, n := range numbers {
		b = binary.BigEndian.AppendUint16(b, uint16(n))
	}
	return Seats(b)
}

// All yields the numbers in order.
func (s Seats) All(yield func(int) bool) {
	for i := 0; i+1 < len(s) && yield(int(s[i])<<8|int(s[i+1])); i += 2 {
	}
}

// Len returns the size of the set.
func (s Seats) Len() int       { return len(s) / 2 }
func (s Seats) String() string { return fmt.Sprint(slices.Collect(s.All)) }

// An Op is a kind of call.
type Op uint8

const (
	UnknownOp Op = iota // a write that this package has no word for
	Open
	Hold
	Sell
	Release
	Refund
	Retire
	ReadSailing
	ReadBooking
	ReadLog
)

var ops = []string{"unknown", "open", "hold", "sell", "release", "refund", "retire", "read-sailing", "read-booking", "read-log"}

// Write reports whether the op takes a place in the log.
func (o Op) Write() bool    { return o < ReadSailing }
func (o Op) String() string { return word(ops, o) }

// A State is a booking's state.
type State uint8

const (
	NoState State = iota
	Held
	Sold
	Released
	Refunded
	Expired
)

var states = []string{"", "held", "sold", "released", "refunded", "expired"}

func (s State) String() string { return word(states, s) }

// A Code says why a call was refused.
type Code uint8

const (
	NoCode Code = iota
	SailingExists
	SeatTaken
	NoSuchSeat
	SoldOut
	WrongState
	HoldsLive
	NoSuchSailing
	NoSuchBooking
	SailingRetired
	KeyReused
	NoSuchRoute
	OtherCode
)

var codes = []string{"", "sailing_exists", "seat_taken", "no_such_seat", "sold_out", "wrong_state", "holds_live",
	"no_such_sailing", "no_such_booking", "sailing_retired", "key_reused", "no_such_route", "other"}

func (c Code) String() string { return word(codes, c) }

func word[T ~uint8](words []string, v T) string {
	if int(v) < len(words) {
		return words[v]
	}
	return "invalid"
}

// A Request is what a call asks. Two are the same request exactly if they are ==.
type Request struct {
	Sailing string
	Seats   Seats  // hold
	Key     Digest // writes
	Booking Digest // sell, release, refund, read-booking
	Party   Digest // hold
	TTL     uint32 // hold, in milliseconds
	Count   uint16 // hold: seats wanted; open: seats on board
	Op      Op
}

func (r Request) String() string {
	s := fmt.Sprintf("%v on %s", r.Op, r.Sailing)
	if r.Booking != 0 {
		s += fmt.Sprintf(" booking #%x", r.Booking)
	}
	if r.Seats != "" {
		s += fmt.Sprintf(" seats %v", r.Seats)
	}
	if r.Count != 0 {
		s += fmt.Sprintf(" count %d", r.Count)
	}
	if r.Key != 0 {
		s += fmt.Sprintf(" key #%x", r.Key)
	}
	return s
}

// An Answer is what a call got. Its zero value is no answer at all.
type Answer struct {
	Index   uint64
	At      int64 // Unix milliseconds
	Expires int64
	Booking Digest
	Party   Digest
	Map     Digest
	Seats   Seats
	Status  uint16
	Size    uint16 // of the sailing
	Free    uint16
	Code    Code
	State   State
}

// Undecided reports whether the write may or may not have taken effect.
func (a Answer) Undecided() bool { return a.Status == 0 || a.Status == 429 || a.Status >= 500 }

// OK reports success.
func (a Answer) OK() bool { return a.Status/100 == 2 }

// Placed reports whether the answer depends on the route's state, and so has an
// index and a time.
func (a Answer) Placed() bool {
	return a.OK() || a.Status == 409 || a.Status == 404 && (a.Code == NoSuchSailing || a.Code == NoSuchBooking)
}

func (a Answer) String() string {
	s := fmt.Sprintf("%d %v%v", a.Status, a.Code, a.State)
	if a.Code != NoCode && a.State != NoState {
		s = fmt.Sprintf("%d %v (%v)", a.Status, a.Code, a.State)
	}
	if a.Booking != 0 {
		s += fmt.Sprintf(" booking #%x seats %v party #%x expires %d", a.Booking, a.Seats, a.Party, a.Expires)
	}
	if a.Size != 0 {
		s += fmt.Sprintf(" %d of %d free, map #%x", a.Free, a.Size, a.Map)
	}
	return s + fmt.Sprintf(" [index %d at %d]", a.Index, a.At)
}

// A Try is one HTTP exchange. Start is read before the first byte is sent, and
// End after the last has arrived.
type Try struct {
	Start, End Time
	Request    Request
	Answer     Answer
	// Map is the seat map in full. It is kept only for a sailing that was opened
	// before the history began, whose seats the checker has to learn.
	Map string
	// GaveUp is set on a 429 that the workload told its customer to take as final.
	// Any other write that ends without a decided answer is unanswered.
	GaveUp bool
	Clock  int // which file's clock Start and End are on; set by reading
}

// An Entry is one line of a route's log. Of its answer, the log gives the index,
// time, status, code, booking and seats.
type Entry struct {
	Request Request
	Answer  Answer
}

// A Page is one call of the log. It lists every write with From <= index < Next,
// or says, by being Last, that there were none from From on when it began.
type Page struct {
	Start      Time
	From, Next uint64
	Last       bool
	Clock      int
}

// A Poll is what a follower got at one time, from a call or from a stream. It claims to list every write with
// From <= index < Next. The entries are recorded in full when the log is read at the end.
type Poll struct {
	Start, End Time
	From, Next uint64
	Listing    Listing
	Clock      int
}

// A Listing stands for a list of entries that is only ever compared.
type Listing struct {
	Count  int
	Last   uint64 // the index of the last
	Digest Digest // of all that is in them, in order
}

// ListingOf returns the listing of some entries.
func ListingOf(entries []Entry) Listing {
	if len(entries) == 0 {
		return Listing{}
	}
	e := encoder{make([]byte, 0, 128*len(entries))}
	for i := range entries {
		e.entry(&entries[i])
	}
	return Listing{len(entries), entries[len(entries)-1].Answer.Index, DigestOf(e.Writer)}
}

func (l Listing) String() string {
	return fmt.Sprintf("%d entries up to index %d (#%x)", l.Count, l.Last, l.Digest)
}

// A Sighting is the admin port showing a node as the leader of a term.
type Sighting struct {
	Term, Incarnation uint64
	Node              uint8
}

// A Route is all that was recorded of one route, in no particular order.
type Route struct {
	Name      string
	Tries     []Try
	Entries   []Entry
	Pages     []Page
	Polls     []Poll
	Sightings []Sighting
}
