package sim

import (
	"bytes"
	"context"
	"flag"
	"reflect"
	"runtime"
	"testing"
)

var (
	seeds = flag.Int("sim.seeds", defaultSeeds, "how many seeds TestSeeds runs; the other sweeps keep in proportion")
	// -sim.hunt ends a search sooner, by a time that was not measured. It is off because it overlooks late answers.
	// The guards' tests turn it on. See journal/decisions/search.md.
	hunt = flag.Bool("sim.hunt", false, "stop at the first breach of safety, and overlook all else")
)

// scaled returns a sweep's usual number of seeds, in proportion to -sim.seeds, which -short limits.
func scaled(usual int) uint64 {
	budget := *seeds
	if testing.Short() {
		budget = min(budget, 20)
	}
	return uint64(max(1, usual*budget/defaultSeeds))
}

func TestSeeds(t *testing.T) {
	ctx, stop := context.WithCancel(t.Context())
	defer stop()
	sweep := func(seeds Range) *Tally {
		return Sweep(ctx, seeds, runtime.GOMAXPROCS(0), options(), func(seed uint64, r Result) {
			if f := r.Failure; f != nil && (!*hunt || f.Check.Safety()) {
				t.Errorf("%s\n%s", verdict(f), Explain(seed, f))
				stop()
			}
		})
	}
	tally := sweep(Range{1, int(scaled(defaultSeeds))})
	if *hunt || testing.Short() {
		return
	}
	// Every fault must have been tried, and every check must have had something to compare.
	// The rarest come in one seed of a hundred, so a short run goes on until they have.
	const step, most = 40, 2000
	for !t.Failed() && len(never(tally.Faults))+len(never(tally.Comparisons)) > 0 && tally.Seeds < most {
		err := tally.Merge(sweep(Range{uint64(tally.Seeds) + 1, step}))
		if err != nil {
			t.Fatal(err)
		}
	}
	if faults := never(tally.Faults); !t.Failed() && len(faults) > 0 {
		t.Errorf("no seed had these faults: %q", faults)
	}
	if blind := never(tally.Comparisons); !t.Failed() && len(blind) > 0 {
		t.Errorf("these checks are blind, since no seed gave them anything to compare: %q", blind)
	}
}

func never(counts map[string]Count) (names []string) {
	for name, count := range counts {
		if count.Times == 0 {
			names = append(names, name)
		}
	}
	return names
}

// A seed gives the same trace each time, and the same result with no trace.
func TestReplay(t *testing.T) {
	for seed := range scaled(defaultSeeds / 80) {
		var first, second bytes.Buffer
		a, b, quiet := Run(seed, Options{Trace: &first}), Run(seed, Options{Trace: &second}), Run(seed, Options{})
		if !bytes.Equal(first.Bytes(), second.Bytes()) {
			others := bytes.Split(second.Bytes(), []byte("\n"))
			for i, line := range bytes.Split(first.Bytes(), []byte("\n")) {
				if i >= len(others) || !bytes.Equal(line, others[i]) {
					t.Fatalf("seed %d goes another way at line %d: %s", seed, i+1, line)
				}
			}
		}
		if first.Len() == 0 || !reflect.DeepEqual(a, b) || !reflect.DeepEqual(a, quiet) {
			t.Fatalf("seed %d ends in different ways:\n%+v\n%+v\n%+v", seed, a, b, quiet)
		}
	}
}

func TestTalliesAddUp(t *testing.T) {
	sweep := func(r Range) *Tally { return Sweep(t.Context(), r, 2, Options{}, func(uint64, Result) {}) }
	whole, parts := sweep(Range{1, 4}), sweep(Range{1, 3})
	if err := parts.Merge(sweep(Range{4, 1})); err != nil {
		t.Fatal(err)
	}
	if parts.Seeds != 4 || !reflect.DeepEqual(whole.Faults, parts.Faults) || !reflect.DeepEqual(whole.Paths, parts.Paths) {
		t.Errorf("the parts make %+v, and the whole is %+v", parts, whole)
	}
	if parts.Merge(sweep(Range{3, 1})) == nil {
		t.Error("a seed was counted twice")
	}
}

// The check of a confirmed leader rests on the straggler, whose requests are made by hand.
// If workers took them for strays, it would pass whatever a leader did.
func TestTheStragglerIsHeard(t *testing.T) {
	tally := Sweep(t.Context(), Range{1, 40}, runtime.GOMAXPROCS(0), options(), func(uint64, Result) {})
	if tally.Paths["a deposed leader replies to a call"].Times == 0 {
		t.Error("no deposed leader replied to the straggler")
	}
}
