package ledger_test

import (
	"cmp"
	"fmt"
	"testing"
	"time"

	"github.com/ferrybook/mayfly"
	"github.com/ferrybook/mayfly/ferrybook/ledger"
	"github.com/ferrybook/mayfly/ferrybook/ledger/ledgertest"
	"github.com/ferrybook/mayfly/internal/proto/result"
	"github.com/ferrybook/mayfly/internal/proto/state"
	"github.com/ferrybook/mayfly/internal/verify/golden"
	"github.com/ferrybook/mayfly/internal/verify/solo"
)

// A fleet is some routes that run the ledger on the library's own state, and send each other messages.
type fleet struct {
	*solo.Network
	t    *testing.T
	keys int
}

// A dumping ledger answers the empty query with all of a sailing's rows.
type dumping struct{ ledger.Ledger }

func (d dumping) Query(tx mayfly.Tx, query []byte) []byte {
	if len(query) > 0 {
		return d.Ledger.Query(tx, query)
	}
	var rows golden.Table
	for key, value := range tx.Scan("") {
		rows.Add([]byte(key), value)
	}
	return rows.Bytes()
}

func (f *fleet) stored(places ...ledger.Place) (rows []byte) {
	for _, p := range places {
		rows = append(rows, f.Group(p.Route).Read(p.Sailing, nil).Answer...)
	}
	return rows
}

func newFleet(t *testing.T) *fleet { return fleetOf(t, dumping{}, 0) }

// fleetOf takes 0 for the newest version.
func fleetOf(t *testing.T, machine mayfly.Machine, version uint32) *fleet {
	release, err := state.Describe(machine)
	if err != nil {
		t.Fatal(err)
	}
	return &fleet{t: t, Network: solo.NewNetwork(solo.Config{
		Release: release, Version: cmp.Or(version, release.Newest), Now: ledgertest.Epoch,
		Panicked: func(p *state.Panic) { t.Errorf("%v\n%s", p, p.Stack) },
		Stuck:    func(why error) { t.Error(why) },
	})}
}

// open makes a sailing with a pool of cabins, and its route if there is none.
func (f *fleet) open(route, sailing string, size int) ledger.Place {
	if f.Group(route) == nil {
		f.Create(route)
	}
	p := ledger.Place{Route: route, Sailing: sailing}
	f.try(p, f.keyed(ledger.Command{Op: ledger.Open, Capacity: size, Pools: amounts("cabins", size)}))
	return p
}

// A request is a write, as each of its tries has it.
type request struct {
	ledger.Command
	key string
}

func (f *fleet) keyed(c ledger.Command) request {
	f.keys++
	key := fmt.Sprint("k", f.keys)
	if c.Trip != nil {
		c.Trip.Key = key
	}
	return request{c, key}
}

// try makes one try of a write, as a gateway does. It has no answer if it would have to wait, or its sailing has gone.
func (f *fleet) try(p ledger.Place, r request) (a ledger.Answer, answered bool) {
	f.t.Helper()
	if f.Group(p.Route) == nil {
		return a, false
	}
	o := f.Write(p.Route, state.Command{Scope: p.Sailing, ID: r.key, Body: r.Encode()})
	if a, answered = f.decode(r.Command, o); a.Report == nil {
		return a, answered
	}
	final, err := a.Report.Conclude(r.Op, result.Replies(o))
	if err != nil {
		f.t.Fatal(err)
	}
	if !final && r.Op != ledger.Detach {
		later, ok := f.read(p, readJourney(a.Report.Journeys[0].Name))
		if !ok || !later.Report.Hold.Given || later.Report.Hold.Value.Code != ledger.OK && !later.Report.Journeys[0].Settled {
			return a, false
		}
		a.Report.Verdict = later.Report.Hold.Value
	}
	a.Code = a.Report.Code
	return a, true
}

func (f *fleet) decode(c ledger.Command, o state.Outcome) (ledger.Answer, bool) {
	f.t.Helper()
	if o.Status == state.Waiting || o.Status == state.Retired || o.Status == state.Overloaded {
		return ledger.Answer{}, false
	}
	a, err := ledger.DecodeAnswer(c, o.Index, o.At, o.Answer)
	if o.Status != state.Decided || err != nil || a.Code == ledger.Invalid || a.Code == ledger.Damaged {
		f.t.Fatalf("%v has the status %d, and the answer %q: %v", c.Op, o.Status, o.Answer, err)
	}
	return a, true
}

func (f *fleet) read(p ledger.Place, c ledger.Command) (a ledger.Answer, there bool) {
	f.t.Helper()
	if g := f.Group(p.Route); g != nil {
		a, there = f.decode(c, g.Read(p.Sailing, c.Encode()))
	}
	return a, there && a.Code != ledger.NoSuchSailing
}

// expect makes a write, and requires its code.
func (f *fleet) expect(p ledger.Place, c ledger.Command, want ledger.Code) ledger.Answer {
	f.t.Helper()
	a, answered := f.try(p, f.keyed(c))
	if !answered || a.Code != want {
		f.t.Fatalf("%v at %v: answered %t with %v, want %v", c.Op, p, answered, a.Code, want)
	}
	return a
}

// sold makes a sold journey.
func (f *fleet) sold(legs ...ledger.Wish) ledger.Journey {
	f.t.Helper()
	name := f.expect(legs[0].Place, holdJourney(time.Minute, legs...), ledger.OK).Report.Journeys[0].Name
	return f.expect(legs[0].Place, onJourney(ledger.SellJourney, name), ledger.OK).Report.Journeys[0]
}

func (f *fleet) journey(home ledger.Place, name string) ledger.Journey {
	f.t.Helper()
	a, _ := f.read(home, readJourney(name))
	if a.Report == nil || a.Code != ledger.OK {
		f.t.Fatalf("%s cannot be read at %v: %v", name, home, a.Code)
	}
	return a.Report.Journeys[0]
}

func (f *fleet) leg(l ledger.Leg) ledger.Booking {
	f.t.Helper()
	a, _ := f.read(l.Place, ledger.Command{Op: ledger.ReadBooking, Booking: l.Booking})
	return a.Booking
}

// holdJourney's home is on the route of the first leg.
func holdJourney(ttl time.Duration, legs ...ledger.Wish) ledger.Command {
	return ledger.Command{Op: ledger.HoldJourney, Customer: "ada", Details: "a car", TTL: ttl.Milliseconds(), Trip: &ledger.Trip{Route: legs[0].Route, Legs: legs}}
}

func changeOf(home ledger.Place, old string, legs ...ledger.Wish) ledger.Command {
	c := holdJourney(time.Minute, legs...)
	if c.Op, c.Trip.Route, c.Customer = ledger.Change, home.Route, "ben"; ledger.IsJourney(old) {
		c.Trip.Journey = old
	} else {
		c.Booking = old
	}
	return c
}

func onJourney(op ledger.Op, name string) ledger.Command {
	c := ledger.Command{Op: op, Trip: &ledger.Trip{Journey: name}}
	if op == ledger.ExtendJourney {
		c.TTL = 20_000
	}
	return c
}

func readJourney(name string) ledger.Command { return onJourney(ledger.ReadJourney, name) }

func detach(booking string) ledger.Command {
	return ledger.Command{Op: ledger.Detach, Booking: booking, Trip: &ledger.Trip{}}
}

func wish(p ledger.Place, seats ...int) ledger.Wish { return ledger.Wish{Place: p, Seats: seats} }
