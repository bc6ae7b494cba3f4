package bench

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"runtime"
	"slices"
	"time"

	"github.com/ferrybook/mayfly/internal/daemon/admin"
	"github.com/ferrybook/mayfly/internal/verify/bench/httpclient"
	"github.com/ferrybook/mayfly/internal/verify/bench/series"
	"github.com/ferrybook/mayfly/internal/verify/check"
)

// The scenarios.
const (
	Steady      = "steady"
	Sale        = "sale"         // everybody wants one sailing of the quietest route
	OnSale      = "on-sale"      // everybody wants, reads and watches a sailing of each of 50 routes
	Neighbours  = "neighbours"   // a batch job books on one route, and 300 clients read whole logs
	NewConsumer = "new-consumer" // a feed lists every booking, from nothing
	Overload    = "overload"     // a multiple of the rate, and then the rate again
	SlowShard   = "slow-shard"   // one store shard's delay is ten times as long
	DeadShard   = "dead-shard"   // one store shard is down
	KillLeader  = "kill-leader"  // the worker that leads route-1 is killed
	PauseLeader = "pause-leader" // it is stopped, and wakes as a zombie
	Storm       = "storm"        // 30% of the workers are killed together
	Stall       = "stall"        // every store shard is stopped for a second

	Retries          = "retries"           // an overload whose customers try again every 0.1 s, for retriesLast
	Flood            = "flood"             // the same, at a multiple of the most that the cluster is found to carry
	RestartShards    = "restart-shards"    // every store shard is killed
	RestartMailboxes = "restart-mailboxes" // every mailbox server is
	RestartAll       = "restart-all"       // every process is, but `up`
)

const retriesLast = 3 * time.Second

// Scenarios lists them, and the slow parts.
var Scenarios = func() []string {
	names := []string{Steady, Sale, OnSale, Neighbours, NewConsumer, Overload, SlowShard, DeadShard, KillLeader, PauseLeader, Storm, Stall, Retries, Flood, RestartShards, RestartMailboxes, RestartAll}
	names = slices.Concat(names, MoveScenarios, SleepScenarios, []string{Day})
	for _, p := range SlowParts {
		names = append(names, p.Name)
	}
	return names
}()

// Config describes a benchmark.
type Config struct {
	Workload
	Scenario string
	Warmup   time.Duration // load that is checked but not measured
	Duration time.Duration // of each phase
	SaleRate float64
	MapRate  float64         // reads a second at an on-sale
	Watchers int             // and its watchers
	Multiple float64         // of the overload
	Repeat   int             // how many kills, storms or stalls, each with a phase; one, if zero
	Phases   []string        // of the scenario Machines
	Victims  int             // how many launchers' machines such a phase harms; one, if zero
	StartAt  time.Time       // as soon as may be, if zero
	Sweeps   []time.Duration // when to write to every route at once
	Cores    int             // that the generator may use while it makes load; zero leaves the runtime alone
	History  string          // where to save it
	Check    check.Options
	Progress io.Writer
}

// giveUp returns after how many refusals a customer gives up. In an overload they must:
// if all the excess waited its turn, no cluster could be back to normal in seconds.
func (c Config) giveUp() int {
	switch {
	case c.GiveUp > 0 || c.Scenario != Overload:
		return c.GiveUp
	case c.Profile == Heavy:
		return 3 // so a call is retried at once, and again after backing off
	}
	return 1
}

// mostTries returns about how many tries a second this generator must make at the peak.
func (c Config) mostTries() float64 {
	tries := c.Rate * (1 + c.ReadsPerWrite) / float64(max(c.Part.Of, 1))
	switch c.Scenario {
	case Sale:
		tries += c.SaleRate
	case OnSale:
		tries += c.SaleRate + c.MapRate
	case Neighbours, NewConsumer:
		tries += readerCores * 12_000
	case Overload:
		tries *= c.Multiple * float64(1+c.giveUp()) / 2
	case Retries:
		tries *= 2 * c.Multiple
	case Flood:
		tries *= floodGuess * c.Multiple
	}
	if c.Follow {
		tries += c.Rate / float64(max(c.Part.Of, 1)) / 4 // an event costs about a quarter as much
	}
	// A search's answer is ten times as long as a booking's, and an order has five lines of a feed.
	return tries + c.OldRate + c.Orders*float64(2*c.mix().Searches+8)
}

// EnoughCores returns how many threads the generator needs, of which most nap half of the time. Given more, Go's
// scheduler spends them on looking for work, at the cluster's expense.
func (c Config) EnoughCores() int {
	perCore := map[httpclient.Version]float64{1: 12_000, httpclient.Either: 11_000, 2: 16_000}[c.HTTP]
	return min(runtime.GOMAXPROCS(0), 2+int(c.mostTries()/perCore))
}

// watchers returns how many of the generator's threads read answers.
func (c Config) watchers() int { return (cmp.Or(c.Cores, runtime.GOMAXPROCS(0)) + 2) / 3 }

// quietPace is that below which a short phase may have no call.
const quietPace = 0.1

// A step is one phase of a scenario.
type step struct {
	name   string
	pace   float64
	enter  func(context.Context) error // may be nil
	length time.Duration               // Config.Duration, if zero
	// lead, if set, sets the pace from its start on, and returns when the step has ended.
	lead func(ctx context.Context, from time.Duration) (to time.Duration, err error)
}

// Run runs a benchmark. It returns a result even with an error, if there was
// load. The first part alone injects faults and measures the cluster.
func Run(ctx context.Context, t *Target, cfg Config) (*Result, error) {
	if cfg.Duration < time.Second {
		return nil, errors.New("the duration must be a second or more")
	}
	if err := cfg.checkSleep(t); err != nil {
		return nil, err
	}
	cfg.Warmup, cfg.Duration = cfg.Warmup.Round(time.Second), cfg.Duration.Round(time.Second)
	cfg.GiveUp = cfg.giveUp()
	cfg.floods = cfg.Scenario == Flood
	if cfg.Scenario == Retries || cfg.Scenario == Flood {
		cfg.RetryEvery, cfg.RetryFor = cmp.Or(cfg.RetryEvery, refusalBackoff), cmp.Or(cfg.RetryFor, retriesLast)
	}
	fleet := t.DescribeFleet()
	if cfg.Scenario == Machines && slices.Contains(cfg.Phases, Idle) {
		var err error
		if fleet.Idle, err = measureIdle(ctx, t, cfg.Duration/2); err != nil {
			return nil, err
		}
	}
	if fleet != nil {
		fleet.print(cfg.Progress)
	}
	if slices.Contains(MoveScenarios, cfg.Scenario) && cfg.Part.first() {
		if err := t.levelShards(ctx, cfg.Scenario); err != nil {
			return nil, err
		}
	}
	fmt.Fprintf(cfg.Progress, "seed %d: preparing %d routes and their past, through %d gateways\n", cfg.Seed, t.Routes, len(t.Gateways))
	l, err := newLoad(ctx, t, cfg.Workload, cfg.History, cfg.watchers())
	if err != nil {
		return nil, err
	}
	steps, undo, err := l.plan(ctx, cfg)
	untune := cfg.tune()
	if err == nil && !cfg.StartAt.IsZero() && time.Until(cfg.StartAt) < 0 {
		err = fmt.Errorf("the start time passed %v before the sailings were open", time.Since(cfg.StartAt).Round(time.Second))
	}
	if err != nil {
		untune()
		return nil, errors.Join(err, l.abandon())
	}
	l.schedule(cfg, steps)
	l.Begin(cmp.Or(cfg.StartAt, time.Now()))
	l.flows.Go(func() { l.showProgress(cfg.Progress) })
	l.flows.Go(l.watchLeaders)
	sweeps := l.sweepAt(cfg.Sweeps)
	phases, err := l.play(ctx, cfg, steps)
	l.SetPace(0)
	l.stopArriving()
	untune()
	err = errors.Join(err, undo())

	result, finishErr := l.Finish(ctx, cfg.Check, cfg.Progress)
	result.Scenario, result.Phases, result.Sweeps, result.Fleet = cfg.Scenario, phases, sweeps, fleet
	if result.WorkerSeconds = l.workerSeconds; slices.Contains(SleepScenarios, cfg.Scenario) {
		result.Sleeping = &l.sleeping
	}
	result.Most, result.Consumed = l.most, l.consumed
	result.addMoving()
	result.Summarize()
	result.judgeSilences()
	err = cmp.Or(err, finishErr)
	result.CutShort(err)
	return result, err
}

// plan returns the scenario's steps, and what undoes any fault among them.
func (l *Load) plan(ctx context.Context, cfg Config) (steps []step, undo func() error, err error) {
	undo = func() error { return nil }
	before := step{name: "before", pace: 1}
	switch cfg.Scenario {
	case Steady:
		return []step{{name: Steady, pace: 1}}, undo, nil
	case Sale:
		start, err := l.prepareSale(ctx, cfg.SaleRate)
		return []step{before, {name: Sale, pace: 1, enter: start}}, undo, err
	case OnSale:
		start, err := l.prepareOnSale(ctx, cfg)
		return []step{before, {name: "crowding", pace: 1, enter: start, length: 3 * time.Second}, {name: OnSale, pace: 1}}, undo, err
	case Neighbours:
		var start func(context.Context) error
		before.enter, start, err = l.prepareNeighbours()
		return []step{before, {name: Neighbours, pace: 1, enter: start}}, undo, err
	case NewConsumer:
		return l.planConsumer(), undo, nil
	case Overload, Retries:
		return []step{before, {name: cfg.Scenario, pace: cfg.Multiple}, {name: "after", pace: 1}}, undo, nil
	case Flood:
		if l.Part.Of > 1 || l.Rate == 0 {
			return nil, nil, errors.New("a flood needs a rate, and one generator")
		}
		return l.planFlood(cfg), undo, nil
	case SlowShard, DeadShard:
		if !l.Part.first() {
			return []step{before, {name: cfg.Scenario, pace: 1}}, undo, nil
		}
		harm, undo, err := l.prepareShardFault(ctx, cfg)
		return []step{before, {name: cfg.Scenario, pace: 1, enter: harm}}, undo, err
	case KillLeader, PauseLeader, Storm, Stall, RestartShards, RestartMailboxes, RestartAll:
		blow := step{name: cfg.Scenario, pace: 1, enter: l.killer(cfg.Scenario)}
		if cfg.Scenario == Stall {
			blow.enter = l.stall
		}
		if cfg.Scenario == PauseLeader {
			blow.enter = l.pauseLeader
		}
		return append([]step{before}, slices.Repeat([]step{blow}, max(cfg.Repeat, 1))...), undo, nil
	case Drain, Grow, Comeback:
		steps, err = l.planMoves(ctx, cfg.Scenario)
		before.length = min(cfg.Duration, 15*time.Second)
		return append([]step{before}, steps...), undo, err
	case Views, Wake, WakeAll, RestartMachine, Asleep, ManyRoutes:
		steps, err = l.planSleep(ctx, cfg)
		return steps, undo, err
	case Day:
		if l.target.IdleAfter > 0 {
			_, err = l.target.awaitChecks(ctx)
		}
		return l.planDay(cfg.Duration), undo, err
	case Machines:
		steps, undo = l.planMachines(cfg)
		return steps, undo, nil
	}
	part, ok := slowPartNamed(cfg.Scenario)
	if !ok {
		return nil, nil, fmt.Errorf("unknown scenario %q: there are %v", cfg.Scenario, Scenarios)
	}
	steps, undo = l.planSlowPart(part)
	return append([]step{before}, steps...), undo, nil
}

func (l *Load) prepareSale(ctx context.Context, rate float64) (start func(context.Context) error, err error) {
	r := l.routes[len(l.routes)-1]
	if r.number != l.target.Routes {
		return nil, nil // it is another part's
	}
	// The route's ordinary traffic goes to its neighbour, so that the other
	// streams describe the other routes alone.
	l.popularity.dropLast()
	sale, open := r.shop.Sale(5000)
	r.sale = sale
	_, err = l.insist(ctx, r, open)
	return func(context.Context) error {
		l.flow(l.dice(diceOfSale), l.Elapsed(), func(time.Duration) float64 { return rate }, func(due time.Duration) {
			l.arrive(arrival{due, r, series.Sale, 0})
		})
		return nil
	}, err
}

// prepareShardFault picks the shard under the leader of the first route.
func (l *Load) prepareShardFault(ctx context.Context, cfg Config) (harm func(context.Context) error, undo func() error, err error) {
	leader, err := l.target.firstLeader(ctx)
	if err != nil {
		return nil, nil, err
	}
	shard, always := leader.StoreShard, context.WithoutCancel(ctx)
	if cfg.Scenario == SlowShard {
		return func(ctx context.Context) error { return l.target.SlowDown(ctx, shard, 10) },
			func() error { return l.target.SlowDown(always, shard, 1) }, nil
	}
	down := admin.Signal{Signal: "KILL", DownMS: (cfg.Duration + time.Minute).Milliseconds()}
	return func(ctx context.Context) error { return l.strike(ctx, down, shard) },
		func() error {
			_, err := l.target.Signal(always, admin.Signal{Signal: "CONT"}, shard)
			return err
		}, nil
}

// firstLeader waits until the admin port shows a leader of the first route.
func (t *Target) firstLeader(ctx context.Context) (admin.Node, error) {
	ctx, cancel := context.WithTimeout(ctx, patience)
	defer cancel()
	for {
		var r admin.Route
		err := t.Ask(ctx, "GET", "/v1/routes/"+routeName(1), nil, &r)
		switch {
		case err != nil:
			return admin.Node{}, fmt.Errorf("waiting for a leader of %s: %w", routeName(1), err)
		case r.Leader > 0:
			return r.Nodes[r.Leader-1], nil
		}
		time.Sleep(firstBackoff)
	}
}

// strike signals processes. A fault that reached none must not pass for one that was survived.
func (l *Load) strike(ctx context.Context, s admin.Signal, ids ...string) error {
	reached, err := l.target.Signal(ctx, s, ids...)
	if err == nil && len(reached) == 0 {
		err = fmt.Errorf("the signal reached none of %v", ids)
	}
	return err
}

// schedule sets the pace of the whole run beforehand, so that it changes on time
// however busy the generator is.
func (l *Load) schedule(cfg Config, steps []step) {
	// Customers do not all arrive in one instant, at processes that have yet to
	// touch their memory. The first half of the warm-up is a ramp.
	const rungs = 20
	for i := range time.Duration(rungs) {
		l.pace.set(cfg.Warmup/2*i/rungs, float64(i+1)/rungs)
	}
	at := cfg.Warmup
	for _, s := range steps {
		l.pace.set(at, s.pace)
		at += cmp.Or(s.length, cfg.Duration)
	}
	l.pace.set(at, 0)
}

// play runs the steps, each for a whole number of seconds.
func (l *Load) play(ctx context.Context, cfg Config, steps []step) (phases []Phase, err error) {
	stop := l.meter.watch(ctx)
	defer stop()
	from := cfg.Warmup
	if err := Sleep(ctx, from-l.Elapsed()); err != nil {
		return nil, err
	}
	then, terms := l.read(ctx), l.look(ctx)
	for _, s := range steps {
		if s.enter != nil {
			if err := s.enter(ctx); err != nil {
				return phases, err
			}
		}
		to := from + cmp.Or(s.length, cfg.Duration)
		if s.lead != nil {
			if to, err = s.lead(ctx, from); err != nil {
				return phases, err
			}
		}
		if err := Sleep(ctx, to-l.Elapsed()); err != nil {
			return phases, err
		}
		now, termsNow := l.read(ctx), l.look(ctx)
		phases = append(phases, Phase{Name: s.name, From: int(from.Seconds()), To: int(to.Seconds()), Quiet: s.pace < quietPace,
			Cost: now.since(then), Elections: termsNow.Since(terms)})
		from, then, terms = to, now, termsNow
	}
	return phases, nil
}

// showProgress prints a line for every few seconds, once their calls have had
// a second to be answered.
func (l *Load) showProgress(w io.Writer) {
	const every = 5 * time.Second
	for to := every; Sleep(l.arriving, to+time.Second-l.Elapsed()) == nil; to += every {
		p := l.Between(to-every, to)
		rate := func(a, b series.Stream) int { return (p.Streams[a].Done + p.Streams[b].Done) / int(every.Seconds()) }
		writes, reads := &p.Streams[series.Writes], &p.Streams[series.Reads]
		if l.Rate == 0 && l.Orders > 0 {
			writes, reads = &p.Streams[series.JourneyHolds], &p.Streams[series.Searches]
		}
		fmt.Fprintf(w, "%5.0fs  %6d writes/s  p50 %8v  p99 %9v   %6d reads/s  p99 %9v   %5d old/s   hold gap %9v  lag %8v  waiting %d  refusals %d\n",
			to.Seconds(), rate(series.Writes, series.Sale)+rate(series.JourneyHolds, series.JourneySales)+p.Streams[series.Orders].Done/int(every.Seconds()), writes.Quantile(0.5), writes.Quantile(0.99),
			reads.Done/int(every.Seconds()), reads.Quantile(0.99), rate(series.OldWrites, series.OldReads),
			p.HoldGap.Length, p.Lag.Quantile(0.99), l.waiting.Load(), p.Refusals.Count())
	}
}

// Finish stops the load, reads back what it wrote, and checks the history, even
// if ctx is done. It always returns a result, which lacks a verdict if there is no history.
func (l *Load) Finish(ctx context.Context, opts check.Options, progress io.Writer) (*Result, error) {
	defer l.pool.Close()
	l.stop()
	followed := l.stopFollowers(ctx)
	for _, r := range l.routes {
		if r.audience != nil && r.audience.verdict() != nil {
			followed.Fail(check.NeverWrong, "%s: a watcher got a wrong answer: %v", r.name, r.audience.verdict())
		}
	}
	result := &Result{Workload: l.Workload, Routes: l.target.Routes, Parts: 1, Past: l.past,
		Start: int64(l.start) / 1000, Marks: l.marks, Seconds: l.series.Close(), Gateways: l.pool.Uses()}
	fmt.Fprintln(progress, "reading back the sailings and the logs")
	if l.orders != nil {
		var verdict check.Report
		result.Orders, verdict = l.orders.finish(ctx)
		followed.Merge(&verdict)
	}
	l.routes = slices.Concat(l.routes, l.sleepers)
	auditErr := l.audit(ctx)
	if err := l.history.Close(); err != nil {
		return result, err
	}
	fmt.Fprintln(progress, "checking the history")
	report, err := check.Files([]string{l.path}, opts)
	if err != nil {
		return result, err
	}
	report.Merge(&followed)
	if auditErr != nil && ctx.Err() == nil {
		report.Fail(check.Saved, "what was written could not be read back: %v", auditErr)
	}
	// The history cannot tell a read that was retried from one that was never answered.
	whole := series.Sum(result.Seconds, 0, len(result.Seconds))
	if all := whole.Total(); all.Unanswered() > 0 {
		report.Doubt(check.NeverWrong, "%d calls were never answered, reads included", all.Unanswered())
	}
	result.Check = report
	return result, ctx.Err()
}
