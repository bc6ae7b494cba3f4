package cli

import (
	"context"
	"errors"
	"iter"
	"time"

	"github.com/spf13/cobra"

	"github.com/ferrybook/mayfly/ferrybook/client"
	"github.com/ferrybook/mayfly/ferrybook/ledger"
)

// Commands returns the booking commands.
func Commands() []*cobra.Command {
	return []*cobra.Command{
		openCommand(),
		alterCommand(),
		searchCommand(),
		holdCommand(),
		holdJourneyCommand(),
		extendCommand(),
		changeCommand("sell", "Sell a held booking or journey", client.Sailing.Sell, client.Sailing.SellJourney),
		changeCommand("release", "Give up a held booking or journey", client.Sailing.Release, client.Sailing.ReleaseJourney),
		changeCommand("refund", "Refund a sold booking or journey", client.Sailing.Refund, client.Sailing.RefundJourney),
		amendCommand(),
		changeJourneyCommand(),
		detachCommand(),
		cancelCommand(),
		retireCommand(),
		sailingsCommand(),
		seatsCommand(),
		bookingCommand(),
		bookingsCommand(),
		journeyCommand(),
		journeysCommand(),
		logCommand(),
		feedCommand(),
	}
}

// errNoTTL refuses a --ttl of 0, which package client would take for ten minutes. The gateway judges any other.
var errNoTTL = errors.New("--ttl must be from 100ms to 24h")

func holdCommand() *cobra.Command {
	var (
		c counter
		h client.Hold
	)
	cmd := &cobra.Command{
		Use:   "hold ROUTE SAILING",
		Short: "Hold seats, or room in pools, for a customer",
		Example: "  mayfly hold route-1 morning --customer ada --seats 12,13\n" +
			"  mayfly hold route-1 morning --customer ada --count 2 --take lane_cm=450 --ttl 5m",
	}
	cmd.Flags().StringVar(&h.Customer, "customer", "", "who the seats are for (required)")
	cmd.Flags().IntSliceVar(&h.Seats, "seats", nil, "which seats, all or none")
	cmd.Flags().IntVar(&h.Count, "count", 1, "how many of the lowest-numbered free seats; with --take, none unless it is given")
	cmd.Flags().Var((*amounts)(&h.Take), "take", "how much of each pool, as in lane_cm=450,cabins=1")
	cmd.Flags().DurationVar(&h.TTL, "ttl", 10*time.Minute, "how long the hold lasts, from 100ms to 24h")
	cmd.Flags().StringVar(&h.Details, "details", "", "anything else to keep with the booking")
	cmd.MarkFlagRequired("customer")
	cmd.MarkFlagsMutuallyExclusive("seats", "count")
	return c.write(cmd, func(ctx context.Context, _ []string, key ...client.Option) error {
		if h.TTL == 0 {
			return errNoTTL
		}
		if len(h.Seats) > 0 || len(h.Take) > 0 && !cmd.Flags().Changed("count") {
			h.Count = 0
		}
		return c.show(c.sailing.Hold(ctx, h, key...))
	})
}

func extendCommand() *cobra.Command {
	var c counter
	cmd := &cobra.Command{
		Use:     "extend ROUTE SAILING BOOKING|JOURNEY",
		Short:   "Make a hold last longer",
		Example: "  mayfly extend route-1 morning b42-79qo1gfm --ttl 15m",
	}
	ttl := cmd.Flags().Duration("ttl", 10*time.Minute, "how long from now the hold lasts, at least")
	return c.write(cmd, func(ctx context.Context, _ []string, key ...client.Option) error {
		if *ttl == 0 {
			return errNoTTL
		}
		if ledger.IsJourney(c.booking) {
			return c.showJourney(c.sailing.ExtendJourney(ctx, c.booking, *ttl, key...))
		}
		return c.show(c.sailing.Extend(ctx, c.booking, *ttl, key...))
	})
}

func amendCommand() *cobra.Command {
	var (
		c counter
		a client.Amendment
	)
	cmd := &cobra.Command{
		Use:   "amend ROUTE SAILING BOOKING",
		Short: "Change a held or sold booking, all or nothing",
		Example: "  mayfly amend route-1 morning b42-79qo1gfm --seats 12\n" +
			"  mayfly amend route-1 morning b42-79qo1gfm --take lane_cm=600 --if-revision 1",
	}
	flags := cmd.Flags()
	flags.IntSliceVar(&a.Seats, "seats", nil, "all the seats that it is to have")
	flags.Var((*amounts)(&a.Take), "take", "all that it is to have of the pools, as in lane_cm=450,cabins=1")
	// These two say what an empty list would, which a flag cannot be given. They have no gain to measure, and no journal entry.
	noSeats := flags.Bool("no-seats", false, "give up all its seats")
	noTake := flags.Bool("no-take", false, "give up all that it has of the pools")
	details := flags.String("details", "", "its new details")
	revision := flags.Int64("if-revision", 0, "refuse unless it has been amended so many times")
	cmd.MarkFlagsMutuallyExclusive("seats", "no-seats")
	cmd.MarkFlagsMutuallyExclusive("take", "no-take")
	cmd.MarkFlagsOneRequired("seats", "no-seats", "take", "no-take", "details")
	return c.write(cmd, func(ctx context.Context, _ []string, key ...client.Option) error {
		if *noSeats {
			a.Seats = []int{}
		}
		if *noTake {
			a.Take = client.Amounts{}
		}
		a.Details, a.IfRevision = given(cmd, "details", details), given(cmd, "if-revision", revision)
		return c.show(c.sailing.Amend(ctx, c.booking, a, key...))
	})
}

// A step moves a booking or a journey on in its life.
type step[T any] func(client.Sailing, context.Context, string, ...client.Option) (T, error)

func changeCommand(name, short string, change step[client.Booking], ofJourney step[client.Journey]) *cobra.Command {
	var c counter
	return c.write(&cobra.Command{
		Use:     name + " ROUTE SAILING BOOKING|JOURNEY",
		Short:   short,
		Example: "  mayfly " + name + " route-1 morning b42-79qo1gfm",
	}, func(ctx context.Context, _ []string, key ...client.Option) error {
		if ledger.IsJourney(c.booking) {
			return c.showJourney(ofJourney(c.sailing, ctx, c.booking, key...))
		}
		return c.show(change(c.sailing, ctx, c.booking, key...))
	})
}

func sailingsCommand() *cobra.Command {
	var c counter
	return c.command(&cobra.Command{
		Use:     "sailings ROUTE",
		Short:   "List a route's sailings",
		Example: "  mayfly sailings route-1",
	}, func(ctx context.Context, _ []string) error {
		return printEach(c.route.Sailings(ctx, ""), c.Listing)
	})
}

func seatsCommand() *cobra.Command {
	var c counter
	cmd := &cobra.Command{
		Use:     "seats ROUTE SAILING",
		Short:   "Show a sailing's seat map",
		Example: "  mayfly seats route-1 morning",
	}
	// --watch shows each change as it comes; there is no gain to measure. It is off because the command then never ends. Use
	// it to keep an eye on a sailing. See journal/decisions/watching.md.
	watch := cmd.Flags().BoolP("watch", "w", false, "show the map again whenever it changes")
	return c.command(cmd, func(ctx context.Context, _ []string) error {
		if *watch {
			if err := printEach(c.sailing.Watch(ctx), c.SeatMap); ctx.Err() == nil {
				return err
			}
			return nil // an interrupt is how watching ends
		}
		m, err := c.sailing.Seats(ctx)
		if err != nil {
			return err
		}
		return c.SeatMap(m)
	})
}

func bookingCommand() *cobra.Command {
	var c counter
	return c.command(&cobra.Command{
		Use:     "booking ROUTE SAILING BOOKING",
		Short:   "Show a booking",
		Example: "  mayfly booking route-1 morning b42-79qo1gfm",
	}, func(ctx context.Context, _ []string) error {
		return c.show(c.sailing.Booking(ctx, c.booking))
	})
}

func logCommand() *cobra.Command {
	var c counter
	cmd := &cobra.Command{
		Use:     "log ROUTE",
		Short:   "List a route's writes and their outcomes",
		Example: "  mayfly log route-1 --follow",
	}
	from := cmd.Flags().Uint64("from", 0, "the first index to list (default the oldest that is kept)")
	// --follow shows new entries as they are saved; there is no gain to measure. It is off because the command then
	// never ends. Use it to watch a route. See journal/decisions/following.md.
	follow := cmd.Flags().BoolP("follow", "f", false, "wait at the end for more")
	return c.command(cmd, func(ctx context.Context, _ []string) error {
		entries := c.route.Log
		if *follow {
			entries = c.route.Follow
		}
		begun := false // from then on a trim would leave a gap
		err := printEach(entries(ctx, *from), func(e client.Entry) error { begun = true; return c.Entry(e) })
		if p, ok := errors.AsType[*client.Problem](err); ok && p.Code == client.ErrLogTrimmed && *from == 0 && !begun {
			cmd.PrintErrf("mayfly: the log now starts at index %d\n", p.First)
			err = printEach(entries(ctx, p.First), c.Entry)
		}
		if *follow && ctx.Err() != nil {
			return nil // an interrupt is how following ends
		}
		return err
	})
}

func (c *counter) show(b client.Booking, err error) error {
	if err != nil {
		return err
	}
	return c.Booking(b)
}

func printEach[T any](items iter.Seq2[T, error], print func(T) error) error {
	for item, err := range items {
		if err == nil {
			err = print(item)
		}
		if err != nil {
			return err
		}
	}
	return nil
}
