package check

import (
	"fmt"
	"io"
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
	OneLeader:    "one leader a term, and zombies are fenced",
	AtMostOnce:   "a retry takes effect at most once",
	NeverWrong:   "never a wrong answer, and a leader returns",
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
	// Unmodelled counts the answers whose order was checked but whose content
	// could not be, because a write of unknown outcome may have come before.
	Unmodelled int `json:"unmodelled"`

	Verdicts [len(promises)]Verdict `json:"verdicts"`
}

// A Verdict counts the violations of one promise, and describes the first few.
type Verdict struct {
	Violations int      `json:"violations"`
	Examples   []string `json:"examples,omitempty"`
}

const maxExamples = 8

// Fail records a violation.
func (r *Report) Fail(p Promise, format string, args ...any) {
	v := &r.Verdicts[p]
	if v.Violations++; len(v.Examples) < maxExamples {
		v.Examples = append(v.Examples, fmt.Sprintf(format, args...))
	}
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
	r.Unmodelled += o.Unmodelled
	for p, theirs := range o.Verdicts {
		v := &r.Verdicts[p]
		v.Violations += theirs.Violations
		v.Examples = append(v.Examples, theirs.Examples[:min(len(theirs.Examples), max(0, maxExamples-len(v.Examples)))]...)
	}
}

// Print writes one line a promise, with the examples under any that was broken.
func (r *Report) Print(w io.Writer) {
	evidence := [...]string{
		Saved:        fmt.Sprintf("%d found in the log, %d where it was trimmed or unread", r.Logged, r.Unlogged),
		Linearizable: fmt.Sprintf("%d writes and %d reads on %d routes", r.Writes, r.Reads, r.Routes),
		OneLeader:    fmt.Sprintf("one write an index; %d terms watched", r.Terms),
		AtMostOnce:   fmt.Sprintf("%d repeated answers, %d lost answers found in the log", r.Repeats, r.Resolved),
		NeverWrong:   fmt.Sprintf("%d answers replayed, %d beyond the model", r.Writes+r.Reads-r.Unmodelled, r.Unmodelled),
	}
	for p, v := range r.Verdicts {
		if v.Violations == 0 {
			fmt.Fprintf(w, "KEPT    %d. %v (%s)\n", p+1, Promise(p), evidence[p])
			continue
		}
		fmt.Fprintf(w, "BROKEN  %d. %v (%d violations)\n", p+1, Promise(p), v.Violations)
		for _, e := range v.Examples {
			fmt.Fprintf(w, "          %s\n", e)
		}
	}
}

// Err returns an error if any promise was broken.
func (r *Report) Err() error {
	if n := r.Violations(); n > 0 {
		return fmt.Errorf("a promise was broken (%d violations)", n)
	}
	return nil
}
