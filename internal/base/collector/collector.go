// Package collector keeps the garbage collector from stopping a process that runs on one core.
//
// A busy loop is cheapest on one core. But there the collector takes turns with it, and the runtime
// does not look at the network until the heap has been marked and swept. All the process's calls wait
// for that. So the garbage is collected before the runtime would do it, on cores that are lent
// for the purpose. See journal/decisions/the-peak.md.
package collector

import (
	"context"
	"os"
	"runtime"
	"runtime/debug"
	"runtime/metrics"
	"time"

	"github.com/ferrybook/mayfly/internal/base/clock"
)

const (
	// The runtime gives the collector a quarter of the cores, so with four it has one to itself.
	cores = 4
	// Every is how often to call [Collector.Tend].
	Every = 50 * time.Millisecond
)

// A Collector collects when the heap has grown by its [headroom] since the last time, and by some slack too.
// The nil Collector leaves it to the runtime.
type Collector struct {
	slack   uint64
	percent int
	heap    []metrics.Sample
}

// New returns nil if the environment has set the collector, or there is no core to lend.
func New(slack uint64) *Collector {
	if os.Getenv("GOGC") != "" || runtime.NumCPU() == 1 {
		return nil
	}
	return &Collector{slack: slack, heap: []metrics.Sample{{Name: "/gc/heap/live:bytes"}, {Name: "/memory/classes/heap/objects:bytes"}}}
}

// Run tends the heap until ctx is done. Nothing else may set GOMAXPROCS meanwhile.
func (c *Collector) Run(ctx context.Context) {
	for tick := time.Tick(Every); c != nil && ctx.Err() == nil; <-tick {
		c.Tend()
	}
}

// Tend collects the garbage if that is due, and returns when it is done.
func (c *Collector) Tend() {
	if c == nil {
		return
	}
	metrics.Read(c.heap)
	live, inUse := c.heap[0].Value.Uint64(), c.heap[1].Value.Uint64()
	if percent := backstop(live, c.slack); percent != c.percent {
		c.percent = percent
		debug.SetGCPercent(percent)
	}
	if inUse > live+headroom(live)+c.slack {
		own := runtime.GOMAXPROCS(max(runtime.GOMAXPROCS(0), cores))
		runtime.GC()
		runtime.GOMAXPROCS(own)
	}
}

// headroom lets a small heap double. A large one is mostly cached bytes, which cost a collection nothing.
func headroom(live uint64) uint64 { return max(min(live, 64<<20), live/2) }

// KeepHeadroom has the runtime collect at about so many bytes of garbage once the live heap is larger than
// that, or at an eighth of it, until ctx is done. It suits a heap that has few pointers.
func KeepHeadroom(ctx context.Context, bytes uint64) {
	live := []metrics.Sample{{Name: "/gc/heap/live:bytes"}}
	for percent := 100; os.Getenv("GOGC") == "" && clock.Sleep(ctx, 2*time.Second); {
		metrics.Read(live)
		if p := max(int(100*bytes/max(live[0].Value.Uint64(), bytes)), 12); p != percent {
			percent = p
			debug.SetGCPercent(p)
		}
	}
}

// backstop returns the GOGC at which the runtime collects only if Tend has fallen well behind.
func backstop(live, slack uint64) int {
	const leastHeap = 4 << 20 // the runtime counts a smaller one as this
	return int(200 + 200*slack/max(live, leastHeap))
}
