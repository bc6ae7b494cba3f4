package main

import (
	"errors"
	"strconv"

	"github.com/dustin/go-humanize"
	"github.com/spf13/cobra"

	"github.com/ferrybook/mayfly/internal/verify/bench/prefill"
)

func fillCommand() *cobra.Command {
	var (
		data string
		size = byteSize(200e6)
	)
	cmd := &cobra.Command{
		Use:   "fill ROUTE...",
		Short: "Give unused routes a long past, for benchmarks",
		Long: `Give each route the sailings, bookings, request IDs and log of many hours of selling.
The real ledger makes them, and they read back through the API like any others.
The sailings are named past-0001 and so on, and each has seats left.

It writes the store directly, and replaces the routes' workers as it does so.
A route that has ever been written to is refused.`,
		Example: "  mayfly fill --data data --size 200MB route-{1..20}",
		Args:    cobra.MinimumNArgs(1),
		RunE: func(cmd *cobra.Command, routes []string) error {
			if size == 0 {
				return errors.New("--size must be above zero")
			}
			return prefill.Cluster(cmd.Context(), data, routes, int(size), cmd.ErrOrStderr())
		},
	}
	cmd.Flags().StringVar(&data, "data", "data", "the running cluster's `folder`")
	cmd.Flags().Var(&size, "size", "what each node of a route stores")
	return cmd
}

// firstRoutes returns the names of the first n routes that `up` creates.
func firstRoutes(n int) (names []string) {
	for i := range n {
		names = append(names, "route-"+strconv.Itoa(i+1))
	}
	return names
}

// A byteSize is a flag such as 200MB.
type byteSize int

func (s *byteSize) Type() string { return "size" }

func (s *byteSize) String() string {
	if *s == 0 {
		return "0"
	}
	return humanize.Bytes(uint64(*s))
}

func (s *byteSize) Set(text string) error {
	n, err := humanize.ParseBytes(text)
	if err != nil || n > 8e9 {
		return errors.New("want a size such as 200MB, and at most 8GB")
	}
	*s = byteSize(n)
	return nil
}
