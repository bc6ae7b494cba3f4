package main

import (
	"github.com/spf13/cobra"

	"github.com/ferrybook/mayfly/internal/base/text"
	"github.com/ferrybook/mayfly/internal/verify/check"
)

func checkCommand() *cobra.Command {
	var opts check.Options
	var asJSON bool
	cmd := &cobra.Command{
		Use:   "check FILE...",
		Short: "Check saved histories against the five promises",
		Long: `Check the histories that bench and chaos save, and give a verdict on each promise.
Several files are checked as one history; their clocks need not agree.`,
		Example: "  mayfly bench --history run.history\n  mayfly check run.history",
		Args:    cobra.MinimumNArgs(1),
		RunE: func(cmd *cobra.Command, paths []string) error {
			report, err := check.Files(paths, opts)
			if err != nil {
				return err
			}
			if asJSON {
				text.NewJSONEncoder(cmd.OutOrStdout()).Encode(report)
			} else {
				report.Print(cmd.OutOrStdout())
			}
			return report.Err()
		},
	}
	cmd.Flags().DurationVar(&opts.Skew, "skew", 0, skewUsage)
	// --json is for scripts, and is off because people read the text more easily. It has no gain to measure, and no
	// journal entry.
	cmd.Flags().BoolVar(&asJSON, "json", false, "print JSON")
	return cmd
}

const skewUsage = "how far a client's clock may be from real time, when the ledger's own time is checked"
