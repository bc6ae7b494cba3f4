package main

import (
	"errors"
	"fmt"
	"io"
	"strings"
	"text/tabwriter"
	"time"

	"github.com/spf13/cobra"

	"github.com/ferrybook/mayfly/internal/daemon/backup"
)

func backupsCommand() *cobra.Command {
	var asJSON bool
	cmd := &cobra.Command{
		Use:     "backups {SERIES | URL}",
		Short:   "List a series of backups, or prune it",
		Long:    "List the backups in a series, oldest first. It reads only their manifests:\n\"mayfly restore --check\" reads a whole backup.",
		Example: "  mayfly backups backups/series\n  mayfly backups prune backups/series --keep 2d",
		Args:    cobra.ExactArgs(1),
		RunE: func(cmd *cobra.Command, args []string) error {
			all, err := backup.List(cmd.Context(), args[0])
			if err != nil {
				return err
			}
			list := backupList{}
			for _, b := range all {
				m, err := b.Manifest()
				row := listedBackup{Name: b.Name, Began: b.Began, Bytes: m.Bytes(), FileBytes: b.Size(), Without: m.Down()}
				if err = errors.Join(err, m.Incomplete()); err != nil {
					row.Trouble = err.Error()
				}
				list = append(list, row)
			}
			return printView(cmd.OutOrStdout(), list, asJSON)
		},
	}
	// --json is for scripts, and is off because people read the text more easily. It has no gain to measure, and no journal
	// entry.
	cmd.Flags().BoolVar(&asJSON, "json", false, "print JSON")
	cmd.AddCommand(pruneCommand())
	return cmd
}

type backupList []listedBackup

type listedBackup struct {
	Name      string    `json:"name"`
	Began     time.Time `json:"began"`
	Bytes     int64     `json:"bytes"`      // that it restores
	FileBytes int64     `json:"file_bytes"` // in its own folder
	Without   []string  `json:"without,omitempty"`
	Trouble   string    `json:"trouble,omitempty"`
}

func (l backupList) WriteTable(w io.Writer) error {
	t := tabwriter.NewWriter(w, 0, 0, 2, ' ', 0)
	fmt.Fprintln(t, "BACKUP\tAGE\tRESTORES\tTAKES\tNOTE")
	for _, b := range l {
		if b.Trouble == "" && b.Without != nil {
			b.Trouble = "without " + strings.Join(b.Without, ", ")
		}
		fmt.Fprintf(t, "%s\t%s\t%.1f MB\t%.1f MB\t%s\n", b.Name, time.Since(b.Began).Truncate(time.Second), float64(b.Bytes)/1e6, float64(b.FileBytes)/1e6, b.Trouble)
	}
	return t.Flush()
}

func pruneCommand() *cobra.Command {
	var flags backupFlags
	cmd := &cobra.Command{
		Use:   "prune {SERIES | URL} --keep DURATION",
		Short: "Remove the old backups of a series",
		Long: `Remove the backups that are older than --keep. Of the rest, keep all of the last
hour, one for each hour of the last day, and one for each day. The latest always
stays. Whatever only the removed ones had is then in no file.

It may run while backups are taken or restored, and may be cut short.`,
		Example: "  mayfly backups prune backups/series --keep 2d",
		Args:    cobra.ExactArgs(1),
		RunE: func(cmd *cobra.Command, args []string) error {
			if err := flags.complete(); err != nil {
				return err
			}
			return prune(cmd, args[0], flags.Options)
		},
	}
	cmd.Flags().DurationVar(&flags.Keep, "keep", 0, "the age of the oldest backup to keep; 0 keeps only the latest")
	cmd.Flags().Float64Var(&flags.speed, "bandwidth", 100, "`MB/s` to read; 0 for no cap")
	cmd.MarkFlagRequired("keep")
	return cmd
}

func prune(cmd *cobra.Command, series string, o backup.Options) error {
	removed, err := backup.Prune(cmd.Context(), series, o)
	if err != nil {
		return fmt.Errorf("%d old backups were removed: %w", removed, err)
	}
	fmt.Fprintf(cmd.OutOrStdout(), "Old backups removed: %d\n", removed)
	return nil
}
