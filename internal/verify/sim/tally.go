package sim

import (
	"context"
	"fmt"
	"io"
	"maps"
	"slices"
	"sync"
	"sync/atomic"
	"text/tabwriter"
	"time"
)

// A Tally sums up many runs. Tallies from different machines add up.
type Tally struct {
	Seeds       int                 `json:"seeds"`
	Ranges      []Range             `json:"ranges"`
	Simulated   float64             `json:"simulated_seconds"`
	Operations  int                 `json:"operations"`
	Failures    map[uint64]*Failure `json:"failures"` // by seed
	Faults      map[string]Count    `json:"faults"`
	Paths       map[string]Count    `json:"paths"`
	Comparisons map[string]Count    `json:"comparisons"`
}

// A Range is so many seeds in a row.
type Range struct {
	First uint64 `json:"first"`
	Seeds int    `json:"seeds"`
}

// A Count says how often something happened, and in how many runs.
type Count struct {
	Times int `json:"times"`
	Seeds int `json:"seeds"`
}

// NewTally returns a tally of no runs, which lists every kind of fault and of comparison.
func NewTally() *Tally {
	t := &Tally{Failures: map[uint64]*Failure{}, Faults: map[string]Count{}, Paths: map[string]Count{}, Comparisons: map[string]Count{}}
	for _, name := range comparisonNames {
		t.Comparisons[name] = Count{}
	}
	for _, name := range mishapNames {
		t.Faults[name] = Count{}
	}
	for _, k := range moveStrikes {
		t.Faults[k.name] = Count{}
	}
	t.Faults[catalogFails], t.Faults[routeMoved], t.Faults[routesPacked] = Count{}, Count{}, Count{}
	for _, name := range lastingFaultNames() {
		t.Faults[name] = Count{}
	}
	for _, k := range strikes {
		t.Faults[k.name] = Count{}
	}
	for _, j := range jolts {
		t.Faults[j.name] = Count{}
	}
	return t
}

// Sweep runs a range of seeds on so many goroutines, or as much of the range as
// it has begun when ctx ends. It tells each of every result, one at a time.
func Sweep(ctx context.Context, seeds Range, goroutines int, opt Options, each func(seed uint64, r Result)) *Tally {
	var (
		mu    sync.Mutex
		wg    sync.WaitGroup
		t     = NewTally()
		queue = make(chan uint64)
	)
	for range goroutines {
		wg.Go(func() {
			for seed := range queue {
				r := runWatched(seed, opt)
				mu.Lock()
				t.add(seed, r)
				each(seed, r)
				mu.Unlock()
			}
		})
	}
	for i := 0; i < seeds.Seeds && ctx.Err() == nil; i++ {
		queue <- seeds.First + uint64(i)
	}
	close(queue)
	wg.Wait()
	t.Ranges = []Range{{seeds.First, t.Seeds}}
	return t
}

// runWatched is Run, but panics if one event never ends. A run that is only slow, as on crowded cores, may take any time.
func runWatched(seed uint64, opt Options) Result {
	opt.events = new(atomic.Int64)
	done := make(chan struct{})
	defer close(done)
	go func() {
		if hangs(opt.events, done) {
			panic(fmt.Sprintf("seed %d never ends its turn", seed))
		}
	}()
	return Run(seed, opt)
}

// hangs reports whether a count stands still for five minutes before done is closed. It
// looks once a second, so that a pause of the whole machine counts for only one.
func hangs(count *atomic.Int64, done <-chan struct{}) bool {
	for seen, still := int64(0), time.Duration(0); still < 5*time.Minute; still += time.Second {
		select {
		case <-done:
			return false
		case <-time.After(time.Second):
		}
		if n := count.Load(); n != seen {
			seen, still = n, 0
		}
	}
	return true
}

func (t *Tally) add(seed uint64, r Result) {
	t.Seeds++
	t.Simulated += r.Simulated.Seconds()
	t.Operations += r.Operations
	if r.Failure != nil {
		t.Failures[seed] = r.Failure
	}
	for name, times := range r.Faults {
		t.Faults[name] = t.Faults[name].plus(Count{times, 1})
	}
	for name, times := range r.Paths {
		t.Paths[name] = t.Paths[name].plus(Count{times, 1})
	}
	for c, name := range comparisonNames {
		times := r.Comparisons[c]
		t.Comparisons[name] = t.Comparisons[name].plus(Count{times, min(times, 1)})
	}
}

func (c Count) plus(d Count) Count { return Count{c.Times + d.Times, c.Seeds + d.Seeds} }

// Merge adds another tally, unless that would count a seed twice.
func (t *Tally) Merge(other *Tally) error {
	for _, a := range t.Ranges {
		for _, b := range other.Ranges {
			if a.First-b.First < uint64(b.Seeds) || b.First-a.First < uint64(a.Seeds) {
				return fmt.Errorf("seed %d is in two tallies", max(a.First, b.First))
			}
		}
	}
	t.Seeds += other.Seeds
	t.Ranges = append(t.Ranges, other.Ranges...)
	t.Simulated += other.Simulated
	t.Operations += other.Operations
	maps.Copy(t.Failures, other.Failures)
	addCounts(t.Faults, other.Faults)
	addCounts(t.Paths, other.Paths)
	addCounts(t.Comparisons, other.Comparisons)
	return nil
}

func addCounts(sum, more map[string]Count) {
	for name, c := range more {
		sum[name] = sum[name].plus(c)
	}
}

// Print writes the tally for people to read.
func (t *Tally) Print(out io.Writer) {
	table := tabwriter.NewWriter(out, 0, 0, 2, ' ', tabwriter.AlignRight)
	section := func(title string, counts map[string]Count) {
		fmt.Fprintf(table, "times\tseeds\t  %s\n", title)
		for _, name := range slices.Sorted(maps.Keys(counts)) {
			fmt.Fprintf(table, "%d\t%d\t  %s\n", counts[name].Times, counts[name].Seeds, name)
		}
		fmt.Fprintln(table)
	}
	section("FAULT", t.Faults)
	section("PATH", t.Paths)
	section("COMPARISON", t.Comparisons)
	table.Flush()
	for _, seed := range slices.Sorted(maps.Keys(t.Failures)) {
		fmt.Fprintln(out, Explain(seed, t.Failures[seed]))
	}
	fmt.Fprintf(out, "%d seeds, %.1f simulated hours, %d operations: %d failed\n", t.Seeds, t.Simulated/3600, t.Operations, len(t.Failures))
}

// Explain says how a seed failed, and how to see it happen.
func Explain(seed uint64, f *Failure) string {
	return fmt.Sprintf("seed %d: %v\n  replay: go run ./internal/verify/sim/soak -replay %[1]d", seed, f)
}
