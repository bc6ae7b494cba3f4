package bench

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io"
	"math/rand/v2"
	"slices"
	"strings"
	"sync"
	"time"

	"github.com/ferrybook/mayfly/ferrybook/client"
	"github.com/ferrybook/mayfly/internal/verify/bench/httpclient"
	"github.com/ferrybook/mayfly/internal/verify/bench/series"
	"github.com/ferrybook/mayfly/internal/verify/bench/travel"
	"github.com/ferrybook/mayfly/internal/verify/check"
	"github.com/ferrybook/mayfly/internal/verify/check/history"
)

// With Workload.Orders, package travel's customers come beside the others, on sailings of their own.

// orders is that part of a load.
type orders struct {
	*travel.Line
	load *Load

	ctx      context.Context // their calls are tried until this is done
	stopFeed context.CancelFunc
	feeds    sync.WaitGroup
	feedErr  error
}

func (w Workload) mix() travel.Mix {
	if w.Rough {
		return travel.RoughDay
	}
	return travel.RealDay
}

// isOrders reports whether an entry of a log is on one of their sailings, which they judge themselves.
func isOrders(e history.Entry) bool { return strings.HasPrefix(e.Request.Sailing, travel.Prefix) }

// prepareOrders opens the timetable, and returns once the feed has it.
func (l *Load) prepareOrders(ctx context.Context) error {
	var names []string
	for _, r := range l.routes {
		names = append(names, r.name)
	}
	o := &orders{load: l, ctx: l.calling}
	o.Line, l.orders = travel.New(l.mix(), o, names), o
	following, stop := context.WithCancel(ctx)
	o.stopFeed = stop
	if err := o.Open(ctx); err != nil {
		return err
	}
	var once sync.Once
	for part, parts := 0, min(4, 1+len(names)/100); part < parts; part++ {
		o.feeds.Go(func() {
			if err := l.followPart(following, client.Feed{Part: part, Parts: parts}, o.Fed); err != nil {
				once.Do(func() { o.feedErr = err })
				stop()
			}
		})
	}
	for began := time.Now(); !o.Listed(); {
		if Sleep(following, restFor) != nil || time.Since(began) > 10*patience {
			o.stop()
			return errors.Join(errors.New("the feed has not listed the timetable"), o.feedErr)
		}
	}
	return nil
}

func (o *orders) stop() {
	if o != nil {
		o.stopFeed()
		o.feeds.Wait()
	}
}

// Elapsed is 0 until the load has begun.
func (o *orders) Elapsed() time.Duration {
	if !o.load.begun.Load() {
		return 0
	}
	return o.load.Elapsed()
}

// begin starts the orders, and the searches that come with them. Those are a flow of their own, so that a stall holds none back.
func (o *orders) begin() {
	l := o.load
	l.flow(l.dice(diceOfOrders), 0, func(time.Duration) float64 { return l.Orders }, func(due time.Duration) {
		l.calls.Go(func() { o.Order(due) })
	})
	searches := l.Orders * float64(o.Searches)
	lanes := min(httpclient.Lanes, 1+int(searches*l.pace.most()/callsPerLane))
	for lane := range lanes {
		var gathering httpclient.Gathering
		rng, gathered := l.dice(diceOfSearches+lane), 0
		flush := func(time.Duration) {
			gathering.Flush()
			gathered = 0
		}
		l.flows.Go(func() {
			l.poisson(rng, 0, func(time.Duration) float64 { return searches / float64(lanes) }, func(due time.Duration) {
				if gathered++; gathered == 1 {
					gathering.Begin(l.pool, lane)
				}
				s := o.Search(rng)
				l.calls.Add(1)
				o.start(&errand{stream: series.Searches, due: due, lane: lane, request: s.Request(), hear: s.Hear, end: l.calls.Done})
				if gathered == mostGathered {
					flush(due)
				}
			}, flush)
		})
	}
}

// An errand is one of their calls. It is timed as any other, but has no place in the history.
type errand struct {
	*orders
	stream      series.Stream
	due, tryDue time.Duration
	lane        int
	request     httpclient.Request
	hear        func(began time.Duration, status int, body []byte) (decided bool)
	end         func()

	tries int
	began time.Duration
}

func (e *errand) timed() bool { return e.stream != travel.Untimed }

func (o *orders) start(e *errand) {
	if e.orders, e.tryDue = o, e.due; e.timed() {
		o.load.series.Due(e.stream, e.due)
		if o.load.waiting.Add(1) > maxWaiting {
			o.load.waiting.Add(-1)
			o.load.series.Dropped(e.stream, e.due)
			e.end()
			return
		}
	}
	e.try()
}

func (e *errand) try() {
	l, timed, due := e.load, e.timed(), e.tryDue // the answer may come before Start returns
	transport := l.pool.Start(e.lane, func() httpclient.Request {
		if e.began = e.Elapsed(); timed {
			l.series.Sent(due, e.began)
		}
		return e.request
	}, e.answered)
	if timed {
		l.series.Started(due, transport)
	}
}

func (e *errand) answered(status int, body []byte, err error) {
	l, now := e.load, e.Elapsed()
	if e.tries++; status == 429 && e.timed() {
		l.series.Refusal(e.tryDue, now)
	}
	decided := err == nil && !(history.Answer{Status: uint16(status)}).Undecided() && e.hear(e.began, status, body)
	if !decided && e.ctx.Err() == nil && (e.timed() || e.tries < mostUntimedTries) {
		wait := l.Profile.backoff(e.tries, status == 429)
		e.tryDue = now + wait
		l.pool.After(wait, e.try)
		return
	}
	if e.timed() {
		if l.waiting.Add(-1); decided {
			l.series.Decided(series.Call{Stream: e.stream, Due: e.due, Admitted: e.due, OK: status < 300, Retried: e.tries > 1}, now)
		}
	}
	e.end()
}

// mostUntimedTries take a minute or more. A cluster that is gone must not keep the timetable or the audit waiting for ever.
const mostUntimedTries = 300

// Call is [travel.Caller]'s.
func (o *orders) Call(stream series.Stream, due time.Duration, r httpclient.Request) (status int, answer []byte) {
	done := make(chan struct{})
	o.start(&errand{stream: stream, due: due, lane: rand.IntN(httpclient.Lanes), request: r, end: func() { close(done) },
		hear: func(_ time.Duration, s int, body []byte) bool {
			status, answer = s, bytes.Clone(body)
			return true
		}})
	<-done
	return status, answer
}

// finish reads back what the orders have left, once their calls have ended, and judges it.
func (o *orders) finish(ctx context.Context) (*travel.Summary, check.Report) {
	o.ctx = ctx
	resting, cancel := context.WithTimeout(ctx, o.load.Drain)
	defer cancel()
	o.Rest(resting)
	agreeing, cancel := context.WithTimeout(ctx, o.load.Drain)
	defer cancel()
	err := o.Audit(agreeing)
	o.stop()
	var report check.Report
	if err = errors.Join(err, o.feedErr); ctx.Err() != nil {
		report.Doubt(check.NeverWrong, "the orders were not judged")
		return nil, report
	} else if err != nil {
		report.Fail(check.Saved, "the orders could not be read back: %v", err)
		return nil, report
	}
	summary, report := o.Judge()
	return &summary, report
}

// settling returns the longest that a journey took to settle, of those that had a call under way in a phase.
func (r *Result) settling(p *Phase) series.Millis {
	seconds := r.Orders.Settling
	return slices.Max(append([]series.Millis{0}, seconds[min(max(p.From-1, 0), len(seconds)):min(p.To, len(seconds))]...))
}

// printOrders is their part of the summary.
func (r *Result) printOrders(w io.Writer, p *Phase) {
	if r.Orders == nil {
		return
	}
	o := r.Orders
	fmt.Fprintf(w, "%d orders, %d journeys (%d broken), %d cancelled sailings and %d searches judged; %d answers excused, %d feeds reset\n",
		o.Orders, o.Journeys, o.Broken, o.Cancelled, o.Searches, o.Excused, o.Resets)
	if p != nil {
		fmt.Fprintf(w, "search p50 %v, p99 %v; other order write p99 %v; every journey settled within %v of its call\n",
			p.Searches.P50, p.Searches.P99, p.Orders.P99, r.settling(p))
	}
}
