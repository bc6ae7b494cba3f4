package admin

import (
	"cmp"
	"fmt"
	"io"
	"slices"
	"strconv"
	"strings"
	"text/tabwriter"
	"time"
	"unicode"

	"github.com/ferrybook/mayfly/internal/proto/mail"
)

// A Table is a view that can be printed for a person.
type Table interface {
	WriteTable(io.Writer) error
}

// WriteTable prints a line for each route, and then all that is wrong.
func (v Routes) WriteTable(w io.Writer) error {
	t := tabwriter.NewWriter(w, 0, 0, 2, ' ', 0)
	several := slices.ContainsFunc(v.Routes, func(r Route) bool { return r.Machine != v.Routes[0].Machine })
	machine := func(cell string) string { // a column only if it tells routes apart
		if several {
			return "\t" + strings.Map(printable, cell)
		}
		return ""
	}
	fmt.Fprintf(t, "ROUTE%s\tTERM\tLEADER\tNODES (incarnation, worker's age)\n", machine("STATE MACHINE"))
	for _, r := range v.groups() {
		leader := "none"
		if r.Leader != 0 {
			leader = strconv.Itoa(r.Leader)
		}
		fmt.Fprintf(t, "%s%s\t%d\t%s", r.Route, machine(r.Machine), r.Term, leader)
		for _, n := range r.Nodes {
			fmt.Fprint(t, "\t", n.cell())
		}
		fmt.Fprintln(t)
	}
	fmt.Fprintf(t, "\n%d of %d routes are serving.\n", max(v.Counts.Serving, countServing(v.Routes)), max(v.Counts.Routes, len(v.Routes)))
	if v.Counts.Asleep > 0 {
		fmt.Fprintf(t, "%d of them are asleep until their next calls.\n", v.Counts.Asleep)
	}
	if v.Counts.Unchecked > 0 {
		fmt.Fprintf(t, "%d sleepers have yet to have their records checked.\n", v.Counts.Unchecked)
	}
	if len(v.Routes) < v.Counts.Routes {
		fmt.Fprintf(t, "%d are not listed here: name one, or see --json for all.\n", v.Counts.Routes-len(v.Routes))
	}
	if len(v.StreamGroups) > 0 {
		fmt.Fprintf(t, "%d of %d groups of streams are serving.\n", countServing(v.StreamGroups), len(v.StreamGroups))
	}
	if err := t.Flush(); err != nil {
		return err
	}
	down, warnings := v.troubles()
	return writeLines(w, slices.Concat(down, warnings, v.notes()))
}

// notes says what an operator should know of the cluster as a whole.
func (v Routes) notes() (lines []string) {
	lines = append(lines, avoidedLines(v.Avoided)...)
	lines = append(lines, v.Moves.lines()...)
	if v.Predecessors > 0 {
		lines = append(lines, fmt.Sprintf("records from before accepted losses are kept (%d): see `mayfly predecessors`", v.Predecessors))
	}
	if len(v.Unreachable) > 0 {
		lines = append(lines, "no answer from "+strings.Join(v.Unreachable, ", "))
	}
	return lines
}

// writeLines prints a paragraph of lines, if there are any. A node's words may
// quote a client's, so control characters are kept from the terminal.
func writeLines(w io.Writer, lines []string) error {
	if len(lines) == 0 {
		return nil
	}
	var text strings.Builder
	for _, line := range lines {
		text.WriteString("\n" + strings.Map(printable, line))
	}
	_, err := fmt.Fprintln(w, text.String())
	return err
}

func printable(r rune) rune {
	if unicode.IsControl(r) {
		return ' '
	}
	return r
}

func (n Node) cell() string {
	cell := fmt.Sprintf("#%d %s", n.Incarnation, seconds(n.AgeMS))
	switch n.Role {
	case Absent:
		return Absent
	case string(mail.Follower):
		return cell
	}
	return cell + " " + n.Role
}

// WriteTable prints a line for each node, and then what is wrong.
func (r Route) WriteTable(w io.Writer) error {
	t := tabwriter.NewWriter(w, 0, 0, 2, ' ', 0)
	fmt.Fprintln(t, "NODE\tROLE\tTERM\tINCARNATION\tCOMMIT\tWORKER\tAGE\tLIFE LEFT\tSHARD")
	for _, n := range r.Nodes {
		fmt.Fprintf(t, "%d\t%s\t%d\t%d\t%d\t%s\t%s\t%s\t%s\n", n.Node, n.Role, n.Term, n.Incarnation, n.Commit,
			cmp.Or(n.Worker, "-"), seconds(n.AgeMS), seconds(n.LifeMS), n.StoreShard)
	}
	if err := t.Flush(); err != nil {
		return err
	}
	if line := r.troubleLine(); line != "" {
		return writeLines(w, []string{line})
	}
	return nil
}

func seconds(ms int64) time.Duration {
	return (time.Duration(ms) * time.Millisecond).Round(time.Second)
}
