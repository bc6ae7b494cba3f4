package check

import (
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"slices"
	"strings"
)

// A Promise is one of the five that Mayfly makes.
type Promise int

const (
	Saved Promise = iota
	Linearizable
	OneLeader
	AtMostOnce
	NeverWrong
)

var promises = [...]string{
	Saved:        "an acknowledged write is never lost",
	Linearizable: "reads and writes are linearizable",
	OneLeader:    "one leader a term",
	AtMostOnce:   "a retry takes effect at most once",
	NeverWrong:   "never a wrong answer",
}

func (p Promise) String() string { return promises[p] }

// A Report is the verdict on each promise, and how much evidence it rests on.
type Report struct {
	Routes int `json:"routes"`
	Tries  int `json:"tries"`
	Writes int `json:"writes"` // that have a place in a log
	Reads  int `json:"reads"`
	Terms  int `json:"terms"` // whose leader was seen

	Logged   int `json:"logged"`   // acknowledged writes that were found in the log
	Unlogged int `json:"unlogged"` // acknowledged writes whose part of the log was trimmed or not read
	Repeats  int `json:"repeats"`  // decided answers to a write that had one already
	Resolved int `json:"resolved"` // writes with no decided answer that the log shows to have happened
	Followed int `json:"followed"` // entries that followers were shown, and that were held against the log
	// Unmodelled counts the answers whose order was checked but whose content
	// could not be, because a write of unknown outcome may have come before.
	Unmodelled int `json:"unmodelled"`
	// Believed counts the answers about a sailing whose start the log does not
	// show. They were checked against each other only.
	Believed int `json:"believed"`

	Unanswered int `json:"unanswered"` // writes that never got a decided answer
	Refused    int `json:"refused"`    // writes that were shed in an overload, and given up as planned
	Unread     int `json:"unread"`     // routes whose log was not read from their first write to its end

	// A history does not show when a fault ended, or who was a zombie. Whoever
	// injected the faults counts these.
	Recoveries int `json:"recoveries"` // faults after which every route's return was timed
	Zombies    int `json:"zombies"`    // replaced workers that were woken and watched
	Late       int `json:"late"`       // the violations that are late recoveries, and not wrong answers

	Verdicts [len(promises)]Verdict `json:"verdicts"`
}

// A Verdict counts the violations of one promise, and describes the first few.
type Verdict struct {
	Violations int      `json:"violations"`
	Examples   []string `json:"examples,omitempty"`
	Doubts     []string `json:"doubts,omitempty"` // what others know that the history does not show
}

// A Status is what can be said of one promise.
type Status string

const (
	Kept   Status = "KEPT"
	Broken Status = "BROKEN"
	// NotChecked means that no violation was found, but that some of the evidence is missing.
	NotChecked Status = "NOT CHECKED"
)

const maxExamples = 8

// Fail records a violation.
func (r *Report) Fail(p Promise, format string, args ...any) {
	v := &r.Verdicts[p]
	if v.Violations++; len(v.Examples) < maxExamples {
		v.Examples = append(v.Examples, fmt.Sprintf(format, args...))
	}
}

// FailLate records a recovery that took longer than promised.
func (r *Report) FailLate(format string, args ...any) {
	r.Late++
	r.Fail(NeverWrong, format, args...)
}

// Doubt records why a promise cannot be called kept.
func (r *Report) Doubt(p Promise, format string, args ...any) {
	v := &r.Verdicts[p]
	v.Doubts = append(v.Doubts, fmt.Sprintf(format, args...))
}

// Status returns the verdict on a promise.
func (r *Report) Status(p Promise) Status {
	switch {
	case r.Verdicts[p].Violations > 0:
		return Broken
	case len(r.holes())+len(r.lacks(p)) > 0:
		return NotChecked
	}
	return Kept
}

// holes lists what is missing from the history as a whole. A violation of any
// promise could lie there.
func (r *Report) holes() (holes []string) {
	if r.Logged+r.Unlogged == 0 && r.Violations() == 0 {
		holes = append(holes, "no write was acknowledged")
	}
	if r.Unanswered > 0 {
		holes = append(holes, fmt.Sprintf("%d writes were never answered", r.Unanswered))
	}
	if r.Unread+r.Unlogged > 0 {
		holes = append(holes, fmt.Sprintf("the log of %d routes was trimmed or not read, and %d acknowledged writes could not be looked up", r.Unread, r.Unlogged))
	}
	return holes
}

// lacks lists the evidence that is missing for one promise alone.
func (r *Report) lacks(p Promise) []string {
	lacks := slices.Clone(r.Verdicts[p].Doubts)
	switch {
	case p == Linearizable && r.Writes+r.Reads < 2:
		return append(lacks, "there were no two answers to put in order")
	case p == OneLeader && r.Terms == 0:
		return append(lacks, "no leader was watched")
	case p == AtMostOnce && r.Repeats == 0:
		return append(lacks, "no write was sent twice")
	case p == NeverWrong && r.Unmodelled+r.Believed > 0:
		return append(lacks, fmt.Sprintf("%d answers were beyond the model, and %d were of sailings older than the log", r.Unmodelled, r.Believed))
	}
	return lacks
}

// Violations returns how many there are in all.
func (r *Report) Violations() (n int) {
	for _, v := range r.Verdicts {
		n += v.Violations
	}
	return n
}

// Merge adds the report on other routes to r.
func (r *Report) Merge(o *Report) {
	r.Routes += o.Routes
	r.Tries += o.Tries
	r.Writes += o.Writes
	r.Reads += o.Reads
	r.Terms += o.Terms
	r.Logged += o.Logged
	r.Unlogged += o.Unlogged
	r.Repeats += o.Repeats
	r.Resolved += o.Resolved
	r.Followed += o.Followed
	r.Unmodelled += o.Unmodelled
	r.Believed += o.Believed
	r.Unanswered += o.Unanswered
	r.Refused += o.Refused
	r.Unread += o.Unread
	r.Recoveries += o.Recoveries
	r.Zombies += o.Zombies
	r.Late += o.Late
	for p, theirs := range o.Verdicts {
		v := &r.Verdicts[p]
		v.Violations += theirs.Violations
		v.Doubts = append(v.Doubts, theirs.Doubts...)
		v.Examples = append(v.Examples, theirs.Examples[:min(len(theirs.Examples), max(0, maxExamples-len(v.Examples)))]...)
	}
}

// Print writes one line a promise, and under it the examples or what is missing.
func (r *Report) Print(w io.Writer) {
	const indent = "                "
	for p := range Promise(len(promises)) {
		status, v := r.Status(p), r.Verdicts[p]
		evidence, details := r.evidence(p), slices.Concat(r.lacks(p), r.untested(p))
		if status == Broken {
			evidence, details = fmt.Sprintf("%d violations", v.Violations), v.Examples
		}
		fmt.Fprintf(w, "%-11s  %d. %v (%s)\n", status, p+1, p, evidence)
		for _, line := range details {
			fmt.Fprintln(w, indent+line)
		}
	}
	for _, hole := range r.holes() {
		fmt.Fprintln(w, "The history is not whole:", hole)
	}
}

func (r *Report) evidence(p Promise) string {
	switch p {
	case Saved:
		return fmt.Sprintf("%d found in the log", r.Logged)
	case Linearizable:
		return fmt.Sprintf("%d writes and %d reads on %d routes", r.Writes, r.Reads, r.Routes)
	case OneLeader:
		return fmt.Sprintf("one write an index; %d terms watched, %d zombies woken", r.Terms, r.Zombies)
	case AtMostOnce:
		return fmt.Sprintf("%d repeated answers, %d lost answers found in the log", r.Repeats, r.Resolved)
	}
	return fmt.Sprintf("%d answers replayed, %d entries followed, %d writes shed, %d recoveries timed",
		r.Writes+r.Reads-r.Unmodelled, r.Followed, r.Refused, r.Recoveries)
}

// untested names the half of a promise that only an injected fault can test, if
// none did. The verdict is on the other half.
func (r *Report) untested(p Promise) []string {
	switch {
	case p == OneLeader && r.Zombies == 0:
		return []string{"not checked: that zombies are fenced, since none is known to have woken"}
	case p == NeverWrong && r.Recoveries == 0:
		return []string{"not checked: that a leader returns within 5 s, since no fault's end is known"}
	}
	return nil
}

// MarshalJSON adds each promise's status to the counts.
func (r *Report) MarshalJSON() ([]byte, error) {
	type counts Report
	var statuses [len(promises)]Status
	for p := range statuses {
		statuses[p] = r.Status(Promise(p))
	}
	return json.Marshal(struct {
		*counts
		Statuses [len(promises)]Status `json:"statuses"`
	}{(*counts)(r), statuses})
}

// ErrNotChecked means that no violation was found in a history that cannot show them all.
var ErrNotChecked = errors.New("not every promise was checked")

// Err returns an error unless every promise was kept.
func (r *Report) Err() error {
	if n := r.Violations(); n > 0 {
		return fmt.Errorf("a promise was broken (%d violations)", n)
	}
	missing := r.holes()
	for p := range Promise(len(promises)) {
		missing = append(missing, r.lacks(p)...)
	}
	if len(missing) > 0 {
		return fmt.Errorf("%w: %s", ErrNotChecked, strings.Join(missing, "; "))
	}
	return nil
}
