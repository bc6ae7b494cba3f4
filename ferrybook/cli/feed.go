package cli

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"

	"github.com/spf13/cobra"

	"github.com/ferrybook/mayfly/ferrybook/client"
	"github.com/ferrybook/mayfly/internal/base/text"
)

func feedCommand() *cobra.Command {
	var c counter
	cmd := &cobra.Command{
		Use:   "feed",
		Short: "Follow the bookings of every route",
		Long: "Print every sailing and booking of every route, and then each change, until interrupted.\n" +
			"With --json the lines are those of POST /v1/feed, positions included.",
		Example: "  mayfly feed\n  mayfly feed --json --after positions.json --part 0 --parts 4",
	}
	var from client.Feed
	after := cmd.Flags().String("after", "", "go on from the positions in this `file`, a JSON object with one for each route")
	cmd.Flags().IntVar(&from.Part, "part", 0, "which share of the routes to follow, from 0")
	cmd.Flags().IntVar(&from.Parts, "parts", 1, "how many shares there are")
	return c.command(cmd, func(ctx context.Context, _ []string) error {
		if from.Parts < 1 {
			return errors.New("--parts must be at least 1")
		}
		if *after != "" {
			positions, err := text.ReadFile(*after)
			if err != nil {
				return err
			}
			if err := json.Unmarshal(positions, &from.After); err != nil {
				return fmt.Errorf(`%s is not of the form {"route-1":"POSITION"}: %w`, *after, err)
			}
		}
		if err := printEach(c.api.Follow(ctx, from), c.Update); ctx.Err() == nil { // an interrupt is how following ends
			return err
		}
		return nil
	})
}

// Update prints what a feed has brought of one route.
func (p Printer) Update(u client.Update) (err error) {
	type line struct {
		Route string `json:"route"`
		*client.Change
		Reset    bool   `json:"reset,omitzero"`
		Deleted  bool   `json:"deleted,omitzero"`
		Position string `json:"position,omitzero"`
	}
	switch {
	case u.Deleted:
		return p.print(line{Route: u.Route, Deleted: true}, "%s is deleted", u.Route)
	case u.Reset:
		err = p.print(line{Route: u.Route, Reset: true}, "%s from the start", u.Route)
	}
	for i := 0; i < len(u.Changes) && err == nil; i++ {
		err = p.print(line{Route: u.Route, Change: &u.Changes[i]}, "%s %s %s", u.Route, u.Changes[i].Sailing, describeChange(u.Changes[i]))
	}
	if err == nil && p.JSON {
		err = p.print(line{Route: u.Route, Position: u.Position}, "")
	}
	return err
}

func describeChange(c client.Change) string {
	switch b, t := c.Booking, c.Timetable; {
	case c.Journey != nil:
		return headline(*c.Journey)
	case b != nil:
		return fmt.Sprintf("%s %s: %s for %q (log index %d)", b.Name, b.State, holdings(*b), b.Customer, b.Index)
	case t != nil && t.Cancelled:
		return fmt.Sprintf("is cancelled (log index %d)", t.Index)
	case t != nil:
		has := fmt.Sprintf("has %d seats", t.Seats)
		if len(t.Pools) > 0 {
			has += " and " + amounts(t.Pools).String()
		}
		if t.DepartsAt != nil {
			has += ", departs " + clock(*t.DepartsAt)
		}
		if t.Selling != nil {
			has += ", and is not selling"
		}
		return fmt.Sprintf("%s (log index %d)", has, t.Index)
	}
	return "is retired"
}
