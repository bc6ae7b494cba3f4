package ledger

import (
	"iter"

	"github.com/ferrybook/mayfly"
)

// A page of a list ends early at these, so that it fits in an answer and keeps no customer waiting.
const (
	pageBytes = 240 << 10
	pageRows  = 5 * MaxListed // that it looks at
	pageRead  = 1536 << 10    // the bytes of journeys among those
)

// scanBytes is how much a call that looks through many rows reads, before it leaves the rest. A node allows four times that.
const scanBytes = 8 << 20

// rowBytes is about what a node counts for reading a row of a scope.
func rowBytes(scope, key string, value []byte) int { return 4 + len(scope) + len(key) + len(value) }

func listSailings(tx mayfly.Tx, from string, limit int) (a Answer) {
	for sailing, value := range tx.Listed(from) {
		if len(a.Sailings) == limit {
			a.Next = sailing
			break
		}
		l, ok := decodeLabel(sailing, value)
		if !ok {
			return Answer{Code: Damaged}
		}
		a.Sailings = append(a.Sailings, l.Listing)
	}
	return a
}

// bookings yields the sailing's bookings as they stand, in the order of their names from one on, and whether
// each could be read. They have yet to be made complete.
func (s *sailing) bookings(tx mayfly.Tx, from string) iter.Seq2[Booking, bool] {
	return func(yield func(Booking, bool) bool) {
		for name, value := range tx.Scan(max(from, firstName)) {
			var b row
			ok := b.decode(name, value) == OK
			if ok {
				s.settle(tx, &b)
			}
			if !yield(b.Booking, ok) {
				return
			}
		}
	}
}

// listBookings goes on past whatever is missing, so that a run which finds little in memory has all of its page fetched together.
func listBookings(tx mayfly.Tx, c Command) (a Answer) {
	s, code := loadSailing(tx)
	rows, holds, size := 0, 0, 0
	for b, ok := range s.bookings(tx, c.From) {
		if len(a.Bookings) == c.Count || rows == pageRows || holds == MaxListed || size >= pageBytes {
			a.Next = b.Name
			break
		}
		if rows++; ok && !c.mayList(&b) {
			continue
		}
		if holds++; !ok || !b.complete(tx) {
			if code == OK {
				code = Damaged
			}
		} else if c.Customer == "" || b.Customer == c.Customer {
			a.Bookings = append(a.Bookings, b)
			size += b.mostBytes()
		}
	}
	if code != OK {
		return Answer{Code: code}
	}
	return a
}

// mayList applies the filters that need nothing of a booking's hold.
func (c *Command) mayList(b *Booking) bool {
	return (c.State == 0 || b.State == c.State) && (b.Cancelled || !c.OnlyCancelled)
}

// mostBytes is no less than what writeWhole appends.
func (b *Booking) mostBytes() int {
	return 40 + b.Tie.mostBytes() + len(b.Name) + 2*len(b.Seats) + b.Take.mostBytes() + len(b.Customer) + len(b.Details)
}

func (t *Tie) mostBytes() int {
	if t == nil {
		return 0
	}
	return 40 + len(t.Home.Route) + len(t.Home.Sailing) + len(t.Journey) + len(t.first) + len(t.by)
}

func (as Amounts) mostBytes() (size int) {
	for _, a := range as {
		size += 6 + len(a.Pool)
	}
	return size
}
