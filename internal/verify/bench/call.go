package bench

import (
	"context"
	"math/rand/v2"
	"sync"
	"time"

	"github.com/ferrybook/mayfly/internal/base/h2"
	"github.com/ferrybook/mayfly/internal/base/memory"
	"github.com/ferrybook/mayfly/internal/verify/bench/httpclient"
	"github.com/ferrybook/mayfly/internal/verify/bench/series"
	"github.com/ferrybook/mayfly/internal/verify/bench/workload"
	"github.com/ferrybook/mayfly/internal/verify/check/history"
)

const (
	firstBackoff = 10 * time.Millisecond
	lastBackoff  = 400 * time.Millisecond
	// refusalBackoff is the first wait of a heavy day's customer who is refused twice.
	refusalBackoff = 100 * time.Millisecond
	retryAfter     = time.Second // what a 429 asks for
)

// A call is dropped, which makes its phase invalid, if so many are waiting that the
// generator's memory is at stake, or if it is so late that the generator must skip
// ahead ever to catch up.
const (
	maxWaiting = 1 << 20
	hopeless   = 10 * time.Second
)

// arrive starts a timed call.
func (l *Load) arrive(a arrival) {
	if c := l.draft(a); c != nil {
		c.try()
	}
}

// arriveAll is arrive for calls that have fallen due together. Each step is taken for all of them, so that
// their memory travels together, and the kernel's code does not push ours out of the processor's cache.
func (l *Load) arriveAll(arrivals []arrival) {
	for _, a := range arrivals {
		memory.Preload(a.route)
	}
	for _, a := range arrivals {
		a.route.shop.Preload()
	}
	calls := make([]*call, 0, mostGathered)
	for _, a := range arrivals {
		if c := l.draft(a); c != nil {
			calls = append(calls, c)
		}
	}
	for _, c := range calls {
		c.try()
	}
}

// draft returns a timed call, which is to be tried at once, or nil if it is dropped.
func (l *Load) draft(a arrival) *call {
	l.series.Due(a.stream, a.due)
	now := l.clock.Now()
	if l.waiting.Load() >= maxWaiting || now.Sub(l.start)-a.due > hopeless {
		l.series.Dropped(a.stream, a.due)
		return nil
	}
	r := a.route
	c := spareCall()
	o := r.next(a.stream, now)
	c.init(l, l.calling, r, o)
	c.shares = a.stream == series.SaleReads
	if o.Op.Write() && rand.Float64() < l.Echoes {
		c.shares = true
		l.calls.Go(func() { l.echo(r, o) })
	}
	c.timed, c.lane = true, a.lane
	c.times = series.Call{Stream: a.stream, Due: a.due, Admitted: a.due}
	c.tryDue = a.due
	if a.stream == series.Writes {
		c.http.Heard = c.onHeard
	}
	l.waiting.Add(1)
	c.watch(a.due)
	l.calls.Add(1)
	return c
}

func (r *route) next(stream series.Stream, now history.Time) *workload.Order {
	switch stream {
	case series.Reads:
		return r.shop.Read()
	case series.Sale:
		return r.sale.Write(now)
	case series.SaleReads:
		return r.sale.Read()
	case series.Batch:
		return r.shop.Hold(now)
	case series.OldWrites:
		return r.shop.OldWrite()
	case series.OldReads:
		return r.shop.OldRead()
	}
	return r.shop.Write(now)
}

// A call is an order on its way to being decided. It moves on by callbacks and timers.
// With a goroutine for each, a stall of a second or two at full rate would leave so
// many stacks to scan that the generator could never catch up.
type call struct {
	load  *Load
	ctx   context.Context // it is not tried again once this is done
	route *route
	order *workload.Order
	http  httpclient.Request // the order, as it is sent
	lane  int
	done  chan struct{} // if anyone waits for its end

	timed   bool // it counts in the series
	watched bool // it counts in its route's silences
	copy    bool // it is tried once, and the shop is not told
	shares  bool // its order with other calls
	times   series.Call
	tryDue  time.Duration

	tries, refusals int
	history.Try            // the last
	booking         string // the name of a new one

	// Its methods, bound once.
	onSend   func() httpclient.Request
	onAnswer httpclient.Answer
	onHeard  func(*h2.Stream)
}

// spareCalls keeps collections rare, each of which takes every idle core from the cluster.
var spareCalls = sync.Pool{New: func() any { return new(call) }}

func spareCall() *call {
	c := spareCalls.Get().(*call)
	memory.Preload(c)
	return c
}

func (l *Load) newCall(ctx context.Context, r *route, o *workload.Order) *call {
	c := spareCall()
	c.init(l, ctx, r, o)
	return c
}

func (c *call) init(l *Load, ctx context.Context, r *route, o *workload.Order) {
	if c.onSend == nil {
		c.onSend, c.onAnswer, c.onHeard = c.request, c.answered, c.heard
	}
	*c = call{load: l, ctx: ctx, route: r, order: o, http: o.HTTP(r.name), onSend: c.onSend, onAnswer: c.onAnswer, onHeard: c.onHeard}
}

// launch starts an untimed call, and returns a channel that is closed at its end.
func (c *call) launch() <-chan struct{} {
	c.done = make(chan struct{})
	c.load.calls.Add(1)
	c.try()
	return c.done
}

func (c *call) try() {
	if c.times.Stream == series.Batch { // it is no part of the offered load, and so cannot be late
		c.Start = c.load.clock.Now()
		c.load.pool.StartBulk(c.lane+c.tries, c.http, c.onAnswer)
		return
	}
	l, timed, due := c.load, c.timed, c.tryDue // the answer may come before Start returns
	transport := l.pool.Start(c.lane, c.onSend, c.onAnswer)
	if timed {
		l.series.Started(due, transport)
	}
}

func (c *call) request() httpclient.Request {
	l := c.load
	c.Start, c.times.Stages = l.clock.Now(), series.Stages{}
	if c.timed {
		l.series.Sent(c.tryDue, c.Start.Sub(l.start))
	}
	return c.http
}

func (c *call) heard(s *h2.Stream) { c.times.Stages = series.ParseStages(s.Get("server-timing")) }

// answered takes the end of one try, and makes another or ends the call.
func (c *call) answered(status int, body []byte, err error) {
	memory.Preload(c)
	memory.Preload(c.order)
	memory.Preload(c.route)
	c.record(status, body, err)
	if !c.Answer.Undecided() || c.GaveUp || c.copy || c.ctx.Err() != nil {
		c.end()
		return
	}
	wait := c.load.Profile.backoff(c.tries, c.Answer.Status == 429)
	if c.Answer.Status == 429 && c.load.RetryEvery > 0 {
		wait = c.load.RetryEvery
	}
	c.tryDue = c.End.Sub(c.load.start) + wait
	if c.onlyRefused() {
		c.times.Admitted = c.tryDue
	}
	c.load.pool.After(wait, c.try)
}

// onlyRefused reports whether every try so far got 429. A call that was let in and
// timed out has been admitted, however it is treated later.
func (c *call) onlyRefused() bool { return c.refusals == c.tries }

// backoff returns how long a customer waits after so many tries.
func (p Profile) backoff(tries int, refused bool) time.Duration {
	doubled := func(first time.Duration, times int) time.Duration {
		d := min(first<<min(times, 10), lastBackoff)
		return d/2 + rand.N(d/2)
	}
	switch {
	case !refused:
		return doubled(firstBackoff, tries-1)
	case p != Heavy:
		return retryAfter + doubled(firstBackoff, tries-1)
	case tries == 1:
		return 0
	}
	return doubled(refusalBackoff, tries-2)
}

var parsers = sync.Pool{New: func() any { return new(history.Parser) }}

// record adds a try to the history. One that found no connection is there too, or a
// write that never reached a gateway would leave no trace.
func (c *call) record(status int, body []byte, err error) {
	l := c.load
	c.tries++
	c.Try = history.Try{Start: c.Start, End: l.clock.Now()}
	memory.Preload(c.route.recorder)
	if c.Request = c.order.Request; c.order.Op.Write() { // these travel while the answer is parsed
		memory.Preload(c.route.follower)
		c.route.shop.Preload()
	}
	switch {
	case err != nil:
	case status == 429:
		c.Answer.Status = 429
		c.refusals++
	default:
		c.parse(status, body)
	}
	if c.timed && c.Answer.Status == 429 {
		tired := l.RetryFor > 0 && c.End.Sub(l.start)-c.times.Due >= l.RetryFor
		c.GaveUp = c.onlyRefused() && (c.refusals == l.GiveUp || tired)
		l.series.Refusal(c.tryDue, c.End.Sub(l.start))
	}
	c.route.recorder.Try(&c.Try)
}

func (c *call) parse(status int, body []byte) {
	parser := parsers.Get().(*history.Parser)
	defer parsers.Put(parser)
	var verbatim history.Verbatim
	c.Answer, verbatim = parser.Answer(status, body)
	if c.order.Old {
		c.Map = string(verbatim.Map)
	}
	if c.order.Op == history.Hold {
		c.booking = string(verbatim.Booking)
	}
}

func (c *call) end() {
	l := c.load
	defer l.calls.Done()
	now, decided := c.End.Sub(l.start), !c.Answer.Undecided()
	if c.order.Op.Write() && !c.copy {
		c.route.shop.Heard(c.order, c.Answer, c.booking, c.End)
	}
	if c.watched {
		c.unwatch(now, decided)
	}
	if c.timed {
		c.count(now, decided)
	}
	if c.timed && c.route.follower != nil && c.order.Op.Write() && c.Answer.Placed() && (c.route.follower.load.Feed == 0 || c.Answer.Status < 300 && c.order.Op != history.Retire) {
		c.route.follower.acknowledged(c.Answer.Index, now)
	}
	if c.times.Stream == series.Sale && c.route.audience != nil && c.Answer.OK() {
		c.route.audience.changed(c.Answer.Index, now)
	}
	if c.done != nil {
		close(c.done)
	} else if c.timed && decided && c.tries == 1 { // a try that has failed may still be starting
		if !c.shares {
			c.order.Free()
		}
		spareCalls.Put(c)
	}
}

func (c *call) count(now time.Duration, decided bool) {
	l := c.load
	l.waiting.Add(-1)
	switch {
	case decided:
		c.times.OK, c.times.Retried = c.Answer.OK(), c.tries > 1
		l.series.Decided(c.times, now)
	case c.GaveUp:
		l.series.Refused(c.times.Stream, c.times.Due)
	}
}

// echo sends a copy of a write, as an impatient customer or a slow proxy would:
// at once, soon, or long after. Now and then it is another request under the same key.
func (l *Load) echo(r *route, o *workload.Order) {
	delay := []time.Duration{time.Millisecond, 50 * time.Millisecond, 5 * time.Second, 2 * time.Minute}[rand.IntN(4)]
	Sleep(l.arriving, rand.N(delay))
	if rand.IntN(8) == 0 && o.Op != history.Open && Sleep(l.arriving, time.Second) == nil {
		o = r.shop.Misuse(o)
	}
	c := l.newCall(l.calling, r, o)
	c.copy = true
	c.launch()
}

// Probe sends a write to every route at once, on a random old sailing where
// there are any, and returns how long after from each was decided. It waits
// until ctx is done. A write that is undecided by then is still retried.
func (l *Load) Probe(ctx context.Context, from time.Duration, only func(route string) bool) map[string]series.Millis {
	var probes []*call
	for _, r := range l.routes {
		if only == nil || only(r.name) {
			c := l.newCall(l.calling, r, r.shop.Probe())
			c.launch()
			probes = append(probes, c)
		}
	}
	waits := map[string]series.Millis{}
	for _, c := range probes {
		waits[c.route.name] = series.Forever
		if c.endsBefore(ctx) && c.Answer.Placed() {
			waits[c.route.name] = series.In(c.End.Sub(l.start) - from)
		}
	}
	return waits
}

func (c *call) endsBefore(ctx context.Context) bool {
	select {
	case <-c.done:
	case <-ctx.Done():
	}
	select {
	case <-c.done:
		return true
	default:
		return false
	}
}

// ReadFrom sends a read to each of some routes, and does not wait for the answers.
func (l *Load) ReadFrom(routes map[string]bool) {
	for _, r := range l.routes {
		if routes[r.name] {
			l.newCall(l.calling, r, r.shop.Read()).launch()
		}
	}
}

// HoldEverywhere sends a new hold to every route, as if it had been due at from. A
// quiet route would otherwise have no call waiting after a fault, and so show no gap.
func (l *Load) HoldEverywhere(from time.Duration) {
	for _, r := range l.routes {
		c := l.newCall(l.calling, r, r.shop.Hold(l.clock.Now()))
		c.watch(from)
		c.launch()
	}
}
