package bench

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"math/rand/v2"
	"runtime"
	"time"

	"github.com/ferrybook/mayfly/internal/admin"
	"github.com/ferrybook/mayfly/internal/bench/series"
	"github.com/ferrybook/mayfly/internal/check"
)

// The scenarios.
const (
	Steady    = "steady"
	Sale      = "sale"       // everybody wants one sailing of the quietest route
	Overload  = "overload"   // a multiple of the rate, and then the rate again
	SlowShard = "slow-shard" // one store shard's delay is ten times as long
	DeadShard = "dead-shard" // one store shard is down
)

// Scenarios lists them.
var Scenarios = []string{Steady, Sale, Overload, SlowShard, DeadShard}

// Config describes a benchmark.
type Config struct {
	Workload
	Scenario string
	Warmup   time.Duration // load that is checked but not measured
	Duration time.Duration // of each phase
	SaleRate float64
	Multiple float64         // of the overload
	StartAt  time.Time       // as soon as may be, if zero
	Sweeps   []time.Duration // when to write to every route at once
	Cores    int             // that the generator may use while it makes load; all, if zero
	History  string          // where to save it
	Check    check.Options
	Progress io.Writer
}

// EnoughCores returns how many cores the generator needs. Given more, Go's
// scheduler spends them on looking for work, at the cluster's expense.
func (c Config) EnoughCores() int {
	calls := c.Rate * (1 + c.ReadsPerWrite) / float64(max(c.Part.Of, 1))
	switch c.Scenario {
	case Sale:
		calls += c.SaleRate
	case Overload:
		calls *= c.Multiple
	}
	perCore := 20_000.0
	if c.HTTP == 2 {
		perCore = 60_000
	}
	return min(runtime.GOMAXPROCS(0), 2+int(calls/perCore))
}

// A step is one phase of a scenario.
type step struct {
	name  string
	enter func(context.Context) error // may be nil
}

// Run runs a benchmark. It returns a result even with an error, if there was
// load. The first part alone injects faults and measures the cluster.
func Run(ctx context.Context, t *Target, cfg Config) (*Result, error) {
	if cfg.Duration < time.Second {
		return nil, errors.New("the duration must be a second or more")
	}
	fmt.Fprintf(cfg.Progress, "seed %d: opening sailings, through %d gateways\n", cfg.Seed, len(t.Gateways))
	l, err := NewLoad(ctx, t, cfg.Workload, cfg.History)
	if err != nil {
		return nil, err
	}
	steps, undo, err := l.plan(ctx, cfg)
	if err == nil && !cfg.StartAt.IsZero() && time.Until(cfg.StartAt) < 0 {
		err = fmt.Errorf("the start time passed %v before the sailings were open", time.Since(cfg.StartAt).Round(time.Second))
	}
	if err != nil {
		return nil, errors.Join(err, l.history.Close())
	}
	if cfg.StartAt.IsZero() {
		cfg.StartAt = time.Now()
	}
	allCores := runtime.GOMAXPROCS(cfg.Cores)
	l.Begin(cfg.StartAt)
	l.flows.Go(func() { l.showProgress(cfg.Progress) })
	sweeps := l.sweepAt(cfg.Sweeps)
	phases, err := l.play(ctx, cfg, steps)
	l.stopArriving()
	runtime.GOMAXPROCS(allCores)
	err = errors.Join(err, undo())

	result, finishErr := l.Finish(ctx, cfg.Check, cfg.Progress)
	result.Scenario, result.Phases, result.Sweeps = cfg.Scenario, phases, sweeps
	result.Summarize()
	return result, cmp.Or(err, finishErr)
}

// plan returns the scenario's steps, and what undoes any fault among them.
func (l *Load) plan(ctx context.Context, cfg Config) (steps []step, undo func() error, err error) {
	undo = func() error { return nil }
	before := step{name: "before"}
	switch cfg.Scenario {
	case Steady:
		return []step{{name: Steady}}, undo, nil
	case Sale:
		start, err := l.prepareSale(ctx, cfg.SaleRate)
		return []step{before, {Sale, start}}, undo, err
	case Overload:
		l.shed.Store(true)
		pace := func(multiple float64) func(context.Context) error {
			return func(context.Context) error { l.SetPace(multiple); return nil }
		}
		return []step{before, {Overload, pace(cfg.Multiple)}, {"after", pace(1)}}, undo, nil
	case SlowShard, DeadShard:
		if !l.Part.first() {
			return []step{before, {name: cfg.Scenario}}, undo, nil
		}
		harm, undo, err := l.prepareShardFault(ctx, cfg)
		return []step{before, {cfg.Scenario, harm}}, undo, err
	}
	return nil, nil, fmt.Errorf("unknown scenario %q: there are %v", cfg.Scenario, Scenarios)
}

func (l *Load) prepareSale(ctx context.Context, rate float64) (start func(context.Context) error, err error) {
	r := l.routes[len(l.routes)-1]
	if r.number != l.target.Routes {
		return nil, nil // it is another part's
	}
	// The route's ordinary traffic goes to its neighbour, so that the other
	// streams describe the other routes alone.
	if len(l.routes) > 1 {
		l.shares[len(l.shares)-2] = l.shares[len(l.shares)-1]
	}
	sale, open := r.shop.Sale()
	r.sale = sale
	_, err = l.insist(ctx, r, open)
	return func(context.Context) error {
		l.flow(2, l.Elapsed(), func() float64 { return rate }, func(_ *rand.Rand, due time.Duration) {
			l.arrive(arrival{due, int32(len(l.routes) - 1), series.Sale})
		})
		return nil
	}, err
}

// prepareShardFault picks the shard under the leader of the busiest route.
func (l *Load) prepareShardFault(ctx context.Context, cfg Config) (harm func(context.Context) error, undo func() error, err error) {
	var busiest admin.Route
	if err := l.target.Ask(ctx, "GET", "/v1/routes/"+routeName(1), nil, &busiest); err != nil {
		return nil, nil, err
	}
	shard, always := busiest.Nodes[max(busiest.Leader, 1)-1].StoreShard, context.WithoutCancel(ctx)
	if cfg.Scenario == SlowShard {
		return func(ctx context.Context) error { return l.target.SlowDown(ctx, shard, 10) },
			func() error { return l.target.SlowDown(always, shard, 1) }, nil
	}
	signal := func(ctx context.Context, s admin.Signal) error {
		_, err := l.target.Signal(ctx, s, shard)
		return err
	}
	down := admin.Signal{Signal: "KILL", DownMS: (cfg.Duration + time.Minute).Milliseconds()}
	return func(ctx context.Context) error { return signal(ctx, down) },
		func() error { return signal(always, admin.Signal{Signal: "CONT"}) }, nil
}

// play runs the steps, each for a whole number of seconds.
func (l *Load) play(ctx context.Context, cfg Config, steps []step) (phases []Phase, err error) {
	at, length := cfg.Warmup.Round(time.Second), cfg.Duration.Round(time.Second)
	// Customers do not all arrive in one instant, at processes that have yet to
	// touch their memory. The first half of the warm-up is a ramp.
	for ramp := at / 2; l.Elapsed() < ramp; {
		l.SetPace(max(0.05, float64(l.Elapsed())/float64(ramp)))
		if err := Sleep(ctx, 20*time.Millisecond); err != nil {
			return nil, err
		}
	}
	l.SetPace(1)
	var last reading
	for i := 0; ; i, at = i+1, at+length {
		if err := Sleep(ctx, at-l.Elapsed()); err != nil {
			return phases, err
		}
		if i == len(steps) {
			l.SetPace(0)
		} else if steps[i].enter != nil {
			if err := steps[i].enter(ctx); err != nil {
				return phases, err
			}
		}
		now := l.read(ctx, cfg.Progress)
		if i > 0 {
			phases = append(phases, Phase{Name: steps[i-1].name,
				From: int((at - length).Seconds()), To: int(at.Seconds()), Cost: now.since(last)})
		}
		if last = now; i == len(steps) {
			return phases, nil
		}
	}
}

// showProgress prints a line for every few seconds, once their calls have had
// a second to be answered.
func (l *Load) showProgress(w io.Writer) {
	const every = 5
	for to := every; Sleep(l.arriving, time.Duration(to+1)*time.Second-l.Elapsed()) == nil; to += every {
		p := l.series.Sum(to-every, to)
		writes, reads := &p.Streams[series.Writes], &p.Streams[series.Reads]
		fmt.Fprintf(w, "%5ds  %6d writes/s  p50 %8v  p99 %9v   %6d reads/s  p99 %9v   gap %9v  waiting %d  refused %d\n",
			to, (writes.Done+p.Streams[series.Sale].Done)/every, writes.Quantile(0.5), writes.Quantile(0.99),
			reads.Done/every, reads.Quantile(0.99), p.Gap.Length, l.queue.waiting.Load(), writes.Refused+reads.Refused)
	}
}

// Finish stops the load, reads back what it wrote, and checks the history, even
// if ctx is done. It always returns a result, which lacks a verdict if there is no history.
func (l *Load) Finish(ctx context.Context, opts check.Options, progress io.Writer) (*Result, error) {
	defer l.pool.Close()
	l.stop()
	result := &Result{Workload: l.Workload, Routes: l.target.Routes, Parts: 1,
		Start: int64(l.start) / 1000, Marks: l.marks, Seconds: l.series.Close()}
	for _, r := range l.routes {
		result.OldSailings += r.old
	}
	fmt.Fprintln(progress, "reading back the sailings and the logs")
	auditErr := l.audit(ctx)
	if err := l.history.Close(); err != nil {
		return result, err
	}
	fmt.Fprintln(progress, "checking the history")
	var err error
	if result.Check, err = check.Files([]string{l.path}, opts); err == nil && auditErr != nil && ctx.Err() == nil {
		result.Check.Fail(check.Saved, "what was written could not be read back: %v", auditErr)
	}
	return result, cmp.Or(err, ctx.Err())
}
