package main

import (
	"errors"
	"fmt"

	"github.com/spf13/cobra"
	"github.com/spf13/pflag"

	"github.com/ferrybook/mayfly/internal/daemon"
	"github.com/ferrybook/mayfly/internal/daemon/backup"
	"github.com/ferrybook/mayfly/internal/daemon/datadir"
)

func restoreCommand() *cobra.Command {
	var s daemon.Settings
	var options daemon.RestoreOptions
	var checkOnly, inPlace, all bool
	// A cluster file may hold any flag of `up`, and only a few of them matter here.
	upFlags := pflag.NewFlagSet("up", pflag.ContinueOnError)
	s.Bind(upFlags)
	upFlags.VisitAll(readFlagAsTyped)
	cmd := &cobra.Command{
		Use:   "restore {FOLDER | URL | --in-place}",
		Short: "Make a new cluster from a backup, or from a stopped cluster's own stores",
		Long: `Make this machine's data folder, which must be empty, from a backup. The result
is a new cluster, with a new ID, and the shape and the routes of the old one. It
never hears the old one, and so is founded beside it only with --trial. FOLDER
may be a series, for its latest backup, or any one of the backups in a series.
A bucket is named as for "mayfly backup".

With --in-place, take a stopped cluster's own folder and stores instead. That is
the way on when the catalog is lost. It changes no route's records.

On a lone machine, the next "mayfly up" founds the new cluster. For several,
start "mayfly up" on each with an empty folder, and run this once with --cluster
and --all. Each machine then reads its own shards from the bucket, or from a
folder that all have, and the cluster is founded. Without --all, run this on
every machine, start them, and run "mayfly init" once.

Give --store as "mayfly up" will have it. An empty PostgreSQL database or s3://
prefix is filled from the backup. Any other store must be a copy that its own
tools have made, and several such need --one-instant. In place, only a table
must be a copy.
If the command is cut short, run it again.`,
		Example: `  mayfly restore backups/monday --data restored
  mayfly restore backups/monday --data trial --trial
  mayfly restore backups/monday --cluster cluster.toml
  mayfly restore s3://backups/series --cluster cluster.toml --all
  mayfly restore backups/monday --check
  mayfly restore --in-place --data data`,
		Args: func(_ *cobra.Command, args []string) error {
			if len(args) > 1 || inPlace == (len(args) == 1) {
				return errors.New("give either the folder of one backup, or --in-place")
			}
			if options.EarlierRoutes && !inPlace {
				return errors.New("--earlier-routes goes with --in-place")
			}
			if all && s.File == "" {
				return errors.New("--all needs --cluster")
			}
			return nil
		},
		RunE: func(cmd *cobra.Command, args []string) error {
			out := cmd.OutOrStdout()
			if !inPlace {
				dir, release, err := backup.Choose(cmd.Context(), args[0])
				if err != nil {
					return err
				}
				defer release()
				args[0] = dir
			}
			if checkOnly {
				m, err := backup.Check(cmd.Context(), args[0])
				if err != nil {
					return err
				}
				fmt.Fprintf(out, "The backup is whole: %s\n", describe(m))
				warnOfForks(out, m)
				warnOfOutsideStore(out, m, "Check its backup with its own tools")
				return nil
			}
			if err := s.Complete(upFlags); err != nil {
				return err
			}
			if all {
				m, cluster, err := daemon.RestoreAll(cmd.Context(), s, args[0], options)
				if err != nil {
					return err
				}
				fmt.Fprintf(out, "Restored and checked on every machine: %s\nFounded cluster %s.\n", describe(m), cluster)
				warnOfLosses(out, m)
				return nil
			}
			next := "Start `mayfly up` there, which founds a new cluster."
			if !s.IsLone() {
				if options.Founding.Trial || options.Founding.Replaces != nil {
					return errors.New("on several machines, --trial and --replace go with --all, or else with `mayfly init`")
				}
				next = "Once every machine is restored, start them, and run `mayfly init` to found a new cluster."
			}
			advise := func(err error) error {
				if !errors.Is(err, daemon.ErrPartial) {
					return err
				}
				return fmt.Errorf("%w.\nSee that the bucket's deleted objects are back, and restore the table as of another moment.\n"+
					"Or go on with %s, where those routes will wait for `mayfly accept-loss`. %s", err, s.Data, next)
			}
			if inPlace {
				from, empty, err := daemon.RestoreInPlace(cmd.Context(), s, options)
				if err != nil {
					return advise(err)
				}
				if card, _ := datadir.ReadCard(s.Data); s.IsLone() && !card.Founding {
					next = "It knows no other machine, and has none of a single machine's disks. So it can go on only with `mayfly up --join`, at a restored machine that has kept its folder."
				}
				fmt.Fprintf(out, "Restored in place: %s no longer belongs to cluster %s.\n%s\n", s.Data, from, next)
				for _, dir := range empty {
					fmt.Fprintf(out, "%s is EMPTY. If its disk can be had, first mount it and run this again: it can never join the new cluster later.\n", dir)
				}
				return nil
			}
			r, err := daemon.Restore(cmd.Context(), s, args[0], options)
			if err != nil {
				return advise(err)
			}
			m := r.Manifest
			fmt.Fprintf(out, "Restored and checked: %s\n%s is ready. %s\n", describe(m), s.Data, next)
			warnOfLosses(out, m)
			if r.Unloaded {
				fmt.Fprintln(out, "The backup's records were NOT loaded, since --store named no empty database. The cluster goes on from the copy that `up` has as --store.\n"+
					"To load them, restore again into an empty folder, with an empty database as --store.")
			}
			warnOfOutsideStore(out, m, "Those come from a copy under a new name, made with its own tools, which `up` needs as --store")
			return nil
		},
	}
	for _, name := range []string{"data", "cluster", "machine", "secret-file", "store", "shards", "cluster-id", "base-port", "tls"} {
		cmd.Flags().AddFlag(upFlags.Lookup(name))
	}
	// --check finds a flaw before the backup is needed; there is no figure to measure. It is off because it restores
	// nothing. Use it on each backup that you keep. See journal/bugs/s4-backup-called-whole.md.
	cmd.Flags().BoolVar(&checkOnly, "check", false, "only read the whole backup, and say whether it could be restored")
	// --in-place keeps the writes since the last backup; there is no figure to measure. It is off because it takes a stopped
	// cluster's own stores out of that cluster. Use it when the catalog is lost. See journal/decisions/new-cluster.md.
	cmd.Flags().BoolVar(&inPlace, "in-place", false, "restore from this machine's own stores, and not from a backup")
	// Without --misdated, a backup from a clock that was years ahead could not be restored. It is off because a clock that
	// is behind looks the same. Give it once you have checked this machine's clock. See
	// journal/bugs/k115-a-restore-under-a-clock-that-is-behind.md.
	cmd.Flags().BoolVar(&options.Misdated, "misdated", false, "go on although the backup's date is in the future: this machine's clock is right")
	// --one-instant lets a point-in-time recovery of several stores be used. It is off because copies from different times
	// can lack a whole route. Give it if all are of one instant, or of the stopped cluster. See
	// journal/bugs/tc5-a-move-between-two-dumps.md.
	cmd.Flags().BoolVar(&options.OneInstant, "one-instant", false, "take several stores that other tools have copied: all show one instant, or the stopped cluster")
	// --earlier-routes goes back to a history that release 0.1.0 gave up. It is off because it gives up the present one. Use
	// it if that loss was accepted by mistake, and its disks are back. See journal/bugs/k117-a-copy-of-another-history.md.
	cmd.Flags().BoolVar(&options.EarlierRoutes, "earlier-routes", false, "with --in-place: go back to the routes from before release 0.1.0 accepted the catalog's loss")
	cmd.MarkFlagsMutuallyExclusive("in-place", "one-instant")
	// --all restores any number of machines with one command; there is no figure to measure. It is off because each must
	// be able to read the backup. Use it with a bucket. See journal/decisions/backups-in-a-bucket.md.
	cmd.Flags().BoolVar(&all, "all", false, "have every waiting machine of --cluster restore itself, and found the cluster")
	addFoundingFlags(cmd, &options.Founding)
	cmd.MarkFlagsMutuallyExclusive("check", "in-place", "all")
	for _, own := range []string{"data", "machine", "store", "shards", "cluster-id"} { // each `up` has its own
		cmd.MarkFlagsMutuallyExclusive("all", own)
	}
	return cmd
}
