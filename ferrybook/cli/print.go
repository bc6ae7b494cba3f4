// Package cli is the booking commands' side of the conversation with a person:
// it prints answers, explains errors and suggests what to type next.
package cli

import (
	"errors"
	"fmt"
	"io"
	"maps"
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/ferrybook/mayfly/ferrybook/client"
	"github.com/ferrybook/mayfly/internal/base/advice"
	"github.com/ferrybook/mayfly/internal/base/text"
)

// A Printer writes answers for people, or as one line of JSON each.
type Printer struct {
	Out  io.Writer
	JSON bool
}

func (p Printer) print(answer any, format string, args ...any) error {
	if p.JSON {
		return text.NewJSONEncoder(p.Out).Encode(answer)
	}
	_, err := fmt.Fprintf(p.Out, format+"\n", args...)
	return err
}

// Done reports a write whose answer is only its place in the log.
func (p Printer) Done(what string, place client.Place) error {
	if place.Index == 0 {
		return p.print(place, "%s", what)
	}
	return p.print(place, "%s (log index %d)", what, place.Index)
}

// Booking prints a booking. Its name comes first, for scripts to cut out.
func (p Printer) Booking(b client.Booking) error {
	text := fmt.Sprintf("%s %s: %s for %q", b.Name, b.State, holdings(b), b.Customer)
	if b.Home != nil {
		text += fmt.Sprintf(", a leg of %s %s %s", b.Home.Route, b.Home.Sailing, b.Journey)
	} else if b.State == client.Held {
		text += ", until " + clock(b.ExpiresAt)
	}
	if b.Revision > 0 {
		text += fmt.Sprint(", revision ", b.Revision)
	}
	if b.Cancelled {
		text += ", with its cancelled sailing"
	}
	text += fmt.Sprintf(" (log index %d)", b.Index)
	if b.Details != "" {
		text += fmt.Sprintf("\n  details: %q", b.Details)
	}
	return p.print(b, "%s", text)
}

// SeatMap prints fifty seats a line, in tens.
func (p Printer) SeatMap(m client.SeatMap) error {
	var rows strings.Builder
	for i := 0; i < len(m.Map); i += 10 {
		if i%50 == 0 {
			fmt.Fprintf(&rows, "\n%4d ", i+1)
		}
		rows.WriteString(" " + m.Map[i:min(i+10, len(m.Map))])
	}
	if len(m.Pools) > 0 {
		rows.WriteString("\n" + stock(m.Pools))
	}
	if m.DepartsAt != nil {
		rows.WriteString("\ndeparts " + clock(*m.DepartsAt))
	}
	if m.Details != "" {
		fmt.Fprintf(&rows, "\ndetails: %q", m.Details)
	}
	if m.Cancelled {
		rows.WriteString("\ncancelled")
	} else if m.Stopped() {
		rows.WriteString("\nnot selling")
	}
	return p.print(m, "%d seats: %d free (.), %d held (H), %d sold (S), as of log index %d%s",
		m.Seats, m.Free, strings.Count(m.Map, "H"), strings.Count(m.Map, "S"), m.Index, &rows)
}

// Listing prints one sailing of a list.
func (p Printer) Listing(l client.Listing) error {
	return p.print(l, "%-24s %4d seats, opened %s", l.Name, l.Seats, clock(l.OpenedAt))
}

// Offer prints one sailing that a search has found.
func (p Printer) Offer(o client.Offer) error {
	departs := "no date"
	if o.DepartsAt != nil {
		departs = clock(*o.DepartsAt)
	}
	text := fmt.Sprintf("%-19s  %s  %s  %d of %d seats free", departs, o.Route, o.Sailing, o.Free, o.Seats)
	if len(o.Pools) > 0 {
		text += ", " + stock(o.Pools)
	}
	return p.print(o, "%s", text)
}

// Entry prints one write of a log.
func (p Printer) Entry(e client.Entry) error {
	what := []string{e.Sailing}
	if e.Booking != "" {
		what = append(what, e.Booking)
	}
	if len(e.Seats) > 0 {
		what = append(what, seats(e.Seats))
	}
	if e.Journey != "" {
		what = append(what, e.Journey)
	}
	if e.State != "" {
		what = append(what, string(e.State))
	}
	if e.Code != "" {
		what = append(what, "refused: "+string(e.Code))
	}
	return p.print(e, "%8d  %s  %-7s  %s", e.Index, clock(e.At), e.Op, strings.Join(what, "  "))
}

// Failure returns err with advice added. As JSON it also prints a refusal, so
// that a script can read its code, or the code "undecided" and the write's key.
func (p Printer) Failure(err error, route, sailing string) error {
	if err == nil {
		return nil
	}
	problem, refused := errors.AsType[*client.Problem](err)
	undecided, _ := errors.AsType[*client.UndecidedError](err)
	switch {
	case p.JSON && undecided != nil:
		p.print(map[string]string{"code": "undecided", "key": undecided.Key, "detail": undecided.Err.Error()}, "")
	case p.JSON && refused:
		p.print(problem, "")
	}
	if unreached := advice.Unreached(err); unreached != "" {
		err = advice.With(err, unreached)
	} else if refused {
		err = advice.With(err, adviceOn(problem, route, sailing))
	}
	switch {
	case undecided == nil:
		return err
	case errors.Is(err, client.ErrSailingRetired):
		return advice.With(err, fmt.Sprintf("Look for the key in: mayfly log %s --json", route))
	}
	return advice.With(err, "To find out, run the same command again with --key "+undecided.Key)
}

const goAhead = "To go ahead, add --yes, and give another --key or none."

func adviceOn(p *client.Problem, route, sailing string) string {
	switch p.Code {
	case client.ErrUnauthorized:
		return advice.Token
	case client.ErrNoSuchRoute:
		return "See the routes with: mayfly status"
	case client.ErrNoSuchSailing:
		return fmt.Sprintf("See the sailings with: mayfly sailings %s\nOr open it with: mayfly open %[1]s %s --seats 500", route, sailing)
	case client.ErrNoSuchBooking:
		return "A booking's name is the first word that 'mayfly hold' prints. Find it with: mayfly bookings " + route + " " + sailing
	case client.ErrSeatTaken, client.ErrNoSuchSeat, client.ErrSoldOut, client.ErrSailingExists, client.ErrNoSuchPool, client.ErrPoolShort, client.ErrInUse:
		return fmt.Sprintf("See what is free with: mayfly seats %s %s", route, sailing)
	case client.ErrNoSuchJourney:
		return "Give the route and the sailing of its home. Find it with: mayfly journeys " + route
	case client.ErrLegRefused:
		return fmt.Sprintf("Leg %d was refused: %s", p.Leg, p.Reason)
	case client.ErrJourneyBroken:
		return fmt.Sprintf("See which leg is lost with: mayfly journey %s %s JOURNEY\nThen change or refund the journey.", route, sailing)
	case client.ErrInJourney:
		return fmt.Sprintf("See its journey with: mayfly booking %s %s BOOKING", route, sailing)
	case client.ErrWrongState:
		return fmt.Sprintf("The booking is %s. Only a held one can be sold, released or extended, only a sold one refunded or changed, and only those two amended.", p.State)
	case client.ErrNotSelling:
		return fmt.Sprintf("Let it sell again with: mayfly alter %s %s --selling=true", route, sailing)
	case client.ErrNotDeparted:
		return fmt.Sprintf("Wait until it has, or refund its bookings with: mayfly cancel %s %s", route, sailing)
	case client.ErrHasBookings:
		return fmt.Sprintf("Cancelling it releases or refunds them, and retiring it drops them. Neither can be undone. See them with: mayfly bookings %s %s\n%s", route, sailing, goAhead)
	case client.ErrHasJourneys, client.ErrTooManyJourneys:
		return fmt.Sprintf("Once it is retired, they cannot be changed or refunded as a whole. See them with: mayfly journeys %s %s\n%s", route, sailing, goAhead)
	case client.ErrChanged:
		return "Somebody has amended it meanwhile. Read it again with: mayfly booking"
	case client.ErrHoldsLive:
		return "Sell or release them, or wait until they expire."
	case client.ErrSailingRetired:
		return "A retired sailing's name is never used again."
	case client.ErrKeyReused:
		return "Give another --key, or none."
	case client.ErrLogTrimmed:
		return fmt.Sprintf("It now starts at --from %d", p.First)
	}
	return ""
}

// holdings says what a booking has, or had.
func holdings(b client.Booking) string {
	var parts []string
	if len(b.Seats) > 0 {
		parts = append(parts, seats(b.Seats))
	}
	if len(b.Take) > 0 {
		parts = append(parts, amounts(b.Take).String())
	}
	return strings.Join(parts, " and ")
}

func stock(pools map[string]client.Pool) string {
	var parts []string
	for _, name := range slices.Sorted(maps.Keys(pools)) {
		parts = append(parts, fmt.Sprintf("%d of %d %s free", pools[name].Free, pools[name].Size, name))
	}
	return strings.Join(parts, ", ")
}

func seats(numbers []int) string {
	words := make([]string, len(numbers))
	for i, n := range numbers {
		words[i] = strconv.Itoa(n)
	}
	if len(words) == 1 {
		return "seat " + words[0]
	}
	return "seats " + strings.Join(words, ",")
}

func clock(t client.Time) string { return t.Time().Format(time.DateTime) }
