// Package chaos does harm to a cluster's real processes while it is under load,
// and gives a verdict on each promise.
//
// Faults come one at a time. Each starts from a whole cluster, is undone, and is
// followed by a write to every route, which must be decided within five seconds.
// All that the clients saw goes to package check at the end.
package chaos

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"math"
	"math/rand/v2"
	"slices"
	"time"

	"github.com/ferrybook/mayfly/internal/verify/bench"
	"github.com/ferrybook/mayfly/internal/verify/check"
	"github.com/ferrybook/mayfly/internal/verify/spawn"
)

// Config describes a run.
type Config struct {
	bench.Workload
	Faults []string // names of faults or of sets; see Catalog
	// Duration repeats the faults in random orders until it has passed. Zero
	// runs each once, as listed.
	Duration time.Duration
	Repeat   int // how many times in a row each fault is run; once, if zero

	Pause  time.Duration // how long workers are stopped for
	Outage time.Duration // how long any other fault lasts
	Watch  time.Duration // how long a measurement runs

	// CrashDatabase crashes the database under the shards, and returns once
	// that is running again. It may be nil.
	CrashDatabase func(context.Context) error
	// EmptyStore is the URL of another outside store like the shards', in which one backup can be restored. It may be empty.
	EmptyStore string

	History  string
	Check    check.Options
	Progress io.Writer
}

// A run is the state that trials share.
type run struct {
	Config
	target  *bench.Target
	own     *spawn.Cluster // nil if the cluster is somebody else's
	load    *bench.Load
	watcher *watcher
	rng     *rand.Rand
	verdict check.Report // what the trials found, beside the history
}

// Run injects the faults. own is the cluster if the caller started it, which
// some faults need. Run returns a result even with an error, if there was load.
func Run(ctx context.Context, t *bench.Target, own *spawn.Cluster, cfg Config) (*Result, error) {
	faults, err := choose(cfg.Faults)
	if err != nil {
		return nil, err
	}
	fmt.Fprintf(cfg.Progress, "seed %d: opening sailings on %d routes\n", cfg.Seed, t.Routes)
	load, err := bench.NewLoad(ctx, t, cfg.Workload, cfg.History)
	if err != nil {
		return nil, err
	}
	r := &run{Config: cfg, target: t, own: own, load: load, rng: rand.New(rand.NewPCG(cfg.Seed, 1))}
	r.watcher = watch(ctx, t, load)
	load.Begin(time.Now())

	result := &Result{}
	result.Trials, err = r.tryAll(ctx, repeated(faults, max(cfg.Repeat, 1)))
	result.Trials = append(result.Trials, unreached(faults, result.Trials)...)
	r.watcher.stop()
	end := int(math.Ceil(load.Elapsed().Seconds()))

	var finishErr error
	result.Result, finishErr = load.Finish(ctx, cfg.Check, cfg.Progress)
	result.Scenario, result.Phases = "chaos", []bench.Phase{{Name: "the whole run", To: end}}
	result.Summarize()
	r.doubtSkipped(result.Trials)
	if result.Check != nil {
		result.Check.Merge(&r.verdict)
	}
	err = cmp.Or(err, finishErr)
	result.CutShort(err)
	return result, err
}

func repeated(faults []fault, times int) (all []fault) {
	for _, f := range faults {
		all = append(all, slices.Repeat([]fault{f}, times)...)
	}
	return all
}

// unreached lists as skipped the faults whose turn never came.
func unreached(faults []fault, outcomes []Outcome) (skipped []Outcome) {
	for _, f := range faults {
		isOfFault := func(o Outcome) bool { return o.Fault == f.name }
		if !slices.ContainsFunc(outcomes, isOfFault) && !slices.ContainsFunc(skipped, isOfFault) {
			skipped = append(skipped, Outcome{Fault: f.name, Skipped: "the run ended before its turn"})
		}
	}
	return skipped
}

// doubtSkipped keeps a run from passing if it did no harm, or not all that was asked
// for by name. A set is expected to have faults that do not suit every cluster.
func (r *run) doubtSkipped(outcomes []Outcome) {
	tried := map[string]bool{}
	for _, o := range outcomes {
		if o.Skipped == "" {
			tried[o.Fault] = true
		}
	}
	if len(tried) == 0 {
		r.verdict.Doubt(check.NeverWrong, "no fault was injected")
	}
	for _, f := range faults {
		if slices.Contains(r.Faults, f.name) && !tried[f.name] {
			r.verdict.Doubt(check.NeverWrong, "%s was asked for, and not injected", f.name)
		}
	}
}

// errBroken ends the run early: another fault could go beyond what is promised.
var errBroken = errors.New("the cluster did not become whole")

func (r *run) tryAll(ctx context.Context, faults []fault) (outcomes []Outcome, err error) {
	if err := r.whole(ctx); err != nil {
		return nil, fmt.Errorf("before any fault: %w", err)
	}
	for {
		tried := false
		for _, f := range faults {
			if r.Duration > 0 && r.load.Elapsed() > r.Duration {
				return outcomes, nil
			}
			outcome, err := r.try(ctx, f)
			outcome.print(r.Progress)
			outcomes, tried = append(outcomes, outcome), tried || outcome.Skipped == ""
			if errors.Is(err, errBroken) {
				r.verdict.Fail(check.NeverWrong, "%s: %v", f.name, err)
				return outcomes, nil
			} else if err != nil {
				return outcomes, fmt.Errorf("%s: %w", f.name, err)
			}
		}
		if r.Duration == 0 || !tried {
			return outcomes, nil
		}
		faults = shuffled(r.rng, faults)
	}
}

func shuffled[T any](rng *rand.Rand, list []T) []T {
	list = slices.Clone(list)
	rng.Shuffle(len(list), func(i, j int) { list[i], list[j] = list[j], list[i] })
	return list
}

// some returns n of the list at random, or all if there are fewer.
func some[T any](rng *rand.Rand, list []T, n int) []T {
	return shuffled(rng, list)[:min(n, len(list))]
}
