package bench

import (
	"context"
	"errors"
	"fmt"
	"strconv"
	"sync"
	"time"

	"github.com/cespare/xxhash/v2"

	"github.com/ferrybook/mayfly/internal/base/sse"
	"github.com/ferrybook/mayfly/internal/verify/bench/httpclient"
	"github.com/ferrybook/mayfly/internal/verify/bench/series"
	"github.com/ferrybook/mayfly/internal/verify/check/history"
)

// An on-sale has one sailing on each of the quietest routes.
const (
	onSaleRoutes = 50
	onSaleSeats  = 500
	crowdWait    = 25 * time.Millisecond // about how long a call keeps its connection
)

// prepareOnSale opens the sailings, and returns what starts their customers.
func (l *Load) prepareOnSale(ctx context.Context, cfg Config) (start func(context.Context) error, err error) {
	if l.Part.Of > 1 {
		return nil, errors.New("an on-sale has one generator")
	}
	hot := l.routes[max(len(l.routes)-onSaleRoutes, 0):]
	for _, r := range hot {
		sale, open := r.shop.Sale(onSaleSeats)
		r.sale, r.audience = sale, &audience{load: l, route: r, shown: map[uint64]uint64{}}
		if _, err := l.insist(ctx, r, open); err != nil {
			return nil, err
		}
	}
	// The crowd is connected before the sale opens, or the generator would fall behind while it dials.
	l.pool.Connect(int((cfg.SaleRate + cfg.MapRate) * crowdWait.Seconds()))
	return func(context.Context) error {
		l.flows.Go(func() {
			for i := range cfg.Watchers {
				if i%100 == 0 && Sleep(l.arriving, 5*time.Millisecond) != nil {
					return
				}
				(&watcher{audience: hot[i%len(hot)].audience, gateway: i / len(hot)}).open()
			}
		})
		calls, began := cfg.SaleRate+cfg.MapRate, l.Elapsed()
		lanes := min(httpclient.Lanes, 1+int(calls/callsPerLane))
		for lane := range lanes {
			rng := l.dice(diceOfOnSale + lane)
			// The crowd takes a second to come.
			rate := func(at time.Duration) float64 { return calls / float64(lanes) * min((at-began).Seconds()+0.01, 1) }
			l.flowOn(lane, rng, began, rate, func(due time.Duration) arrival {
				stream := series.SaleReads
				if rng.Float64()*calls < cfg.SaleRate {
					stream = series.Sale
				}
				return arrival{due, hot[rng.IntN(len(hot))], stream, lane}
			})
		}
		return nil
	}, nil
}

// An audience is the watchers of one sailing.
type audience struct {
	load  *Load
	route *route

	mu      sync.Mutex
	changes []acknowledgment  // of the writes that have succeeded
	shown   map[uint64]uint64 // the hash of each event, by its id
	wrong   error
}

func (a *audience) changed(index uint64, now time.Duration) {
	a.mu.Lock()
	defer a.mu.Unlock()
	a.changes = append(a.changes, acknowledgment{index, now})
}

// A watcher takes a sailing's seat map as server-sent events.
type watcher struct {
	*audience
	gateway  int
	failures int
	began    history.Time
	partial  []byte
	index    uint64 // of its last event
	change   int    // it has seen all of the audience's before this
}

func (w *watcher) open() {
	l := w.load
	if l.arriving.Err() != nil {
		return
	}
	w.began, w.partial = l.clock.Now(), nil
	request := w.route.sale.Read().HTTP(w.route.name)
	request.Events = w.take
	l.pool.StartPoll(w.gateway, request, func(status int, body []byte, _ error) {
		if status != 200 && !(history.Answer{Status: uint16(status)}).Undecided() {
			w.mu.Lock()
			defer w.mu.Unlock()
			w.wrong = fmt.Errorf("status %d: %.200s", status, body)
			return
		}
		w.gateway++
		w.failures++
		l.pool.After(l.Profile.backoff(w.failures, status == 429), w.open)
	})
}

func (w *watcher) take(piece []byte) bool {
	w.mu.Lock()
	defer w.mu.Unlock()
	if len(w.partial) > 0 {
		piece = append(w.partial, piece...)
	}
	for w.wrong == nil && w.load.arriving.Err() == nil {
		size, whole, _ := sse.Split(piece, false)
		if size == 0 {
			w.partial = append(w.partial[:0], piece...)
			return true
		}
		if piece = piece[size:]; whole[0] != ':' {
			w.wrong = w.see(sse.Parse(whole))
		}
	}
	return false
}

// see checks an event, and times the change that has waited longest for it. The first to
// see an index records it as a read, which the checker replays. The others must see the same bytes.
func (w *watcher) see(e sse.Event) error {
	l, hash := w.load, xxhash.Sum64(e.Data)
	index, _ := strconv.ParseUint(string(e.ID), 10, 64)
	now := l.clock.Now()
	first, seen := w.shown[index]
	if !seen {
		parser := parsers.Get().(*history.Parser)
		defer parsers.Put(parser)
		try := history.Try{Request: w.route.sale.Read().Request, Start: w.began, End: now}
		if try.Answer, _ = parser.Answer(200, e.Data); try.Answer.Index == index {
			first, w.shown[index] = hash, hash
		}
		w.route.recorder.Try(&try)
	}
	if hash != first || index < w.index {
		return fmt.Errorf("after index %d, the event %s: %.200s", w.index, e.ID, e.Data)
	}
	since := now.Sub(l.start)
	for _, c := range w.changes[w.change:] {
		if w.index < c.index && c.index <= index {
			since = min(since, c.at)
		}
	}
	for w.change < len(w.changes) && w.changes[w.change].index <= index {
		w.change++
	}
	if w.index > 0 {
		l.series.Watched(since, now.Sub(l.start))
	}
	w.index, w.failures = index, 0
	return nil
}

// verdict returns what a watcher got wrong, once the arrivals have stopped. None records anything after it.
func (a *audience) verdict() error {
	a.mu.Lock()
	defer a.mu.Unlock()
	return a.wrong
}
