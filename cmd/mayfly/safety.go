package main

import (
	"context"
	"errors"
	"fmt"
	"io"
	"net/http"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"github.com/ferrybook/mayfly/internal/base/clock"
	"github.com/ferrybook/mayfly/internal/base/httpjson"
	"github.com/ferrybook/mayfly/internal/cluster/admin"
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
			answer, err := awaitSafety(cmd.Context(), &port, q, wait, cmd.ErrOrStderr())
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
	// the steps of a rolling restart. See journal/safe-to-stop.md.
	cmd.Flags().DurationVar(&wait, "wait", 0, "ask again for this `long`, until it is safe")
	return cmd
}

// awaitSafety returns the first yes, or the last answer. The machine that is asked may itself be
// restarting, so only a refusal of the question ends the wait early.
func awaitSafety(ctx context.Context, port *adminPort, q admin.Question, wait time.Duration, progress io.Writer) (admin.Safety, error) {
	for end, said := time.Now().Add(wait), ""; ; {
		var answer admin.Safety
		err := port.call(ctx, http.MethodPost, admin.SafetyPath, q, &answer)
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
