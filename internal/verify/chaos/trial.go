package chaos

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"
	"time"

	"github.com/ferrybook/mayfly/internal/daemon/admin"
	"github.com/ferrybook/mayfly/internal/platform"
	"github.com/ferrybook/mayfly/internal/proto/group"
	"github.com/ferrybook/mayfly/internal/verify/bench"
	"github.com/ferrybook/mayfly/internal/verify/bench/series"
	"github.com/ferrybook/mayfly/internal/verify/check"
)

// promised is how soon after a fault has ended every route has a leader. What is
// tested is stricter: that every route has decided a write.
const promised = bench.Promised

// A trial is one fault, once.
//
// A fault reads as a script. The first step that fails sets err, and from then
// on steps do nothing, except for those that undo harm.
type trial struct {
	*run
	Outcome
	ctx context.Context
	err error

	began          time.Duration // since the load began, like all times here
	view           []admin.Route // then
	totals         admin.Totals  // then
	struck         time.Duration // when the last signal was sent
	aimed, reached int           // processes that signals were meant for, and that they found
	stopped        []string      // processes that a signal has paused, and none has woken or killed since
	woke           time.Duration // when one of those was last woken
	undo           []func()
	usual          []string // the cluster's flags, while it runs under others
}

// skip is the error of a fault that this cluster cannot be given.
type skip string

func (s skip) Error() string { return string(s) }

func (r *run) try(ctx context.Context, f fault) (Outcome, error) {
	t := &trial{run: r, ctx: ctx, Outcome: Outcome{Fault: f.name}}
	fmt.Fprintf(r.Progress, "%5.0fs  %s: %s\n", r.load.Elapsed().Seconds(), f.name, f.about)
	t.begin()
	f.run(t)
	t.heal()
	if t.err == nil && t.aimed > 0 && t.reached == 0 {
		t.err = skip("its signals reached no process")
	}
	if why := skip(""); errors.As(t.err, &why) {
		t.Skipped, t.err = string(why), nil
		return t.Outcome, nil
	}
	r.load.Mark(f.name, t.began)
	ended := r.load.Elapsed()
	t.settle()
	during := r.load.Between(t.began, ended)
	t.Writes = bench.FiguresOf(&during.Streams[series.Writes], int(ended.Seconds())+1-int(t.began.Seconds()))
	t.Gap, t.HoldGap = during.Gap, during.HoldGap
	t.Elections = bench.TermsOf(t.viewNow()).Since(bench.TermsOf(t.view))
	if t.usual != nil && t.err == nil {
		t.restart(t.usual)
		t.settle()
	}
	return t.Outcome, t.err
}

// do runs a step, unless an earlier one failed.
func (t *trial) do(step func() error) {
	if t.err == nil {
		t.err = step()
	}
}

// begin notes how things stand, for the fault's figures to start from.
func (t *trial) begin() {
	t.totals, t.view = t.totalsNow(), t.viewNow()
	t.began = t.load.Elapsed()
	t.struck = t.began
}

func (t *trial) viewNow() (view []admin.Route) {
	t.do(func() (err error) { view, err = t.target.View(t.ctx); return err })
	return view
}

// routes returns the view without the groups of streams.
func (t *trial) routes() []admin.Route {
	return slices.DeleteFunc(slices.Clone(t.view), func(r admin.Route) bool { return group.BuiltIn(r.Route) })
}

func (t *trial) totalsNow() (totals admin.Totals) {
	t.do(func() (err error) { totals, err = t.target.Totals(t.ctx); return err })
	return totals
}

// counted returns by how much a counter has grown.
func (t *trial) counted(name string) uint64 {
	now := t.totalsNow().Counters[name]
	return now - min(now, t.totals.Counters[name])
}

func (t *trial) processes(kind string) (found []admin.Process) {
	t.do(func() (err error) { found, err = t.target.Processes(t.ctx, kind); return err })
	return found
}

func (t *trial) all(kind string) []string { return ids(t.processes(kind)) }

func ids(processes []admin.Process) (ids []string) {
	for _, p := range processes {
		ids = append(ids, p.ID)
	}
	return ids
}

func (t *trial) sleep(d time.Duration) { t.do(func() error { return bench.Sleep(t.ctx, d) }) }

// lasting waits until d has passed since the last signal.
func (t *trial) lasting(d time.Duration) { t.sleep(t.struck + d - t.load.Elapsed()) }

func (t *trial) settle() {
	t.sleep(viewLag)
	t.do(func() error { return t.whole(t.ctx) })
}

func (t *trial) signal(s admin.Signal, ids []string) (reached []string) {
	t.do(func() (err error) {
		if len(ids) == 0 {
			return skip("there is no such process")
		}
		t.struck = t.load.Elapsed()
		reached, err = t.target.Signal(t.ctx, s, ids...)
		t.aimed, t.reached = t.aimed+len(ids), t.reached+len(reached)
		if t.unstop(reached); s.Signal == "STOP" {
			t.stopped = append(t.stopped, reached...)
		}
		return err
	})
	return reached
}

// kill kills processes, which are replaced as usual.
func (t *trial) kill(ids []string) { t.signal(admin.Signal{Signal: "KILL"}, ids) }

// down kills servers, and keeps them dead until the trial heals.
func (t *trial) down(ids []string) {
	t.later(func(ctx context.Context) error { return t.resume(ctx, ids) })
	t.signal(admin.Signal{Signal: "KILL", DownMS: time.Hour.Milliseconds()}, ids)
}

// pause stops processes until the trial heals.
func (t *trial) pause(ids []string) {
	t.later(func(ctx context.Context) error { return t.resume(ctx, ids) })
	t.signal(admin.Signal{Signal: "STOP"}, ids)
}

func (t *trial) resume(ctx context.Context, ids []string) error {
	if len(ids) == 0 {
		return nil
	}
	reached, err := t.target.Signal(ctx, admin.Signal{Signal: "CONT"}, ids...)
	if t.unstop(reached) {
		t.woke = t.load.Elapsed()
	}
	return err
}

// unstop notes that some processes are not paused, and reports whether any was.
func (t *trial) unstop(ids []string) bool {
	before := len(t.stopped)
	t.stopped = slices.DeleteFunc(t.stopped, func(id string) bool { return slices.Contains(ids, id) })
	return len(t.stopped) < before
}

// weather changes how the launchers behave until the trial heals.
func (t *trial) weather(change func(*platform.Weather)) {
	const path = "/v1/weather"
	var w platform.Weather
	t.do(func() error { return t.target.Ask(t.ctx, "GET", path, nil, &w) })
	usual := w
	change(&w)
	t.later(func(ctx context.Context) error { return t.target.Ask(ctx, "PUT", path, usual, nil) })
	t.do(func() error { return t.target.Ask(t.ctx, "PUT", path, w, nil) })
}

// later has the trial undo some harm when it heals, even if it is interrupted.
func (t *trial) later(undo func(context.Context) error) {
	if t.err == nil {
		t.undo = append(t.undo, func() {
			if err := undo(context.WithoutCancel(t.ctx)); t.err == nil {
				t.err = err
			}
		})
	}
}

// heal undoes all harm so far, the latest first.
func (t *trial) heal() {
	for _, undo := range slices.Backward(t.undo) {
		undo()
	}
	t.undo = nil
}

// recovers heals, and holds the cluster to its promise. A fault that was over in
// an instant has nothing to undo, and the time runs from that instant.
func (t *trial) recovers(goal time.Duration) {
	if len(t.undo) > 0 {
		t.heal()
		t.struck = t.load.Elapsed()
	}
	t.promise(t.probe("every route writes again, after the fault", goal, nil))
}

func (t *trial) promise(waits []series.Millis) {
	if len(waits) > 0 && t.err == nil {
		t.verdict.Recoveries++
	}
	if n := len(waits); n > 0 && waits[n-1] > series.In(promised) {
		t.failLate("%v after the fault had ended, a route had decided no write; the last took %v", promised, waits[n-1])
	}
}

func (t *trial) failLate(format string, args ...any) {
	if t.err == nil {
		t.Failures = append(t.Failures, fmt.Sprintf(format, args...))
		t.verdict.FailLate(t.Fault+": "+format, args...)
	}
}

func (t *trial) fail(p check.Promise, format string, args ...any) {
	if t.err == nil {
		t.Failures = append(t.Failures, fmt.Sprintf(format, args...))
		t.verdict.Fail(p, t.Fault+": "+format, args...)
	}
}

// probe writes to the routes, or to all if that is nil, and records how long
// after the last signal the slowest was decided. It returns all the waits, in order.
func (t *trial) probe(name string, goal time.Duration, routes map[string]bool) []series.Millis {
	if t.err != nil {
		return nil
	}
	ctx, cancel := context.WithTimeout(t.ctx, 4*promised)
	defer cancel()
	byRoute := t.load.Probe(ctx, t.struck, func(route string) bool { return routes == nil || routes[route] })
	waits := slices.Sorted(maps.Values(byRoute))
	if t.err = t.ctx.Err(); len(waits) == 0 {
		return nil
	}
	slowest := waits[len(waits)-1]
	t.wait(name, slowest, goal)
	for _, route := range slices.Sorted(maps.Keys(byRoute)) {
		if byRoute[route] == slowest && t.err == nil {
			t.Figures[len(t.Figures)-1].Note = fmt.Sprintf("%s; median of %d: %v", route, len(waits), waits[len(waits)/2])
		}
	}
	return waits
}

// owned skips the fault unless this run started the cluster, and that is a lone machine.
func (t *trial) owned() {
	if t.own == nil && t.err == nil {
		t.err = skip("it needs a lone machine that chaos started")
	}
}

// under runs the rest of the trial on the cluster restarted with more flags.
func (t *trial) under(flags ...string) {
	if _, usual := t.started(); t.err == nil {
		t.usual = append([]string{}, *usual...)
		t.restart(slices.Concat(t.usual, flags))
		t.settle()
		t.begin()
	}
}

// A started is the cluster that chaos started: a lone machine, or a fleet.
type started interface {
	Kill()
	Restart(context.Context) error
}

// started skips the fault, and returns nil, if the cluster is somebody else's. Its flags apply from its next start.
func (t *trial) started() (cluster started, flags *[]string) {
	switch {
	case t.own != nil:
		return t.own, &t.own.Flags
	case t.target.Fleet != nil:
		return t.target.Fleet, &t.target.Fleet.Flags
	}
	t.do(func() error { return skip("it needs a cluster that chaos started") })
	return nil, new([]string)
}

// restart is kill -9 of every process, and then `up` again.
func (t *trial) restart(flags []string) {
	cluster, next := t.started()
	t.do(func() error {
		from := t.load.Elapsed()
		defer t.load.Mark("restart", from)
		cluster.Kill()
		*next, t.struck = flags, t.load.Elapsed()
		ctx, cancel := context.WithTimeout(t.ctx, rebuild)
		defer cancel()
		if err := cluster.Restart(ctx); err != nil {
			return cmp.Or(t.ctx.Err(), fmt.Errorf("%w: %v", errBroken, err))
		}
		return t.load.Rediscover(ctx)
	})
}
