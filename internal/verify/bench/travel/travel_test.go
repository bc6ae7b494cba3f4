package travel

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/ferrybook/mayfly/ferrybook/client"
	"github.com/ferrybook/mayfly/internal/verify/bench/httpclient"
	"github.com/ferrybook/mayfly/internal/verify/bench/series"
	"github.com/ferrybook/mayfly/internal/verify/check"
)

// A scene is one sold return trip, as a right cluster would show it.
type scene struct {
	*Line
	order     *order
	out, home *sailing
	journey   client.Journey
	changes   map[string][]client.Change
	searched  uint64 // the index of a search of the way out, which begins after the sale
	free      int    // and what that shows
}

func (*scene) Call(series.Stream, time.Duration, httpclient.Request) (int, []byte) { return 0, nil }
func (*scene) Elapsed() time.Duration                                              { return time.Second }

func newScene() *scene {
	s := &scene{changes: map[string][]client.Change{}, searched: 110, free: 498}
	s.Line = New(Mix{}, s, []string{"hot", "a", "b"})
	s.out, s.home = &s.routes[1].sailings[0], &s.routes[2].sailings[0]
	s.order = &order{Line: s.Line, name: "c1", seats: 2, sailings: []*sailing{s.out, s.home}, waits: []wait{{s.home, "c1", client.Sold, 0}}}
	s.done = []*order{s.order}
	s.journey = client.Journey{Name: "j1", State: client.Sold, Customer: "c1", Settled: true}
	for i, on := range s.order.sailings {
		s.journey.Legs = append(s.journey.Legs, client.Leg{Route: on.route.name, Sailing: s.sailingName(on), Booking: fmt.Sprint("b1-", i), Seats: []int{1, 2}})
		for n, state := range []client.State{client.Held, client.Sold} {
			s.book(on, client.Booking{Place: client.Place{Index: uint64(100 + 10*n)}, Name: fmt.Sprint("b1-", i), State: state, Seats: []int{1, 2},
				Customer: "c1", Journey: "j1", Home: &client.Home{Route: "b", Sailing: s.sailingName(s.home)}})
		}
	}
	s.order.heardJourney(new(s.journey), client.Sold, 0)
	return s
}

func (s *scene) book(on *sailing, b client.Booking) {
	s.changes[on.route.name] = append(s.changes[on.route.name], client.Change{Sailing: s.sailingName(on), Booking: &b})
}

func (s *scene) verdict() error {
	s.changes["b"] = append(s.changes["b"], client.Change{Sailing: s.sailingName(s.home), Journey: &s.journey})
	var hits []string
	for _, r := range s.routes {
		u := client.Update{Route: r.name, Reset: true}
		for n := range r.sailings {
			u.Changes = append(u.Changes, client.Change{Sailing: s.sailingName(&r.sailings[n]), Timetable: new(client.FeedTimetable)})
		}
		u.Changes = append(u.Changes, s.changes[r.name]...)
		s.Fed(u)
	}
	for n, free := 0, s.free; n < perDay; n, free = n+1, 500 {
		hits = append(hits, fmt.Sprintf(`{"sailing":"%s%d","index":%d,"free":%d,"pools":{"lane_cm":{"free":%d}}}`, s.name, n, s.searched, free, s.out.lane()))
	}
	Search{s.Line, s.out.route, 0}.Hear(2*time.Second, 200, fmt.Appendf(nil, `{"sailings":[%s]}`, strings.Join(hits, ",")))
	_, report := s.Judge()
	for _, v := range report.Verdicts {
		if v.Violations > 0 {
			return fmt.Errorf("%+v", report.Verdicts)
		}
	}
	return nil
}

// A starved cluster leaves calls unanswered. That fails the run, but is no wrong answer.
func TestAnOrderThatWasGivenUpMayBeLeftHeld(t *testing.T) {
	s := newScene()
	s.done = append(s.done, &order{Line: s.Line, name: "c2", gaveUp: true})
	s.book(s.out, client.Booking{Place: client.Place{Index: 120}, Name: "b2", State: client.Held, Seats: []int{3}, Customer: "c2"})
	if err := s.verdict(); err != nil {
		t.Error(err)
	}
	if _, report := s.Judge(); len(report.Verdicts[check.NeverWrong].Doubts) == 0 {
		t.Error("the run passes")
	}
}

func TestTheJudgeFindsEachPlantedFault(t *testing.T) {
	if err := newScene().verdict(); err != nil {
		t.Fatal(err)
	}
	rival := func(b client.Booking) func(*scene) {
		return func(s *scene) {
			b.Index, b.Name = 120, "b2"
			s.book(s.out, b)
		}
	}
	for want, plant := range map[string]func(*scene){
		"a seat has two owners":     rival(client.Booking{State: client.Sold, Seats: []int{2}}),
		"a pool is oversold":        rival(client.Booking{State: client.Sold, Take: client.Amounts{pool: 1 << 20}}),
		"a seat is held for ever":   rival(client.Booking{State: client.Held, Seats: []int{3}}),
		"has the leg":               func(s *scene) { s.changes["a"] = s.changes["a"][:1] },
		"is sold, and its journey":  func(s *scene) { s.journey.State = client.Expired },
		"has not settled":           func(s *scene) { s.journey.Settled = false },
		"a later search is of":      func(s *scene) { s.searched = 109 },
		"and its bookings leave":    func(s *scene) { s.free = 500 },
		"which had room":            func(s *scene) { s.order.refused(s.out, client.ErrSoldOut, 105) },
		"which the feed never show": func(s *scene) { s.order.told[0].index = 111 },
		"goes back": func(s *scene) {
			s.book(s.out, client.Booking{Place: client.Place{Index: 120}, Name: "b1-0", State: client.Held})
		},
		"one hold of c1 has made": func(s *scene) {
			s.changes["b"] = append(s.changes["b"], client.Change{Sailing: s.sailingName(s.home), Journey: &client.Journey{Name: "j2", Customer: "c1"}})
		},
	} {
		s := newScene()
		if plant(s); !strings.Contains(fmt.Sprint(s.verdict()), want) {
			t.Errorf("the verdict does not say %q", want)
		}
	}
}
