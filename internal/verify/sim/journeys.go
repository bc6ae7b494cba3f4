package sim

import (
	"fmt"
	"slices"
	"time"

	"github.com/ferrybook/mayfly/ferrybook/ledger"
	"github.com/ferrybook/mayfly/internal/proto/result"
	"github.com/ferrybook/mayfly/internal/proto/state"
)

// With Options.Journeys, most calls hold, sell and change journeys over the sailings of all routes. The other checks
// hold each route to the ledger as one machine runs it. These hold the routes together to the promises of journeys.

// longestTrip is the most that a journey's hold lasts.
const longestTrip = 8 * time.Second

// slowCopy returns how long it takes to read the largest record, where the store gives one item a call. At the
// smallest scale a record of journeys has thousands, which no other run's does.
func (w *world) slowCopy() (d time.Duration) {
	if !w.plan.journeys || w.plan.pageBytes == 0 {
		return 0
	}
	for _, r := range w.routes {
		for _, m := range r.members {
			pieces, _ := m.items()
			d = max(d, time.Duration(len(pieces))*w.plan.storeDelay.P50)
		}
	}
	return d
}

// makes reports whether a journey has made one of its legs, and not kept it.
func makes(j *ledger.Journey, leg int) bool {
	return j.Legs[leg].Booking == fmt.Sprint("b", j.Name[1:], "-", leg+1)
}

func (w *world) wish(r *route, sailing string) ledger.Wish {
	wish := ledger.Wish{Place: ledger.Place{Route: r.Name, Sailing: sailing}, Count: 1 + w.IntN(3)/2}
	if w.chance(0.2) {
		wish.Seats, wish.Count = []int{1 + w.IntN(seats)}, 0
	}
	return wish
}

func (w *world) anyWish() ledger.Wish {
	r := pick(w.dice, w.routes...)
	return w.wish(r, pick(w.dice, append([]string{"s1"}, r.sailings...)...))
}

// inventJourney needs an open sailing. It knows of the journeys that clients have been told are held.
func (w *world) inventJourney(r *route) *operation {
	home := booking{pick(w.dice, r.sailings...), ""}
	c := ledger.Command{Op: ledger.HoldJourney, Customer: "c", TTL: w.span(100*ms, longestTrip).Milliseconds()}
	c.Trip = &ledger.Trip{Key: r.nextKey(), Route: r.Name, Legs: []ledger.Wish{w.wish(r, home.sailing), w.anyWish()}}
	if n := len(r.journeys); n > 0 && w.chance(0.7) {
		home = r.journeys[n-int(w.spread(1, float64(n+1)))] // mostly a recent one
		c.Trip.Journey, c.Trip.Legs[0] = home.name, ledger.Wish{Keep: 1 + w.IntN(2)}
		c.Op = pick(w.dice, ledger.SellJourney, ledger.SellJourney, ledger.SellJourney, ledger.RefundJourney, ledger.RefundJourney,
			ledger.Change, ledger.Change, ledger.ReleaseJourney, ledger.ExtendJourney, ledger.ReadJourney)
	} else if w.chance(0.02) {
		r.cancels, c = true, ledger.Command{Op: ledger.Cancel}
	}
	return r.operation(home.sailing, c)
}

// mayBreak reports whether the promises of journeys have been suspended.
func (w *world) mayBreak() bool {
	return w.eras.Era > 0 || slices.ContainsFunc(w.routes, func(r *route) bool { return r.cancels || r.ended })
}

// ask reads what has been committed. It reports false if the sailing has gone.
func (m *model) ask(sailing string, c ledger.Command) (ledger.Answer, bool) {
	o := m.query(state.Command{Scope: sailing, Body: c.Encode()})
	a, _ := ledger.DecodeAnswer(c, o.Index, o.At, o.Answer)
	return a, o.Status == state.Decided && a.Code != ledger.NoSuchSailing
}

func (w *world) leg(l ledger.Leg) (_ ledger.Booking, there bool) {
	a, there := w.named(l.Route).latest().ask(l.Sailing, ledger.Command{Op: ledger.ReadBooking, Booking: l.Booking})
	return a.Booking, there
}

// journeyOf returns a leg's, which is the zero Journey if its home does not know it.
func (w *world) journeyOf(b *ledger.Booking) (_ ledger.Journey, there bool) {
	a, there := w.named(b.Tie.Home.Route).latest().ask(b.Tie.Home.Sailing, ledger.Command{Op: ledger.ReadJourney, Trip: &ledger.Trip{Journey: b.Tie.Journey}})
	if !there || a.Code != ledger.OK {
		return ledger.Journey{}, there
	}
	return a.Report.Journeys[0], true
}

// checkJourneys follows each decision that is committed.
func (w *world) checkJourneys(m *model, d *state.Decision) {
	r, err := ledger.DecodeReport(d.Answer)
	if err != nil || m.scope(d.Scope).retired {
		return
	}
	if r.Changed {
		w.checkStock(m, d.Scope)
	}
	if w.mayBreak() {
		return
	}
	if b := r.Booking; r.Changed && b.State == ledger.Sold && b.InJourney() {
		if j, _ := w.journeyOf(b); j.State != ledger.Sold && j.State != ledger.Refunded {
			w.fail(Journeys, "not all or nothing: %+v is sold, and its journey is %+v", *b, j)
		}
	}
	for _, j := range r.Journeys {
		for i, l := range j.Legs {
			if b, there := w.leg(l); (j.State == ledger.Sold || j.State == ledger.Held && makes(&j, i)) && there && (!b.State.Occupies() || l.Lost) {
				w.fail(Journeys, "not all or nothing: %+v has the leg %+v", j, b)
			}
		}
	}
}

// checkTrip is told of each write that is answered as decided.
func (w *world) checkTrip(op *operation) {
	r, err := ledger.DecodeReport(op.outcome.Answer)
	if err != nil || op.booking.Trip == nil {
		return
	}
	call := op.booking.Op
	final, err := r.Conclude(call, result.Replies(op.outcome))
	if err != nil {
		w.fail(Journeys, "%v: %v", op, err)
	}
	if len(r.Parts) > 0 && w.eras.Era == 0 {
		w.checkRead(op, &r)
	}
	if w.reach("journeys: " + call.String() + " " + r.Code.String()); !final || r.Code != ledger.OK || call == ledger.ExtendJourney {
		return
	}
	j := r.Journeys[0]
	if !op.repeat && j.State == ledger.Held {
		op.route.journeys = append(op.route.journeys, booking{op.Scope, j.Name})
	}
	if !op.repeat && j.State.Occupies() && w.chance(0.7) {
		w.after(w.span(ms, time.Second), func() { w.goOn(op, &j) })
	}
	for i, l := range j.Legs {
		b, there := w.leg(l)
		switch kept := !makes(&j, i); {
		case !there || w.mayBreak() || kept && (j.State == ledger.Held || j.State == ledger.Released):
		case b.State == 0, j.State == ledger.Sold && b.State != ledger.Sold && b.State != ledger.Refunded, !j.State.Occupies() && b.State.Occupies():
			w.fail(Journeys, "a leg is stale: %v is answered with %+v, and leg %d is %+v", op, j, i+1, b)
		}
	}
}

// checkRead holds what any leader would now read of a journey to what its legs have had a client told.
func (w *world) checkRead(op *operation, told *ledger.Report) {
	name := told.Journeys[0].Name
	j, _ := w.journeyOf(&ledger.Booking{Tie: &ledger.Tie{Home: ledger.Place{Route: op.route.Name, Sailing: op.Scope}, Journey: name}})
	lost := slices.ContainsFunc(j.Legs, func(l ledger.Leg) bool { return l.Lost })
	if j.State == ledger.Pending || told.Code == ledger.JourneyBroken && j.State == ledger.Sold && j.Replaces == "" && !lost {
		w.fail(Journeys, "a read is stale: %v is answered %v, and its journey is %+v", op, told.Code, j)
	}
}

// goOn has a customer sell the journey that they have held, or change or refund the one that they have bought.
func (w *world) goOn(op *operation, j *ledger.Journey) {
	r := op.route
	if w.now >= w.plan.calm+w.plan.stormy || !slices.Contains(w.routes, r) {
		return
	}
	c := ledger.Command{Op: ledger.SellJourney, Customer: "c", TTL: longestTrip.Milliseconds()}
	if c.Trip = (&ledger.Trip{Key: r.nextKey(), Journey: j.Name, Route: r.Name, Legs: []ledger.Wish{{Keep: 1}, w.anyWish()}}); j.State == ledger.Sold {
		c.Op = pick(w.dice, ledger.Change, ledger.RefundJourney)
	}
	w.begin(r.operation(op.Scope, c), pick(w.dice, w.gateways...), func() {})
}

// unsettled says what is wrong with the journeys and their legs, if all have had their time.
func (w *world) unsettled() string {
	for _, r := range w.routes {
		for i := range r.opened {
			sailing := fmt.Sprint("s", i+1)
			a, there := r.latest().ask(sailing, ledger.Command{Op: ledger.ListBookings, Count: ledger.MaxListed})
			if !there {
				continue
			}
			for _, b := range a.Bookings {
				if !b.InJourney() || !b.State.Occupies() {
					continue
				}
				if j, there := w.journeyOf(&b); b.State == ledger.Held {
					return fmt.Sprintf("a seat is held for ever: %+v of %s", b, r.Name)
				} else if there && j.State != ledger.Sold {
					return fmt.Sprintf("not all or nothing: %+v of %s is sold, and its journey is %+v", b, r.Name, j)
				}
			}
			a, _ = r.latest().ask(sailing, ledger.Command{Op: ledger.ListJourneys, Count: ledger.MaxListed})
			for _, j := range a.Report.Journeys {
				for _, l := range j.Legs {
					if b, there := w.leg(l); !j.Settled || j.State == ledger.Sold && there && !l.Lost && b.State != ledger.Sold {
						return fmt.Sprintf("not all or nothing: %+v of %s has the leg %+v", j, r.Name, b)
					}
				}
			}
		}
	}
	return ""
}

// refundBroken does as an operator would, without whom their routes never sleep.
func (w *world) refundBroken() {
	for _, r := range w.viable() {
		for i := range r.opened {
			sailing := fmt.Sprint("s", i+1)
			a, there := r.latest().ask(sailing, ledger.Command{Op: ledger.ListJourneys, Count: ledger.MaxListed, OnlyBroken: true})
			for n := 0; there && n < len(a.Report.Journeys); n++ {
				w.reach("journeys: one is broken")
				refund := ledger.Command{Op: ledger.RefundJourney, Trip: &ledger.Trip{Key: r.nextKey(), Journey: a.Report.Journeys[n].Name}}
				w.begin(r.operation(sailing, refund), pick(w.dice, w.gateways...), func() {})
			}
		}
	}
}

// awaitJourneys demands that all settle, though nobody calls.
func (w *world) awaitJourneys() {
	for waited := time.Duration(0); !w.messagesMayStall(); waited += time.Second {
		wrong := w.unsettled()
		if wrong == "" {
			w.refundBroken()
			return
		}
		if waited > longestTrip+2*patience {
			w.fail(Journeys, "after %v without faults, %s", waited, wrong)
			return
		}
		w.runFor(time.Second, func() bool { return false })
	}
}
