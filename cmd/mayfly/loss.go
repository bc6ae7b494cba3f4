package main

import (
	"context"
	"errors"
	"fmt"
	"io"
	"net/http"
	"net/url"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"github.com/ferrybook/mayfly/internal/daemon/admin"
	"github.com/ferrybook/mayfly/internal/proto/group"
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

The route goes on as a new Raft group, with a copy of that log. The old records
are kept, so a mistake can be undone: see "mayfly predecessors".

Without --yes it only says what would be lost, and --yes accepts only what this
machine has said so of. It touches only routes that have stopped for this reason,
so it can be repeated, and it excuses no later loss. It fails while too few of a
route's shards have answered to tell.
It waits for the copy, which goes on even if the command is interrupted.
If the list of routes, '$catalog', is lost too, first see "mayfly restore --in-place".
The admin port's token, if it has one, is taken from MAYFLY_ADMIN_TOKEN.`,
		Example: "  mayfly accept-loss --all\n  mayfly accept-loss route-7 route-9 --yes",
		RunE: func(cmd *cobra.Command, routes []string) error {
			if all == (len(routes) > 0) {
				return errors.New("name the routes, or give --all for the whole cluster")
			}
			var losses admin.Losses
			var err error
			if yes {
				err = port.callAndWait(cmd, http.MethodPost, "/v1/losses/accept", admin.Acceptance{Routes: routes, All: all}, &losses)
			} else {
				err = port.callAndWait(cmd, http.MethodGet, "/v1/losses?"+url.Values{"route": routes}.Encode(), nil, &losses)
			}
			if err != nil {
				return err
			}
			return printLosses(cmd.OutOrStdout(), losses, yes)
		},
	}
	port.addFlags(cmd)
	// --all saves naming each route, and --yes lets the routes serve again; neither has a figure to measure. They
	// are off because an accepted loss gives up saved writes. Use --all when many routes have
	// stopped, and --yes only once you have read the description and the disks cannot be brought back. See
	// journal/decisions/losses.md.
	cmd.Flags().BoolVar(&all, "all", false, "every route that has stopped")
	cmd.Flags().BoolVar(&yes, "yes", false, "accept the loss, and not just describe it")
	return cmd
}

// callAndWait makes a call that reads or copies whole records, and so may take long.
func (p *adminPort) callAndWait(cmd *cobra.Command, method, path string, in, out any) error {
	ctx, cancel := context.WithTimeout(cmd.Context(), admin.LossPatience)
	defer cancel()
	hint := time.AfterFunc(15*time.Second, func() { cmd.PrintErrln("Still waiting. `mayfly status` shows what is wrong, if anything.") })
	defer hint.Stop()
	return p.call(ctx, method, path, in, out)
}

func printLosses(w io.Writer, losses admin.Losses, accepted bool) error {
	err := losses.WriteTable(w)
	switch {
	case err != nil:
	case accepted && len(losses.Losses)+len(losses.Accepted) > 0:
		_, err = fmt.Fprintln(w, "The loss is accepted. If the disks turn up, see `mayfly predecessors`.")
	case len(losses.Losses) == 0 && len(losses.Undecided) > 0:
	case len(losses.Losses) == 0:
		_, err = fmt.Fprintln(w, "There is no loss to accept.")
	case losses.Losses[0].Route == group.Catalog.Name:
		err = errors.New("nothing has been changed: no loss can be accepted without the list of routes")
	default:
		err = errors.New("nothing has been changed: bring the disks back, or accept this with --yes")
	}
	if n := len(losses.Undecided); err == nil && n > 0 {
		names := strings.Join(losses.Undecided[:min(n, 5)], ", ")
		if n > 5 {
			names += fmt.Sprintf(" and %d more", n-5)
		}
		err = fmt.Errorf("it is not yet known whether there is a loss in %s: ask again once their shards answer, and they are live", names)
	}
	return err
}
