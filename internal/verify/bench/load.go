// Package bench puts open-loop load on a cluster through its public API,
// measures the waits, and checks every answer.
//
// Calls fall due at random times that owe nothing to earlier answers, and a
// wait runs from when the call was due. So a cluster that stalls is charged for
// every call that it held up. A generator that cannot keep pace has not offered the
// load that was asked for, and its run is invalid.
package bench

import (
	"context"
	"errors"
	"fmt"
	"math"
	"math/rand/v2"
	"strconv"
	"sync"
	"sync/atomic"
	"time"

	"github.com/ferrybook/mayfly/internal/verify/bench/httpclient"
	"github.com/ferrybook/mayfly/internal/verify/bench/series"
	"github.com/ferrybook/mayfly/internal/verify/bench/workload"
	"github.com/ferrybook/mayfly/internal/verify/check/history"
)

// A Load is a generator at work.
type Load struct {
	Workload
	target       *Target
	pool         *httpclient.Pool
	clock        history.Clock
	history      *history.Writer
	path         string                   // of the history
	rediscovered atomic.Pointer[[]string] // the gateways, if they have been since the start
	series       *series.Recorder

	meter *meter

	routes     []*route
	popularity *popularity
	past       Past
	orders     *orders // nil if there are none

	sleepers      []*route // they join the routes for the audit
	sleeping      Sleeping
	workerSeconds float64
	most          float64 // see climb
	consumed      *Consumed

	start history.Time
	begun atomic.Bool // start is set
	pace  schedule    // multiples of the workload's rates

	arriving, calling context.Context
	stopArriving      context.CancelFunc
	stopCalling       context.CancelFunc
	flows, calls      sync.WaitGroup
	waiting           atomic.Int64 // timed calls that have not ended

	mu    sync.Mutex
	marks []Mark
}

type route struct {
	name     string
	number   int
	past     int // the bytes of bookings that it is to begin with
	shop     *workload.Shop
	sale     *workload.Sale // if it has one
	recorder *history.Recorder
	follower *follower       // if it has one
	audience *audience       // at an on-sale
	first    *workload.Order // a write from before the load, to be repeated after it
	logFrom  uint64          // the run's writes are from this index on
	prepared uint64          // the last of those that came before the load
	logEnd   uint64          // the last of all, once the run is over

	writes, reads, holds silence
}

// NewLoad gives the routes of its part their past, and opens sailings. It saves its
// history at path, and must be finished.
func NewLoad(ctx context.Context, t *Target, w Workload, path string) (*Load, error) {
	return newLoad(ctx, t, w, path, Config{}.watchers())
}

func newLoad(ctx context.Context, t *Target, w Workload, path string, watchers int) (*Load, error) {
	if err := w.Check(); err != nil {
		return nil, err
	}
	w = w.withDefaults()
	routes := t.Routes
	if w.Awake+w.Sleepers > routes {
		return nil, fmt.Errorf("the cluster has only %d routes", routes)
	}
	if w.Awake > 0 {
		t = new(*t)
		t.Routes = w.Awake
	}
	h, err := history.Create(path)
	if err != nil {
		return nil, err
	}
	l := &Load{Workload: w, target: t, history: h, path: path, clock: history.NewClock(),
		pool: httpclient.New(t.Gateways, t.BookingSecurity, w.HTTP, w.Connections)}
	l.pool.SetWatchers(watchers)
	l.meter = newMeter(t, w.Part)
	l.pace.set(0, 1)
	l.calling, l.stopCalling = context.WithCancel(ctx)
	l.arriving, l.stopArriving = context.WithCancel(l.calling)

	run := strconv.FormatUint(rand.Uint64N(1<<40), 36) // not from the seed, so a seed can be used twice
	shares := zipf(t.Routes, w.Zipf)
	add := func(i int, share float64, past int) {
		name := routeName(i + 1)
		l.routes = append(l.routes, &route{name: name, number: i + 1, past: past, recorder: h.Route(name),
			shop: workload.New(workload.Config{Seed: w.Seed + uint64(i), Run: run, Rate: w.Rate * share,
				Heavy: w.Profile == Heavy, Details: w.Details, OldShare: w.OldShare, RetireAfter: w.RetireAfter, Flooded: w.floods})})
	}
	var mine []float64
	for _, i := range w.Part.routes(shares) {
		if mine = append(mine, shares[i]); w.PastRoutes == 0 || i < w.PastRoutes {
			add(i, shares[i], w.Past)
		} else {
			add(i, shares[i], 0)
		}
	}
	for n := range w.Sleepers {
		add(w.Awake+n, 0, w.SleeperPast/(n+1))
	}
	l.sleeping.Routes = routes
	if len(mine) == 0 {
		err = fmt.Errorf("part %v has none of the %d routes", &w.Part, t.Routes)
	} else {
		l.popularity = newPopularity(l.routes[:len(mine)], mine)
		err = l.prepare(ctx)
		l.routes, l.sleepers = l.routes[:len(mine)], l.routes[len(mine):]
	}
	if err == nil && w.Orders > 0 {
		err = l.prepareOrders(ctx)
	}
	if err != nil {
		return nil, errors.Join(err, l.abandon())
	}
	return l, nil
}

// abandon ends a load that never began.
func (l *Load) abandon() error {
	l.stopCalling()
	l.calls.Wait()
	l.orders.stop()
	l.pool.Close()
	return l.history.Close()
}

// SetPace sets the rate, from now on, to a multiple of the workload's.
func (l *Load) SetPace(multiple float64) { l.pace.set(l.Elapsed(), multiple) }

// Elapsed returns the time since the arrivals began.
func (l *Load) Elapsed() time.Duration { return l.clock.Now().Sub(l.start) }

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

// Between sums the seconds that overlap a stretch of the run, as they stand. A
// silence that is still going on counts at its length so far.
func (l *Load) Between(from, to time.Duration) series.Period {
	l.noteSilences()
	return l.series.Sum(int(from.Seconds()), int(math.Ceil(to.Seconds())))
}

// Sighted records that the admin port showed a leader.
func (l *Load) Sighted(route string, s history.Sighting) { l.history.Route(route).Sighting(s) }

// holdings adds up what the routes hold.
func (l *Load) holdings() (sum workload.Holdings) {
	for _, r := range l.routes {
		sum.Add(r.shop.Holdings())
	}
	return sum
}
