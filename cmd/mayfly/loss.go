package main

import (
	"context"
	"errors"
	"fmt"
	"io"
	"net/http"
	"net/url"

	"github.com/spf13/cobra"

	"github.com/ferrybook/mayfly/internal/cluster/admin"
)

func acceptLossCommand() *cobra.Command {
	var port adminPort
	var all, yes bool
	cmd := &cobra.Command{
		Use:   "accept-loss {ROUTE... | --all} [--yes]",
		Short: "Let routes go on although most of their records are gone",
		Long: `A route of which a majority of the records are empty, damaged or behind serves
nothing, and goes on by itself once the disks are back. If they never will be,
this command lets it go on from the best log that is left, or from nothing.
Acknowledged writes may be lost, and seats may then be sold twice.

Without --yes it only says what would be lost. It touches only routes that have
stopped for this reason, so it can be repeated, and it excuses no later loss.
The list of routes is called '$catalog'; --all includes it.
The admin port's token, if it has one, is taken from MAYFLY_ADMIN_TOKEN.`,
		Example: "  mayfly accept-loss --all\n  mayfly accept-loss route-7 route-9 --yes",
		RunE: func(cmd *cobra.Command, routes []string) error {
			if all == (len(routes) > 0) {
				return errors.New("name the routes, or give --all for the whole cluster")
			}
			ctx, cancel := context.WithTimeout(cmd.Context(), admin.LossPatience)
			defer cancel()
			var losses admin.Losses
			var err error
			if yes {
				err = port.call(ctx, http.MethodPost, "/v1/losses/accept", admin.Acceptance{Routes: routes, All: all}, &losses)
			} else {
				err = port.call(ctx, http.MethodGet, "/v1/losses?"+url.Values{"route": routes}.Encode(), nil, &losses)
			}
			if err != nil {
				return err
			}
			return printLosses(cmd.OutOrStdout(), losses, yes)
		},
	}
	port.addFlags(cmd)
	// --all saves naming each route, and --yes lets the routes serve again; neither has a figure to measure. They
	// are off because an accepted loss gives up saved writes for good. Use --all when many routes or their list have
	// stopped, and --yes only once you have read the description and the disks cannot be brought back. See
	// journal/losses.md.
	cmd.Flags().BoolVar(&all, "all", false, "every route that has stopped, and the list of routes")
	cmd.Flags().BoolVar(&yes, "yes", false, "accept the loss, and not just describe it")
	return cmd
}

func printLosses(w io.Writer, losses admin.Losses, accepted bool) error {
	err := losses.WriteTable(w)
	switch {
	case err != nil:
	case len(losses.Losses) == 0:
		_, err = fmt.Fprintln(w, "There is no loss to accept.")
	case accepted:
		_, err = fmt.Fprintln(w, "The loss is accepted.")
	default:
		err = errors.New("nothing has been changed: bring the disks back, or accept this with --yes")
	}
	return err
}
