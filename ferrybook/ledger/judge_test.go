package ledger_test

import (
	"fmt"
	"reflect"
	"slices"

	"github.com/ferrybook/mayfly/ferrybook/ledger"
	"github.com/ferrybook/mayfly/internal/proto/state"
)

// A snapshot is all that the lists show.
type snapshot struct {
	there       map[ledger.Place]bool
	bookings    map[string]*placed
	journeys    map[string]*homed
	bookingList []*placed
	journeyList []*homed
}

type placed struct {
	ledger.Booking
	at ledger.Place
}

type homed struct {
	ledger.Journey
	home ledger.Place
}

func id(p ledger.Place, name string) string { return p.Route + "/" + p.Sailing + "/" + name }

func (s *story) snapshot() snapshot {
	all := snapshot{there: map[ledger.Place]bool{}, bookings: map[string]*placed{}, journeys: map[string]*homed{}}
	for _, p := range s.places {
		a, there := s.read(p, ledger.Command{Op: ledger.ListBookings, Count: ledger.MaxListed})
		if all.there[p] = there; !there {
			continue
		}
		s.judgeStock(p, a.Bookings)
		for _, b := range a.Bookings {
			all.bookings[id(p, b.Name)] = &placed{b, p}
			all.bookingList = append(all.bookingList, all.bookings[id(p, b.Name)])
		}
		a, _ = s.read(p, ledger.Command{Op: ledger.ListJourneys, Count: ledger.MaxListed})
		for _, j := range a.Report.Journeys {
			all.journeys[id(p, j.Name)] = &homed{j, p}
			all.journeyList = append(all.journeyList, all.journeys[id(p, j.Name)])
		}
	}
	return all
}

func (s *story) failf(format string, a ...any) {
	s.t.Helper()
	s.t.Fatalf(format, a...)
}

// judgeStock requires that a sailing's map and pool are exactly what its bookings make them.
func (s *story) judgeStock(p ledger.Place, bookings []ledger.Booking) {
	seats, free := slices.Repeat([]byte{'.'}, berths), int64(berths)
	for _, b := range bookings {
		if !b.State.Occupies() {
			continue
		}
		for _, seat := range b.Seats {
			if seats[seat-1] != '.' {
				s.failf("a seat has two owners: %d of %v, one of them %+v", seat, p, b)
			}
			seats[seat-1] = " HS"[b.State]
		}
		free -= b.Take.Of("cabins")
	}
	if a, _ := s.read(p, ledger.Command{Op: ledger.ReadSeats}); a.Map.String() != string(seats) || a.Free.Of("cabins") != free || free < 0 {
		s.failf("%v shows %s and %v, but its bookings leave %s and %d", p, a.Map, a.Free, seats, free)
	}
}

// judge has what holds after every step.
func (s *story) judge(before snapshot, steady bool) {
	for key, b := range s.now.bookings {
		was := before.bookings[key]
		if steady && was != nil && was.State == ledger.Sold && !b.Cancelled && !s.given[key] &&
			(b.State != ledger.Sold || len(b.Seats) < len(was.Seats) || b.Take.Of("cabins") < was.Take.Of("cabins")) {
			s.failf("a sold seat was freed unasked: %+v became %+v", was, b)
		}
		if steady && was != nil && was.Cancelled && !reflect.DeepEqual(was, b) {
			s.failf("a cancelled booking has changed: %+v became %+v", was, b)
		}
		if b.State == ledger.Sold && !s.bought[key] {
			s.failf("a seat was sold unasked: %+v", b)
		}
		if s.weather == (weather{}) && b.Tie != nil && b.State == ledger.Sold {
			if j := s.now.journeys[id(b.Tie.Home, b.Tie.Journey)]; j == nil || j.State != ledger.Sold && j.State != ledger.Refunded || b.Tie.Detached {
				s.failf("not all or nothing: %+v is sold, and its journey is %+v", b, j)
			}
		}
	}
	for _, route := range routes {
		broken := slices.DeleteFunc(slices.Clone(s.now.journeyList), func(j *homed) bool { return j.home.Route != route || !j.Broken() })
		if g := s.Group(route); g != nil && g.Alarms() != uint64(len(broken)) {
			s.failf("%s has %d broken journeys, and %d alarms", route, len(broken), g.Alarms())
		}
	}
	for _, j := range s.now.journeyList {
		for _, l := range j.Legs {
			b := s.now.bookings[id(l.Place, l.Booking)]
			kept := j.State == ledger.Held && b != nil && b.State == ledger.Refunded // by a change whose old journey has since been refunded
			if s.weather == (weather{}) && j.State.Occupies() && !kept && (b == nil || !b.State.Occupies() || l.Lost) {
				s.failf("not all or nothing: %+v lacks a leg, which is %+v", j, b)
			}
		}
	}
}

// judgeAnswer has the promises that a setback, a deletion or a cancellation suspends.
func (s *story) judgeAnswer(c *asked, a *ledger.Answer) {
	if c.answer != nil && !reflect.DeepEqual(a, c.answer) {
		s.failf("a retry of %s got %+v, after %+v", c.key, a.Report, c.answer.Report)
	}
	if a.Code == ledger.JourneyBroken || c.Op == ledger.Detach && a.Code == ledger.OK && a.Report.Booking.Tie != nil {
		s.failf("a journey came apart with no setback: %s", c.key)
	}
	if a.Report == nil || len(a.Report.Journeys) == 0 || c.Op == ledger.ExtendJourney {
		return
	}
	j := a.Report.Journeys[0]
	for i, l := range j.Legs {
		b, made := s.leg(l), l.Booking == fmt.Sprint("b", j.Name[1:], "-", i+1)
		fresh := true
		switch {
		case !made && c.Op != ledger.SellJourney && c.Op != ledger.RefundJourney:
		case a.Code != ledger.OK || j.State == ledger.Released || j.State == ledger.Refunded:
			fresh = !b.State.Occupies()
		case j.State == ledger.Held:
			fresh = b.State != 0 && (b.Revision > 0 || slices.Equal(b.Seats, l.Seats))
		default:
			fresh = (b.State == ledger.Sold || b.State == ledger.Refunded) && ledger.JourneyIndex(b.Tie.Journey) >= ledger.JourneyIndex(j.Name) && len(b.Seats) <= len(l.Seats)
		}
		if !fresh {
			s.failf("a leg is stale: %s was answered %v with %+v, and leg %d is %+v", c.key, a.Code, j, i+1, b)
		}
	}
	if a.Code == ledger.OK && c.Op == ledger.SellJourney && j.Replaces != "" {
		old := []ledger.Leg{{Place: c.at, Booking: j.Replaces}}
		if ledger.IsJourney(j.Replaces) {
			old = s.journey(c.at, j.Replaces).Legs
		}
		for _, l := range old {
			if !slices.ContainsFunc(j.Legs, func(k ledger.Leg) bool { return k.Booking == l.Booking }) && s.leg(l).State != ledger.Refunded {
				s.failf("a leg is stale: %s has replaced %+v", c.key, s.leg(l))
			}
		}
	}
}

// judgeRest compares journeys and legs, when no message is on its way.
func (s *story) judgeRest() {
	if steps := s.Steps(); len(steps) > 0 {
		s.failf("the routes never come to rest: %+v", steps)
	}
	for _, p := range s.places {
		if a, _ := s.read(p, ledger.Command{Op: ledger.ReadUntold}); a.Code != ledger.OK {
			s.failf("the cancellation of %v is never answered", p)
		}
	}
	owned := map[string]bool{}
	for _, j := range s.now.journeyList {
		if !j.Settled {
			s.failf("a journey never settles: %+v", j)
		}
		if j.Broken() {
			s.seen["a journey is broken"]++
		}
		for _, l := range j.Legs {
			key := id(l.Place, l.Booking)
			b := s.now.bookings[key]
			if old := s.now.journeys[id(j.home, j.Replaces)]; j.State == ledger.Held && old != nil && old.State == ledger.Sold &&
				slices.ContainsFunc(old.Legs, func(o ledger.Leg) bool { return o.Booking == l.Booking && o.Lost }) {
				s.failf("%+v is held, and keeps a leg that is lost", j)
			}
			switch {
			case j.State != ledger.Sold:
			case l.Lost:
				owned[key] = true
			case b == nil && s.ends: // it has sailed, or its route has been deleted
			case b == nil || b.State != ledger.Sold || !slices.Equal(b.Seats, l.Seats) || !slices.Equal(b.Take, l.Take) || b.Tie.Journey != j.Name || b.Customer != j.Customer:
				s.failf("%+v reads as sold and whole, and its leg is %+v", j, b)
			default:
				if owned[key] = true; b.Revision > 0 {
					s.seen["a leg is kept"]++
				}
			}
			if j.State == ledger.Held && b != nil && b.Tie != nil && b.Tie.Journey == j.Name && b.State != ledger.Held {
				s.failf("%+v reads as held, and its leg is %+v", j, b)
			}
		}
	}
	for key, b := range s.now.bookings {
		switch {
		case b.State != ledger.Sold || b.Tie == nil || owned[key]:
		case b.Tie.Detached:
			s.seen["a leg is detached"]++
		case !s.ends || s.now.journeys[id(b.Tie.Home, b.Tie.Journey)] != nil:
			s.failf("a leg is sold, and its journey is not: %+v %+v", b, b.Tie)
		}
	}
	s.judgeFeeds()
}

// judgeFeeds requires that each route's changes add up to its lists, and in calm weather that its log has each call's verdict.
func (s *story) judgeFeeds() {
	for _, route := range routes {
		g := s.Group(route)
		if g == nil {
			continue
		}
		fed := map[string]any{}
		for from, last := uint64(1), uint64(1); from <= last; {
			o := g.Feed(from, nil, 1<<20)
			changes, err := state.DecodeChanges(o.Answer)
			if o.Status != state.Decided || err != nil {
				s.failf("the feed of %s fails: %q, %v", route, o.Answer, err)
			}
			for _, c := range changes.List {
				p := ledger.Place{Route: route, Sailing: c.Scope}
				if ledger.IsJourneyKey(c.Key) {
					j, _ := ledger.DecodeJourney(c.Value)
					fed[id(p, j.Name)] = j
				} else if c.Key != ledger.TimetableKey && c.Kind == state.ItemSet {
					fed[id(p, c.Key)], _ = ledger.DecodeBooking(c.Key, c.Value)
				}
			}
			from, last = changes.Next, o.Index
		}
		for key, b := range s.now.bookings {
			if b.at.Route == route && b.Tie != nil && !reflect.DeepEqual(fed[key], b.Booking) {
				s.failf("the feed has %+v, and the list %+v", fed[key], b.Booking)
			}
		}
		for key, j := range s.now.journeys {
			if j.home.Route == route && !reflect.DeepEqual(fed[key], j.Journey) {
				s.failf("the feed has %+v, and the list %+v", fed[key], j.Journey)
			}
		}
		if s.weather == (weather{}) {
			s.judgeLog(route)
		}
	}
}

func (s *story) judgeLog(route string) {
	page, _ := state.DecodePage(s.Group(route).History(1, 10_000).Answer)
	verdicts := map[string][]ledger.Verdict{}
	for _, d := range page.Decisions {
		if r, err := ledger.DecodeReport(d.Answer); err == nil && r.Move != nil && r.Move.Call != 0 {
			verdicts[r.Move.Key] = append(verdicts[r.Move.Key], r.Verdict)
		}
	}
	for _, c := range s.calls {
		if c.answer == nil {
			s.failf("%s is never answered", c.key)
		}
		if r := c.answer.Report; c.at.Route == route && r != nil && len(r.Parts) > 0 && !slices.Equal(verdicts[c.key], []ledger.Verdict{r.Verdict}) {
			s.failf("%s was answered %+v, and the log has %+v", c.key, r.Verdict, verdicts[c.key])
		}
	}
}

// judgeEnd follows an hour with no client.
func (s *story) judgeEnd() {
	for _, b := range s.now.bookingList {
		if b.State == ledger.Held {
			s.failf("a seat is held for ever: %+v %+v", b, b.Tie)
		}
	}
	for _, p := range s.places {
		if s.now.there[p] {
			s.expect(p, ledger.Command{Op: ledger.Retire}, ledger.OK)
		}
	}
}
