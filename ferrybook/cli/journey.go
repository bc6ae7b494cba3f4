package cli

import (
	"context"
	"errors"
	"fmt"
	"strconv"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"github.com/ferrybook/mayfly/ferrybook/client"
	"github.com/ferrybook/mayfly/ferrybook/ledger"
)

// legs is a flag that is given once for each, as in "route-1/friday seats=12,13 take=lane_cm=450" or "keep=1".
type legs []client.Wish

func (legs) Type() string   { return "LEG" }
func (legs) String() string { return "" }

var errLeg = errors.New(`give ROUTE/SAILING or keep=N, and then any of seats=, count= and take=, as in "route-1/friday seats=12,13 take=lane_cm=450,cabins=1"`)

func (l *legs) Set(text string) (err error) {
	var w client.Wish
	seen := map[string]bool{}
	for i, word := range strings.Fields(text) {
		name, value, isPair := strings.Cut(word, "=")
		switch {
		case seen[name]:
			return errLeg
		case i == 0 && !isPair:
			w.Route, w.Sailing, _ = strings.Cut(word, "/")
		case i == 0 && name == "keep":
			w.Keep, err = strconv.Atoi(value)
		case name == "count":
			w.Count, err = strconv.Atoi(value)
		case name == "seats":
			w.Seats, err = parseSeats(value)
		case name == "take":
			if w.Take = (client.Amounts{}); value != "" {
				err = (*amounts)(&w.Take).Set(value)
			}
		default:
			return errLeg
		}
		if seen[name] = true; err != nil || name == "count" && w.Count < 1 {
			return errLeg
		}
	}
	if w.Keep < 1 && w.Sailing == "" {
		return errLeg
	}
	if w.Keep == 0 && len(seen) == 1 {
		w.Count = 1
	}
	*l = append(*l, w)
	return nil
}

func parseSeats(text string) ([]int, error) {
	seats := []int{}
	if text == "" {
		return seats, nil
	}
	for word := range strings.SplitSeq(text, ",") {
		seat, err := strconv.Atoi(word)
		if err != nil {
			return nil, err
		}
		seats = append(seats, seat)
	}
	return seats, nil
}

// tripCommand completes a command that holds a journey.
func tripCommand(cmd *cobra.Command, hold func(*counter, context.Context, client.Trip, []client.Option) (client.Journey, error)) *cobra.Command {
	var (
		c counter
		t client.Trip
	)
	cmd.Flags().Var((*legs)(&t.Legs), "leg", "once for each leg: ROUTE/SAILING, and then seats=, count= or take=; one seat if none is given")
	cmd.Flags().StringVar(&t.Customer, "customer", "", "who the journey is for (required)")
	cmd.Flags().DurationVar(&t.TTL, "ttl", 10*time.Minute, "how long the hold lasts, from 100ms to 24h")
	cmd.Flags().StringVar(&t.Details, "details", "", "anything else to keep with the journey")
	cmd.MarkFlagRequired("leg")
	cmd.MarkFlagRequired("customer")
	return c.write(cmd, func(ctx context.Context, _ []string, key ...client.Option) error {
		if t.TTL == 0 {
			return errNoTTL
		}
		return c.showJourney(hold(&c, ctx, t, key))
	})
}

func holdJourneyCommand() *cobra.Command {
	return tripCommand(&cobra.Command{
		Use:   "hold-journey ROUTE SAILING",
		Short: "Hold seats on several sailings, all or none",
		Long: "Hold 2 to 8 legs, of any routes. ROUTE and SAILING are the journey's home, and must be a leg's: choose the one that sails last.\n" +
			"Give them and the journey's name to sell, release, refund, extend, change and journey.",
		Example: `  mayfly hold-journey route-2 sunday --customer ada --leg "route-1/friday seats=12,13" --leg "route-2/sunday count=2 take=lane_cm=450"`,
	}, func(c *counter, ctx context.Context, t client.Trip, key []client.Option) (client.Journey, error) {
		return c.sailing.HoldJourney(ctx, t, key...)
	})
}

func changeJourneyCommand() *cobra.Command {
	return tripCommand(&cobra.Command{
		Use:   "change ROUTE SAILING BOOKING|JOURNEY",
		Short: "Hold a journey that is to replace a sold one, or a sold booking",
		Long: "Hold a new journey. Selling it refunds the old one, which is untouched until then.\n" +
			"--leg keep=N keeps the old leg N. With seats= or take= after it, that leg is left with only those.",
		Example: `  mayfly change route-2 sunday j42-5k2hq0xa --customer ada --leg keep=1 --leg "route-2/monday count=2"`,
	}, func(c *counter, ctx context.Context, t client.Trip, key []client.Option) (client.Journey, error) {
		if ledger.IsJourney(c.booking) {
			return c.sailing.ChangeJourney(ctx, c.booking, t, key...)
		}
		return c.sailing.ChangeBooking(ctx, c.booking, t, key...)
	})
}

func detachCommand() *cobra.Command {
	var c counter
	return c.write(&cobra.Command{
		Use:     "detach ROUTE SAILING BOOKING",
		Short:   "Make a leg an ordinary booking, once its journey's home has gone",
		Example: "  mayfly detach route-1 friday b42-5k2hq0xa-1",
	}, func(ctx context.Context, _ []string, key ...client.Option) error {
		return c.show(c.sailing.Detach(ctx, c.booking, key...))
	})
}

func journeyCommand() *cobra.Command {
	var c counter
	return c.command(&cobra.Command{
		Use:     "journey ROUTE SAILING JOURNEY",
		Short:   "Show a journey",
		Example: "  mayfly journey route-2 sunday j42-5k2hq0xa",
	}, func(ctx context.Context, _ []string) error {
		return c.showJourney(c.sailing.Journey(ctx, c.booking))
	})
}

func journeysCommand() *cobra.Command {
	var (
		c counter
		f client.JourneyFilter
	)
	cmd := &cobra.Command{
		Use:     "journeys ROUTE [SAILING]",
		Short:   "List the journeys whose home is a sailing, or any of a route",
		Example: "  mayfly journeys route-2 sunday\n  mayfly journeys route-2 --broken",
	}
	// --broken is a filter, for finding what `mayfly status` has counted. It has no gain to measure. See journal/decisions/journeys.md.
	cmd.Flags().BoolVar(&f.Broken, "broken", false, "only those that are sold and have lost a leg")
	return c.command(cmd, func(ctx context.Context, args []string) error {
		if len(args) == 2 {
			return printEach(c.sailing.Journeys(ctx, f), c.Journey)
		}
		return printEach(c.route.Sailings(ctx, ""), func(l client.Listing) error {
			err := printEach(c.route.Sailing(l.Name).Journeys(ctx, f), func(j client.Journey) error {
				type homed struct {
					Sailing string `json:"sailing"`
					client.Journey
				}
				return c.print(homed{l.Name, j}, "%s %s", l.Name, describeJourney(j))
			})
			if errors.Is(err, client.ErrSailingRetired) { // since it was listed
				return nil
			}
			return err
		})
	})
}

func (c *counter) showJourney(j client.Journey, err error) error {
	if err != nil {
		return err
	}
	return c.Journey(j)
}

// Journey prints a journey. Its name comes first, for scripts to cut out.
func (p Printer) Journey(j client.Journey) error { return p.print(j, "%s", describeJourney(j)) }

func describeJourney(j client.Journey) string {
	text := headline(j)
	for i, l := range j.Legs {
		text += fmt.Sprintf("\n  %d. %s %s %s", i+1, l.Route, l.Sailing, l.Booking)
		if has := holdings(client.Booking{Seats: l.Seats, Take: l.Take}); has != "" {
			text += ": " + has
		}
		if l.Lost {
			text += ", lost"
		}
	}
	if j.Details != "" {
		text += fmt.Sprintf("\n  details: %q", j.Details)
	}
	return text
}

func headline(j client.Journey) string {
	text := fmt.Sprintf("%s %s for %q", j.Name, j.State, j.Customer)
	if j.State == client.Held {
		text += ", until " + clock(j.ExpiresAt)
	}
	if j.Replaces != "" {
		text += ", in place of " + j.Replaces
	}
	if j.ReplacedBy != "" {
		text += ", replaced by " + j.ReplacedBy
	}
	if j.Broken {
		text += ", broken"
	}
	if !j.Settled {
		text += ", not yet settled"
	}
	return text + fmt.Sprintf(" (log index %d)", j.Index)
}
