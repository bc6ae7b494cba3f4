// Command mayfly starts, inspects, loads and tests a Mayfly cluster, and books
// seats on one.
package main

import (
	"context"
	"fmt"
	"os"
	"os/signal"
	"syscall"

	"github.com/spf13/cobra"

	"github.com/ferrybook/mayfly/ferrybook/cli"
	"github.com/ferrybook/mayfly/internal/base/logs"
	"github.com/ferrybook/mayfly/internal/base/text"
	"github.com/ferrybook/mayfly/internal/daemon"
	streamcli "github.com/ferrybook/mayfly/internal/streamapi/cli"
)

func main() {
	text.TrimEnviron()
	ctx, stop := signal.NotifyContext(context.Background(), os.Interrupt, syscall.SIGTERM)
	err := rootCommand().ExecuteContext(ctx)
	stop()
	if err != nil {
		logs.Fatal("mayfly:", err)
	}
}

// rootCommand returns the whole command tree. A command does its work in RunE,
// returns its error instead of exiting, and stops when cmd.Context() is done.
func rootCommand() *cobra.Command {
	root := &cobra.Command{
		Use:           "mayfly",
		Short:         "A replicated log whose nodes outlive the workers that run them",
		SilenceUsage:  true,
		SilenceErrors: true,
	}
	root.SetFlagErrorFunc(func(cmd *cobra.Command, err error) error {
		return fmt.Errorf("%w\nSee '%s --help'", daemon.WithoutPassword(err), cmd.CommandPath())
	})
	cobra.EnableCommandSorting = false

	// Running a cluster.
	root.AddCommand(upCommand(), initCommand(), statusCommand(), machinesCommand(), safeToCommand(), refilledCommand(), drainCommand(), trustDisksCommand(), upgradeCommand(), acceptDivergenceCommand(), backupCommand(), backupsCommand(), restoreCommand(), acceptLossCommand(), predecessorsCommand(), deleteCommand(), secretCommand(), serveCommand())

	// Booking seats.
	root.AddCommand(cli.Commands()...)

	// Streams.
	root.AddCommand(streamcli.Commands()...)

	// Loading and testing.
	root.AddCommand(append(loadCommands(), checkCommand())...)

	addVersion(root)

	readAsTyped(root)
	escapeErrors(root)
	return root
}

// escapeErrors makes the errors of every command under cmd safe to print. They may quote anyone's text.
func escapeErrors(cmd *cobra.Command) {
	if run := cmd.RunE; run != nil {
		cmd.RunE = func(cmd *cobra.Command, args []string) error {
			if err := run(cmd, args); err != nil {
				return escapedError{err}
			}
			return nil
		}
	}
	for _, sub := range cmd.Commands() {
		escapeErrors(sub)
	}
}

type escapedError struct{ error }

func (e escapedError) Error() string { return text.Escape(e.error.Error()) }
func (e escapedError) Unwrap() error { return e.error }
