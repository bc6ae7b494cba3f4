package guards

import (
	"encoding/json"
	"flag"
	"fmt"
	"maps"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"testing"

	"github.com/ferrybook/mayfly/internal/verify/sim"
)

var (
	// -detect measures how well the seeds search: at 7a85ad6 they found 55 of 70 guards within 10,000. It is off
	// because it runs so many for each guard. Use it, by `make detection`, after a change to the mail or the
	// nemesis. See journal/decisions/search.md.
	detect = flag.Bool("detect", false, "count the seeds that find each removed guard")
	first  = flag.Uint64("first", 1<<32+rand.Uint64N(1<<52), "the first seed of that count")
	seeds  = flag.Int("seeds", 10_000, "the most seeds to try for each guard")
	finds  = flag.Int("finds", 5, "how often to find each guard, for an average")
)

// A detection says how the seeds fared against one removal.
type detection struct {
	found []uint64  // the seeds that broke a check of safety, counted from 1
	check sim.Check // that the first of them broke
	tried int
}

// TestSeedsToDetection prints a table. It is a measurement, so a guard that the seeds
// miss does not fail it: TestEachGuardIsNeeded demands that something finds each.
func TestSeedsToDetection(t *testing.T) {
	if !*detect {
		return
	}
	fmt.Printf("Seeds from %d on.\n\n", *first)
	fmt.Println("| guard | seeds to the first find | finds | in seeds | check that objected |")
	fmt.Println("|---|--:|--:|--:|---|")
	found, sought := 0, 0
	safety := slices.DeleteFunc(slices.Clone(guards), func(g guard) bool { return g.bound != "" || g.speed })
	for _, g := range safety {
		if !g.simulated(t) {
			fmt.Printf("| %s | not in the simulator | | | |\n", g.name)
			continue
		}
		sought++
		d := g.seek(t)
		if len(d.found) == 0 {
			fmt.Printf("| %s | **missed** | 0 | %d | |\n", g.name, d.tried)
			continue
		}
		found++
		fmt.Printf("| %s | %d | %d | %d | %s |\n", g.name, d.found[0], len(d.found), d.tried, d.check)
	}
	fmt.Printf("\nFound within %d seeds: %d of the %d guards that the simulator runs, of %d guards of safety.\n", *seeds, found, sought, len(safety))
}

// simulated reports whether the simulator runs the code that g protects. It has no real store or shard.
func (g guard) simulated(t *testing.T) bool {
	within := func(folder string) bool { return strings.Contains(g.markers(t)[0].source.path, folder) }
	return !slices.ContainsFunc([]string{"/store/diskstore/", "/internal/shard/"}, within)
}

// seek builds the simulator without g, and runs seeds on every core.
func (g guard) seek(t *testing.T) detection {
	dir := t.TempDir()
	program, report := filepath.Join(dir, "soak"), filepath.Join(dir, "tally.json")
	defer os.Remove(program)
	own := overlay{}
	g.addTo(t, own)
	list, err := own.write(dir)
	must(t, err)
	must(t, goTool(t.Context(), root, "build", "-overlay", list, "-o", program, "./internal/verify/sim/soak"))
	ran, _ := without(t.Context(), g.name, dir, program, "-json", report, "-ignore", g.ignored(),
		"-first", strconv.FormatUint(*first, 10), "-seeds", strconv.Itoa(*seeds), "-breaches", strconv.Itoa(*finds)).CombinedOutput() // it is meant to fail
	saved, err := os.ReadFile(report)
	if err != nil {
		t.Fatalf("%s: %v\n%s", g.name, err, ran)
	}
	var tally sim.Tally
	must(t, json.Unmarshal(saved, &tally))

	d := detection{tried: tally.Seeds}
	for _, seed := range slices.Sorted(maps.Keys(tally.Failures)) {
		check := tally.Failures[seed].Check
		if !check.Safety() {
			continue
		}
		if len(d.found) == 0 {
			d.check = check
		}
		d.found = append(d.found, seed-*first+1)
	}
	return d
}
