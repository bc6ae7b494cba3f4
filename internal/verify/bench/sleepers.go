package bench

import (
	"context"
	"errors"
	"fmt"
	"io"
	"math"
	"slices"
	"strings"
	"time"

	"github.com/ferrybook/mayfly/internal/daemon/admin"
	"github.com/ferrybook/mayfly/internal/verify/bench/series"
)

// The scenarios for a cluster with --idle-after. The usual load goes to Workload.Awake of its routes.
const (
	Views          = "views"           // the admin port is asked for each of its views
	Wake           = "wake"            // sleepers get their first calls, one after another
	WakeAll        = "wake-all"        // all the sleepers get one at once
	RestartMachine = "restart-machine" // every process is killed, and `up` is started again
	Asleep         = "asleep"          // the load ends, and every route falls asleep
	ManyRoutes     = "many-routes"     // all of those in turn
)

// SleepScenarios lists them.
var SleepScenarios = []string{Views, Wake, WakeAll, RestartMachine, Asleep, ManyRoutes}

// wakeEvery is the time between two first calls in the scenario Wake.
const wakeEvery = 50 * time.Millisecond

// Sleeping is what those scenarios measure beside their phases.
type Sleeping struct {
	Routes  int                      `json:"routes"` // in the cluster
	Views   map[string]series.Millis `json:"views_ms,omitempty"`
	Wakes   Sweep                    `json:"wakes,omitzero"`
	Largest series.Millis            `json:"largest_ms,omitempty"` // the wait of the largest sleeper among those
	Crowds  []*Sweep                 `json:"crowds,omitempty"`
	Restart Sweep                    `json:"restart,omitzero"`   // of the routes that were awake
	Ready   series.Millis            `json:"ready_ms,omitempty"` // from the kill until /readyz answered
}

// planSleep waits until the sleepers sleep, and returns the steps of one of SleepScenarios.
func (l *Load) planSleep(ctx context.Context, cfg Config) ([]step, error) {
	idleAfter := l.target.IdleAfter
	took, err := l.target.awaitChecks(ctx)
	if err != nil {
		return nil, err
	}
	fmt.Fprintf(cfg.Progress, "waited %.0f s for the cluster to check its sleepers\n", took.Seconds())
	if err := l.awaitSleepers(ctx, idleAfter+patience); err != nil {
		return nil, err
	}
	// A customer's last hold may run out 15 s after it was made.
	falling := func(pace float64) step {
		return step{name: "falling asleep", pace: pace, length: (idleAfter + min(cfg.Duration, 15*time.Second)).Round(time.Second)}
	}
	steps := []step{{name: "before", pace: 1}}
	add := func(s step, after ...step) {
		if cfg.Scenario == ManyRoutes {
			steps = append(append(steps, s), after...)
		} else if cfg.Scenario == s.name {
			steps = append(steps, s)
		}
	}
	add(step{name: Views, pace: 1, enter: l.timeViews})
	crowd := step{name: WakeAll, pace: 1, enter: l.wakeAll, length: min(cfg.Duration, 10*time.Second)}
	for i := 1; i < cfg.Repeat && (cfg.Scenario == WakeAll || cfg.Scenario == ManyRoutes); i++ {
		steps = append(steps, crowd, falling(1))
	}
	add(crowd, falling(1))
	add(step{name: Wake, pace: 1, enter: func(context.Context) error { l.wakeInTurn(cfg.Duration); return nil }})
	if cfg.Scenario == Asleep || cfg.Scenario == ManyRoutes {
		steps = append(steps, falling(0))
	}
	add(step{name: Asleep}, step{name: "the load returns", pace: 1, length: min(cfg.Duration, 10*time.Second)})
	add(step{name: RestartMachine, pace: 1, enter: l.restartMachine})
	return steps, nil
}

// checkSleep returns an error if one of SleepScenarios cannot be run.
func (c Config) checkSleep(t *Target) error {
	switch {
	case !slices.Contains(SleepScenarios, c.Scenario):
		return nil
	case t.IdleAfter == 0 || t.cluster == nil || t.Fleet != nil:
		return fmt.Errorf("the scenario %s needs a lone machine of its own, with --idle-after", c.Scenario)
	case c.Sleepers == 0 && (c.Scenario == Wake || c.Scenario == WakeAll || c.Scenario == ManyRoutes):
		return fmt.Errorf("the scenario %s needs --awake and --sleepers", c.Scenario)
	}
	return nil
}

// awaitChecks waits while the cluster visits its sleepers, as it does after their creation or a restart. It returns how long that took.
func (t *Target) awaitChecks(ctx context.Context) (time.Duration, error) {
	for began, fewest, since := time.Now(), math.MaxInt, time.Now(); ; {
		var view admin.Routes
		if err := t.Ask(ctx, "GET", "/v1/routes?limit=0", nil, &view); err != nil || view.Counts.Unchecked == 0 {
			return time.Since(began), err
		}
		if view.Counts.Unchecked < fewest {
			fewest, since = view.Counts.Unchecked, time.Now()
		}
		if time.Since(since) > patience || Sleep(ctx, time.Second) != nil {
			return 0, fmt.Errorf("%d sleepers stay unchecked", fewest)
		}
	}
}

func (l *Load) awaitSleepers(ctx context.Context, limit time.Duration) error {
	ctx, cancel := context.WithTimeout(ctx, limit)
	defer cancel()
	sleepers := map[string]bool{}
	for _, r := range l.sleepers {
		sleepers[r.name] = true
	}
	for {
		awake, err := l.target.viewAwake(ctx)
		if err == nil && !slices.ContainsFunc(awake, func(r admin.Route) bool { return sleepers[r.Route] }) {
			return nil
		}
		if Sleep(ctx, time.Second/2) != nil {
			return errors.Join(errors.New("the sleepers have not fallen asleep"), err)
		}
	}
}

// timeViews notes the longest of three tries at each view. Only the list of all routes is asked for just once, and not decoded.
func (l *Load) timeViews(ctx context.Context) (err error) {
	took := map[string]series.Millis{}
	try := func(name string, answer any, paths ...string) {
		began := time.Now()
		for _, path := range paths {
			if failure := l.target.Ask(ctx, "GET", path, nil, answer); path != "/readyz" { // which any election fails
				err = errors.Join(err, failure)
			}
		}
		took[name] = max(took[name], series.In(time.Since(began)))
	}
	for range 3 {
		try("status", new(admin.Routes), admin.OutagePath, admin.StatusPath)
		time.Sleep(time.Second / 4) // or the next would be given the same view
		try("live page", new(any), "/v1/live/pulse")
		time.Sleep(time.Second / 4)
		try("/readyz", nil, "/readyz")
		try("/metrics", nil, "/metrics")
	}
	try("/v1/routes", nil, "/v1/routes")
	l.sleeping.Views = took
	return err
}

// wakeInTurn sends the sleepers a write each, the largest first, for so long.
func (l *Load) wakeInTurn(length time.Duration) {
	from := l.Elapsed()
	l.flows.Go(func() {
		var calls []*call
		for i, r := range l.sleepers[:min(len(l.sleepers), int(length/wakeEvery))] {
			if Sleep(l.arriving, from+time.Duration(i)*wakeEvery-l.Elapsed()) == nil {
				calls = append(calls, l.rouse(r, 0))
			}
		}
		l.sleeping.Wakes = l.sweepOf(calls, from, wakeEvery)
		largest := l.sweepOf(calls[:min(len(calls), 1)], from, 0)
		l.sleeping.Largest = largest.quantile(1)
	})
}

func (l *Load) wakeAll(context.Context) error {
	crowd := new(Sweep)
	l.sleeping.Crowds = append(l.sleeping.Crowds, crowd)
	l.rouseAll(l.sleepers, l.Elapsed(), crowd)
	return nil
}

// rouseAll sends each of some routes a write, as if it had been due at from. The sweep is complete once the flows have ended.
func (l *Load) rouseAll(routes []*route, from time.Duration, s *Sweep) {
	l.flows.Go(func() {
		var calls []*call
		for i, r := range routes {
			calls = append(calls, l.rouse(r, i))
		}
		*s = l.sweepOf(calls, from, 0)
	})
}

// rouse sends a write on one of a route's old sailings, over connections that the usual load does not use.
func (l *Load) rouse(r *route, gateway int) *call {
	c := l.newCall(l.calling, r, r.shop.Probe())
	c.times.Stream, c.lane = series.Batch, gateway
	c.launch()
	return c
}

// sweepOf waits for calls that fell due at even intervals from a time on.
func (l *Load) sweepOf(calls []*call, from, every time.Duration) Sweep {
	ctx, cancel := context.WithTimeout(l.calling, patience)
	defer cancel()
	s := Sweep{At: from.Seconds(), Routes: len(calls)}
	for i, c := range calls {
		if c.endsBefore(ctx) && c.Answer.Placed() {
			s.Waits.Record(c.End.Sub(l.start) - from - time.Duration(i)*every)
		} else {
			s.Silent++
		}
	}
	return s
}

func (l *Load) restartMachine(ctx context.Context) error {
	struck := l.Elapsed()
	l.target.cluster.Kill()
	l.rouseAll(l.routes, struck, &l.sleeping.Restart)
	if err := l.target.cluster.BeginAgain(); err != nil {
		return err
	}
	for l.Rediscover(ctx) != nil && l.Elapsed() < struck+patience { // the gateways may have new ports
		time.Sleep(firstBackoff)
	}
	if err := l.target.cluster.WaitReady(ctx); err != nil {
		return err
	}
	l.sleeping.Ready = series.In(l.Elapsed() - struck)
	l.Mark(RestartMachine, struck)
	return l.Rediscover(ctx)
}

// printSleeping is the summary of those scenarios.
func (r *Result) printSleeping(w io.Writer) {
	s, crowds := r.Sleeping, r.Sleeping.Crowds
	fmt.Fprintf(w, "%d routes, of which %d get the load\n", s.Routes, r.Routes)
	waits := func(s Sweep) string {
		return fmt.Sprintf("%d routes wrote after p50 %v, p99 %v, the last %v", s.Routes, s.quantile(0.5), s.quantile(0.99), s.quantile(1))
	}
	for _, p := range r.Phases {
		var line string
		switch p.Name {
		case "before", "the load returns":
			line = fmt.Sprintf("%.0f writes/s, %d workers, %.1f cores, %d MB", p.Writes.Goodput, p.Cost.Kinds[admin.KindWorker].Processes, p.Cost.Cluster.Cores, p.Cost.Cluster.MemoryBytes/1e6)
		case Views:
			var times []string
			for name, took := range s.Views {
				times = append(times, fmt.Sprint(name, " ", took))
			}
			slices.Sort(times)
			line = strings.Join(times, ", ")
		case Wake:
			line = fmt.Sprintf("%s, and the largest %v", waits(s.Wakes), s.Largest)
		case WakeAll:
			line, crowds = waits(*crowds[0]), crowds[1:]
		case RestartMachine:
			line = fmt.Sprintf("%s; ready after %v", waits(s.Restart), s.Ready)
		case Asleep:
			c := p.Cost
			fmt.Fprintf(w, "asleep: %d workers, %.2f cores, %d MB, %.0f store calls and %.0f letters a second; %s\n", c.Kinds[admin.KindWorker].Processes, c.Cluster.Cores, c.Cluster.MemoryBytes/1e6,
				ratio(float64(c.Counters[admin.StoreReads]+c.Counters[admin.StoreWrites]+c.Counters[admin.StorePolls]+c.Counters[admin.StoreClaims]), c.Seconds),
				ratio(float64(c.Counters[admin.MailLetters]), c.Seconds), c.coresByKind("; "))
		}
		if line != "" {
			fmt.Fprintf(w, "%s: %s; the load's write p99 %v\n", p.Name, line, p.Writes.P99)
		}
	}
	fmt.Fprintln(w, r.verdict())
}
