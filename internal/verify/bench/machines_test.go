package bench

import (
	"fmt"
	"io"
	"math/rand/v2"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/ferrybook/mayfly/internal/daemon/admin"
	"github.com/ferrybook/mayfly/internal/verify/spawn"
)

func TestAFleetKeepsItsCostWhileMachinesAreDown(t *testing.T) {
	if testing.Short() {
		t.Skip("it starts a cluster")
	}
	program, err := spawn.Build(t.Context(), t.TempDir())
	if err != nil {
		t.Fatal(err)
	}
	options := spawn.Options{Program: program, Dir: t.TempDir(), Flags: []string{"--routes=4"}, Env: []string{"GOMAXPROCS=2"}}
	fleet, err := spawn.StartFleet(t.Context(), spawn.Layout{Machines: 16}, options)
	if err != nil {
		t.Fatal(err)
	}
	defer fleet.Stop()
	target, err := OwnFleet(t.Context(), fleet)
	if err != nil {
		t.Fatal(err)
	}
	r, err := Run(t.Context(), target, Config{Workload: Workload{Seed: 1, Rate: 100, ReadsPerWrite: 1, Connections: 1000},
		Scenario: Machines, Phases: []string{Idle, Steady, "dead-launchers"}, Victims: 2, Duration: 2 * time.Second,
		History: filepath.Join(t.TempDir(), "history"), Progress: io.Discard})
	if err != nil {
		t.Fatal(err)
	}
	var text strings.Builder
	r.Print(&text)
	var names []string
	for _, p := range r.Phases {
		names = append(names, p.Name)
	}
	if r.Err() != nil || !slices.Equal(names, []string{Steady, "onset of dead-launchers", "dead-launchers"}) {
		t.Fatal(&text)
	}
	idle, calm, harmed := r.Fleet.Idle, r.Phases[0].Cost, r.Phases[2].Cost
	if idle.Kinds[admin.KindUp].Processes != 16 || calm.Kinds[admin.KindLauncher].Processes != 8 || calm.Kinds[admin.KindWorker].Cores == 0 ||
		harmed.Kinds[admin.KindUp].Processes != 14 || harmed.Kinds[admin.KindStore].Cores == 0 || len(harmed.Stale) < 2 || len(harmed.Unheard) > 0 ||
		r.Phases[2].Overall.StoreWrites == 0 {
		t.Error(&text)
	}
}

func TestTheLaunchersThatAreHarmedHaveWorkers(t *testing.T) {
	fleet := &spawn.Fleet{Layout: spawn.Layout{Machines: 100, Shards: 5, Fronts: 3}}
	for i := range fleet.Machines {
		up := new(spawn.Cluster)
		up.Admin = fmt.Sprintf("m%d:8081", i)
		fleet.Ups = append(fleet.Ups, up)
	}
	var route admin.Route
	route.Nodes = slices.Grow(route.Nodes, 3)[:3]
	route.Nodes[0].Host, route.Nodes[1].Host, route.Nodes[2].Host = "m20", "m47", "m2"

	sorted := busiestLast(fleet, []admin.Route{route}, rand.New(rand.NewPCG(1, 1)))
	if victims := lastMachines(sorted, 2); !slices.Contains(victims, fleet.Ups[20]) || !slices.Contains(victims, fleet.Ups[47]) {
		t.Errorf("the victims are %s and %s", victims[0].Admin, victims[1].Admin)
	}
	if n := fleet.FirstLauncher(); !slices.Equal(sorted.Ups[:n], fleet.Ups[:n]) {
		t.Error("a machine that has no launcher has changed its place")
	}
}

func TestPhasesAreChecked(t *testing.T) {
	for _, phases := range [][]string{nil, {"stedy"}, {Steady, Idle}} {
		if CheckPhases(phases) == nil {
			t.Errorf("%q passed", phases)
		}
	}
}
