package bench

import (
	"encoding/json"
	"errors"
	"fmt"
	"os"
	"slices"
	"strings"
	"time"

	"github.com/ferrybook/mayfly/internal/verify/bench/httpclient"
	"github.com/ferrybook/mayfly/internal/verify/bench/series"
	"github.com/ferrybook/mayfly/internal/verify/bench/travel"
	"github.com/ferrybook/mayfly/internal/verify/check"
)

// A Result is the outcome of a run, or of some of its parts.
type Result struct {
	Scenario string   `json:"scenario"`
	Workload Workload `json:"workload"`
	Flags    []string `json:"flags,omitempty"` // of the cluster, if the run started it
	Routes   int      `json:"routes"`
	Build    string   `json:"build,omitempty"` // its commit, likewise
	Fleet    *Fleet   `json:"fleet,omitempty"` // its machines, if it started several
	Past     Past     `json:"past"`
	Parts    int      `json:"parts"` // how many are summed here
	Start    int64    `json:"start"` // Unix milliseconds

	// Invalid says why the run does not count, beyond what its phases say.
	Invalid []string `json:"invalid,omitempty"`
	Phases  []Phase  `json:"phases"`
	// Recovery is how many seconds after an overload the waits were back to
	// normal, or -1 if they never were.
	Recovery *int `json:"recovery_s,omitempty"`
	// Most is the most writes a second that were decided in the climb before a flood.
	Most float64 `json:"most_per_s,omitempty"`
	// Slowdown is write p99 with a slow part, after its onset, over what it was before.
	Slowdown series.Millis    `json:"slowdown,omitempty"` // it has the type of a wait because it can be for ever
	Check    *check.Report    `json:"check"`
	Gateways []httpclient.Use `json:"gateways"`
	Marks    []Mark           `json:"marks,omitempty"`
	Sweeps   []Sweep          `json:"sweeps,omitempty"`

	Consumed      *Consumed       `json:"consumed,omitempty"`
	Orders        *travel.Summary `json:"orders,omitempty"`
	Sleeping      *Sleeping       `json:"sleeping,omitempty"`
	WorkerSeconds float64         `json:"worker_seconds,omitempty"` // of a Day

	Points  []Point         `json:"series"`            // for plots
	Seconds []series.Period `json:"seconds,omitempty"` // what all the figures are computed from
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
	Lag      series.Millis `json:"generator_lag_p99_ms"`
}

// Summarize computes the figures from the seconds.
func (r *Result) Summarize() {
	for i := range r.Phases {
		r.Phases[i].summarize(r.Seconds, r.Workload.MaxLag)
	}
	r.Points = nil
	for i := range r.Seconds {
		s := &r.Seconds[i]
		writes, reads := &s.Streams[series.Writes], &s.Streams[series.Reads]
		r.Points = append(r.Points, Point{i, writes.Done + s.Streams[series.Sale].Done, reads.Done, writes.Refused + reads.Refused,
			writes.Quantile(0.5), writes.Quantile(0.99), reads.Quantile(0.99), s.Gap.Length, s.Lag.Quantile(0.99)})
	}
	if (r.Scenario == Overload || r.Scenario == Retries) && len(r.Phases) >= 3 {
		r.Recovery = new(r.recovery(r.Phases[0], r.Phases[2]))
	}
	if r.Scenario == Flood && len(r.Phases) > afterFlood {
		r.Recovery = new(r.recovery(r.Phases[beforeFlood], r.Phases[afterFlood]))
	}
	for i, p := range r.Phases {
		if isBlow(p.Name) {
			r.Phases[i].Recovery = new(r.recovery(r.Phases[0], p))
		}
	}
	_, slow := slowPartNamed(r.Scenario)
	if slow && len(r.Phases) >= 3 && r.Phases[0].Writes.P99 > 0 && r.Phases[0].Writes.P99 != series.Forever {
		r.Slowdown = r.Phases[2].Writes.P99 / r.Phases[0].Writes.P99
	}
}

// Compact drops each second's histograms, which are most of a result. It can then
// still be shown and plotted, but neither merged nor given a window.
func (r *Result) Compact() { r.Seconds = nil }

var errCompact = errors.New("a compact result has no histograms to add up")

// recovery finds the first second from which things are normal: nothing is refused for
// good, and write p99 is within half as much again as it was before. That must hold in
// each of the next three seconds, and over all the rest of the phase together, so that a
// lull before a relapse does not count.
func (r *Result) recovery(before, after Phase) int {
	if before.Writes.P99 == series.Forever {
		return -1
	}
	normal := func(from, to int) bool {
		p := series.Sum(r.Seconds, from, to)
		writes, reads := &p.Streams[series.Writes], &p.Streams[series.Reads]
		return writes.Due > 0 && writes.Refused+reads.Refused == 0 && writes.Quantile(0.99) <= 1.5*before.Writes.P99
	}
	for s := after.From; s+3 <= after.To; s++ {
		if normal(s, s+1) && normal(s+1, s+2) && normal(s+2, s+3) && normal(s, after.To) {
			return s - after.From
		}
	}
	return -1
}

// Promised is how soon after a fault has ended every route has a leader.
const Promised = 5 * time.Second

// judgeSilences holds a benchmark's gaps against the promise that a leader returns.
// A kill is over in an instant, so a long gap after one breaks it. Any other long gap
// may have had a fault behind it, or not.
func (r *Result) judgeSilences() {
	if r.Check == nil {
		return
	}
	for _, p := range r.Phases {
		killed := kills[p.Name] != nil
		if killed && r.Workload.Part.first() {
			r.Check.Recoveries++
		}
		if killed && p.HoldGap.Length > series.In(Promised) {
			r.Check.FailLate("%s at second %d: no new hold was decided for %v", p.Name, p.From, p.HoldGap)
		}
		if killed && r.Orders != nil && r.settling(&p) > series.In(Promised) {
			r.Check.FailLate("%s at second %d: a journey took %v to settle", p.Name, p.From, r.settling(&p))
		}
	}
	whole := series.Sum(r.Seconds, 0, len(r.Seconds))
	if gap := whole.Gap.Longer(whole.HoldGap); gap.Length > series.In(Promised) {
		r.Check.Doubt(check.NeverWrong, "there was a gap of %v, and no fault is known to excuse it", gap)
	}
}

// CutShort makes the result invalid if err, which ended the run, is not nil.
func (r *Result) CutShort(err error) {
	if err != nil {
		r.Invalid = append(r.Invalid, "it was cut short: "+err.Error())
	}
}

// ErrInvalid means that a run did not offer the load that was asked for.
var ErrInvalid = errors.New("the run is invalid")

// Err returns an error unless the run was valid, and its history was checked and kept every promise.
func (r *Result) Err() error {
	verdict := errors.New("the history was not checked")
	if r.Check != nil {
		verdict = r.Check.Err()
	}
	reasons := slices.Clone(r.Invalid)
	for _, p := range r.Phases {
		if p.Invalid != "" {
			reasons = append(reasons, fmt.Sprintf("in %q, %s", p.Name, p.Invalid))
		}
	}
	if len(reasons) == 0 {
		return verdict
	}
	return errors.Join(verdict, fmt.Errorf("%w: %s", ErrInvalid, strings.Join(reasons, "; ")))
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
		case r.Seconds == nil && len(paths) == 1:
			return r, nil
		case r.Seconds == nil:
			return nil, fmt.Errorf("%s: %w", path, errCompact)
		case sum == nil:
			sum = r
			if len(paths) > 1 {
				r.keepInvalid()
			}
		case slices.Contains(seen, r.Workload.Part.Number) || r.Workload.Part.Of != sum.Workload.Part.Of ||
			len(r.Phases) != len(sum.Phases) || len(r.Sweeps) != len(sum.Sweeps) || max(r.Start-sum.Start, sum.Start-r.Start) > 500:
			return nil, fmt.Errorf("%s is not another part of the run in %s", path, paths[0])
		default:
			sum.add(r)
		}
		seen = append(seen, r.Workload.Part.Number)
	}
	if of := sum.Workload.Part.Of; sum.Parts < of {
		sum.Invalid = append(sum.Invalid, fmt.Sprintf("only %d of its %d parts are here", sum.Parts, of))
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

// keepInvalid remembers a part's invalid phases, since its lateness may vanish in the sum.
func (r *Result) keepInvalid() {
	for _, p := range r.Phases {
		if p.Invalid != "" {
			r.Invalid = append(r.Invalid, fmt.Sprintf("in %q of part %v, %s", p.Name, &r.Workload.Part, p.Invalid))
		}
	}
}

func (r *Result) add(o *Result) {
	r.Parts += o.Parts
	r.Past.Add(o.Past.Holdings)
	r.Past.Seconds = max(r.Past.Seconds, o.Past.Seconds)
	r.Past.Disk = Disk{} // each part grew its share at a time of its own
	o.keepInvalid()
	r.Invalid = append(r.Invalid, o.Invalid...)
	for _, u := range o.Gateways {
		r.Gateways = httpclient.AddUse(r.Gateways, u)
	}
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
		r.Phases[i].add(o.Phases[i])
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
	if r.Seconds == nil {
		return errCompact
	}
	var p Phase
	name, times, _ := strings.Cut(spec, ":")
	if _, err := fmt.Sscanf(times, "%d-%d", &p.From, &p.To); err != nil || p.To <= p.From {
		return fmt.Errorf("window %q: want NAME:FROM-TO", spec)
	}
	if start := int((r.Start + 500) / 1000); p.From >= start {
		p.From, p.To = p.From-start, p.To-start
	}
	p.Name = name
	p.summarize(r.Seconds, r.Workload.MaxLag)
	r.Phases, r.Marks = append(r.Phases, p), append(r.Marks, Mark{name, float64(p.From), float64(p.To)})
	return nil
}
