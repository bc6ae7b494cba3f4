package main

import (
	"context"
	"fmt"
	"io"
	"net/http"
	"time"

	"github.com/spf13/cobra"

	"github.com/ferrybook/mayfly/internal/daemon"
	"github.com/ferrybook/mayfly/internal/daemon/admin"
	"github.com/ferrybook/mayfly/internal/daemon/datadir"
	"github.com/ferrybook/mayfly/internal/daemon/instance"
	"github.com/ferrybook/mayfly/internal/shard/stamp"
)

func initCommand() *cobra.Command {
	var port adminPort
	var data string
	var stores []string
	var order instance.Order
	cmd := &cobra.Command{
		Use:   "init",
		Short: "Found a new cluster",
		Long: `Found a new cluster. Run it once, by hand. On a cluster that exists it fails,
and changes nothing.

On a lone machine, give --data, and the next "mayfly up" there founds the cluster.
Machines with a cluster file wait for it instead: run it against any of them, when
the first five with shards are all up. Others may come later. The ledger is
empty, unless "mayfly restore" has been run on them.

It fails if a machine remembers a cluster whose folder is away, as when its volume
is not mounted, unless --replace names that. It also fails while a volume that
/etc/fstab has for the data folder is not mounted. Still, never put it in a script
that starts machines: a new machine remembers nothing.

With an s3:// store it first races conditional writes there, and refuses a server
that fails. Each machine with a shard does so too, before its first start.

After a restore it fails while it finds the old cluster, unless it is given
--trial. Unless every old machine is up in the new cluster, with its landmark, it
also needs --replace with the old cluster's ID, as your word that they are off. On
a lone machine it is "mayfly up" that checks, and --data keeps those flags for it.
The admin port's token, if it has one, is taken from MAYFLY_ADMIN_TOKEN.`,
		Example: "  mayfly init --data data\n  mayfly init --admin store1:8081",
		Args:    cobra.NoArgs,
		RunE: func(cmd *cobra.Command, _ []string) error {
			if err := daemon.CheckBuckets(cmd.Context(), stores); err != nil {
				return err
			}
			if cmd.Flags().Changed("data") {
				if err := datadir.Init(data, order.Trial, order.Replaces...); err != nil {
					return err
				}
				_, err := fmt.Fprintf(cmd.OutOrStdout(), "The next `mayfly up` in %s founds a new cluster.\n", data)
				return err
			}
			ctx, cancel := context.WithTimeout(cmd.Context(), time.Minute)
			defer cancel()
			var id string
			if err := port.call(ctx, http.MethodPost, admin.InitPath+order.Query(), nil, &id); err != nil {
				return err
			}
			_, err := fmt.Fprintf(cmd.OutOrStdout(), "Founded cluster %s.\n", id)
			return err
		},
	}
	cmd.Flags().StringVar(&data, "data", "", "the data `folder` of a lone machine, which is not running")
	addFoundingFlags(cmd, &order)
	cmd.Flags().StringArrayVar(&stores, "store", nil, "the `URL` that \"mayfly up\" will have, also read from $MAYFLY_STORE; an s3:// one is refused unless its conditional writes hold")
	port.addFlags(cmd)
	cmd.MarkFlagDirname("data")
	cmd.MarkFlagsMutuallyExclusive("data", "admin")
	return cmd
}

func addFoundingFlags(cmd *cobra.Command, order *instance.Order) {
	// --replace lets a founding go on without a cluster that cannot be found. It is off because that one may still hold
	// bookings, or sell. Give it once you know that it is gone for good. See journal/decisions/landmark.md.
	cmd.Flags().StringSliceVar(&order.Replaces, "replace", nil, "give up the cluster with this `ID`, which has run in the same folders, or was backed up on other machines, which are now off")
	// --trial lets a backup be tried beside its cluster. It is off because the two would sell the same seats.
	// Use it only where no customer will reach the new cluster. See journal/bugs/k106-old-seeds-sold-during-a-restore.md.
	cmd.Flags().BoolVar(&order.Trial, "trial", false, "after a restore: the new cluster is not for customers, so the old one may run on")
}

func announceFounding(w io.Writer, id string, from stamp.Origin) {
	ledger := "with an empty ledger"
	if from != (stamp.Origin{}) {
		ledger = from.String()
	}
	fmt.Fprintf(w, "Founding a new cluster, %s, %s.\n", id, ledger)
}
