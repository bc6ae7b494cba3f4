package prefill

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"

	"github.com/ferrybook/mayfly/ferrybook/ledger"
	"github.com/ferrybook/mayfly/internal/proto/state"
)

// Sailing returns the name of a filled route's nth sailing, counted from 1.
func Sailing(n int) string { return fmt.Sprintf("past-%04d", n) }

const (
	onSale = 6   // sailings at a time
	spare  = 200 // seats that every sailing keeps free, for later writes
)

// customers make up a route's past: they hold seats, and then mostly buy them.
type customers struct {
	rand     *rand.Rand
	sailings int
	selling  []*sailing
	errands  []errand
}

type sailing struct {
	name           string
	capacity, next int // seats from next on have never been asked for
}

// An errand is what a customer will come back to do.
type errand struct {
	sailing string
	ledger.Command
}

func (cs *customers) next() errand {
	switch {
	case len(cs.selling) < onSale:
		cs.sailings++
		s := &sailing{name: Sailing(cs.sailings), capacity: 1500 + 100*cs.rand.IntN(16), next: 1}
		cs.selling = append(cs.selling, s)
		return errand{s.name, ledger.Command{Op: ledger.Open, Capacity: s.capacity}}
	case len(cs.errands) > 200: // paying takes a while
		i := cs.rand.IntN(len(cs.errands) / 4)
		e := cs.errands[i]
		cs.errands[i], cs.errands = cs.errands[0], cs.errands[1:]
		return e
	}
	i, party := cs.rand.IntN(onSale), pick(cs.rand, 1, 1, 1, 2, 2, 2, 2, 3, 4, 4)
	s, c := cs.selling[i], ledger.Command{Op: ledger.Hold, TTL: ledger.DefaultTTL}
	first := s.next
	if cs.rand.IntN(20) == 0 { // from a stale map, so probably taken
		first = 1 + cs.rand.IntN(s.next)
	} else if s.next += party; s.next > s.capacity-spare {
		cs.selling = slices.Delete(cs.selling, i, i+1)
	}
	for seat := first; seat < first+party; seat++ {
		c.Seats = append(c.Seats, seat)
	}
	c.Customer, c.Details = cs.person(party)
	return errand{s.name, c}
}

// person returns a customer, and about 130 bytes of what a booking site keeps.
func (cs *customers) person(party int) (customer, details string) {
	r := cs.rand
	given := pick(r, "Aino", "Bjorn", "Catriona", "Dimitris", "Eleni", "Fergus", "Giulia", "Hamish", "Ingrid", "Joao", "Kaisa", "Luca")
	family := pick(r, "Andersen", "Bianchi", "Campbell", "Dahl", "Esposito", "Ferreira", "Gallagher", "Halvorsen", "Ioannou", "Jokinen")
	return fmt.Sprint("c", r.IntN(3_000_000)), fmt.Sprintf("%s %s; %s%d@example.com; +44 7%09d; passengers %d; fare %s; payment %016x",
		given, family, strings.ToLower(given+"."+family), r.IntN(10_000), r.IntN(1e9), party, pick(r, "saver", "standard", "flexible"), r.Uint64())
}

// heard tells the customer of an errand that it succeeded, at an index.
func (cs *customers) heard(e errand, index uint64) {
	switch n := cs.rand.IntN(100); {
	case e.Op == ledger.Hold && n < 83:
		e.Command = ledger.Command{Op: ledger.Sell, Booking: ledger.BookingName(index)}
	case e.Op == ledger.Hold && n < 93:
		e.Command = ledger.Command{Op: ledger.Release, Booking: ledger.BookingName(index)}
	case e.Op == ledger.Sell && n < 5:
		e.Op = ledger.Refund
	default:
		return
	}
	cs.errands = append(cs.errands, e)
}

// command returns the errand as a gateway would send it, with a UUID for a key.
func (cs *customers) command(e errand) state.Command {
	a, b := cs.rand.Uint64(), cs.rand.Uint64()
	key := fmt.Sprintf("%08x-%04x-4%03x-%04x-%012x", a>>32, a>>16&0xffff, a&0xfff, b>>48, b&(1<<48-1))
	return state.Command{Scope: e.sailing, ID: key, Body: e.Encode()}
}

func pick[T any](r *rand.Rand, from ...T) T { return from[r.IntN(len(from))] }
