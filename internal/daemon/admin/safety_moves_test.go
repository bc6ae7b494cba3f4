package admin

import (
	"strings"
	"testing"

	"github.com/ferrybook/mayfly/internal/daemon/topology"
)

// Bug A390. A route of three nodes has a record on a, and none on e, until a move that begins after the answer.
func TestTwoMachinesThatAreSafeToStopStaySoWhileRecordsMove(t *testing.T) {
	t.Parallel()
	top, servers := fiveWellMachines()
	rm, _ := New(Config{}, top).newRemoval(Question{Stop, []string{"a", "e"}})
	weighOn := func(shards ...int) error {
		e := wellRoute(servers)
		e.entries[0].Shards, e.inventories[0].Group.Shards, e.inventories[0].Records = shards, shards, e.inventories[0].Records[:3]
		_, err := rm.weigh(e)
		return err
	}
	for _, shards := range [][]int{{0, 1, 4}, {0, 1, 2}, {1, 2, 3}} {
		if err := weighOn(shards...); err == nil || !strings.Contains(err.Error(), "would be left with 1") {
			t.Errorf("a route on %v could lose its majority, and the objection is %v", shards, err)
		}
	}
	top.List.Draining = []int{4}
	rm.SetTopology(top)
	if err := weighOn(0, 1, 2); err != nil {
		t.Errorf("no record can move to e, and yet: %v", err)
	}
}

func TestWhatIsSafeWhereverRecordsMove(t *testing.T) {
	t.Parallel()
	for _, test := range []struct {
		zones, targets string // a letter for each machine
		dead           []int
		safe           bool
	}{
		{"xyzxyzxyz", "cfi", nil, true},
		{"xyzxyzxyz", "gh", nil, true},
		{"xyzxyzxyz", "ghi", nil, false},
		{"xyzxyzxyz", "gh", []int{0}, false},
		{"xyzxyzxyz", "gh", []int{5}, true},
		{"xyzxyzxyz", "g", []int{0, 1}, true},
		{"xyzxyzxyz", "ab", []int{0}, true},
		{"xxxxxxxxx", "cfi", nil, false},
	} {
		var machines []topology.Machine
		for i, zone := range test.zones {
			machines = append(machines, topology.Machine{Host: string(rune('a' + i)), Zone: string(zone), Roles: topology.Roles{Shards: 1}})
		}
		top, servers := topology.New(machines), serverStates{}
		for _, s := range top.Servers[topology.Store] {
			servers[topology.Store] = append(servers[topology.Store], serverState{Server: s, answered: true, working: true})
		}
		servers.fail(topology.Store, test.dead...)
		rm, _ := New(Config{}, top).newRemoval(Question{Stop, strings.Split(test.targets, "")})
		if _, err := rm.weigh(wellRoute(servers)); (err == nil) != test.safe {
			t.Errorf("%+v: the objection is %v", test, err)
		}
	}
}

// Bug K111. The one route so far has five nodes.
func TestWhatIsSafeToStopStaysSoForARouteThatIsCreatedLater(t *testing.T) {
	t.Parallel()
	for _, test := range []struct {
		replicas int
		targets  string
		safe     bool
	}{{5, "de", true}, {3, "de", false}, {3, "e", true}, {1, "e", false}} {
		top, servers := fiveWellMachines()
		rm, _ := New(Config{Replicas: test.replicas}, top).newRemoval(Question{Stop, strings.Split(test.targets, "")})
		if _, err := rm.weigh(wellRoute(servers)); (err == nil) != test.safe {
			t.Errorf("%+v: the objection is %v", test, err)
		}
	}
}

// Bug K154.
func TestWhatIsSafeToStopStaysSoForARouteThatAnotherMachineCreates(t *testing.T) {
	t.Parallel()
	top, servers := fiveWellMachines()
	rm, _ := New(Config{Replicas: 5}, top).newRemoval(Question{Stop, []string{"d", "e"}})
	e := wellRoute(servers)
	e.replicas = []int{5, 3}
	if _, err := rm.weigh(e); err == nil {
		t.Error("it is called safe, and a route of three could be left with one")
	}
}
