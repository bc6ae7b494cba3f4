package cli

import (
	"context"
	"encoding/csv"
	"errors"
	"io"
	"iter"
	"os"
	"regexp"
	"strconv"
	"strings"

	"github.com/spf13/cobra"
	"golang.org/x/term"

	"github.com/ferrybook/mayfly/ferrybook/client"
	"github.com/ferrybook/mayfly/internal/base/text"
)

func bookingsCommand() *cobra.Command {
	var (
		c counter
		f client.Filter
	)
	cmd := &cobra.Command{
		Use:   "bookings ROUTE SAILING",
		Short: "List a sailing's bookings, or print its manifest",
		Example: "  mayfly bookings route-1 morning --customer ada\n" +
			"  mayfly bookings route-1 morning --state sold --csv > manifest.csv",
	}
	cmd.Flags().StringVar((*string)(&f.State), "state", "", "only those that are held, sold, released, refunded or expired")
	cmd.Flags().StringVar(&f.Customer, "customer", "", "only this customer's")
	// --csv is for spreadsheets, and is off because people read the text more easily. See journal/decisions/manifest-as-csv.md.
	asCSV := cmd.Flags().Bool("csv", false, "print CSV, with a ' before any text that a spreadsheet could take for a formula, a number or a date")
	c.command(cmd, func(ctx context.Context, _ []string) error {
		if cmd.Flags().Changed("state") && f.State == "" || cmd.Flags().Changed("customer") && f.Customer == "" {
			return errors.New("--state or --customer is empty: leave it out to list all")
		}
		if *asCSV {
			return printManifest(c.Out, c.sailing.Bookings(ctx, f))
		}
		return printEach(c.sailing.Bookings(ctx, f), c.Booking)
	})
	cmd.MarkFlagsMutuallyExclusive("csv", "json")
	return cmd
}

func printManifest(out io.Writer, bookings iter.Seq2[client.Booking, error]) error {
	w, cell := csv.NewWriter(out), asText
	if file, ok := out.(*os.File); ok && term.IsTerminal(int(file.Fd())) { // a file keeps every byte
		cell = func(s string) string { return text.Escape(asText(s)) }
	}
	w.Write([]string{"booking", "state", "seats", "take", "customer", "details", "revision", "cancelled", "journey"})
	err := printEach(bookings, func(b client.Booking) error {
		seats := make([]string, len(b.Seats))
		for i, seat := range b.Seats {
			seats[i] = strconv.Itoa(seat)
		}
		return w.Write([]string{
			b.Name, string(b.State), strings.Join(seats, "+"), asText(amounts(b.Take).String()), // 12,13 and 1 200 are numbers somewhere
			cell(b.Customer), cell(b.Details), strconv.FormatInt(b.Revision, 10), strconv.FormatBool(b.Cancelled), b.Journey,
		})
	})
	if err != nil {
		return err
	}
	w.Flush()
	return w.Error()
}

// notText matches what a spreadsheet may evaluate or convert: whatever does not begin with
// a letter, a truth value, and a date that begins with its month. In languages other than
// English, that is any word of three letters or more with only a day or a year after it, or both.
var notText = regexp.MustCompile(`(?i)^(\PL|(true|false)\s*$|(jan|feb|mar|apr|may|jun|jul|aug|sep|oct|nov|dec)\pL*[\s.,/-]*\d|` +
	`\pL[\pL\pM]{2,}([\s.,/-]+(\d\d?|\d{4})){1,2}\s*$)`)

// innerFormula matches a formula, or the mark, where a spreadsheet that does not split at commas alone would begin a cell.
var innerFormula = regexp.MustCompile(`([;\t\r\n])('|[ "]*[=+@-])`)

// asText marks a cell as text if it has to. Where the text has the mark itself it gets another, so to drop the first always gives it back.
func asText(cell string) string {
	//guard:manifest-has-no-formula-amid-a-cell skip
	cell = innerFormula.ReplaceAllString(cell, "$1'$2")
	//guard:manifest-runs-no-formula false
	if notText.MatchString(cell) {
		return "'" + cell
	}
	return cell
}
