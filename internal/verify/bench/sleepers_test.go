package bench

import (
	"io"
	"path/filepath"
	"testing"
	"time"

	"github.com/ferrybook/mayfly/internal/verify/spawn"
)

func TestTheScenariosOfSleep(t *testing.T) {
	if testing.Short() {
		t.Skip("it starts a cluster")
	}
	program, err := spawn.Build(t.Context(), t.TempDir())
	if err != nil {
		t.Fatal(err)
	}
	cluster, err := spawn.Start(t.Context(), spawn.Options{Program: program, Dir: t.TempDir(), Flags: []string{"--routes=12", "--idle-after=2s"}})
	if err != nil {
		t.Fatal(err)
	}
	defer cluster.Stop()
	target, err := Own(t.Context(), cluster)
	if err != nil {
		t.Fatal(err)
	}
	target.IdleAfter = 2 * time.Second
	r, err := Run(t.Context(), target, Config{
		Workload: Workload{Seed: 1, Rate: 100, ReadsPerWrite: 1, Echoes: 0.1, Connections: 1000, Awake: 3, Sleepers: 5, SleeperPast: 5000},
		Scenario: ManyRoutes, Duration: time.Second, History: filepath.Join(t.TempDir(), "history"), Progress: io.Discard,
	})
	if err != nil {
		t.Fatal(err)
	}
	s := r.Sleeping
	if r.Broken() || r.Check.Unlogged+r.Check.Unmodelled > 0 || s.Routes != 12 || r.Routes != 3 || len(s.Views) != 5 || s.Ready == 0 ||
		s.Wakes.Waits.Count() != 5 || s.Crowds[0].Waits.Count() != 5 || s.Restart.Waits.Count() != 3 {
		t.Fail()
	}
	r.Print(t.Output())
}
