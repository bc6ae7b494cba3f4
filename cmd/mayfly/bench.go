//go:build linux

package main

import (
	"cmp"
	"errors"
	"fmt"
	"slices"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"github.com/ferrybook/mayfly/internal/verify/bench"
	"github.com/ferrybook/mayfly/internal/verify/spawn"
)

func benchCommand() *cobra.Command {
	var (
		f       loadFlags
		cfg     bench.Config
		startAt int64
		largest = byteSize(1e6)
	)
	cmd := &cobra.Command{
		Use:   "bench",
		Short: "Measure a cluster under open-loop load, and check every answer",
		Long: `Book seats through the public API at a fixed rate, and report the waits and the cost.
A wait runs from when a call was due to its decided answer, retries included.
It fails if a promise was broken or could not be checked, or if the generator fell behind.

It starts a cluster of its own, and takes any flag of 'mayfly up' for that; or,
with --admin, it drives a running one, using MAYFLY_TOKEN and MAYFLY_ADMIN_TOKEN.`,
		Example: `  mayfly bench
  mayfly bench --routes 200 --rate 4000 --lifetime 2m --duration 4m
  mayfly bench --routes 200 --rate 0 --orders 500
  mayfly bench --scenario overload --rate 10000 --multiple 4
  mayfly bench --scenario kill-leader --routes 1 --past 200MB --details 1000 --old-rate 1300
  mayfly bench --scenario streams --streams 10000 --append-rate 75000 --gateways 8
  mayfly bench --machines 40 --routes 200 --rate 2000 --phases idle,steady,pause-front,hiccups
  mayfly bench --admin keeper1:8081 --part 2/4 --start-at 1800000000 --out 2.json`,
		Args: cobra.NoArgs,
		RunE: func(cmd *cobra.Command, _ []string) error {
			if cfg.Scenario == streamsOnly {
				return f.benchStreams(cmd, cfg)
			}
			if !slices.Contains(bench.Scenarios, cfg.Scenario) {
				return fmt.Errorf("--scenario must be one of %s", strings.Join(bench.Scenarios, ", "))
			}
			switch given := cmd.Flags().Changed; {
			case f.layout.Machines != 0 && !given("scenario"):
				cfg.Scenario = bench.Machines
				if err := bench.CheckPhases(cfg.Phases); err != nil {
					return fmt.Errorf("--phases: %w", err)
				}
				if cfg.Victims < 1 {
					return errors.New("--victims must be at least 1")
				}
			case given("phases") || given("victims"):
				return errors.New("--phases and --victims go with --machines, and not with --scenario")
			}
			if f.workload.Part.Of > 1 && (startAt == 0 || f.target.Admin == "") {
				return errors.New("--part needs --admin and --start-at")
			}
			if startAt != 0 {
				cfg.StartAt = time.Unix(startAt, 0)
			}
			return f.with(cmd, func(t *bench.Target, own *spawn.Cluster) (bool, error) {
				cfg.Workload, cfg.History, cfg.Progress = f.workload, f.history, cmd.ErrOrStderr()
				cfg.SleeperPast = int(largest)
				t.IdleAfter, _ = time.ParseDuration(f.upFlag("idle-after")) // which `up` has parsed, if it is given
				cfg.Cores = cmp.Or(cfg.Cores, cfg.EnoughCores())
				result, err := bench.Run(cmd.Context(), t, cfg)
				if result == nil {
					return false, err
				}
				f.describe(result, t, own)
				return result.Broken(), errors.Join(f.give(cmd.OutOrStdout(), result), result.Err())
			})
		},
	}
	flags := cmd.Flags()
	flags.DurationVar(&cfg.Duration, "duration", 30*time.Second, "length of each measured phase")
	flags.DurationVar(&cfg.Warmup, "warmup", 5*time.Second, "load before the first phase, checked but not measured")
	flags.StringVar(&cfg.Scenario, "scenario", bench.Steady, "one of "+strings.Join(bench.Scenarios, ", ")+", or "+streamsOnly+" for --streams alone")
	flags.Float64Var(&cfg.SaleRate, "sale-rate", 20000, "writes a second at the sailing that is on sale, or at all of an on-sale's")
	flags.Float64Var(&cfg.MapRate, "map-rate", 250000, "reads of a seat map a second at an on-sale")
	flags.IntVar(&cfg.Watchers, "watchers", 20000, "watchers of a seat map at an on-sale")
	flags.Float64Var(&cfg.Multiple, "multiple", 2, "the overload, as a multiple of --rate")
	flags.IntVar(&cfg.Repeat, "repeat", 1, "how many kills, storms, stalls or restarts in a row, each with a phase of its own")
	flags.StringSliceVar(&cfg.Phases, "phases", []string{bench.Idle, bench.Steady}, "with --machines, in order: any `names` of "+strings.Join(bench.PhaseNames(), ", "))
	flags.IntVar(&cfg.Victims, "victims", 1, "how many launchers' machines such a phase harms")
	flags.IntVar(&f.workload.Awake, "awake", 0, "put the load on only the first `N` routes (default: all)")
	flags.IntVar(&f.workload.Sleepers, "sleepers", 0, "give the next `N` routes a past, for a scenario to wake")
	flags.Var(&largest, "sleeper-past", "the `size` of the first sleeper's past; the nth has an nth of it")
	flags.IntVar(&cfg.Cores, "generator-cores", 0, "most cores for making the load (default: enough for the rate)")
	flags.Var(&f.workload.Part, "part", "be one of several generators, which share --rate and the routes")
	flags.Int64Var(&startAt, "start-at", 0, "start the load at this Unix time, in `seconds`")
	flags.DurationSliceVar(&cfg.Sweeps, "sweep-at", nil, "write to every route at once at these `times` from the start, to time recovery from a fault of your own")
	flags.DurationVar(&cfg.Check.Skew, "skew", 0, skewUsage)
	f.register(cmd, 500, 0.002, 10*time.Millisecond)
	cmd.AddCommand(benchReportCommand())
	return cmd
}

func benchReportCommand() *cobra.Command {
	var (
		out     output
		windows []string
	)
	cmd := &cobra.Command{
		Use:     "report FILE...",
		Short:   "Show a saved result, or merge the parts of one run",
		Example: "  mayfly bench report 1.json 2.json --window partition:300-330 --out all.json",
		Args:    cobra.MinimumNArgs(1),
		RunE: func(cmd *cobra.Command, paths []string) error {
			result, err := bench.Merge(paths...)
			if err != nil {
				return err
			}
			for _, w := range windows {
				if err := result.AddWindow(w); err != nil {
					return err
				}
			}
			return errors.Join(out.give(cmd.OutOrStdout(), result), result.Err())
		},
	}
	cmd.Flags().StringArrayVar(&windows, "window", nil, "also report and mark `NAME:FROM-TO`, in seconds from the start or in Unix seconds")
	out.register(cmd.Flags())
	return cmd
}
