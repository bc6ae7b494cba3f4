package sim

import (
	"fmt"
	"slices"
	"strings"
	"time"

	"github.com/ferrybook/mayfly/ferrybook/ledger"
	"github.com/ferrybook/mayfly/ferrybook/ledger/ledgertest"
	"github.com/ferrybook/mayfly/internal/groupclient"
	"github.com/ferrybook/mayfly/internal/proto/group"
	"github.com/ferrybook/mayfly/internal/proto/mail"
	"github.com/ferrybook/mayfly/internal/proto/state"
)

// An operation is one thing that a client asks, through however many tries.
type operation struct {
	mail.Request
	route   *route
	booking ledger.Command
	repeat  bool // of a write that was already answered

	began, ended int64  // in the order of all calls and answers
	beganIn      uint64 // the highest term that had a leader then
	logAtStart   int    // the length of the committed log then
	beganAt      time.Duration
	endedAt      time.Duration
	answered     bool
	outcome      state.Outcome
	then         func()
}

// A gateway runs the real group client. When it dies, its clients try another.
type gateway struct {
	*process
	groupClient *groupclient.Core
	waiting     []*operation
}

func (w *world) startGroupClient(name string, h *host) *gateway {
	g := &gateway{process: w.spawn(name, h)}
	g.groupClient = groupclient.New(g.loop, g.process)
	g.groupClient.Echoes = true
	g.groupClient.Wakes = w.plan.idleAfter > 0
	if w.plan.machines > 0 {
		g.groupClient.SetHost(h.clock.name)
	}
	g.deliver = g.groupClient.Deliver
	g.listen(g.groupClient.Address())
	if w.plan.messages && w.catalog == nil {
		g.listenApart(mail.AllGateways, g.answerLookups)
	}
	return g
}

func (w *world) startGateway(i int, h *host) {
	g := w.startGroupClient(fmt.Sprintf("gateway%d", i+1), h)
	w.gateways[i] = g
	g.ended = func() {
		w.after(0, func() {
			w.startGateway(i, h)
			for _, op := range g.waiting {
				w.try(op, pick(w.dice, w.gateways...))
			}
		})
	}
}

// begin starts an operation, and calls then once it is answered.
func (w *world) begin(op *operation, g *gateway, then func()) {
	w.open(op, g.name, then)
	w.try(op, g)
}

// open enters an operation's call in the history.
func (w *world) open(op *operation, gateway string, then func()) {
	w.ticket++
	op.began, op.beganAt, op.then = w.ticket, w.now, then
	op.beganIn, op.logAtStart = op.route.term, len(op.route.log)
	op.route.operations = append(op.route.operations, op)
	w.say(gateway, "asks %v", op)
}

// settle enters an operation's answer in the history, and checks it.
func (w *world) settle(op *operation, gateway string, o state.Outcome) {
	w.ticket++
	op.ended, op.endedAt, op.answered, op.outcome = w.ticket, w.now, true, o
	w.say(gateway, "%v is answered: %v", op, describeOutcome(op))
	w.checkAnswer(op)
	if op.route.Number != group.Catalog.Number {
		op.route.learn(op)
	}
	w.after(0, op.then)
	if r := op.route; op.Verb == mail.Write && r.answeredIn < r.term {
		r.answeredIn = r.term
		w.tempt(r.leader.process, atFirstAnswer)
	}
}

func (w *world) try(op *operation, g *gateway) {
	if op.answered {
		return
	}
	g.waiting = append(g.waiting, op)
	g.post(func() {
		g.groupClient.Do(op.route.Group, op.Request, func(o state.Outcome, err error) {
			if !g.dead {
				g.waiting = slices.DeleteFunc(g.waiting, func(other *operation) bool { return other == op })
			}
			switch {
			case g.dead || op.answered:
			case err != nil:
				w.reach("client: " + err.Error())
				w.after(100*ms, func() { w.try(op, pick(w.dice, w.gateways...)) })
			default:
				w.settle(op, g.name, o)
			}
		})
	})
}

// client books for as long as faults last, in bursts. It does not wait long for
// an answer before it asks for something else, so a stuck call hides nothing.
func (w *world) client() {
	mean := float64(w.plan.stormy) * float64(w.plan.clients) / float64(w.plan.operations)
	if w.chance(0.7) {
		mean /= 50
	} else {
		mean *= 3
	}
	w.after(time.Duration(w.ExpFloat64()*mean), func() {
		if w.now >= w.plan.calm+w.plan.stormy {
			return
		}
		if len(w.routes) == 0 || w.now < w.lullUntil {
			w.client()
			return
		}
		moved := false
		moveOn := func() {
			if !moved {
				moved = true
				w.client()
			}
		}
		w.begin(w.invent(pick(w.dice, w.routes...)), pick(w.dice, w.gateways...), moveOn)
		w.after(w.span(500*ms, 5*time.Second), moveOn)
	})
}

// A market is what clients know of a route. They fight over few seats, so that
// refusals are common and turn into successes when a hold ends.
type market struct {
	operations []*operation
	sailings   []string // that are thought to be open
	opened     int
	bookings   []booking
	writes     []*operation // that were answered
	mixedKeys  bool
	journeys   []booking // at their homes
	cancels    bool      // a client has asked to cancel a sailing, with Options.Journeys

	rules map[string]*ledgertest.Model // of each sailing, with Options.Line
	leapt bool                         // the route's clock has, and so those no longer hold
}

type booking struct{ sailing, name string }

const seats = 6

var readOfSeats = ledger.Command{Op: ledger.ReadSeats}

func (m *market) learn(op *operation) {
	if op.Verb != mail.Write || op.repeat || op.outcome.Status != state.Decided {
		return
	}
	m.writes = append(m.writes, op)
	a, err := ledger.DecodeAnswer(op.booking, op.outcome.Index, op.outcome.At, op.outcome.Answer)
	switch {
	case err != nil || a.Code != ledger.OK:
	case op.booking.Op == ledger.Hold:
		m.bookings = append(m.bookings, booking{op.Scope, a.Booking.Name})
	case op.booking.Op == ledger.Retire && len(m.sailings) > 0 && m.sailings[0] == op.Scope:
		m.sailings = m.sailings[1:]
	}
}

func (w *world) invent(r *route) *operation {
	if w.plan.journeys && len(r.sailings) > 0 && w.chance(0.7) {
		return w.inventJourney(r)
	}
	if w.plan.messages && w.chance(0.5) {
		return w.inventPost(r)
	}
	if w.plan.errands && w.chance(0.5) {
		return w.inventErrand(r)
	}
	if len(r.sailings) == 0 || len(r.sailings) < 3 && w.chance(0.05) {
		r.opened++
		r.sailings = append(r.sailings, fmt.Sprintf("s%d", r.opened))
		open := ledger.Command{Op: ledger.Open, Capacity: seats}
		if w.plan.line {
			open = w.timetable()
		}
		return r.operation(r.sailings[len(r.sailings)-1], open)
	}
	sailing := pick(w.dice, r.sailings...)
	known := booking{sailing, "none"}
	if n := len(r.bookings); n > 0 {
		known = r.bookings[n-int(w.spread(1, float64(n+1)))] // mostly a recent one
	}
	if w.plan.line && w.chance(0.5) {
		return w.inventOnLine(r, sailing, known)
	}
	if w.chance(w.plan.readShare) {
		switch w.IntN(10) {
		case 0:
			return r.operation(ledger.Directory, ledger.Command{Op: ledger.ListSailings, Count: 10})
		case 1:
			from := w.Uint64N(uint64(len(r.models)) + 1)
			return &operation{route: r, Request: mail.Request{Verb: mail.History, From: from, Limit: 1 + w.IntN(50)}}
		case 2, 3, 4:
			return r.operation(known.sailing, ledger.Command{Op: ledger.ReadBooking, Booking: known.name})
		}
		return r.operation(sailing, ledger.Command{Op: ledger.ReadSeats})
	}
	ttl := w.span(100*ms, time.Minute).Milliseconds()
	hold := ledger.Command{Op: ledger.Hold, Customer: "c", TTL: ttl, Details: strings.Repeat("x", w.IntN(w.plan.details+1))}
	switch n := w.IntN(100); {
	case w.plan.details > ledger.MaxDetails && w.chance(0.5):
		hold.Count = 1
	case n < 30:
		hold.Seats = []int{1 + w.IntN(seats)}
	case n < 40:
		hold.Count = 1 + w.IntN(2)
	case n < 77:
		op := pick(w.dice, ledger.Sell, ledger.Release, ledger.Release, ledger.Refund, ledger.Refund, ledger.Extend)
		return r.operation(known.sailing, ledger.Command{Op: op, Booking: known.name, TTL: ttl})
	case n < 81:
		return r.operation(r.sailings[0], ledger.Command{Op: ledger.Retire})
	case len(r.writes) == 0:
		hold.Count = 1
	case n < 97:
		return repeat(pick(w.dice, r.writes...))
	default: // another command under a key that is taken
		first := pick(w.dice, r.writes...)
		hold.Count, hold.Customer = 1, "another"
		op := r.operation(first.Scope, hold)
		op.ID = first.ID
		return op
	}
	return r.operation(sailing, hold)
}

func (r *route) operation(sailing string, c ledger.Command) *operation {
	op := &operation{route: r, booking: c}
	op.Verb, op.Scope, op.Body = mail.Read, sailing, c.Encode()
	if c.Op.Writes() {
		op.Verb, op.ID = mail.Write, r.nextKey()
	}
	return op
}

// keyForms are each stored in their own way: a short key, a UUID, one that only looks like
// a UUID, and a long key.
var keyForms = []string{"k%d", "%08x-d9cb-469f-a165-70867728950e", "%08X-D9CB-469F-A165-70867728950E", "%040d"}

func (m *market) nextKey() string {
	n, form := len(m.operations), keyForms[0]
	if m.mixedKeys {
		form = keyForms[n%len(keyForms)]
	}
	return fmt.Sprintf(form, n)
}

func repeat(op *operation) *operation {
	return &operation{Request: op.Request, route: op.route, booking: op.booking, repeat: true}
}
