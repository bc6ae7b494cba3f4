package process

import (
	"context"
	"os"
	"runtime"
	"runtime/debug"
	"runtime/metrics"
	"sync"
	"time"

	"github.com/ferrybook/mayfly/internal/proto/group"
)

const (
	// The runtime gives the collector a quarter of the cores, so with four it has one to itself.
	collectorCores = 4
	heapCheckEvery = 50 * time.Millisecond
	// A collection is due when the heap has doubled since the last, and grown by this too.
	heapSlack = 8 << 20
)

// tuner returns a function that sets the garbage collector for a worker which has grown to so many nodes,
// until ctx is done. It leaves alone what the environment has set.
func tuner(ctx context.Context) func(nodes int) {
	oneOfManyCores := runtime.GOMAXPROCS(0) == 1 && runtime.NumCPU() > 1
	lendCores := sync.OnceFunc(func() {
		debug.SetGCPercent(200) // in case collect falls behind
		go collect(ctx)
	})
	return func(nodes int) {
		if os.Getenv("GOMEMLIMIT") == "" {
			debug.SetMemoryLimit(96<<20 + int64(nodes)<<20) // one node fits the smallest function, 128 MB
		}
		if os.Getenv("GOGC") == "" && oneOfManyCores && group.Crowded(nodes) {
			lendCores()
		}
	}
}

// collect collects the garbage before the runtime would, and lends it cores meanwhile.
//
// A worker is cheapest on one core. But there the collector takes turns with the loop, for
// as long as it takes to mark the heap of hundreds of nodes, and their bookings wait.
func collect(ctx context.Context) {
	samples := []metrics.Sample{{Name: "/gc/heap/live:bytes"}, {Name: "/memory/classes/heap/objects:bytes"}}
	for tick := time.Tick(heapCheckEvery); ctx.Err() == nil; <-tick {
		metrics.Read(samples)
		live, inUse := samples[0].Value.Uint64(), samples[1].Value.Uint64()
		if inUse > 2*live+heapSlack {
			runtime.GOMAXPROCS(collectorCores)
			runtime.GC()
			runtime.GOMAXPROCS(1)
		}
	}
}
