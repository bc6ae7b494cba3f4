package bench

import (
	"math/rand/v2"
	"slices"
	"sort"
	"sync/atomic"
	"time"

	"github.com/ferrybook/mayfly/internal/verify/bench/httpclient"
	"github.com/ferrybook/mayfly/internal/verify/bench/series"
)

// An arrival is a call that has fallen due.
type arrival struct {
	due    time.Duration
	route  *route
	stream series.Stream
	lane   int
}

// callsPerLane is far fewer a second than one goroutine can start, so that it soon catches up after a pause.
const callsPerLane = 30_000

// Begin starts the arrivals, at a time that may lie ahead.
func (l *Load) Begin(at time.Time) {
	l.start = l.clock.Now().Add(time.Until(at))
	l.series = series.NewRecorder()
	if l.begun.Store(true); l.orders != nil {
		l.orders.begin()
	}
	if l.Feed > 0 {
		l.followFeed()
	} else if l.Follow {
		l.follow()
	}
	calls := l.Rate * (1 + l.ReadsPerWrite) * l.popularity.total()
	// Poisson processes add up to one, so each lane can draw its share alone.
	lanes := min(httpclient.Lanes, 1+int(calls*l.pace.most()/callsPerLane))
	for lane := range lanes {
		l.flowOfCustomers(lane, calls/float64(lanes))
	}
	l.flowOfOldCalls()
	if l.Profile == Heavy {
		l.flows.Go(l.shiftPopularity)
	}
}

// Each source of chance has a number, so that all differ although they share a seed.
const (
	diceOfCustomers = iota // and the next, one for each lane
	diceOfSale      = iota + httpclient.Lanes
	diceOfOldCalls
	diceOfPopularity
	diceOfFaults
	diceOfOnSale   // and the next, one for each lane
	diceOfOrders   = iota + 2*httpclient.Lanes
	diceOfSearches // likewise
)

func (l *Load) dice(number int) *rand.Rand {
	return rand.New(rand.NewPCG(l.Seed, uint64(1+number)<<32+uint64(l.Part.Number)))
}

func (l *Load) flowOfCustomers(lane int, calls float64) {
	rng := l.dice(diceOfCustomers + lane)
	rate := func(at time.Duration) float64 { return calls * l.Profile.burst(at) }
	if l.floods {
		rate = func(time.Duration) float64 { return calls }
	}
	l.flowOn(lane, rng, 0, rate, func(due time.Duration) arrival {
		stream := series.Reads
		if rng.Float64()*(1+l.ReadsPerWrite) < 1 {
			stream = series.Writes
		}
		return arrival{due, l.popularity.pick(rng), stream, lane}
	})
}

func (l *Load) flowOfOldCalls() {
	routes := slices.DeleteFunc(slices.Clone(l.routes), func(r *route) bool { return r.shop.Holdings().PastBookings == 0 })
	rng := l.dice(diceOfOldCalls)
	rate := func(time.Duration) float64 { return l.OldRate * float64(len(routes)) }
	l.flow(rng, 0, rate, func(due time.Duration) {
		stream := series.OldReads
		if rng.Float64() < l.OldWrites {
			stream = series.OldWrites
		}
		// They have connections to themselves, as other customers would.
		l.arrive(arrival{due, routes[rng.IntN(len(routes))], stream, httpclient.Lanes - 1})
	})
}

// flow calls arrive at the times of a Poisson process, whose rate is scaled by the pace.
//
// The rate is that of the moment when a call falls due, not of the moment when the flow
// gets round to it, and the flow stops only when it is not late. So a generator that
// falls behind still counts every call that it should have sent.
func (l *Load) flow(rng *rand.Rand, from time.Duration, rate func(at time.Duration) float64, arrive func(due time.Duration)) {
	l.flows.Go(func() { l.poisson(rng, from, rate, arrive, func(time.Duration) {}) })
}

const mostGathered = 32

// flowOn is flow for calls that all take one lane. Those that are due together are made together, and share their writes.
func (l *Load) flowOn(lane int, rng *rand.Rand, from time.Duration, rate func(at time.Duration) float64, draw func(due time.Duration) arrival) {
	var (
		due       []arrival
		gathering httpclient.Gathering
		gathered  int // since the last flush
	)
	start := func() {
		l.arriveAll(due)
		due = due[:0]
	}
	flush := func() {
		gathering.Flush()
		gathered = 0
	}
	arrive := func(at time.Duration) {
		if gathered++; gathered == 1 {
			gathering.Begin(l.pool, lane)
		}
		if due = append(due, draw(at)); gathered == mostGathered {
			start()
			flush()
		}
	}
	caughtUp := func(next time.Duration) {
		if start(); next > l.Elapsed() {
			flush()
		}
	}
	l.flows.Go(func() { l.poisson(rng, from, rate, arrive, caughtUp) })
}

// poisson is the body of a flow. Whenever the next call is not yet due, it calls caughtUp, and then waits if that is still so.
func (l *Load) poisson(rng *rand.Rand, due time.Duration, rate func(at time.Duration) float64, arrive, caughtUp func(due time.Duration)) {
	const glance = 20 * time.Millisecond // the longest that a change of rate goes unnoticed
	for {
		// Arrivals have no memory, so a long gap can be cut short and drawn again.
		gap := min(rng.ExpFloat64()/(rate(due)*l.pace.at(due)), glance.Seconds())
		if due += time.Duration(gap * float64(time.Second)); due > l.Elapsed() {
			caughtUp(due)
			if early := due - l.Elapsed(); early > 0 && l.await(early) != nil {
				return
			}
		}
		if gap < glance.Seconds() {
			arrive(due)
		}
	}
}

// flowNap is the least that a busy flow sleeps. The calls that fall due meanwhile are charged for it.
const flowNap = 600 * time.Microsecond

// await waits for the next arrival. The runtime would make a short sleep a millisecond long, or else wake a core for each call.
func (l *Load) await(early time.Duration) error {
	if early > flowNap {
		return Sleep(l.arriving, early)
	}
	httpclient.Nap(flowNap)
	return l.arriving.Err()
}

// A heavy day has a burst in every half minute. The times are fixed, so that all the
// parts of a run burst together, and runs that are compared have the same bursts.
const (
	burstEvery  = 30 * time.Second
	burstFrom   = 15 * time.Second
	burstLength = 4 * time.Second
	burstHeight = 1.3
)

// burst returns the factor on the rate at a time.
func (p Profile) burst(at time.Duration) float64 {
	into := at%burstEvery - burstFrom
	if p == Heavy && 0 <= into && into < burstLength {
		return burstHeight
	}
	return 1
}

// A schedule is a value that changes at set times. It has one writer at a time.
type schedule struct{ changes atomic.Pointer[[]change] }

type change struct {
	from  time.Duration
	value float64
}

// set gives the value from a time on, in place of any later changes.
func (s *schedule) set(from time.Duration, value float64) {
	var changes []change
	if old := s.changes.Load(); old != nil {
		changes = slices.DeleteFunc(slices.Clone(*old), func(c change) bool { return c.from >= from })
	}
	changes = append(changes, change{from, value})
	s.changes.Store(&changes)
}

func (s *schedule) at(t time.Duration) float64 {
	for _, c := range slices.Backward(*s.changes.Load()) {
		if c.from <= t {
			return c.value
		}
	}
	return 0
}

func (s *schedule) most() (most float64) {
	for _, c := range *s.changes.Load() {
		most = max(most, c.value)
	}
	return most
}

// popularity deals calls to routes by their rank. A part ranks only its own routes,
// so its share of the whole load never changes.
type popularity struct {
	upTo  []float64 // the share of all traffic that the ranks up to this one get together
	ranks atomic.Pointer[[]*route]
}

func newPopularity(routes []*route, shares []float64) *popularity {
	p, sum := new(popularity), 0.0
	for _, share := range shares {
		sum += share
		p.upTo = append(p.upTo, sum)
	}
	p.ranks.Store(&routes)
	return p
}

func (p *popularity) total() float64 { return p.upTo[len(p.upTo)-1] }

func (p *popularity) pick(rng *rand.Rand) *route {
	ranks := *p.ranks.Load()
	rank := sort.SearchFloat64s(p.upTo, rng.Float64()*p.total())
	return ranks[min(rank, len(ranks)-1)]
}

// dropLast gives the last rank's traffic to the one before, unless it is alone.
func (p *popularity) dropLast() {
	ranks := *p.ranks.Load()
	ranks = ranks[:max(1, len(ranks)-1)]
	p.ranks.Store(&ranks)
}

const (
	shiftEvery = 10 * time.Second
	shiftShare = 0.1
)

// shift has a tenth of the routes change places with any other. So about a fifth of
// the traffic moves, and a quiet route may become the busiest in an instant.
func (p *popularity) shift(rng *rand.Rand) {
	ranks := slices.Clone(*p.ranks.Load())
	for i := range ranks {
		if rng.Float64() < shiftShare {
			j := rng.IntN(len(ranks))
			ranks[i], ranks[j] = ranks[j], ranks[i]
		}
	}
	p.ranks.Store(&ranks)
}

func (l *Load) shiftPopularity() {
	rng := l.dice(diceOfPopularity)
	for at := shiftEvery; Sleep(l.arriving, at-l.Elapsed()) == nil; at += shiftEvery {
		l.popularity.shift(rng)
	}
}
