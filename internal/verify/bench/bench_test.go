package bench

import (
	"encoding/json"
	"errors"
	"io"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"testing"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/ferrybook/mayfly/internal/verify/check"
	"github.com/ferrybook/mayfly/internal/verify/spawn"
)

func TestAgainstACluster(t *testing.T) {
	if testing.Short() {
		t.Skip("it starts a cluster")
	}
	program, err := spawn.Build(t.Context(), t.TempDir())
	if err != nil {
		t.Fatal(err)
	}
	cluster, err := spawn.Start(t.Context(), spawn.Options{Program: program, Dir: t.TempDir(), Flags: []string{"--routes=4", "--nodes-per-worker=1", "--gateways=2"}})
	if err != nil {
		t.Fatal(err)
	}
	defer cluster.Stop()
	target, err := Own(t.Context(), cluster)
	if err != nil {
		t.Fatal(err)
	}
	config := func(scenario string) Config {
		return Config{Workload: Workload{Seed: 1, Rate: 200, ReadsPerWrite: 1, Zipf: 1, OldShare: 0.2, Revisit: true, Echoes: 0.1, Connections: 1000},
			Scenario: scenario, Duration: time.Second, SaleRate: 300, MapRate: 300, Watchers: 8, Multiple: 2,
			History: filepath.Join(t.TempDir(), "history"), Progress: io.Discard}
	}

	for i, scenario := range Scenarios {
		if scenario == Flood { // it would take all the cores; see TestAFloodIsAMultipleOfTheMostThatIsCarried
			continue
		}
		t.Run(scenario, func(t *testing.T) {
			r, err := Run(t.Context(), target, config(scenario))
			if slices.Contains(MoveScenarios, scenario) { // see TestTheScenariosThatMoveRecords
				if err == nil || !strings.Contains(err.Error(), "needs more --shards") {
					t.Errorf("with no spare shard: %v", err)
				}
				return
			}
			if slices.Contains(SleepScenarios, scenario) { // see TestTheScenariosOfSleep
				if err == nil || !strings.Contains(err.Error(), "--idle-after") {
					t.Errorf("where no route sleeps: %v", err)
				}
				return
			}
			if err != nil {
				t.Fatal(err)
			}
			var text strings.Builder
			r.Print(&text)
			p := r.Phases[len(r.Phases)-1]
			if r.Err() != nil || r.Check.Unlogged+r.Check.Unmodelled > 0 || r.Check.Repeats == 0 || p.Writes.Succeeded < 0.8 ||
				(r.Past.PastBookings > 0) != (i > 0) || (p.Sale.Calls > 0) != (scenario == Sale || scenario == OnSale) ||
				(p.SaleReads.Calls > 0 && p.Watchers.Writes > 0) != (scenario == OnSale) || (p.Batch.Calls > 0 && p.Exported > 0) != (scenario == Neighbours) ||
				(r.Consumed != nil && r.Consumed.Bookings >= r.Past.PastBookings) != (scenario == NewConsumer) ||
				(r.Slowdown > 0) != (r.Phases[len(r.Phases)/2].Name == "onset") ||
				!regexp.MustCompile(`write p99 \d+\.\d ms.*\n$`).MatchString(text.String()) {
				t.Error(&text)
			}
		})
	}

	t.Run("a heavy day's whole past", func(t *testing.T) {
		cfg := config(KillLeader)
		cfg.Profile, cfg.Revisit, cfg.Repeat = Heavy, false, 2
		cfg.Past, cfg.PastRoutes, cfg.Details, cfg.OldRate, cfg.OldWrites = 550_000, 1, 1000, 100, 0.33
		r, err := Run(t.Context(), target, cfg)
		if err != nil {
			t.Fatal(err)
		}
		before := r.Phases[0]
		if r.Err() != nil || r.Past.PastBookings != 500 || len(r.Phases) != 3 || r.Check.Recoveries != 2 || r.Phases[1].Elections == nil ||
			before.OldReads.Succeeded != 1 || before.OldWrites.Calls == 0 || before.HTTP1 < 0.3 || before.HTTP1 > 0.7 ||
			before.Overall.StoreItems == 0 || before.Cost.Disk.UsedBytes == 0 || before.Cost.RouteBytes < cfg.Past {
			r.Print(t.Output())
			t.Fail()
		}
	})

	t.Run("a real day, and a rough one", func(t *testing.T) {
		for _, rough := range []bool{false, true} {
			cfg := config(Steady)
			cfg.Rate, cfg.Orders, cfg.Rough, cfg.Duration, cfg.Follow = 0, 30, rough, 3*time.Second, true
			r, err := Run(t.Context(), target, cfg)
			if err != nil {
				t.Fatal(err)
			}
			if p := r.Phases[0]; r.Err() != nil || r.Orders.Journeys == 0 || r.Orders.Searches == 0 || p.JourneySales.Calls == 0 || r.settling(&p) == 0 {
				r.Print(t.Output())
				t.Fail()
			}
		}
	})

	t.Run("honesty", func(t *testing.T) { testHonesty(t, target) })

	t.Run("followers", func(t *testing.T) { testFollowers(t, target) })

	t.Run("parts", func(t *testing.T) {
		var (
			parts            errgroup.Group
			results, records []string
			start            = time.Now().Add(5 * time.Second)
		)
		for n := 1; n <= 2; n++ {
			cfg := config(Steady)
			cfg.Part, cfg.StartAt, cfg.OldShare = Part{n, 2}, start, 0
			cfg.Sweeps = []time.Duration{0}
			results, records = append(results, cfg.History+".json"), append(records, cfg.History)
			parts.Go(func() error {
				r, err := Run(t.Context(), target, cfg)
				if err != nil {
					return err
				}
				data, _ := json.Marshal(r)
				return os.WriteFile(cfg.History+".json", data, 0o600)
			})
		}
		if err := parts.Wait(); err != nil {
			t.Fatal(err)
		}
		merged, err := Merge(results...)
		if err != nil {
			t.Fatal(err)
		}
		whole, err := check.Files(records, check.Options{})
		if err != nil {
			t.Fatal(err)
		}
		if p := merged.Phases[0]; merged.Err() != nil || whole.Err() != nil || merged.Check.Routes != 4 || merged.Check.Writes != whole.Writes ||
			p.Writes.Calls < 140 || p.Writes.Calls > 260 || p.Cost.Generator.Processes != 2 || p.Cost.Cluster.Processes == 0 ||
			merged.Sweeps[0].Routes != 4 || merged.Sweeps[0].Silent > 0 {
			merged.Print(t.Output())
			t.Fail()
		}
		if _, err := Merge(results[0], results[0]); err == nil {
			t.Error("a part was counted twice")
		}
		if half, err := Merge(results[0]); err != nil || !errors.Is(half.Err(), ErrInvalid) {
			t.Error("one part passed for the whole run")
		}
	})
}
