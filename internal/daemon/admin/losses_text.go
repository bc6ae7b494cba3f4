package admin

import (
	"fmt"
	"io"
	"strings"
	"time"
)

// This file puts losses and predecessors into words.

func (l BestLog) String() string {
	source := l.StoreShard
	if l.Remembered {
		source += " with what workers remembered"
	}
	return fmt.Sprintf("the log on %s, which ends at entry %d of term %d", source, l.Position, l.Term)
}

// consequence says what it means to go on from a log, or with nil from none.
func consequence(from *BestLog) string {
	if from == nil {
		return "Everything is lost. It starts again empty, and whatever was sold can be sold again."
	}
	if from.Partial {
		return fmt.Sprintf("Only the first part reads back of %v. All that came after the damage is lost, so first see that the disk is not misread.", from)
	}
	return fmt.Sprintf("It goes on from %v. Any acknowledged write that had not reached that log is lost.", from)
}

func conditions(records []LossRecord) string {
	var words []string
	for _, r := range records {
		words = append(words, fmt.Sprint(r.StoreShard, " ", r.Condition))
	}
	return strings.Join(words, ", ")
}

// WriteTable writes the losses for people.
func (l Losses) WriteTable(w io.Writer) error {
	var b strings.Builder
	for _, loss := range l.Losses {
		fmt.Fprintf(&b, "%s: %s\n    %s\n", loss.Route, conditions(loss.Records), loss.Consequence)
	}
	for _, route := range l.Accepted {
		fmt.Fprintf(&b, "%s: an earlier command has ordered its new group.\n", route)
	}
	if len(l.Unreachable) > 0 {
		fmt.Fprintf(&b, "No answer from %s, so there may be more.\n", strings.Join(l.Unreachable, ", "))
	}
	_, err := io.WriteString(w, b.String())
	return err
}

// WriteTable writes the predecessors for people.
func (v Predecessors) WriteTable(w io.Writer) error {
	var b strings.Builder
	for _, p := range v.Predecessors {
		fmt.Fprintln(&b, p)
	}
	if len(v.Predecessors) == 0 {
		b.WriteString("There is no predecessor.\n")
	}
	_, err := io.WriteString(w, b.String())
	return err
}

func (p Predecessor) String() string {
	lines := []string{fmt.Sprintf("%s %s, ended %s: %s", p.Route, p.ID, time.UnixMilli(p.EndedAt).UTC().Format(time.RFC3339), conditions(p.Records))}
	switch {
	case p.Dropped:
		lines = append(lines, "It is dropped, and its records are being erased.")
	case p.Log == nil:
		lines = append(lines, "No shard that answers has a log of it. Disks that are not mounted may have one.")
	default:
		lines = append(lines, fmt.Sprintf("Its best is %v, and takes %d KB.", p.Log, p.Log.Bytes>>10+1))
	}
	if p.Returned && !p.Dropped {
		lines = append(lines, fmt.Sprintf("ITS DISKS ARE BACK: the route went on from less than this. To go back: mayfly predecessors revert %s %s", p.Route, p.ID))
	}
	return strings.Join(lines, "\n    ")
}
