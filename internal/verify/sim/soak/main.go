// Soak runs the simulator on fresh seeds, on every core, and reports how often
// each fault struck and each rare path was taken.
//
//	soak -seeds 1000000                  run so many
//	soak -for 10m -json a.json           run for so long, and save the tally
//	soak -merge a.json b.json            add up the tallies of several machines
//	soak -replay 42                      show all that happens in one seed
//
// It exits with 1 if any seed fails. A seed means the same run only in the same
// version of the code.
package main

import (
	"bufio"
	"context"
	"encoding/json"
	"errors"
	"flag"
	"fmt"
	"math"
	"math/rand/v2"
	"os"
	"os/signal"
	"runtime"
	"runtime/debug"
	"time"

	"github.com/ferrybook/mayfly/internal/verify/sim"
)

var (
	seeds    = flag.Int("seeds", 0, "how many seeds to run (default: no limit with -for, else 100000)")
	duration = flag.Duration("for", 0, "how long to run")
	first    = flag.Uint64("first", 0, "the first seed (default: a random one)")
	cores    = flag.Int("cores", runtime.GOMAXPROCS(0), "how many seeds to run at once")
	save     = flag.String("json", "", "save the tally in this `file` too")
	// -merge gives one tally for a soak on several machines; there is no gain to measure. It is off because it runs
	// no seed. See journal/decisions/soak.md.
	merge  = flag.Bool("merge", false, "run nothing: add up the saved tallies that are named as arguments")
	replay = flag.Uint64("replay", 0, "run only this `seed`, and print its trace")
	// -ignore lets a run go past a known failure, to see what follows; there is no gain to measure. It is off
	// because it hides broken promises. Use it only to trace one. See journal/decisions/simulator.md.
	ignore = flag.String("ignore", "", "`checks`, separated by commas, that do not end a run")
	// -strain finds late recoveries that ordinary seeds seldom stage: 92 in 500 seeds, when it was new. It is off because it
	// tries little else. Use it after a change to the keeper. See journal/decisions/one-order-of-places.md.
	strain   = flag.Bool("strain", false, "run the seeds that try the keepers: full launchers, departed shards, and lasting faults beside a real catalog")
	breaches = flag.Int("breaches", 0, "stop once so many seeds have broken a check of safety (default: never)")
)

func main() {
	flag.Parse()
	if err := run(); err != nil {
		fmt.Fprintln(os.Stderr, "soak:", err)
		os.Exit(1)
	}
}

func run() (err error) {
	tally := sim.NewTally()
	switch {
	case *cores < 1 || *seeds < 0 || *merge != (flag.NArg() > 0):
		flag.Usage()
		return errors.New("bad arguments")
	case *replay != 0:
		return trace(*replay)
	case *merge:
		for _, name := range flag.Args() {
			if err := add(tally, name); err != nil {
				return fmt.Errorf("%s: %w", name, err)
			}
		}
	default:
		tally = sweep()
	}
	tally.Print(os.Stdout)
	if *save != "" {
		data, _ := json.MarshalIndent(tally, "", " ")
		err = os.WriteFile(*save, data, 0o666)
	}
	if len(tally.Failures) > 0 {
		return errors.Join(err, errors.New("some seeds failed"))
	}
	return err
}

func trace(seed uint64) error {
	out := bufio.NewWriter(os.Stdout)
	defer out.Flush()
	if f := sim.Run(seed, sim.Options{Trace: out, Strain: *strain, Ignore: sim.ParseChecks(*ignore)}).Failure; f != nil {
		return f
	}
	return nil
}

func add(tally *sim.Tally, file string) error {
	data, err := os.ReadFile(file)
	if err != nil {
		return err
	}
	var saved sim.Tally
	if err := json.Unmarshal(data, &saved); err != nil {
		return err
	}
	return tally.Merge(&saved)
}

func sweep() *sim.Tally {
	ctx, stop := signal.NotifyContext(context.Background(), os.Interrupt)
	defer stop()
	r := sim.Range{First: *first, Seeds: *seeds}
	if r.First == 0 {
		r.First = 1<<32 + rand.Uint64N(1<<52)
	}
	switch {
	case *duration > 0:
		defer time.AfterFunc(*duration, stop).Stop()
		if r.Seeds == 0 {
			r.Seeds = math.MaxInt
		}
	case r.Seeds == 0:
		r.Seeds = 100_000
	}
	// A run keeps little and drops much, so collect by size and not by growth.
	debug.SetGCPercent(-1)
	debug.SetMemoryLimit(int64(*cores+2) * 128 << 20)
	runtime.GOMAXPROCS(*cores)

	also := ""
	if *strain {
		also = " -strain"
	}
	began, told, done, unsafe := time.Now(), time.Now(), 0, 0
	return sim.Sweep(ctx, r, *cores, sim.Options{Strain: *strain, Ignore: sim.ParseChecks(*ignore)}, func(seed uint64, r sim.Result) {
		done++
		if r.Failure != nil {
			fmt.Fprintln(os.Stderr, sim.Explain(seed, r.Failure)+also)
		}
		if r.Failure != nil && r.Failure.Check.Safety() {
			unsafe++
		}
		if *breaches > 0 && unsafe >= *breaches {
			stop()
		}
		if time.Since(told) > 10*time.Second {
			told = time.Now()
			fmt.Fprintf(os.Stderr, "%d seeds, %.0f a second\n", done, float64(done)/time.Since(began).Seconds())
		}
	})
}
