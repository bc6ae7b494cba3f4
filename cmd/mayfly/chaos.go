//go:build linux

package main

import (
	"context"
	"errors"
	"os"
	"os/exec"
	"strconv"
	"time"

	"github.com/spf13/cobra"

	"github.com/ferrybook/mayfly"
	"github.com/ferrybook/mayfly/internal/verify/bench"
	"github.com/ferrybook/mayfly/internal/verify/chaos"
	"github.com/ferrybook/mayfly/internal/verify/spawn"
)

func chaosCommand() *cobra.Command {
	var (
		f   loadFlags
		cfg chaos.Config
	)
	cmd := &cobra.Command{
		Use:   "chaos",
		Short: "Do harm to a cluster under load, and give a verdict on each promise",
		Long: `Kill, pause and rob a cluster's processes while customers book seats, measure each
recovery, and check everything that the customers saw. It fails if a promise is broken
or could not be checked.

It starts a cluster of its own, and takes any flag of 'mayfly up' for that. With
--admin it attacks a running one, and skips the faults that touch disks or restart it.

The faults, and the sets that they are in besides "all":

` + chaos.Catalog(),
		Example: `  mayfly chaos
  mayfly chaos --routes 100 --duration 30m --history chaos.history
  mayfly chaos --routes 200 --rate 2000 --faults goals
  mayfly chaos --faults pause-leaders,storm --nodes-per-worker 10`,
		Args: cobra.NoArgs,
		RunE: func(cmd *cobra.Command, _ []string) error {
			if err := chaos.CheckFaults(cfg.Faults); err != nil {
				return err
			}
			if f.target.Admin == "" && f.layout.Machines == 0 { // so that losing one of a kind differs from losing all
				f.upFlags = append([]string{"--gateways=2", "--keepers=2"}, f.upFlags...)
			}
			return f.with(cmd, func(t *bench.Target, own *spawn.Cluster) (bool, error) {
				cfg.Workload, cfg.History, cfg.Progress = f.workload, f.history, cmd.ErrOrStderr()
				result, err := chaos.Run(cmd.Context(), t, own, cfg)
				if result == nil {
					return false, err
				}
				result.Fleet = t.DescribeFleet()
				f.describe(result.Result, t, own)
				return result.Broken(), errors.Join(f.give(cmd.OutOrStdout(), result), result.Err())
			})
		},
	}
	flags := cmd.Flags()
	flags.StringSliceVar(&cfg.Faults, "faults", []string{"safety"}, "`names` of faults or sets")
	flags.DurationVar(&cfg.Duration, "duration", 0, "repeat the faults in random orders for this long (default: each once)")
	flags.IntVar(&cfg.Repeat, "repeat", 1, "run each fault this many times in a row")
	flags.DurationVar(&cfg.Pause, "pause", 30*time.Second, "how long workers are stopped for")
	flags.DurationVar(&cfg.Outage, "outage", 8*time.Second, "how long any other fault lasts")
	flags.DurationVar(&cfg.Watch, "watch", 30*time.Second, "how long to measure after a storm, in calm and when idle")
	flags.Func("crash-database", "with --store: a shell `command` that crashes the database, and ends when it is back", func(script string) error {
		cfg.CrashDatabase = func(ctx context.Context) error {
			shell := exec.CommandContext(ctx, "sh", "-c", script)
			shell.Stdout, shell.Stderr = os.Stderr, os.Stderr
			return shell.Run()
		}
		return nil
	})
	flags.DurationVar(&cfg.Check.Skew, "skew", 0, skewUsage)
	f.workload.Orders, f.workload.Rough = 20, true
	f.register(cmd, 300, 0.05, time.Second)
	return cmd
}

// mistakenWorkerCommand is the worker program that chaos starts in place of the right one.
func mistakenWorkerCommand() *cobra.Command {
	return &cobra.Command{
		Use:    chaos.MistakenWorker + " NAME UNTIL",
		Hidden: true,
		Args:   cobra.ExactArgs(2),
		RunE: func(_ *cobra.Command, args []string) error {
			until, err := strconv.ParseInt(args[1], 10, 64)
			if err == nil {
				mayfly.Main(chaos.Mistaken{Named: args[0], Until: until})
			}
			return err
		},
	}
}
