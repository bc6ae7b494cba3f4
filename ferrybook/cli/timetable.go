package cli

import (
	"context"
	"fmt"
	"strings"

	"github.com/spf13/cobra"

	"github.com/ferrybook/mayfly/ferrybook/client"
)

// timetableFlags returns a function that gives their values, once they are parsed.
func timetableFlags(cmd *cobra.Command, seats int) func() client.Timetable {
	var t client.Timetable
	var departs moment
	cmd.Flags().IntVar(&t.Seats, "seats", seats, "how many seats it has, from 1 to 5000")
	cmd.Flags().Var((*amounts)(&t.Pools), "pools", "the sizes of its pools, as in lane_cm=90000,cabins=40")
	cmd.Flags().Var(&departs, "departs", "when it departs, as in 2030-06-01T09:30; local unless it has a zone")
	cmd.Flags().StringVar(&t.Details, "details", "", "anything else to keep with the sailing")
	return func() client.Timetable {
		t.DepartsAt = departs.logged()
		return t
	}
}

func openCommand() *cobra.Command {
	var c counter
	cmd := &cobra.Command{
		Use:   "open ROUTE SAILING",
		Short: "Open a sailing",
		Example: "  mayfly open route-1 morning --seats 500\n" +
			"  mayfly open route-1 morning --seats 500 --pools lane_cm=90000,cabins=40 --departs 2030-06-01T09:30",
	}
	timetable := timetableFlags(cmd, 500)
	return c.write(cmd, func(ctx context.Context, args []string, key ...client.Option) error {
		t := timetable()
		place, err := c.sailing.Schedule(ctx, t, key...)
		if err != nil {
			return err
		}
		return c.Done(fmt.Sprintf("opened %s on %s with %d seats", args[1], args[0], t.Seats), place)
	})
}

func alterCommand() *cobra.Command {
	var c counter
	cmd := &cobra.Command{
		Use:   "alter ROUTE SAILING",
		Short: "Change a sailing's seats, pools, departure or details, or stop its sales",
		Example: "  mayfly alter route-1 morning --pools cabins=36 --departs 2030-06-01T10:00\n" +
			"  mayfly alter route-1 morning --selling=false",
	}
	timetable := timetableFlags(cmd, 0)
	// It counts only if it is given. There is no gain to measure, and no journal entry.
	selling := cmd.Flags().Bool("selling", false, "whether it takes new holds: --selling=false or --selling=true")
	cmd.MarkFlagsOneRequired("seats", "pools", "departs", "details", "selling")
	return c.write(cmd, func(ctx context.Context, args []string, key ...client.Option) error {
		t := timetable()
		place, err := c.sailing.Alter(ctx, client.Alteration{
			Seats: given(cmd, "seats", &t.Seats), Pools: t.Pools, DepartsAt: t.DepartsAt,
			Details: given(cmd, "details", &t.Details), Selling: given(cmd, "selling", selling),
		}, key...)
		if err != nil {
			return err
		}
		return c.Done(fmt.Sprintf("altered %s on %s", args[1], args[0]), place)
	})
}

func cancelCommand() *cobra.Command {
	var c counter
	cmd := &cobra.Command{
		Use:     "cancel ROUTE SAILING",
		Short:   "Cancel a sailing, which releases or refunds all its bookings",
		Example: "  mayfly cancel route-1 morning --yes",
	}
	// --yes is consent, with no gain to measure. It is off because nothing undoes a cancellation. Give it once you mean to
	// end its bookings. See journal/bugs/va2-retire-drops-sold-bookings.md.
	yes := cmd.Flags().Bool("yes", false, "go ahead though it has bookings")
	return c.write(cmd, func(ctx context.Context, args []string, key ...client.Option) error {
		place, err := c.sailing.Cancel(ctx, unlessSure(*yes, key)...)
		if err != nil {
			return err
		}
		return c.Done(fmt.Sprintf("cancelled %s on %s", args[1], args[0]), place)
	})
}

func retireCommand() *cobra.Command {
	var c counter
	cmd := &cobra.Command{
		Use:     "retire ROUTE SAILING",
		Short:   "Drop a sailing and its bookings for good",
		Example: "  mayfly retire route-1 morning",
	}
	// --yes is consent, with no gain to measure. It is off because nothing brings a dropped booking back. Give it once the
	// sold ones are no longer needed. See journal/bugs/va2-retire-drops-sold-bookings.md.
	yes := cmd.Flags().Bool("yes", false, "drop it though it has sold bookings")
	return c.write(cmd, func(ctx context.Context, args []string, key ...client.Option) error {
		place, err := c.sailing.Retire(ctx, unlessSure(*yes, key)...)
		if err != nil {
			return err
		}
		if place.Index == 0 {
			return c.Done(fmt.Sprintf("%s on %s is retired, by this command or an earlier one", args[1], args[0]), place)
		}
		return c.Done(fmt.Sprintf("retired %s on %s", args[1], args[0]), place)
	})
}

// unlessSure has the route check that no booking is lost. A read could not: one may be sold before the write arrives.
func unlessSure(yes bool, options []client.Option) []client.Option {
	if yes {
		return options
	}
	return append(options, client.IfEmpty())
}

func searchCommand() *cobra.Command {
	var (
		c        counter
		s        client.Search
		from, to moment
	)
	cmd := &cobra.Command{
		Use:     "search ROUTE,ROUTE...",
		Short:   "Find sailings that have room",
		Example: "  mayfly search route-1,route-2 --from 2030-06-01 --to 2030-06-08 --count 4 --take lane_cm=450",
	}
	cmd.Flags().Var(&from, "from", "the earliest departure; local unless it has a zone")
	cmd.Flags().Var(&to, "to", "departures are before this")
	cmd.Flags().IntVar(&s.Count, "count", 0, "how many seats must be free")
	cmd.Flags().Var((*amounts)(&s.Take), "take", "how much of each pool must be free, as in lane_cm=450,cabins=1")
	return c.command(cmd, func(ctx context.Context, args []string) error {
		s.Routes, s.From, s.To = strings.Split(args[0], ","), from.Time, to.Time
		found, err := c.api.Search(ctx, s)
		for _, o := range found.Sailings {
			if err == nil {
				err = c.Offer(o)
			}
		}
		switch {
		case err != nil:
			return err
		case len(found.Unavailable) > 0:
			return fmt.Errorf("the list is not whole: no answer came from %s", strings.Join(found.Unavailable, ", "))
		case len(found.Sailings) == 0:
			cmd.PrintErrln("mayfly: no sailing matches")
		}
		return nil
	})
}
