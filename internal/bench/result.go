package bench

import (
	"encoding/json"
	"errors"
	"fmt"
	"os"
	"slices"
	"strings"

	"github.com/ferrybook/mayfly/internal/admin"
	"github.com/ferrybook/mayfly/internal/bench/series"
	"github.com/ferrybook/mayfly/internal/check"
)

// A Result is the outcome of a run, or of some of its parts.
type Result struct {
	Scenario    string   `json:"scenario"`
	Workload    Workload `json:"workload"`
	Flags       []string `json:"flags,omitempty"` // of the cluster, if the run started it
	Routes      int      `json:"routes"`
	OldSailings int      `json:"old_sailings"`
	Parts       int      `json:"parts"` // how many are summed here
	Start       int64    `json:"start"` // Unix milliseconds

	Phases []Phase `json:"phases"`
	// Recovery is how many seconds after an overload the waits were back to
	// normal, or -1 if they never were.
	Recovery *int          `json:"recovery_s,omitempty"`
	Check    *check.Report `json:"check"`
	Marks    []Mark        `json:"marks,omitempty"`
	Sweeps   []Sweep       `json:"sweeps,omitempty"`

	Points  []Point         `json:"series"`  // for plots
	Seconds []series.Period `json:"seconds"` // what all the figures are computed from
}

// A Phase is the seconds From <= i < To of a run.
type Phase struct {
	Name string `json:"name"`
	From int    `json:"from"`
	To   int    `json:"to"`

	Writes  Figures       `json:"writes"`
	Reads   Figures       `json:"reads"`
	Sale    Figures       `json:"sale,omitzero"`
	Gap     series.Gap    `json:"longest_gap"`
	Lag     series.Millis `json:"generator_lag_p99_ms"`
	Cost    Cost          `json:"cost"`
	Overall PerWrite      `json:"per_write"`
}

// Figures describe one stream of calls.
type Figures struct {
	Calls      int           `json:"calls"`
	Offered    float64       `json:"offered_per_s"`
	Goodput    float64       `json:"decided_per_s"`
	Succeeded  float64       `json:"succeeded"` // the share of the decided ones
	Refused    int           `json:"refused"`
	Retried    int           `json:"retried"`
	Unanswered int           `json:"unanswered"`
	P50        series.Millis `json:"p50_ms"`
	P99        series.Millis `json:"p99_ms"`
	P999       series.Millis `json:"p999_ms"`
	Max        series.Millis `json:"max_ms"`
}

// FiguresOf describes a tally of some seconds.
func FiguresOf(t *series.Tally, seconds int) Figures {
	return Figures{t.Due, ratio(t.Due, seconds), ratio(t.Done, seconds), ratio(t.OK, t.OK+t.Declined),
		t.Refused, t.Retried, t.Unanswered(), t.Quantile(0.5), t.Quantile(0.99), t.Quantile(0.999), t.Quantile(1)}
}

// PerWrite is all that the cluster did, divided by the writes that it decided.
type PerWrite struct {
	StoreWrites   float64 `json:"store_writes"`
	StorePolls    float64 `json:"store_polls"` // empty writes
	StoreReads    float64 `json:"store_reads"`
	BytesWritten  float64 `json:"bytes_written"`
	BytesRead     float64 `json:"bytes_read"`
	Letters       float64 `json:"letters"`
	Messages      float64 `json:"messages"`
	Amplification float64 `json:"bytes_written_per_byte_logged"`
}

// A Point is one second.
type Point struct {
	Second   int           `json:"t"`
	Writes   int           `json:"writes"` // decided in it
	Reads    int           `json:"reads"`
	Refused  int           `json:"refused"`
	WriteP50 series.Millis `json:"write_p50_ms"` // of the writes that were due in it
	WriteP99 series.Millis `json:"write_p99_ms"`
	ReadP99  series.Millis `json:"read_p99_ms"`
	Gap      series.Millis `json:"gap_ms"`
}

func ratio[T int | uint64](a, b T) float64 {
	if b == 0 {
		return 0
	}
	return float64(a) / float64(b)
}

// Summarize computes the figures from the seconds.
func (r *Result) Summarize() {
	for i := range r.Phases {
		r.Phases[i].summarize(r.Seconds)
	}
	r.Points = nil
	for i := range r.Seconds {
		s := &r.Seconds[i]
		writes, reads := &s.Streams[series.Writes], &s.Streams[series.Reads]
		r.Points = append(r.Points, Point{i, writes.Done + s.Streams[series.Sale].Done, reads.Done, writes.Refused + reads.Refused,
			writes.Quantile(0.5), writes.Quantile(0.99), reads.Quantile(0.99), s.Gap.Length})
	}
	if r.Scenario == Overload && len(r.Phases) >= 3 {
		r.Recovery = new(r.recovery(r.Phases[0], r.Phases[2]))
	}
}

func (p *Phase) summarize(seconds []series.Period) {
	sum, n := series.Sum(seconds, p.From, p.To), p.To-p.From
	writes, sale := &sum.Streams[series.Writes], &sum.Streams[series.Sale]
	p.Writes, p.Reads, p.Sale = FiguresOf(writes, n), FiguresOf(&sum.Streams[series.Reads], n), FiguresOf(sale, n)
	p.Gap, p.Lag = sum.Gap, sum.Lag.Quantile(0.99)

	c := p.Cost.Counters
	per := func(counter string) float64 { return ratio(c[counter], uint64(writes.Done+sale.Done)) }
	p.Overall = PerWrite{per(admin.StoreWrites), per(admin.StorePolls), per(admin.StoreReads), per(admin.StoreWrittenBytes), per(admin.StoreReadBytes),
		per(admin.MailLetters), per(admin.MailMessages), ratio(c[admin.StoreWrittenBytes], c[admin.LoggedBytes])}
}

// recovery finds the first of three seconds in a row with nothing refused and
// a write p99 within half as much again as it was before.
func (r *Result) recovery(before, after Phase) int {
	normal := 0
	for _, p := range r.Points[min(after.From, len(r.Points)):min(after.To, len(r.Points))] {
		if normal++; p.Refused > 0 || p.WriteP99 > 1.5*before.Writes.P99 {
			normal = 0
		} else if normal == 3 {
			return p.Second - 2 - after.From
		}
	}
	return -1
}

// Err returns an error unless the history was checked and kept every promise.
func (r *Result) Err() error {
	if r.Check == nil {
		return errors.New("the history was not checked")
	}
	return r.Check.Err()
}

// Merge reads saved results, which must be different parts of one run, and adds them up.
func Merge(paths ...string) (*Result, error) {
	var (
		sum  *Result
		seen []int
	)
	for _, path := range paths {
		r, err := readResult(path)
		switch {
		case err != nil:
			return nil, err
		case sum == nil:
			sum = r
		case slices.Contains(seen, r.Workload.Part.Number) || r.Workload.Part.Of != sum.Workload.Part.Of ||
			len(r.Phases) != len(sum.Phases) || len(r.Sweeps) != len(sum.Sweeps) || max(r.Start-sum.Start, sum.Start-r.Start) > 500:
			return nil, fmt.Errorf("%s is not another part of the run in %s", path, paths[0])
		default:
			sum.add(r)
		}
		seen = append(seen, r.Workload.Part.Number)
	}
	sum.Summarize()
	return sum, nil
}

func readResult(path string) (*Result, error) {
	data, err := os.ReadFile(path)
	if err != nil {
		return nil, err
	}
	r := new(Result)
	if err := json.Unmarshal(data, r); err != nil {
		return nil, fmt.Errorf("%s: %w", path, err)
	}
	return r, nil
}

func (r *Result) add(o *Result) {
	r.Parts += o.Parts
	r.OldSailings += o.OldSailings
	r.Marks = append(r.Marks, o.Marks...)
	for i := range r.Sweeps {
		r.Sweeps[i].add(o.Sweeps[i])
	}
	for i := range o.Seconds {
		if i == len(r.Seconds) {
			r.Seconds = append(r.Seconds, series.Period{})
		}
		r.Seconds[i].Add(&o.Seconds[i])
	}
	for i := range r.Phases {
		mine, theirs := &r.Phases[i].Cost, o.Phases[i].Cost
		if theirs.Kinds != nil {
			*mine, theirs = theirs, *mine
		}
		mine.Generator.add(theirs.Generator)
	}
	if r.Check != nil && o.Check != nil {
		r.Check.Merge(o.Check)
	} else {
		r.Check = nil
	}
}

// Broken reports whether the history shows a broken promise.
func (r *Result) Broken() bool { return r.Check != nil && r.Check.Violations() > 0 }

// AddWindow adds a phase and a mark for "name:from-to". The times are seconds
// from the start, or Unix seconds.
func (r *Result) AddWindow(spec string) error {
	var p Phase
	name, times, _ := strings.Cut(spec, ":")
	if _, err := fmt.Sscanf(times, "%d-%d", &p.From, &p.To); err != nil || p.To <= p.From {
		return fmt.Errorf("window %q: want NAME:FROM-TO", spec)
	}
	if start := int((r.Start + 500) / 1000); p.From >= start {
		p.From, p.To = p.From-start, p.To-start
	}
	p.Name = name
	p.summarize(r.Seconds)
	r.Phases, r.Marks = append(r.Phases, p), append(r.Marks, Mark{name, float64(p.From), float64(p.To)})
	return nil
}
