package daemon

import (
	"cmp"
	"fmt"
	"math"
	"os"
	"runtime"
	"slices"

	"github.com/ferrybook/mayfly/internal/base/linux"
	"github.com/ferrybook/mayfly/internal/daemon/admin"
	"github.com/ferrybook/mayfly/internal/daemon/topology"
	"github.com/ferrybook/mayfly/internal/proto/group"
)

// A worker costs a machine this much even when it is idle. With half as many again, the workers'
// timeouts alone take all the cores, no route ever serves, and memory grows until it runs out.
const (
	workersPerCore = 260
	bytesPerWorker = 4 << 20
	// nodesAsOneWorker further nodes on a worker cost as much again. See journal/decisions/how-many-routes.md.
	nodesAsOneWorker = 40
	// routesPerKeeper is the most that one keeper has been seen to start promptly.
	routesPerKeeper = 6000
	// usuallyAwake is how many routes a lone machine has servers for at most, where routes sleep.
	usuallyAwake = 4000
)

// awakeRoutes returns how many of --routes the default servers are to suit.
func (s *Settings) awakeRoutes() int {
	if s.IdleAfter > 0 {
		return min(s.Routes, usuallyAwake)
	}
	return s.Routes
}

// unlessIdle returns a limit that holds only if all routes are awake, or else 0.
func (s *Settings) unlessIdle(limit int) int {
	if s.IdleAfter > 0 {
		return 0
	}
	return limit
}

// mostAwake returns how many routes can be awake at a time, or 0 if this machine cannot tell.
func (m *machine) mostAwake() int {
	size, _ := m.dynamicCrewLimits()
	return min(m.mostDynamicCrews()*size, cmp.Or(m.routesThatFit(), math.MaxInt))
}

// mostDynamicCrews returns how many crews the launchers have room for beside the catalog's, or 0 if this machine cannot tell.
func (m *machine) mostDynamicCrews() int {
	workers := m.clusterWorkers()
	if workers == 0 {
		return 0
	}
	return max((workers-group.Catalog.Size())/m.Replicas, 1)
}

// cores returns how many this machine has.
func cores() int {
	if os.Getenv("GOMAXPROCS") == "" {
		return runtime.GOMAXPROCS(0) // which heeds a container's limit
	}
	return runtime.NumCPU()
}

// workersThatFit returns the default of --max-workers.
func workersThatFit() int {
	most := cores() * workersPerCore
	if memory, err := linux.Memory(); err == nil {
		most = min(most, int(memory/bytesPerWorker))
	}
	for _, allowed := range workersWithinLimits(os.DirFS("/")) {
		most = min(most, allowed)
	}
	return max(most, 1)
}

// clusterWorkers returns the most workers that the cluster's routes may need, or 0 if this machine
// cannot tell. Of several machines each knows only its own size, so there the launchers refuse.
func (s *Settings) clusterWorkers() int {
	if !s.IsLone() || len(s.Functions) > 0 {
		return 0
	}
	return s.MaxWorkers
}

// checkWorkers returns an error if --routes needs more workers than the cluster may have.
func (s *Settings) checkWorkers() error {
	needed, most := s.workers()+group.Catalog.Size(), s.unlessIdle(s.clusterWorkers())
	if most == 0 || needed <= most {
		return nil
	}
	var under string
	for limit, allowed := range workersWithinLimits(os.DirFS("/")) {
		if max(allowed, 1) == most {
			under = " under its limit on " + limit
		}
	}
	return fmt.Errorf("--routes %d needs %d workers, and this machine can run %d%s: raise --nodes-per-worker so that routes share workers, or see --max-workers", s.Routes, needed, most, under)
}

// routesThatFit returns the most routes whose nodes the cluster can keep going, or 0 if this machine
// cannot tell, or --max-workers overrules its estimate. Several machines get even shares of the nodes.
// There the workers are left out of the sum, since a launcher that has too many refuses them.
func (m *machine) routesThatFit() int {
	if !m.estimated || !m.runs(topology.Launcher) {
		return 0
	}
	nodes := (m.MaxWorkers - group.Catalog.Size()) * nodesAsOneWorker
	if machines := len(slices.Compact(m.topology.Hosts(topology.Launcher))); machines > 1 {
		nodes *= machines
	} else {
		each := m.lonePacking().Most
		nodes = nodes * each / (each + nodesAsOneWorker - 1)
	}
	return max(nodes/m.Replicas, 1)
}

// checkRoutes returns an error if --routes would never all be served.
func (m *machine) checkRoutes() error {
	if most := m.unlessIdle(m.routesThatFit()); most != 0 && m.Routes > most {
		return fmt.Errorf("--routes %d: %w", m.Routes, admin.TooManyRoutes(most))
	}
	return nil
}

// launcherCapacity returns how many workers each of this machine's launchers may run. A successor
// starts before its predecessor ends, so there is room for one more in each crew of five.
func (m *machine) launcherCapacity() int {
	launchers := 0
	for _, s := range m.topology.On(m.self) {
		if s.Kind == topology.Launcher {
			launchers++
		}
	}
	return (m.MaxWorkers+m.MaxWorkers/group.MaxNodes)/launchers + 1
}
