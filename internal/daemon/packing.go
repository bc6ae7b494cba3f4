package daemon

import (
	"cmp"
	"errors"
	"slices"
	"strconv"

	"github.com/ferrybook/mayfly/internal/catalog"
	"github.com/ferrybook/mayfly/internal/daemon/topology"
	"github.com/ferrybook/mayfly/internal/proto/group"
	"github.com/ferrybook/mayfly/internal/proto/members"
)

// A worker runs on one core, and each further crew costs wake-ups. So unless --nodes-per-worker is a number,
// routes are spread over as many workers as there are cores for, and no more. See journal/decisions/crews.md.
const (
	// coresPerWorker leaves half of a lone machine to its servers.
	coresPerWorker = 2
	// workersPerLauncher is for several machines, of which none knows the others' cores.
	workersPerLauncher = 2
	// crewsForLaunchers is the most that launchers alone bring about. Calls share a frame only within a crew,
	// so more crews send more packets for the same work. See journal/decisions/fewer-crews.md.
	crewsForLaunchers = 6
	// routesPerCrew is as many as a crew carries on a busy day, while one of its workers is being replaced.
	// With more, its links have less room for the backlog of an outage. See journal/bugs/a400-a-backlog-fills-the-link.md.
	routesPerCrew = 500
	// On a lone machine, the workers of a crew too many would take turns with the others on their cores. See journal/decisions/cold-nodes.md.
	routesPerCrewOfOneMachine = 667

	// A function has a share of a core, and a megabyte for each node.
	routesPerCrewOfFunctions = 100
	crewsOfFunctions         = 4
)

// nodesPerWorker is the value of --nodes-per-worker, with 0 for auto.
type nodesPerWorker int

func (n *nodesPerWorker) Type() string { return "int" }

func (n *nodesPerWorker) String() string {
	if *n == 0 {
		return "auto"
	}
	return strconv.Itoa(int(*n))
}

func (n *nodesPerWorker) Set(text string) error {
	value, err := strconv.Atoi(text)
	if text != "auto" && (err != nil || value < 1) {
		return errors.New("it must be auto, or a number of at least 1")
	}
	*n = nodesPerWorker(value)
	return nil
}

// autoPacking returns the packing that suits a cluster. Every shard gets some crew.
// It keeps as many stored crews as the launchers have cores for: records stay on their shards, so a merged crew would write to many.
func (s *Settings) autoPacking(machines, launchers, shards int, stored catalog.Packing) catalog.Packing {
	replicas := max(s.Replicas, 1)
	p := catalog.Packing{Most: routesPerCrew, Crews: min(launchers*workersPerLauncher/replicas, max(crewsForLaunchers, stored.Crews))}
	switch {
	case len(s.Functions) > 0:
		p = catalog.Packing{Most: routesPerCrewOfFunctions, Crews: crewsOfFunctions}
	case machines == 1:
		p = catalog.Packing{Most: routesPerCrewOfOneMachine, Crews: cores() / coresPerWorker / replicas}
	}
	p.Crews = max(p.Crews, (shards+replicas-1)/replicas)
	if most := s.clusterWorkers(); most > 0 {
		p.Crews = min(p.Crews, (most-group.Catalog.Size())/replicas)
	}
	p.Crews = max(p.Crews, 1)
	return p
}

// packing returns how routes are to share workers, given how the catalog says that they do.
// Of several machines each remembers its own --nodes-per-worker, so there the catalog's stands unless that is given.
// Even then it counts only once, since a machine that has started later may have been given another.
func (m *machine) packing(t topology.Topology, stored catalog.Packing) catalog.Packing {
	s, n := &m.Settings, m.NodesPerWorker
	//guard:machine-imposes-its-packing-only-once m.packed.Load() => false
	if !s.IsLone() && (!s.packingGiven || m.packed.Load()) && stored != (catalog.Packing{}) {
		n = stored.Flag()
	}
	if n > 0 {
		return catalog.Packing{Most: n}
	}
	shards := slices.DeleteFunc(t.List.Shards(), func(s members.Shard) bool { return s.Dead || s.Gone })
	return s.autoPacking(len(t.Machines), len(t.Servers[topology.Launcher]), len(shards), stored)
}

// lonePacking is the packing of a machine that is a cluster by itself.
func (s *Settings) lonePacking() catalog.Packing {
	if s.NodesPerWorker > 0 {
		return catalog.Packing{Most: s.NodesPerWorker}
	}
	return s.autoPacking(1, s.Roles.Launchers, s.Roles.Shards, catalog.Packing{})
}

// workers returns how many workers --routes needs on a lone machine or on functions, apart from the catalog's.
func (s *Settings) workers() int { return s.lonePacking().CrewsFor(s.awakeRoutes()) * s.Replicas }

// dynamicCrewLimits returns how many routes that are awake may share workers, and how many calls a second.
func (m *machine) dynamicCrewLimits() (routes int, calls float64) {
	const callsPerRoute = 40 // at the peak, which a stored crew carries
	usual := m.autoPacking(1, 1, 1, catalog.Packing{}).Most
	if !m.IsLone() {
		usual = min(usual, routesPerCrew)
	}
	return cmp.Or(m.packedAs(), usual), float64(usual * callsPerRoute)
}
