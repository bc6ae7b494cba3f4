package main

import (
	"context"
	"errors"
	"fmt"
	"net/http"
	"net/url"
	"time"

	"github.com/spf13/cobra"

	"github.com/ferrybook/mayfly/internal/base/httpjson"
	"github.com/ferrybook/mayfly/internal/daemon/admin"
)

func deleteCommand() *cobra.Command {
	var port adminPort
	var yes bool
	cmd := &cobra.Command{
		Use:   "delete ROUTE --yes",
		Short: "Delete a route with all its bookings, and free its space",
		Long: `Deletes a route with its sailings, bookings and log. Only a backup can bring them
back. A route that is made again under the name starts empty. "mayfly up" never
makes it again, even if it is one of its --routes.

It can be repeated. The admin port's token, if it has one, is taken from
MAYFLY_ADMIN_TOKEN.`,
		Example: "  mayfly delete route-7 --yes",
		Args:    cobra.ExactArgs(1),
		RunE: func(cmd *cobra.Command, args []string) error {
			route := args[0]
			if !yes {
				return fmt.Errorf("nothing has been changed: give --yes to delete %s and all its bookings", route)
			}
			ctx, cancel := context.WithTimeout(cmd.Context(), time.Minute)
			defer cancel()
			// With the route's ID, a call that is held up spares the next route of the name.
			path := "/v1/routes/" + url.PathEscape(route)
			var present admin.Route
			err := port.call(ctx, http.MethodGet, path, nil, &present)
			if problem, ok := errors.AsType[*httpjson.Problem](err); err == nil {
				path += "?id=" + present.ID
			} else if !ok || problem.Status != http.StatusNotFound { // then it may be in the middle of its deletion
				return err
			}
			if err := port.call(ctx, http.MethodDelete, path, nil, nil); err != nil {
				return err
			}
			_, err = fmt.Fprintln(cmd.OutOrStdout(), route, "is deleted.")
			return err
		},
	}
	port.addFlags(cmd)
	// --yes is consent, with no gain to measure. It is off because a deletion cannot be undone. Give it once you are
	// sure of the name. See journal/decisions/catalog.md.
	cmd.Flags().BoolVar(&yes, "yes", false, "delete it for good")
	return cmd
}
