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

	"github.com/ferrybook/mayfly/internal/base/clock"
	"github.com/ferrybook/mayfly/internal/base/httpjson"
	"github.com/ferrybook/mayfly/internal/daemon/admin"
)

func safeToCommand() *cobra.Command {
	var port adminPort
	var wait time.Duration
	cmd := &cobra.Command{
		Use:   "safe-to stop|destroy MACHINE|SHARD...",
		Short: "Say whether a machine is safe to stop, or its disk safe to destroy",
		Long: `Says whether every route would go on serving, and keep all that it has saved, without
some machines or shards. It exits with 0 only if so. It stops and destroys nothing.

"destroy" first has every record that would remain read from its disk, which takes
40 s or more for each gigabyte on a shard.

The answer reserves nothing. Ask again before each step, and name together all that
is to go together. The admin port's token, if it has one, is taken from
MAYFLY_ADMIN_TOKEN.`,
		Example: "  mayfly safe-to stop db3.example.com --wait 10m && ssh db3.example.com reboot\n  mayfly safe-to destroy store-3",
		Args:    cobra.MinimumNArgs(2),
		RunE: func(cmd *cobra.Command, args []string) error {
			q := admin.Question{Action: args[0], Targets: args[1:]}
			if err := q.Check(); err != nil {
				return err
			}
			what := "safe to " + q.Action + " " + strings.Join(q.Targets, ", ")
			answer, err := awaitSafety(cmd.Context(), wait, cmd.ErrOrStderr(), func(answer *admin.Safety) error {
				return port.call(cmd.Context(), http.MethodPost, admin.SafetyPath, q, answer)
			})
			if err != nil {
				return err
			}
			if !answer.Safe {
				return fmt.Errorf("it is not %s: %s", what, answer.Reason)
			}
			_, err = fmt.Fprintf(cmd.OutOrStdout(), "It is %s: %s.\n", what, answer.Reason)
			return err
		},
	}
	port.addFlags(cmd)
	// --wait spares a script its own loop. It is off so that a person gets the answer at once. Give it between
	// the steps of a rolling restart. See journal/decisions/safe-to-stop.md.
	cmd.Flags().DurationVar(&wait, "wait", 0, "ask again for this `long`, until it is safe")
	return cmd
}

func refilledCommand() *cobra.Command {
	var port adminPort
	var wait time.Duration
	cmd := &cobra.Command{
		Use:   "refilled MACHINE|SHARD",
		Short: "Say whether a new disk has been refilled, so that the old one can go",
		Long: `Reads every record of a shard, or of a machine's shards, and exits with 0 only if all
have caught up, those of sleeping routes too. Ask after the disk has been swapped.
The admin port's token, if it has one, is taken from MAYFLY_ADMIN_TOKEN.`,
		Example: "  mayfly refilled store-3 --wait 1h",
		Args:    cobra.ExactArgs(1),
		RunE: func(cmd *cobra.Command, args []string) error {
			answer, err := awaitSafety(cmd.Context(), wait, cmd.ErrOrStderr(), func(answer *admin.Safety) error {
				return port.call(cmd.Context(), http.MethodGet, admin.RefillsPath+url.PathEscape(args[0]), nil, answer)
			})
			if err != nil {
				return err
			}
			if !answer.Safe {
				return fmt.Errorf("%s is not refilled: %s", args[0], answer.Reason)
			}
			_, err = fmt.Fprintf(cmd.OutOrStdout(), "%s is refilled: %s.\n", args[0], answer.Reason)
			return err
		},
	}
	port.addFlags(cmd)
	// --wait spares a script its own loop. It is off so that a person gets the answer at once. Give it after a disk has been
	// replaced. See journal/decisions/safe-to-stop.md.
	cmd.Flags().DurationVar(&wait, "wait", 0, "ask again for this `long`, until it is refilled")
	return cmd
}

// awaitSafety returns the first yes, or the last answer. The machine that is asked may itself be
// restarting, so only a refusal of the question ends the wait early.
func awaitSafety(ctx context.Context, wait time.Duration, progress io.Writer, ask func(*admin.Safety) error) (admin.Safety, error) {
	for end, said := time.Now().Add(wait), ""; ; {
		var answer admin.Safety
		err := ask(&answer)
		problem, refused := errors.AsType[*httpjson.Problem](err)
		if answer.Safe || refused && problem.Status < http.StatusInternalServerError || !time.Now().Before(end) {
			return answer, err
		}
		if err != nil {
			answer.Reason = err.Error()
		}
		if answer.Reason != said {
			said = answer.Reason
			fmt.Fprintln(progress, "waiting:", said)
		}
		if !clock.Sleep(ctx, time.Second) {
			return answer, ctx.Err()
		}
	}
}
