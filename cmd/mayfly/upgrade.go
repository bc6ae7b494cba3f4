package main

import (
	"errors"
	"fmt"
	"net/http"
	"net/url"
	"strconv"

	"github.com/spf13/cobra"

	"github.com/ferrybook/mayfly/internal/daemon/admin"
)

// upgradeCommand raises a version, which an existing cluster never does unasked, so that its older program can
// be taken back. Raise it once every server and worker has been replaced. The ledger needs none: see
// journal/decisions/ledger-version-1.md.
func upgradeCommand() *cobra.Command {
	var port adminPort
	cmd := &cobra.Command{
		Use:   "upgrade [STATE-MACHINE VERSION]",
		Short: "Show the state machines' versions, or raise one",
		Long: `A new worker program behaves as the old one until this command raises the version,
so until then it can be taken back. Afterwards a program without that version leads
no route, and the version is never lowered.

It refuses while any worker lacks the version, and can be repeated.
The admin port's token, if it has one, is taken from MAYFLY_ADMIN_TOKEN.`,
		Example: "  mayfly upgrade\n  mayfly upgrade bank 2",
		Args:    cobra.MaximumNArgs(2),
		RunE: func(cmd *cobra.Command, args []string) error {
			method, path, body := http.MethodGet, "/v1/state-machines", any(nil)
			if len(args) > 0 {
				version, err := strconv.ParseUint(args[len(args)-1], 10, 31)
				if err != nil || len(args) != 2 {
					return errors.New("give a state machine's name, and then the version's number")
				}
				method, path, body = http.MethodPost, path+"/upgrade", admin.Upgrade{Name: args[0], Version: uint32(version)}
			}
			var view admin.StateMachines
			if err := port.call(cmd.Context(), method, path, body, &view); err != nil {
				return err
			}
			return view.WriteTable(cmd.OutOrStdout())
		},
	}
	port.addFlags(cmd)
	return cmd
}

func acceptDivergenceCommand() *cobra.Command {
	var port adminPort
	var d admin.Divergence
	cmd := &cobra.Command{
		Use:   "accept-divergence ROUTE --position N",
		Short: "Let a route go on although its answers will change",
		Long: `A route stops when its workers' program works out other results for the latest
commands than clients were given. The cure is the program that gave them. If there
is none, because the state machine is not deterministic, this command lets the route
go on with whatever its next leader works out. Acknowledged answers may change, and a
seat may then be sold twice.

The position is the one at which "mayfly status" says that the log ends. The command
applies to that log only, so it excuses no later mistake.
The admin port's token, if it has one, is taken from MAYFLY_ADMIN_TOKEN.`,
		Example: "  mayfly accept-divergence route-7 --position 5120",
		Args:    cobra.ExactArgs(1),
		RunE: func(cmd *cobra.Command, args []string) error {
			path := "/v1/routes/" + url.PathEscape(args[0]) + "/accept-divergence"
			if err := port.call(cmd.Context(), http.MethodPost, path, d, nil); err != nil {
				return err
			}
			_, err := fmt.Fprintln(cmd.OutOrStdout(), args[0], "is serving.")
			return err
		},
	}
	port.addFlags(cmd)
	cmd.Flags().Uint64Var(&d.Position, "position", 0, "the `position` at which the route's log ends")
	cmd.MarkFlagRequired("position")
	return cmd
}
