package travel

import (
	"bytes"
	"math/rand/v2"
	"slices"
	"strconv"
	"time"

	"github.com/go-json-experiment/json"
	jsonv1 "github.com/go-json-experiment/json/v1"

	"github.com/ferrybook/mayfly/ferrybook/client"
	"github.com/ferrybook/mayfly/internal/verify/bench/httpclient"
	"github.com/ferrybook/mayfly/internal/verify/bench/series"
	"github.com/ferrybook/mayfly/internal/verify/check"
)

// A hold lasts longer than any fault, unless it is to be abandoned. Only journeys are, whose legs' expiries have indexes.
const longTTL, shortTTL = 3_600_000, 1000

// changed ends the customer of a change, which tells that journey from the first.
const changed = "b"

// An order is one customer's calls. Nobody else touches its bookings.
type order struct {
	*Line
	name         string
	seats        int
	take         client.Amounts
	probed       bool
	began, ended time.Duration
	due          time.Duration // its next call
	keys         int
	gaveUp       bool // a write was never answered, so its end is unknown

	sailings  []*sailing
	told      []told
	waits     []wait
	shortages []shortage
	journeys  map[string]client.State // as it was last told, by customer
}

// Told is that a booking had a state by a time.
type told struct {
	*sailing
	booking, journey string
	state            client.State
	seats            []int  // nil if it was not told
	index            uint64 // likewise 0
	at               time.Duration
}

// A wait is a call after which a journey must settle.
type wait struct {
	home     *sailing
	customer string
	state    client.State
	due      time.Duration
}

// A shortage is a refusal for lack of room, at an index if that is known.
type shortage struct {
	*sailing
	wanted int
	index  uint64
}

func chance(p float64) bool { return rand.Float64() < p }

// pickRoute returns the route on which an order or a search begins.
func (l *Line) pickRoute(rng func() float64) *route {
	if rng() < l.Hot {
		return l.routes[0]
	}
	return l.routes[int(rng()*float64(len(l.routes)))]
}

// on picks one of a route's sailings.
func (o *order) on(r *route) *sailing {
	n := rand.IntN(days * perDay)
	if chance(o.Scarce) {
		n = perDay * rand.IntN(2)
	}
	s := &r.sailings[n]
	r.mu.Lock()
	defer r.mu.Unlock()
	s.used, o.sailings = true, append(o.sailings, s)
	return s
}

// Order makes one customer's calls, of which the first was due at a time. It returns when they have ended.
func (l *Line) Order(due time.Duration) {
	o := &order{Line: l, seats: []int{1, 1, 2, 2, 2, 4}[rand.IntN(6)], probed: chance(l.Probed), began: due, due: due}
	l.mu.Lock()
	l.orders++
	o.name = "c" + strconv.Itoa(l.orders)
	l.mu.Unlock()
	if chance(0.3) {
		o.take = client.Amounts{pool: car}
	}
	if out := o.on(l.pickRoute(rand.Float64)); chance(l.Journeys) {
		o.returnTrip(out)
	} else {
		o.singleTrip(out)
	}
	if s := o.sailings[0]; chance(l.Cancels) && s.number%4 == 1 { // so that most are always left
		s.mu.Lock()
		s.doomed = true
		s.mu.Unlock()
		o.post(series.Orders, s, "/cancel", nil, nil)
	}
	o.ended = l.caller.Elapsed()
	l.mu.Lock()
	defer l.mu.Unlock()
	l.done = append(l.done, o)
}

// think has the next call fall due after the customer has paid, or changed their mind.
func (o *order) think() {
	pause := rand.N(o.Think)
	o.due = o.caller.Elapsed() + pause
	time.Sleep(pause)
}

// post makes a write, and decodes a success. It returns a refusal that is the caller's to judge, and otherwise nil.
func (o *order) post(stream series.Stream, s *sailing, path string, body, answer any) (ok bool, _ *client.Problem) {
	o.keys++
	r := httpclient.Request{Method: "POST", Path: o.path(s) + path, Key: o.name + "-" + strconv.Itoa(o.keys)}
	if body != nil {
		r.Body, _ = json.Marshal(body, jsonv1.OmitEmptyWithLegacySemantics(true))
	}
	status, first := o.caller.Call(stream, o.due, r)
	if o.probed && body != nil && status != 0 {
		if again, second := o.caller.Call(Untimed, 0, r); again != 0 && !bytes.Equal(first, second) {
			o.suspect(o, check.AtMostOnce, "%s with the key %s got %.400s, and then %.400s", r.Path, r.Key, first, second)
		}
	}
	o.due, o.gaveUp = o.caller.Elapsed(), o.gaveUp || status == 0
	p := new(client.Problem)
	switch {
	case status == 0, answer == nil && (status == 200 || status == 409):
	case status < 300 && json.Unmarshal(first, answer) == nil:
		return true, nil
	case status == 409 && json.Unmarshal(first, p) == nil:
		return false, p
	default:
		o.suspect(o, check.NeverWrong, "%s got %d %.400s", r.Path, status, first)
	}
	return false, nil
}

// must is post for a write that nothing should refuse.
func (o *order) must(stream series.Stream, s *sailing, path string, body, answer any) bool {
	ok, p := o.post(stream, s, path, body, answer)
	if p != nil {
		o.suspect(o, check.NeverWrong, "%s%s got %s %s", o.path(s), path, p.Code, p.State)
	}
	return ok
}

// refused takes the refusal of a hold.
func (o *order) refused(s *sailing, code client.Code, index uint64) {
	if code == client.ErrSoldOut || code == client.ErrPoolShort {
		o.shortages = append(o.shortages, shortage{s, o.seats, index})
	} else {
		o.suspect(o, check.NeverWrong, "a hold on %s got %s", o.path(s), code)
	}
}

// hear notes what an answer has said of a booking, and may read it back.
func (o *order) hear(t told) {
	t.at = o.caller.Elapsed()
	if o.told = append(o.told, t); !o.probed {
		return
	}
	var b client.Booking
	status, body := o.caller.Call(Untimed, 0, httpclient.Request{Method: "GET", Path: o.path(t.sailing) + "/bookings/" + t.booking})
	if json.Unmarshal(body, &b); status != 0 && !t.matches(&b) && (t.state != client.Held || b.State != client.Expired) {
		o.suspect(o, check.Linearizable, "a leg or booking is stale: %s was answered as %s, and is then read as %.400s", t.booking, t.state, body)
	}
}

func (t *told) matches(b *client.Booking) bool {
	return b.Name == t.booking && b.State == t.state && (t.seats == nil || slices.Equal(b.Seats, t.seats)) && (t.journey == "" || b.Journey == t.journey)
}

func (o *order) singleTrip(s *sailing) {
	type hold struct {
		client.Hold
		TTL int `json:"ttl_ms"`
	}
	var b client.Booking
	heard := func(state client.State, seats int) {
		if b.State != state || len(b.Seats) != seats || b.Customer != o.name {
			o.fail(check.NeverWrong, "%s of %s should be %s with %d seats, and is answered as %+v", b.Name, o.name, state, seats, b)
		}
		o.hear(told{sailing: s, booking: b.Name, state: state, seats: slices.Clone(b.Seats), index: b.Index})
	}
	move := func(verb string, body any, state client.State, seats int) bool {
		o.think()
		ok := o.must(series.Orders, s, "/bookings/"+b.Name+"/"+verb, body, &b)
		if ok {
			heard(state, seats)
		}
		return ok
	}
	ok, p := o.post(series.Orders, s, "/bookings", hold{client.Hold{Count: o.seats, Take: o.take, Customer: o.name}, longTTL}, &b)
	if p != nil {
		o.refused(s, p.Code, p.Index)
	}
	if !ok {
		return
	}
	switch heard(client.Held, o.seats); {
	case chance(o.Abandoned):
		move("release", nil, client.Released, o.seats)
	case !move("sell", nil, client.Sold, o.seats) || !chance(o.Altered):
	case chance(0.5):
		move("refund", nil, client.Refunded, o.seats)
	case o.seats > 1:
		move("amend", client.Amendment{Seats: slices.Clone(b.Seats[1:])}, client.Sold, o.seats-1)
	default: // it becomes a return
		o.change(s, "/bookings/"+b.Name, []client.Leg{{Route: s.route.name, Sailing: o.sailingName(s), Booking: b.Name, Seats: b.Seats}})
	}
}

func (o *order) wish(s *sailing) client.Wish {
	return client.Wish{Route: s.route.name, Sailing: o.sailingName(s), Count: o.seats, Take: o.take}
}

// back picks the sailing of a return, on any route.
func (o *order) back() *sailing { return o.on(o.routes[rand.IntN(len(o.routes))]) }

func (o *order) returnTrip(out *sailing) {
	home, ttl := o.back(), longTTL
	abandoned := chance(o.Abandoned)
	if abandoned && chance(0.5) {
		ttl = shortTTL
	}
	j, ok := o.holdJourney(home, "/journeys", o.name, ttl, o.wish(out), o.wish(home))
	switch {
	case !ok || ttl == shortTTL:
	case abandoned:
		o.moveJourney(series.Orders, home, &j, "release", client.Released)
	case !o.moveJourney(series.JourneySales, home, &j, "sell", client.Sold) || !chance(o.Altered):
	case chance(0.5):
		o.moveJourney(series.Orders, home, &j, "refund", client.Refunded)
	default:
		o.change(home, "/journeys/"+j.Name, j.Legs)
	}
}

// change keeps the first leg, perhaps with a seat less, and comes back on another sailing.
func (o *order) change(home *sailing, old string, legs []client.Leg) {
	kept := client.Wish{Keep: 1}
	if o.seats > 1 && chance(0.5) {
		o.seats, kept.Seats = o.seats-1, legs[0].Seats[1:]
	}
	o.think()
	j, ok := o.holdJourney(home, old+"/change", o.name+changed, longTTL, kept, o.wish(o.back()))
	if ok && o.moveJourney(series.JourneySales, home, &j, "sell", client.Sold) {
		for _, l := range legs[1:] {
			o.hear(told{sailing: o.find(l.Route, l.Sailing), booking: l.Booking, state: client.Refunded})
			o.journeys[o.name] = client.Refunded
		}
	} else if ok { // or it would keep its seats for an hour
		o.post(Untimed, home, "/journeys/"+j.Name+"/release", nil, nil)
	}
}

func (o *order) holdJourney(home *sailing, path, customer string, ttl int, legs ...client.Wish) (j client.Journey, ok bool) {
	type trip struct {
		client.Trip
		TTL int `json:"ttl_ms"`
	}
	o.waits = append(o.waits, wait{home, customer, client.Held, o.due})
	ok, p := o.post(series.JourneyHolds, home, path, trip{client.Trip{Legs: legs, Customer: customer}, ttl}, &j)
	switch {
	case ok && len(j.Legs) == len(legs) && j.Customer == customer:
		if o.heardJourney(&j, client.Held, legs[0].Keep); ttl == shortTTL {
			o.journeys[customer] = client.Expired
		}
		return j, true
	case ok:
		o.fail(check.NeverWrong, "a hold of %+v for %s is answered with %+v", legs, customer, j)
	case p == nil, p.Code == client.ErrWrongState && p.State == client.Expired && ttl == shortTTL:
	case p.Code == client.ErrLegRefused && 0 < p.Leg && p.Leg <= len(legs) && legs[p.Leg-1].Keep == 0:
		o.refused(o.find(legs[p.Leg-1].Route, legs[p.Leg-1].Sailing), p.Reason, 0)
	default:
		o.suspect(o, check.NeverWrong, "%s%s got %s %s %s", o.path(home), path, p.Code, p.State, p.Reason)
	}
	return j, false
}

func (o *order) moveJourney(stream series.Stream, home *sailing, j *client.Journey, verb string, state client.State) bool {
	o.think()
	o.waits = append(o.waits, wait{home, j.Customer, state, o.due})
	var after client.Journey
	if !o.must(stream, home, "/journeys/"+j.Name+"/"+verb, nil, &after) {
		return false
	}
	if !slices.EqualFunc(j.Legs, after.Legs, func(a, b client.Leg) bool { return a.Booking == b.Booking && slices.Equal(a.Seats, b.Seats) }) {
		o.suspect(o, check.NeverWrong, "%+v has become %+v", *j, after)
		return false
	}
	o.heardJourney(&after, state, 0)
	return true
}

// heardJourney takes a success, which has yet to move so many of the first legs.
func (o *order) heardJourney(j *client.Journey, state client.State, kept int) {
	if j.State != state || !j.Settled || j.Broken {
		o.suspect(o, check.NeverWrong, "a journey that should be %s is answered as %+v", state, *j)
	}
	if o.journeys == nil {
		o.journeys = map[string]client.State{}
	}
	o.journeys[j.Customer] = state
	for _, l := range j.Legs[kept:] {
		s := o.find(l.Route, l.Sailing)
		if s == nil || len(l.Seats) != o.seats {
			o.fail(check.NeverWrong, "a journey for %d is answered as %+v", o.seats, *j)
			return
		}
		o.hear(told{sailing: s, booking: l.Booking, journey: j.Name, state: state, seats: l.Seats})
	}
}
