package main

import (
	"context"
	"net/http"
	"time"

	"github.com/spf13/cobra"

	"github.com/ferrybook/mayfly/internal/daemon/admin"
)

func machinesCommand() *cobra.Command {
	var port adminPort
	var asJSON bool
	cmd := &cobra.Command{
		Use:   "machines",
		Short: "List the cluster's machines, and their states",
		Long: `List every machine of a running cluster, with its servers and records. A machine is:

  up
  silent    if it does not answer now
  dead      if it has not for --move-after; it is used again if it comes back
  draining  while "mayfly drain" empties it
  gone      once that is done

The seeds are the machines that hold the catalog's records.
The admin port's token, if it has one, is taken from MAYFLY_ADMIN_TOKEN.`,
		Example: "  mayfly machines --admin db1:8081",
		Args:    cobra.NoArgs,
		RunE: func(cmd *cobra.Command, _ []string) error {
			ctx, cancel := context.WithTimeout(cmd.Context(), 30*time.Second)
			defer cancel()
			var view admin.Machines
			if err := port.call(ctx, http.MethodGet, admin.MachinesPath, nil, &view); err != nil {
				return err
			}
			return printView(cmd.OutOrStdout(), view, asJSON)
		},
	}
	port.addFlags(cmd)
	// --json is for scripts, and is off because people read the text more easily. It has no gain to measure, and no journal
	// entry.
	cmd.Flags().BoolVar(&asJSON, "json", false, "print JSON")
	return cmd
}
