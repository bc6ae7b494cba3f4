package bench

import (
	"context"
	"runtime"
	"runtime/debug"
	"runtime/metrics"
	"sync"
	"time"
)

// tune suits the runtime to making load, until it is undone.
//
// A garbage collection takes a quarter of the generator's cores for some tens of milliseconds,
// and delays each step of a call a little. Left to itself Go collects every few
// seconds. So the generator spends memory, and collects about every twenty.
func (c Config) tune() (undo func()) {
	if c.Cores == 0 {
		return func() {}
	}
	const garbagePerTry, between = 1600, 20 // bytes; seconds
	slack := min(max(between*garbagePerTry*c.mostTries(), 64e6), 2e9)
	allCores, usualGC := runtime.GOMAXPROCS(c.Cores), debug.SetGCPercent(-1)
	ctx, cancel := context.WithCancel(context.Background())
	var collector sync.WaitGroup
	collector.Go(func() { collect(ctx, uint64(slack)) })
	return func() {
		cancel()
		collector.Wait()
		runtime.GOMAXPROCS(allCores)
		debug.SetGCPercent(usualGC)
	}
}

// collect collects whenever the heap has grown by the slack, or has doubled if that is more.
func collect(ctx context.Context, slack uint64) {
	heap := []metrics.Sample{{Name: "/gc/heap/live:bytes"}, {Name: "/memory/classes/heap/objects:bytes"}}
	for Sleep(ctx, 250*time.Millisecond) == nil {
		metrics.Read(heap)
		live, size := heap[0].Value.Uint64(), heap[1].Value.Uint64()
		if size > live+max(slack, live) {
			runtime.GC()
		}
	}
}
