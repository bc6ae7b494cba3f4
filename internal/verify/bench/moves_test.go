package bench

import (
	"io"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/ferrybook/mayfly/internal/verify/spawn"
)

func TestTheScenariosThatMoveRecords(t *testing.T) {
	if testing.Short() {
		t.Skip("it starts clusters")
	}
	program, err := spawn.Build(t.Context(), t.TempDir())
	if err != nil {
		t.Fatal(err)
	}
	for _, scenario := range MoveScenarios {
		t.Run(scenario, func(t *testing.T) {
			t.Parallel()
			cluster, err := spawn.Start(t.Context(), spawn.Options{Program: program, Dir: t.TempDir(), Flags: []string{"--routes=19", "--shards=10", "--move-after=5s"}})
			if err != nil {
				t.Fatal(err)
			}
			defer cluster.Stop()
			target, err := Own(t.Context(), cluster)
			if err != nil {
				t.Fatal(err)
			}
			r, err := Run(t.Context(), target, Config{Workload: Workload{Seed: 1, Rate: 100, ReadsPerWrite: 1, Zipf: 1, Connections: 1000},
				Scenario: scenario, Duration: 40 * time.Second, History: filepath.Join(t.TempDir(), "history"), Progress: io.Discard})
			if err != nil {
				t.Fatal(err)
			}
			var text strings.Builder
			r.Print(&text)
			t.Log(&text)
			if r.Err() != nil || r.Check.Unlogged > 0 || r.Phases[len(r.Phases)-1].Name != moving {
				t.Error("an answer is wrong or unchecked, or nothing has moved")
			}
		})
	}
}
