//go:build linux

package main

import (
	"errors"
	"fmt"
	"runtime"
	"time"

	"github.com/spf13/cobra"
	"github.com/spf13/pflag"

	"github.com/ferrybook/mayfly/internal/verify/bench"
	"github.com/ferrybook/mayfly/internal/verify/spawn"
)

// streamsOnly is the scenario of bench that books no seats.
const streamsOnly = "streams"

func (f *loadFlags) registerStreams(flags *pflag.FlagSet) {
	w := &f.streams
	// Streams are off so that a run stays comparable with the figures for bookings alone. Turn them on to measure
	// or attack them. They gain no speed. See journal/decisions/streams.md.
	flags.IntVar(&w.Streams, "streams", 0, "also append to `N` streams, and check those")
	flags.Float64Var(&w.Rate, "append-rate", 500, "with --streams: appends a second")
	flags.IntVar(&w.Size, "append-size", 256, "with --streams: `bytes` in each")
	flags.IntVar(&w.Followers, "stream-followers", 20, "with --streams: live readers")
	flags.IntVar(&w.Idle, "idle-streams", 0, "with --streams: so many more, with one message each")
}

// withStreams returns run, with any streams under load meanwhile. Their result comes last.
func (f *loadFlags) withStreams(cmd *cobra.Command, run loadRun) loadRun {
	if f.streams.Streams == 0 {
		return run
	}
	return func(t *bench.Target, own *spawn.Cluster) (broken bool, err error) {
		cfg := f.streams
		cfg.Zipf, cfg.MaxLag, cfg.Progress = f.workload.Zipf, f.workload.MaxLag, cmd.ErrOrStderr()
		result, failed := bench.RunStreams(cmd.Context(), t, cfg, func() { broken, err = run(t, own) })
		if result == nil {
			return false, failed
		}
		out := f.output
		if out.file != "" && cfg.Cores == 0 {
			out.file += ".streams"
		}
		err = errors.Join(err, failed, out.give(cmd.OutOrStdout(), result), result.Err())
		if path := f.history + ".streams"; cmd.Flags().Changed("history") || result.Check.Broken() {
			fmt.Fprintln(cmd.ErrOrStderr(), "the streams' history is in", path)
			err = errors.Join(err, result.Save(path))
		}
		return broken, err
	}
}

// benchStreams loads streams and nothing else.
func (f *loadFlags) benchStreams(cmd *cobra.Command, cfg bench.Config) error {
	const appendsPerCore = 20_000
	if err := f.streams.Check(); err != nil {
		return err
	}
	f.streams.Warmup, f.streams.Cores = cfg.Warmup, cfg.Cores
	if cfg.Cores == 0 {
		f.streams.Cores = min(runtime.GOMAXPROCS(0), napThreads+int(f.streams.Rate/appendsPerCore))
	}
	return f.with(cmd, func(*bench.Target, *spawn.Cluster) (bool, error) {
		return false, bench.Sleep(cmd.Context(), max(cfg.Duration, time.Second))
	})
}

// napThreads is how many of the generator's threads may be napping or watching sockets, and so start no append.
const napThreads = 8
