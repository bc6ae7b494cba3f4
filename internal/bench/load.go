// Package bench puts open-loop load on a cluster through its public API,
// measures the waits, and checks every answer.
//
// Calls fall due at random times that owe nothing to earlier answers, and a
// wait runs from when the call was due. So a cluster that stalls is charged for
// every call that it held up, and so is a generator that cannot keep pace.
package bench

import (
	"context"
	"errors"
	"fmt"
	"math"
	"math/rand/v2"
	"sort"
	"strconv"
	"sync"
	"sync/atomic"
	"time"

	"github.com/ferrybook/mayfly/internal/bench/pool"
	"github.com/ferrybook/mayfly/internal/bench/series"
	"github.com/ferrybook/mayfly/internal/bench/shop"
	"github.com/ferrybook/mayfly/internal/history"
)

// A Workload says what customers do.
type Workload struct {
	Seed          uint64        `json:"seed"`
	Rate          float64       `json:"rate"` // writes a second, over all parts
	ReadsPerWrite float64       `json:"reads_per_write"`
	Zipf          float64       `json:"zipf"`
	OldShare      float64       `json:"old_share"`
	Revisit       bool          `json:"revisit,omitempty"` // the sailings of earlier runs count as old ones
	RetireAfter   time.Duration `json:"retire_after,omitempty"`
	// Echoes is the share of writes that are sent again although nothing went
	// wrong, to test at-most-once. The copies are checked but not timed.
	Echoes      float64      `json:"echoes"`
	Connections int          `json:"connections"`
	HTTP        pool.Version `json:"http"`
	Part        Part         `json:"part"`
}

// Check returns an error if a value is out of range.
func (w Workload) Check() error {
	switch {
	case !(w.Rate > 0) || !(w.ReadsPerWrite >= 0) || !(w.Zipf >= 0):
		return errors.New("the rate must be positive, and reads per write and the Zipf exponent not negative")
	case !(0 <= w.OldShare && w.OldShare <= 1 && 0 <= w.Echoes && w.Echoes <= 1):
		return errors.New("a share must be between 0 and 1")
	case w.HTTP < 0 || w.HTTP > 2:
		return errors.New("the HTTP version must be 1 or 2, or 0 for both")
	case w.Connections < 4:
		return errors.New("there must be at least 4 connections")
	}
	return nil
}

// A Load is a generator at work.
type Load struct {
	Workload
	target  *Target
	pool    *pool.Pool
	clock   history.Clock
	history *history.Writer
	path    string // of the history
	series  *series.Recorder

	routes []*route
	shares []float64 // of all the traffic that routes[:i+1] get together

	start history.Time
	pace  atomicFloat // the rate now, as a multiple of Rate
	shed  atomic.Bool // a 429 ends a call

	arriving, calling context.Context
	stopArriving      context.CancelFunc
	stopCalling       context.CancelFunc
	flows, echoing    sync.WaitGroup
	queue             *queue

	mu    sync.Mutex
	marks []Mark
}

type route struct {
	name     string
	number   int
	shop     *shop.Shop
	sale     *shop.Sale // if it has one
	recorder *history.Recorder
	logFrom  uint64 // the run's writes are from this index on
	logEnd   uint64 // and up to this one, once it is over
	old      int    // sailings inherited

	writes, reads silence
}

// NewLoad opens sailings on every route of its part. It saves its history at
// path, and must be finished.
func NewLoad(ctx context.Context, t *Target, w Workload, path string) (*Load, error) {
	if err := w.Check(); err != nil {
		return nil, err
	}
	h, err := history.Create(path)
	if err != nil {
		return nil, err
	}
	l := &Load{Workload: w, target: t, history: h, path: path, clock: history.NewClock(),
		pool: pool.New(t.Gateways, t.BookingSecurity, w.HTTP, w.Connections)}
	l.calling, l.stopCalling = context.WithCancel(ctx)
	l.arriving, l.stopArriving = context.WithCancel(l.calling)

	run := strconv.FormatUint(rand.Uint64N(1<<40), 36) // not from the seed, so a seed can be used twice
	shares, total := zipf(t.Routes, w.Zipf), 0.0
	for _, i := range w.Part.routes(shares) {
		name := routeName(i + 1)
		l.routes = append(l.routes, &route{name: name, number: i + 1, recorder: h.Route(name),
			shop: shop.New(shop.Config{Seed: w.Seed + uint64(i), Run: run, Rate: w.Rate * shares[i],
				OldShare: w.OldShare, RetireAfter: w.RetireAfter})})
		total += shares[i]
		l.shares = append(l.shares, total)
	}
	if len(l.routes) == 0 {
		err = fmt.Errorf("part %v has none of the %d routes", &w.Part, t.Routes)
	} else {
		err = l.eachRoute(ctx, 64, l.prepare)
	}
	if err != nil {
		l.stopCalling()
		return nil, errors.Join(err, h.Close())
	}
	return l, nil
}

// Begin starts the arrivals, at a time that may lie ahead.
func (l *Load) Begin(at time.Time) {
	l.start = l.clock.Now().Add(time.Until(at))
	l.series = series.NewRecorder()
	l.queue = newQueue(len(l.routes), l.Connections, l.serve)
	l.SetPace(1)
	share := l.shares[len(l.shares)-1]
	rate := func() float64 { return l.pace.load() * l.Rate * share * (1 + l.ReadsPerWrite) }
	l.flow(1, 0, rate, func(rng *rand.Rand, due time.Duration) {
		a := arrival{due, int32(sort.SearchFloat64s(l.shares, rng.Float64()*share)), series.Reads}
		if rng.Float64()*(1+l.ReadsPerWrite) < 1 {
			a.stream = series.Writes
		}
		l.arrive(a)
	})
}

// SetPace sets the rate to a multiple of the workload's.
func (l *Load) SetPace(multiple float64) { l.pace.store(multiple) }

// Elapsed returns the time since the arrivals began.
func (l *Load) Elapsed() time.Duration { return l.clock.Now().Sub(l.start) }

// flow calls arrive at the times of a Poisson process.
func (l *Load) flow(stream uint64, from time.Duration, rate func() float64, arrive func(*rand.Rand, time.Duration)) {
	const glance = 20 * time.Millisecond // the longest that a change of rate goes unnoticed
	rng := rand.New(rand.NewPCG(l.Seed, stream<<32+uint64(l.Part.Number)))
	l.flows.Go(func() {
		for due := from; l.arriving.Err() == nil; {
			// Arrivals have no memory, so a long gap can be cut short and drawn again.
			gap := min(rng.ExpFloat64()/rate(), glance.Seconds())
			due += time.Duration(gap * float64(time.Second))
			if early := due - l.Elapsed(); early > 0 && Sleep(l.arriving, early) != nil {
				return
			}
			if gap < glance.Seconds() {
				arrive(rng, due)
			}
		}
	})
}

// Sleep waits for d, or until ctx is done.
func Sleep(ctx context.Context, d time.Duration) error {
	if d < 50*time.Millisecond {
		time.Sleep(d)
		return ctx.Err()
	}
	select {
	case <-ctx.Done():
	case <-time.After(d):
	}
	return ctx.Err()
}

// A Mark names a moment of the run, or a stretch of it.
type Mark struct {
	Name string  `json:"name"`
	From float64 `json:"from"` // seconds since the start
	To   float64 `json:"to"`
}

// Mark notes that something began at from and ends now.
func (l *Load) Mark(name string, from time.Duration) {
	l.mu.Lock()
	defer l.mu.Unlock()
	l.marks = append(l.marks, Mark{name, from.Seconds(), l.Elapsed().Seconds()})
}

// Between sums the seconds that overlap a stretch of the run, as they stand.
func (l *Load) Between(from, to time.Duration) series.Period {
	return l.series.Sum(int(from.Seconds()), int(math.Ceil(to.Seconds())))
}

// Sighted records that the admin port showed a leader.
func (l *Load) Sighted(route string, s history.Sighting) { l.history.Route(route).Sighting(s) }

type atomicFloat struct{ bits atomic.Uint64 }

func (f *atomicFloat) load() float64   { return math.Float64frombits(f.bits.Load()) }
func (f *atomicFloat) store(v float64) { f.bits.Store(math.Float64bits(v)) }
