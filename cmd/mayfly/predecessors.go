package main

import (
	"fmt"
	"net/http"
	"net/url"

	"github.com/spf13/cobra"

	"github.com/ferrybook/mayfly/internal/daemon/admin"
)

func predecessorsCommand() *cobra.Command {
	var port adminPort
	var routes []string
	cmd := &cobra.Command{
		Use:   "predecessors",
		Short: "List what routes held before their accepted losses, go back to it, or drop it",
		Long: `After "mayfly accept-loss" a route goes on as a new Raft group. The group that it
had is then its predecessor, whose records nothing overwrites, even on disks that
come back later. They take up room until they are dropped.

This command lists each predecessor, with what the disks now hold of it.
The admin port's token, if it has one, is taken from MAYFLY_ADMIN_TOKEN.`,
		Example: "  mayfly predecessors\n  mayfly predecessors --route route-7",
		Args:    cobra.NoArgs,
		RunE: func(cmd *cobra.Command, _ []string) error {
			var view admin.Predecessors
			if err := port.callAndWait(cmd, http.MethodGet, "/v1/predecessors?"+url.Values{"route": routes}.Encode(), nil, &view); err != nil {
				return err
			}
			return view.WriteTable(cmd.OutOrStdout())
		},
	}
	port.addFlags(cmd)
	cmd.Flags().StringSliceVar(&routes, "route", nil, "list only those of this `route`")
	cmd.AddCommand(revertCommand(), dropCommand())
	return cmd
}

func revertCommand() *cobra.Command {
	return onPredecessor(&cobra.Command{
		Use:   "revert ROUTE ID [--yes]",
		Short: "Have a route go on from a predecessor's log",
		Long: `Undoes an accepted loss. The route goes on from the best log of the predecessor that
is on the disks, so first mount all of those that can be had.

What the route has saved since then is not merged, and its seats can be sold again.
Save it first, with "mayfly log". It also stays on the disks as another predecessor.

Without --yes it only describes the predecessor. It can be interrupted, and repeated.`,
		Example: "  mayfly predecessors revert route-7 1x9k2m4q8z0ab --yes",
	}, "go on from this log, without what the route has saved since (`mayfly log` prints that)",
		func(cmd *cobra.Command, port *adminPort, path string) (string, error) {
			var answer admin.Reverted
			err := port.callAndWait(cmd, http.MethodPost, path+"/revert", nil, &answer)
			if !answer.Changed {
				return "The route has already gone on from that log.", err
			}
			return "The route goes on from that log. What it had until now is kept as a predecessor.", err
		})
}

func dropCommand() *cobra.Command {
	return onPredecessor(&cobra.Command{
		Use:   "drop ROUTE ID [--yes]",
		Short: "Erase a predecessor, and free its space",
		Long: `Erases a predecessor's records. The route can never go back to it, even if disks
that hold it turn up later. Without --yes it only describes the predecessor.`,
		Example: "  mayfly predecessors drop route-7 1x9k2m4q8z0ab --yes",
	}, "erase this predecessor for good",
		func(cmd *cobra.Command, port *adminPort, path string) (string, error) {
			return "The predecessor is dropped.", port.callAndWait(cmd, http.MethodDelete, path, nil, nil)
		})
}

// onPredecessor completes a command that describes a predecessor, or with --yes makes a change, which has some effect.
func onPredecessor(cmd *cobra.Command, effect string, change func(cmd *cobra.Command, port *adminPort, path string) (report string, _ error)) *cobra.Command {
	var port adminPort
	var yes bool
	cmd.Args = cobra.ExactArgs(2)
	cmd.RunE = func(cmd *cobra.Command, args []string) error {
		path := "/v1/routes/" + url.PathEscape(args[0]) + "/predecessors/" + url.PathEscape(args[1])
		if !yes {
			var p admin.Predecessor
			if err := port.callAndWait(cmd, http.MethodGet, path, nil, &p); err != nil {
				return err
			}
			fmt.Fprintln(cmd.OutOrStdout(), p)
			return fmt.Errorf("nothing has been changed: give --yes to %s", effect)
		}
		report, err := change(cmd, &port, path)
		if err != nil {
			return err
		}
		_, err = fmt.Fprintln(cmd.OutOrStdout(), report)
		return err
	}
	port.addFlags(cmd)
	// --yes is consent, with no gain to measure. It is off because both changes take saved writes out of use. Give it
	// once you have read the description. See journal/decisions/predecessors.md.
	cmd.Flags().BoolVar(&yes, "yes", false, "make the change, and not just describe the predecessor")
	return cmd
}
