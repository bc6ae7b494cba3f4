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
			path, err := port.findLife(ctx, route)
			if err != nil {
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

// findLife returns the address of the route that has a name, or else of the last that had it, which may be in the middle
// of its deletion. A call to that address spares the next route of the name, however long it is held up.
func (p *adminPort) findLife(ctx context.Context, name string) (path string, _ error) {
	var present admin.Route
	err := p.call(ctx, http.MethodGet, "/v1/routes/"+url.PathEscape(name), nil, &present)
	problem, refused := errors.AsType[*httpjson.Problem](err)
	switch {
	case !refused || problem.Code != "no_such_route":
		return admin.LifePath(name, present.ID), err
	case problem.Instance == "":
		return "", fmt.Errorf("there has never been a route %.80q", name)
	}
	return problem.Instance, nil
}
