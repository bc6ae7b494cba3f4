// Package travel plays the customers of a ferry line, who search, book single trips and returns
// with their cars, change them and have them refunded. It judges all that they are told.
//
// Its sailings are its own, and package check never sees them. A journey's answer has no place in its
// legs' logs, so the witness here is the feed: it gives each booking's states with their indexes. Answers, searches
// and lists are held against that, and it against the rules: no seat has two owners, no pool
// is oversold, a journey is all or nothing, no leg is stale after a success, and none is held for ever.
package travel

import (
	"context"
	"encoding/json"
	"fmt"
	"math/rand/v2"
	"strconv"
	"strings"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/ferrybook/mayfly/ferrybook/client"
	"github.com/ferrybook/mayfly/internal/verify/bench/httpclient"
	"github.com/ferrybook/mayfly/internal/verify/bench/series"
	"github.com/ferrybook/mayfly/internal/verify/bench/workload"
	"github.com/ferrybook/mayfly/internal/verify/check"
)

// Prefix starts the name of each of its sailings.
const Prefix = workload.Prefix + "trip-"

// Each route has a week's timetable.
const (
	days, perDay = 7, 12
	day          = 24 * time.Hour
	pool         = "lane_cm"
	car          = 450 // of that pool, which has room for one to every three seats
)

// A Mix says what customers do. All but Searches are shares of the orders.
type Mix struct {
	Searches  int     // of one route's day, for each order
	Journeys  float64 // have two legs
	Altered   float64 // are changed or refunded after their sale
	Abandoned float64 // are released, or if they are journeys left to expire
	Hot       float64 // begin on the first route
	Scarce    float64 // want a day's first sailing, which then has only a few seats
	Cancels   float64 // have the operator cancel a sailing
	Probed    float64 // read each answer back, and repeat their hold
	Think     time.Duration
}

var (
	// RealDay is for measuring.
	RealDay = Mix{Searches: 20, Journeys: 0.6, Altered: 0.1, Abandoned: 0.02, Hot: 0.1, Probed: 0.01, Think: time.Second}
	// RoughDay is for testing promises.
	RoughDay = Mix{Searches: 2, Journeys: 0.7, Altered: 0.6, Abandoned: 0.15, Hot: 0.1, Scarce: 0.3, Cancels: 0.02, Probed: 1, Think: 50 * time.Millisecond}
)

// Untimed is the stream of a call that is no part of the offered load.
const Untimed = series.Stream(255)

// A Caller carries calls to the cluster. Times are since the load began.
type Caller interface {
	// Call repeats a request until it is decided. Its status is 0 if that was given up.
	Call(stream series.Stream, due time.Duration, r httpclient.Request) (status int, body []byte)
	Elapsed() time.Duration
}

// A Line is the timetable, and all that is known of it. It is safe for concurrent use.
type Line struct {
	Mix
	caller Caller
	name   string // begins those of this run's sailings
	first  int64  // the start of its first day
	routes []*route
	byName map[string]*route

	mu         sync.Mutex // guards the rest
	orders     int
	done       []*order
	suspicions []suspicion
	resets     []time.Duration // when a route's feed has begun again
}

type route struct {
	name     string
	sailings [days * perDay]sailing

	mu       sync.Mutex // guards the rest, and its sailings' records
	searches []search
	listed   int    // of its sailings, since the feed's last reset
	fedUpTo  uint64 // the feed has given every change up to this index
	gapped   bool   // it has been reset since, so that fedUpTo stays
}

type sailing struct {
	*route
	number, seats int

	history  []*client.Booking          // each state that the feed has given, before any gap
	bookings map[string]*client.Booking // and the last of each
	journeys map[string]*fedJourney     // by customer
	sights   []sight

	cancelledAt uint64
	doomed      bool // a cancellation has been sent
	used        bool
}

// New returns a line of some routes. It must be opened, and then fed.
func New(mix Mix, c Caller, routes []string) *Line {
	run := rand.Int64N(1 << 20) // its days are no other run's
	l := &Line{Mix: mix, caller: c, name: Prefix + strconv.FormatInt(run, 36) + "-", byName: map[string]*route{},
		first: time.Now().Add(day).UnixMilli() + run*days*day.Milliseconds()}
	for i, name := range routes {
		r := &route{name: name}
		for n := range r.sailings {
			s := &r.sailings[n]
			switch s.route, s.number, s.seats = r, n, 500; {
			case mix.Scarce > 0 && n%perDay == 0:
				s.seats = 6
			case i == 0:
				s.seats = 5000
			}
		}
		l.routes, l.byName[name] = append(l.routes, r), r
	}
	return l
}

func (l *Line) sailingName(s *sailing) string { return l.name + strconv.Itoa(s.number) }

func (l *Line) path(s *sailing) string {
	return "/v1/routes/" + s.route.name + "/sailings/" + l.sailingName(s)
}

// find returns one of its sailings, or nil.
func (l *Line) find(route, name string) *sailing {
	number, ours := strings.CutPrefix(name, l.name)
	n, err := strconv.ParseUint(number, 10, 16)
	if r := l.byName[route]; ours && err == nil && r != nil && n < days*perDay {
		return &r.sailings[n]
	}
	return nil
}

func (s *sailing) lane() int64 { return int64(s.seats / 3 * car) }

// each runs f for all its sailings, many at a time.
func (l *Line) each(ctx context.Context, f func(*sailing) error) error {
	group, ctx := errgroup.WithContext(ctx)
	group.SetLimit(512)
	for n := range days * perDay {
		for _, r := range l.routes {
			if ctx.Err() == nil {
				group.Go(func() error { return f(&r.sailings[n]) })
			}
		}
	}
	return group.Wait()
}

// Open publishes the timetable.
func (l *Line) Open(ctx context.Context) error {
	return l.each(ctx, func(s *sailing) error {
		departs := client.Time(l.first + int64(s.number)*day.Milliseconds()/perDay)
		body, _ := json.Marshal(client.Timetable{Seats: s.seats, Pools: client.Amounts{pool: s.lane()}, DepartsAt: &departs})
		if status, answer := l.caller.Call(Untimed, 0, httpclient.Request{Method: "PUT", Path: l.path(s), Key: "open", Body: body}); status != 201 {
			return fmt.Errorf("PUT %s: %d %.200s", l.path(s), status, answer)
		}
		return nil
	})
}

// A suspicion is a broken promise, unless a cancellation or a setback has suspended that.
type suspicion struct {
	promise check.Promise
	text    string
	order   *order // nil if nothing excuses it
}

func (l *Line) suspect(o *order, p check.Promise, format string, args ...any) {
	l.mu.Lock()
	defer l.mu.Unlock()
	if len(l.suspicions) < 100_000 {
		l.suspicions = append(l.suspicions, suspicion{p, fmt.Sprintf(format, args...), o})
	}
}

func (l *Line) fail(p check.Promise, format string, args ...any) { l.suspect(nil, p, format, args...) }
