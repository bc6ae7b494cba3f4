// Package collector keeps the garbage collector from stopping a process that runs on one core.
//
// A busy loop is cheapest on one core. But there the collector takes turns with it, and the runtime
// does not look at the network until the heap has been marked and swept. All the process's calls wait
// for that. So the garbage is collected before the runtime would do it, on cores that are lent
// for the purpose. See journal/the-peak.md.
package collector

import (
	"context"
	"os"
	"runtime"
	"runtime/debug"
	"runtime/metrics"
	"time"
)

const (
	// The runtime gives the collector a quarter of the cores, so with four it has one to itself.
	cores = 4
	// Every is how often to call [Collector.Tend].
	Every = 50 * time.Millisecond
)

// A Collector collects when the heap has doubled since the last time, and grown by some slack too.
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
	if inUse > 2*live+c.slack {
		own := runtime.GOMAXPROCS(max(runtime.GOMAXPROCS(0), cores))
		runtime.GC()
		runtime.GOMAXPROCS(own)
	}
}

// backstop returns the GOGC at which the runtime collects only if Tend has fallen well behind.
func backstop(live, slack uint64) int {
	const leastHeap = 4 << 20 // the runtime counts a smaller one as this
	return int(200 + 200*slack/max(live, leastHeap))
}
