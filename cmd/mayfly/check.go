package main

import (
	"errors"
	"fmt"
	"io"

	"github.com/spf13/cobra"

	"github.com/ferrybook/mayfly/internal/base/text"
	"github.com/ferrybook/mayfly/internal/verify/check"
	"github.com/ferrybook/mayfly/internal/verify/check/streamcheck"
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
			verdicts, err := judge(paths, opts)
			for _, v := range verdicts {
				if err = errors.Join(err, v.Err()); asJSON {
					text.NewJSONEncoder(cmd.OutOrStdout()).Encode(v)
				} else {
					v.Print(cmd.OutOrStdout())
				}
			}
			return err
		},
	}
	cmd.Flags().DurationVar(&opts.Skew, "skew", 0, skewUsage)
	// --json is for scripts, and is off because people read the text more easily. It has no gain to measure, and no
	// journal entry.
	cmd.Flags().BoolVar(&asJSON, "json", false, "print JSON")
	return cmd
}

type verdict interface {
	Print(io.Writer)
	Err() error
}

// judge checks each history of streams by itself, and those of bookings as one.
func judge(paths []string, opts check.Options) (verdicts []verdict, _ error) {
	var bookings []string
	for _, path := range paths {
		switch h, err := streamcheck.Load(path); {
		case err != nil:
			return nil, fmt.Errorf("%s: %w", path, err)
		case h != nil:
			verdicts = append(verdicts, streamcheck.Check(h))
		default:
			bookings = append(bookings, path)
		}
	}
	if bookings == nil {
		return verdicts, nil
	}
	report, err := check.Files(bookings, opts)
	if err != nil {
		return nil, err
	}
	return append(verdicts, report), nil
}

const skewUsage = "how far a client's clock may be from real time, when the ledger's own time is checked"
