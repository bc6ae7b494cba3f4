package chaos

import (
	"fmt"
	"io"
	"strconv"
	"strings"
	"time"

	"github.com/ferrybook/mayfly/internal/verify/bench"
	"github.com/ferrybook/mayfly/internal/verify/bench/series"
)

// A Result is the load's result, whose verdict includes what the trials found.
type Result struct {
	*bench.Result
	Trials []Outcome `json:"trials"`
}

// An Outcome is what one trial found.
type Outcome struct {
	Fault     string           `json:"fault"`
	Skipped   string           `json:"skipped,omitempty"` // why
	Failures  []string         `json:"failures,omitempty"`
	Figures   []Figure         `json:"figures,omitempty"`
	Writes    bench.Figures    `json:"writes,omitzero"` // that were due during it
	Gap       series.Gap       `json:"longest_gap,omitzero"`
	HoldGap   series.Gap       `json:"longest_hold_gap,omitzero"`
	Elections *bench.Elections `json:"elections,omitempty"`
}

// A Figure is one measurement. To miss a goal breaks no promise.
type Figure struct {
	Name string `json:"name"`
	// Value is in Unit. It has the type of a wait because it can be for ever.
	Value series.Millis `json:"value"`
	Unit  string        `json:"unit,omitempty"`
	Goal  *float64      `json:"goal,omitempty"` // the most that it should be
	Note  string        `json:"note,omitempty"`
}

// Missed reports whether the figure is beyond its goal.
func (f Figure) Missed() bool { return f.Goal != nil && float64(f.Value) > *f.Goal }

func (t *trial) record(f Figure) {
	if t.err == nil {
		t.Figures = append(t.Figures, f)
	}
}

func (t *trial) count(name string, n int) { t.record(Figure{Name: name, Value: series.Millis(n)}) }

func (t *trial) limit(name string, value float64, unit string, goal float64) {
	t.record(Figure{Name: name, Value: series.Millis(value), Unit: unit, Goal: &goal})
}

// wait records a time, which has no goal if that is zero.
func (t *trial) wait(name string, value series.Millis, goal time.Duration) {
	f := Figure{Name: name, Value: value, Unit: "ms"}
	if goal > 0 {
		f.Goal = new(float64(goal.Milliseconds()))
	}
	t.record(f)
}

func (f Figure) String() string {
	digits := 2
	if v := float64(f.Value); v >= 100 || v == float64(int(v)) {
		digits = 0
	}
	s := strings.TrimSpace(f.Name + ": " + strconv.FormatFloat(float64(f.Value), 'f', digits, 64) + " " + f.Unit)
	if f.Note != "" {
		s += " (" + f.Note + ")"
	}
	if f.Missed() {
		return s + fmt.Sprintf(" MISSED the goal of %g", *f.Goal)
	} else if f.Goal != nil {
		return s + fmt.Sprintf(" [goal %g]", *f.Goal)
	}
	return s
}

func (o Outcome) print(w io.Writer) {
	const indent = "          "
	if o.Skipped != "" {
		fmt.Fprintf(w, "%sskipped: %s\n", indent, o.Skipped)
		return
	}
	for _, f := range o.Figures {
		fmt.Fprintf(w, "%s%v\n", indent, f)
	}
	fmt.Fprintf(w, "%s%d writes meanwhile: p50 %v, p99 %v, %d retried; longest gap %v\n",
		indent, o.Writes.Calls, o.Writes.P50, o.Writes.P99, o.Writes.Retried, o.Gap.Length)
	fmt.Fprintf(w, "%sgap for new holds %v; %v\n", indent, o.HoldGap, o.Elections)
	for _, f := range o.Failures {
		fmt.Fprintf(w, "%sFAILED: %s\n", indent, f)
	}
}

// Print writes the figures that have goals, and the verdict.
func (r *Result) Print(w io.Writer) {
	r.Result.Print(w)
	var tried, goals, missed int
	for _, o := range r.Trials {
		if o.Skipped != "" {
			fmt.Fprintf(w, "%-17s skipped: %s\n", o.Fault, o.Skipped)
			continue
		}
		tried++
		for _, f := range o.Figures {
			if f.Missed() {
				missed++
			}
			if f.Goal != nil {
				goals++
				fmt.Fprintf(w, "%-17s %v\n", o.Fault, f)
			}
		}
	}
	fmt.Fprintf(w, "%d faults, %d skipped, %d of %d goals met, %s\n", tried, len(r.Trials)-tried, goals-missed, goals, r.verdict())
}

func (r *Result) verdict() string {
	err := r.Err()
	switch {
	case err != nil:
		return "FAILED: " + strings.ReplaceAll(err.Error(), "\n", "; ")
	case r.Check.Zombies == 0 || r.Check.Recoveries == 0:
		return "no promise broken, but these faults do not test all of them"
	}
	return "all five promises kept"
}
