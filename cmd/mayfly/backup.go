package main

import (
	"errors"
	"fmt"
	"io"
	"strings"
	"time"

	"github.com/spf13/cobra"
	"github.com/spf13/pflag"

	"github.com/ferrybook/mayfly/internal/cluster"
	"github.com/ferrybook/mayfly/internal/cluster/backup"
)

func backupCommand() *cobra.Command {
	var data string
	var speed float64
	var partial bool
	cmd := &cobra.Command{
		Use:   "backup FOLDER",
		Short: "Copy a running cluster's data and shape into a folder",
		Long: `Copy every shard of a running cluster into an empty folder, and read the copy
back. Bookings go on meanwhile. The backup has every write that was saved before
it began.

Run it once, on any one of the cluster's machines. Every route must have a
majority of its records on shards that are up.`,
		Example: "  mayfly backup --data data backups/monday",
		Args:    cobra.ExactArgs(1),
		RunE: func(cmd *cobra.Command, args []string) error {
			if speed != 0 && !(speed >= 1) {
				return errors.New("--bandwidth must be at least 1, or 0 for no cap")
			}
			m, err := backup.Take(cmd.Context(), data, args[0], backup.Options{BytesPerSecond: speed * 1e6, Partial: partial})
			if err != nil {
				return err
			}
			out := cmd.OutOrStdout()
			fmt.Fprintf(out, "Backed up and checked in %.1f s: %s\n", time.Since(m.Began).Seconds(), describe(m))
			warnOfLosses(out, m)
			warnOfOutsideStore(out, m, "Back that up with its own tools")
			return nil
		},
	}
	cmd.Flags().StringVar(&data, "data", "data", "this machine's data `folder`")
	cmd.Flags().Float64Var(&speed, "bandwidth", 100, "`MB/s` to read from all the shards together; 0 for no cap")
	// With --partial one dead route does not stop all backups; there is no figure to measure. It is off because such
	// a backup lacks saved writes. Use it while a route has lost most of its records. See journal/slips.md.
	cmd.Flags().BoolVar(&partial, "partial", false, "back up what is left, although some routes have lost most of their records")
	cmd.MarkFlagDirname("data")
	return cmd
}

func restoreCommand() *cobra.Command {
	var s cluster.Settings
	var checkOnly bool
	// A cluster file may hold any flag of `up`, and only a few of them matter here.
	upFlags := pflag.NewFlagSet("up", pflag.ContinueOnError)
	s.Bind(upFlags)
	cmd := &cobra.Command{
		Use:   "restore FOLDER",
		Short: "Make a data folder from a backup",
		Long: `Make this machine's data folder, which must be empty, from a backup. The result
is a new cluster with the shape and the routes of the old one. It never hears
the old one, so it may run beside it.

With --cluster, run it on every machine. Each needs the backup's backup.json and
the files of its own shards. Without, this machine takes all the shards.`,
		Example: "  mayfly restore backups/monday --data restored\n  mayfly restore backups/monday --cluster cluster.toml\n  mayfly restore backups/monday --check",
		Args:    cobra.ExactArgs(1),
		RunE: func(cmd *cobra.Command, args []string) error {
			out := cmd.OutOrStdout()
			if checkOnly {
				m, err := backup.Check(cmd.Context(), args[0])
				if err != nil {
					return err
				}
				fmt.Fprintf(out, "The backup is whole: %s\n", describe(m))
				warnOfOutsideStore(out, m, "Check its backup with its own tools")
				return nil
			}
			if err := s.Complete(upFlags); err != nil {
				return err
			}
			m, id, err := cluster.Restore(cmd.Context(), s, upFlags, args[0])
			if err != nil {
				return err
			}
			fmt.Fprintf(out, "Restored and checked: %s\n%s now belongs to cluster %s. Start it with `mayfly up`.\n", describe(m), s.Data, id)
			warnOfLosses(out, m)
			warnOfOutsideStore(out, m, "First restore that under a new name, with its own tools, and give it to `up` as --store")
			return nil
		},
	}
	for _, name := range []string{"data", "cluster", "machine", "secret-file"} {
		cmd.Flags().AddFlag(upFlags.Lookup(name))
	}
	// --check finds a flaw before the backup is needed; there is no figure to measure. It is off because it restores
	// nothing. Use it on each backup that you keep. See journal/s4-backup-called-whole.md.
	cmd.Flags().BoolVar(&checkOnly, "check", false, "only read the whole backup, and say whether it could be restored")
	return cmd
}

func describe(m backup.Manifest) string {
	return fmt.Sprintf("cluster %s as of %s, %d shards, %.1f MB", m.Cluster, m.Began.Format(time.RFC3339), len(m.Shards), float64(m.Bytes())/1e6)
}

func warnOfLosses(w io.Writer, m backup.Manifest) {
	if down := m.Down(); len(down) > 0 {
		fmt.Fprintf(w, "%s did not answer, and will refill after a restore.\n", strings.Join(down, ", "))
	}
	if err := m.Incomplete(); err != nil {
		fmt.Fprintf(w, "The backup is PARTIAL: %v. Once restored, those wait for `mayfly accept-loss`.\n", err)
	}
}

func warnOfOutsideStore(w io.Writer, m backup.Manifest, advice string) {
	if kind := m.Outside(); kind != "" {
		fmt.Fprintf(w, "The backup has the cluster's name and shape, but NOT the records that are in %s.\n%s: see docs/runbook.md.\n", kind, advice)
	}
}
