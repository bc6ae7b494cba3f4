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
	"math/rand/v2"
	"slices"
	"time"

	"github.com/ferrybook/mayfly/internal/bench"
	"github.com/ferrybook/mayfly/internal/check"
	"github.com/ferrybook/mayfly/internal/cluster/spawn"
)

// Config describes a run.
type Config struct {
	bench.Workload
	Faults []string // names of faults or of sets; see Catalog
	// Duration repeats the faults in random orders until it has passed. Zero
	// runs each once, as listed.
	Duration time.Duration

	Pause  time.Duration // how long workers are stopped for
	Outage time.Duration // how long any other fault lasts
	Watch  time.Duration // how long a measurement runs

	// CrashDatabase crashes the database under the shards, and returns once
	// that is running again. It may be nil.
	CrashDatabase func(context.Context) error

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
	result.Trials, err = r.tryAll(ctx, faults)
	r.watcher.stop()
	end := int(load.Elapsed().Seconds())

	var finishErr error
	result.Result, finishErr = load.Finish(ctx, cfg.Check, cfg.Progress)
	result.Scenario, result.Phases = "chaos", []bench.Phase{{Name: "the whole run", To: end}}
	if result.Summarize(); result.Check != nil {
		result.Check.Merge(&r.verdict)
	}
	return result, cmp.Or(err, finishErr)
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
