package main

import (
	"cmp"
	"errors"
	"fmt"
	"io"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"github.com/ferrybook/mayfly/internal/base/logs"
	"github.com/ferrybook/mayfly/internal/base/s3url"
	"github.com/ferrybook/mayfly/internal/daemon/backup"
	"github.com/ferrybook/mayfly/internal/daemon/supervisor"
)

type backupFlags struct {
	backup.Options
	speed float64 // MB/s
}

func (f *backupFlags) complete() error {
	switch f.BytesPerSecond = f.speed * 1e6; {
	case f.speed != 0 && !(f.speed >= 1):
		return errors.New("--bandwidth must be at least 1, or 0 for no cap")
	case f.Keep < 0:
		return errors.New("--keep must not be negative")
	}
	return nil
}

func backupCommand() *cobra.Command {
	var data, sidecar string
	var flags backupFlags
	cmd := &cobra.Command{
		Use:   "backup {FOLDER | URL}",
		Short: "Copy a running cluster's data and shape into a folder or a bucket",
		Long: `Copy every shard of a running cluster into an empty folder, and read the copy
back. Bookings go on meanwhile. The backup has every write that was saved before
it began. In place of a folder, give a URL:

  ` + s3url.Form + `

Run it once, on any one of the cluster's machines. Every route must have a
majority of its records on shards that are up.

With --incremental the folder becomes a series, and each later backup into it
copies only what has changed. With --every that goes on until it is stopped.`,
		Example: "  mayfly backup --data data backups/monday\n  mayfly backup --data data s3://backups/series --every 30s",
		Args:    cobra.ExactArgs(1),
		RunE: func(cmd *cobra.Command, args []string) error {
			out, prunes := cmd.OutOrStdout(), cmd.Flags().Changed("keep")
			taken := func(m backup.Manifest) {
				fmt.Fprintf(out, "Backed up and checked in %.1f s: %s\n", time.Since(m.Began).Seconds(), describe(m))
				warnOfLosses(out, m)
				warnOfOutsideStore(out, m, "Back that up with its own tools")
			}
			switch err := flags.complete(); {
			case err != nil:
				return err
			case cmd.Flags().Changed("every") && flags.Every < time.Second:
				return errors.New("--every must be at least 1s")
			case sidecar != "" && flags.Every == 0:
				return errors.New("--sidecar goes with --every")
			case flags.Every > 0:
				logs.NeverWait()
				cmd.SetContext(supervisor.AsService(cmd.Context(), "the backups go on, and have nothing to reload"))
				out = logs.NonBlocking(out)
				cmd.SetErr(logs.NonBlocking(cmd.ErrOrStderr()))
				failed := func(err error) { cmd.PrintErrf("mayfly: %v; it will try again\n", err) }
				repeat := func() error { return backup.Repeat(cmd.Context(), data, args[0], flags.Options, taken, failed) }
				if sidecar != "" {
					return asSidecar(cmd.Context(), sidecar, repeat, failed)
				}
				return repeat()
			case prunes && !flags.Incremental:
				if is, err := backup.IsSeries(cmd.Context(), args[0]); !is {
					return cmp.Or(err, errors.New("--keep is for a series: give --incremental or --every"))
				}
			}
			m, err := backup.Take(cmd.Context(), data, args[0], flags.Options)
			if err != nil {
				return err
			}
			if taken(m); prunes {
				return prune(cmd, args[0], flags.Options)
			}
			return nil
		},
	}
	cmd.Flags().StringVar(&data, "data", "data", "this machine's data `folder`")
	cmd.Flags().Float64Var(&flags.speed, "bandwidth", 100, "`MB/s` to read from all the shards together; 0 for no cap")
	// With --partial one dead route does not stop all backups; there is no figure to measure. It is off because such
	// a backup lacks saved writes. Use it while a route has lost most of its records. See journal/decisions/slips.md.
	cmd.Flags().BoolVar(&flags.Partial, "partial", false, "back up what is left, although some routes have lost most of their records")
	// A series copies each write a few times in all, where full backups copy it every time. These are off because a plain
	// backup stands alone, and ends. Use --every wherever an hour's writes matter. See journal/decisions/incremental-backups.md.
	cmd.Flags().BoolVar(&flags.Incremental, "incremental", false, "make FOLDER a series, in which each backup has only what has changed")
	cmd.Flags().DurationVar(&flags.Every, "every", 0, "add a backup to a series this often, until stopped")
	cmd.Flags().DurationVar(&flags.Keep, "keep", 7*24*time.Hour, "prune the series to this age; without --every, only if it is given")
	// --sidecar lets every pod of a StatefulSet run the same command; there is no figure to measure. It is off because
	// a mistake should end a command. The Helm chart gives it. See journal/decisions/kubernetes.md.
	cmd.Flags().StringVar(&sidecar, "sidecar", "", "with --every, back up only on the `host` of this name, and end for no error; on any other, only wait")
	cmd.MarkFlagDirname("data")
	return cmd
}

func describe(m backup.Manifest) string {
	if m.Name != "" {
		m.Name += " of "
	}
	return m.Name + fmt.Sprintf("cluster %s as of %s, %d shards, %.1f MB", m.Cluster, m.Began.Format(time.RFC3339), len(m.Shards), float64(m.Bytes())/1e6)
}

func warnOfLosses(w io.Writer, m backup.Manifest) {
	if down := m.Down(); len(down) > 0 {
		fmt.Fprintf(w, "%s did not answer, and will refill after a restore.\n", strings.Join(down, ", "))
	}
	if err := m.Incomplete(); err != nil {
		fmt.Fprintf(w, "The backup is PARTIAL: %v. Once restored, those wait for `mayfly accept-loss`.\n", err)
	}
	warnOfForks(w, m)
}

func warnOfForks(w io.Writer, m backup.Manifest) {
	if m.ForksUnpaused {
		fmt.Fprintln(w, "A group of streams could not be reached. A fork that was made as the backup began may LACK what it inherited.")
	}
}

func warnOfOutsideStore(w io.Writer, m backup.Manifest, advice string) {
	if kind := m.Outside(); kind != "" {
		fmt.Fprintf(w, "The backup has the cluster's name and shape, but NOT the records that are in %s.\n%s: see docs/operate/backup.md.\n", kind, advice)
	}
}
