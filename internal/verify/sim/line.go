package sim

import (
	"reflect"

	"github.com/ferrybook/mayfly/ferrybook/ledger"
	"github.com/ferrybook/mayfly/ferrybook/ledger/ledgertest"
	"github.com/ferrybook/mayfly/internal/proto/state"
)

// With Options.Line, clients fight over pools as they do over seats, and make all the other calls of a ferry line.

var pools = ledger.Amounts{{Pool: "cabins", N: 3}, {Pool: "lane", N: 10}}

func (w *world) someOf(most ledger.Amounts) (some ledger.Amounts) {
	for _, a := range most {
		if w.chance(0.6) {
			some = append(some, ledger.Amount{Pool: a.Pool, N: 1 + w.Int64N(a.N)})
		}
	}
	return some
}

func (w *world) timetable() ledger.Command {
	departs := genesis + (w.now + w.span(100*ms, patience)).Milliseconds()
	return ledger.Command{Op: ledger.Open, Capacity: seats, Pools: pools, Given: ledger.GivenDeparture, DepartsAt: departs}
}

func (w *world) inventOnLine(r *route, sailing string, known booking) *operation {
	if w.chance(w.plan.readShare) {
		if w.chance(0.5) {
			wanted := ledger.Wanted{Before: ledger.Undated, Seats: w.Int64N(3), Take: w.someOf(pools), Limit: 1 + w.IntN(3)}
			return r.operation(ledger.Directory, ledger.Command{Op: ledger.Search, Wanted: &wanted})
		}
		return r.operation(sailing, ledger.Command{Op: ledger.ListBookings, Count: 1 + w.IntN(20), State: pick(w.dice, 0, 0, ledger.Held, ledger.Sold)})
	}
	switch n := w.IntN(100); {
	case n < 50:
		return r.operation(sailing, ledger.Command{Op: ledger.Hold, Count: w.IntN(2), Take: w.someOf(pools), Customer: "c", TTL: w.span(100*ms, patience).Milliseconds()})
	case n < 80:
		c := ledger.Command{Op: ledger.Amend, Booking: known.name, Seats: []int{1 + w.IntN(seats)}[:w.IntN(2)], Take: w.someOf(pools), Details: "new"}
		c.Given = ledger.Members(1+w.IntN(7)) | pick(w.dice, 0, 0, ledger.GivenRevision)
		return r.operation(known.sailing, c)
	case n < 97:
		c := ledger.Command{Op: ledger.Alter, Given: ledger.GivenPools | ledger.GivenSelling, Pools: w.someOf(pools), Selling: w.chance(0.8)}
		if w.chance(0.3) {
			c.Given, c.Capacity = c.Given|ledger.GivenSeats, seats-w.IntN(3)
		}
		return r.operation(sailing, c)
	}
	return r.operation(r.sailings[0], ledger.Command{Op: ledger.Cancel})
}

// checkLine follows each decision that is committed. The other checks hold all that clients see to the ledger
// as one machine runs it. These hold the ledger itself to its rules.
func (w *world) checkLine(r *route, m *model, d *state.Decision) {
	c, err := ledger.DecodeCommand(d.Body)
	if err != nil {
		return
	}
	a, _ := ledger.DecodeAnswer(c, d.Index, d.At, m.scope(d.Scope).complete(outcomeOf(d)).Answer)
	w.reach("line: " + c.Op.String() + " " + a.Code.String())
	if !m.scope(d.Scope).retired {
		w.checkStock(m, d.Scope)
	}
	if r.leapt = r.leapt || len(m.leaps) > 0; r.leapt { // the model of the rules takes no leap back
		return
	}
	if r.rules == nil {
		r.rules = map[string]*ledgertest.Model{}
	}
	if r.rules[d.Scope] == nil {
		r.rules[d.Scope] = new(ledgertest.Model)
	}
	if code, b := r.rules[d.Scope].Do(c, d.At, a.Booking.Name); code != a.Code || !reflect.DeepEqual(b, a.Booking) {
		w.fail(Answer, "%s %s %+v is decided as %v %+v; the rules say %v %+v", r.Name, d.Scope, c, a.Code, a.Booking, code, b)
	}
}

// checkStock adds up what a sailing's bookings occupy.
func (w *world) checkStock(m *model, sailing string) {
	read := func(c ledger.Command) ledger.Answer {
		a, _ := ledger.DecodeAnswer(c, 0, 0, m.query(state.Command{Scope: sailing, Body: c.Encode()}).Answer)
		return a
	}
	taken, seated := map[string]int64{}, map[int]bool{}
	for c, more := (ledger.Command{Op: ledger.ListBookings, Count: ledger.MaxListed}), true; more; more = c.From != "" {
		page := read(c)
		for _, b := range page.Bookings {
			if !b.State.Occupies() {
				continue
			}
			for _, a := range b.Take {
				taken[a.Pool] += a.N
			}
			for _, seat := range b.Seats {
				if seated[seat] {
					w.fail(NeverOversold, "at index %d, seat %d of %s is in two bookings", m.index, seat, sailing)
				}
				seated[seat] = true
			}
		}
		c.From = page.Next
	}
	stock := read(readOfSeats)
	if stock.Code == ledger.Damaged || stock.Map.Free() != stock.Map.Capacity()-len(seated) {
		w.fail(NeverOversold, "at index %d, %s reads %v %v, and its bookings have %d seats", m.index, sailing, stock.Code, stock.Map, len(seated))
	}
	for _, size := range stock.Timetable.Pools {
		if n, free := taken[size.Pool], stock.Free.Of(size.Pool); n > size.N || n+free != size.N {
			w.fail(NeverOversold, "at index %d, bookings have %d of the %d %s of %s, and %d are free", m.index, n, size.N, size.Pool, sailing, free)
		}
	}
}
