package daemon

import (
	"strings"
	"testing"

	"github.com/spf13/pflag"

	"github.com/ferrybook/mayfly/internal/daemon/topology"
	"github.com/ferrybook/mayfly/internal/platform/launcher"
)

func complete(t *testing.T, flags string) (Settings, error) {
	var s Settings
	f := pflag.NewFlagSet("up", pflag.ContinueOnError)
	s.Bind(f)
	if err := f.Parse(append(strings.Fields(flags), "--data", t.TempDir())); err != nil {
		t.Fatal(err)
	}
	err := s.Complete(f)
	return s, err
}

// Bug O3.
func TestUpRefusesOnlyWhatTheMachineCannotRun(t *testing.T) {
	for flags, refused := range map[string]bool{
		"":                                                 false,
		"--routes 2000 --nodes-per-worker 667":             false,
		"--routes 1000000":                                 true,
		"--routes 1000000 --nodes-per-worker 1":            true,
		"--routes 250000 --lambda f":                       false,
		"--routes 250001 --lambda f":                       true,
		"--routes 30 --max-workers 10":                     false,
		"--routes 30 --max-workers 9":                      true,
		"--routes 3 --nodes-per-worker 1 --max-workers 20": false,
		"--routes 3 --nodes-per-worker 1 --max-workers 19": true,
	} {
		if _, err := complete(t, flags); (err != nil) != refused {
			t.Errorf("up %s: %v", flags, err)
		}
	}
}

// Bugs O3 and C7.
func TestAMachinesLaunchersShareItsCapacity(t *testing.T) {
	s, err := complete(t, "--launchers 2 --max-workers 500")
	if err != nil {
		t.Fatal(err)
	}
	m := &machine{Settings: s}
	if _, err = m.survey(); err != nil {
		t.Fatal(err)
	}
	_, cfg := m.configure(m.topology.Servers[topology.Launcher][0])
	if capacity := cfg.(launcher.Config).Capacity; capacity != 301 {
		t.Errorf("a launcher may run %d workers, and not half of 500 and their successors", capacity)
	}
}

// On four cores, 20,000 routes on few enough workers were accepted, and never served.
func TestUpRefusesMoreNodesThanItsCoresCanKeepGoing(t *testing.T) {
	for _, test := range []struct {
		flags    string
		machines int
		refused  bool
	}{
		{"--routes 20000", 1, true},
		{"--routes 6000", 1, false},
		{"--routes 250000 --idle-after 1m", 1, false},
		{"--routes 20000 --replicas 1", 1, false},
		{"--routes 20000 --max-workers 1040", 1, false},
		{"--routes 20000", 5, false},
		{"--routes 20000", 2, true},
	} {
		s, err := complete(t, test.flags+" --nodes-per-worker 667")
		if err != nil {
			t.Fatal(err)
		}
		s.MaxWorkers = 4 * workersPerCore
		machines := make([]topology.Machine, test.machines)
		for i := range machines {
			machines[i] = topology.Machine{Host: strings.Repeat("m", i), Roles: topology.Roles{Launchers: 1}}
		}
		m := &machine{Settings: s, topology: topology.New(machines)}
		if err := m.checkRoutes(); (err != nil) != test.refused {
			t.Errorf("up %s on %d machines: %v", test.flags, test.machines, err)
		}
	}
}
