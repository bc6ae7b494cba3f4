package main

import (
	"errors"
	"fmt"
	"io"
	"strings"
	"time"

	"github.com/spf13/cobra"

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
		fmt.Fprintf(w, "The backup has the cluster's name and shape, but NOT the records that are in %s.\n%s: see docs/operate/backup.md.\n", kind, advice)
	}
}
