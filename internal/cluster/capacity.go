package cluster

import (
	"fmt"
	"os"
	"runtime"

	"golang.org/x/sys/unix"

	"github.com/ferrybook/mayfly/internal/cluster/topology"
	"github.com/ferrybook/mayfly/internal/proto/group"
)

// A worker costs a machine this much even when it is idle. With half as many again, the workers'
// timeouts alone take all the cores, no route ever serves, and memory grows until it runs out.
const (
	workersPerCore = 260
	bytesPerWorker = 4 << 20
)

// workersThatFit returns the default of --max-workers.
func workersThatFit() int {
	cores := runtime.NumCPU()
	if os.Getenv("GOMAXPROCS") == "" {
		cores = runtime.GOMAXPROCS(0) // which heeds a container's limit
	}
	most := cores * workersPerCore
	var machine unix.Sysinfo_t
	if unix.Sysinfo(&machine) == nil {
		most = min(most, int(uint64(machine.Totalram)*uint64(machine.Unit)/bytesPerWorker))
	}
	for _, allowed := range workersWithinLimits(os.DirFS("/")) {
		most = min(most, allowed)
	}
	return max(most, 1)
}

// clusterWorkers returns the most workers that the cluster's routes may need, or 0 if this machine
// cannot tell. Of several machines each knows only its own size, so there the launchers refuse.
func (s *Settings) clusterWorkers() int {
	if s.File != "" || len(s.Functions) > 0 {
		return 0
	}
	return s.MaxWorkers
}

// checkWorkers returns an error if --routes needs more workers than the cluster may have.
func (s *Settings) checkWorkers() error {
	crews := int(group.CrewOf(group.Number(s.Routes), s.NodesPerWorker))
	needed, most := crews*s.Replicas+group.Catalog.Size(), s.clusterWorkers()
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
