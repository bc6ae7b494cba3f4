package bench

import (
	"context"
	"os"
	"runtime"
	"runtime/debug"
	"runtime/metrics"
	"sync"
	"time"
)

// tune suits the runtime to making load, until it is undone.
//
// When Go times its own collections, it makes whoever allocates help to finish them in time,
// and the load is late. One that is asked for has no deadline, and runs beside the load.
// Each still makes some 20 ms of calls late, and so they are rare. See journal/decisions/turns.md.
func (c Config) tune() (undo func()) {
	if c.Cores == 0 {
		return func() {}
	}
	const garbagePerTry, between = 500, 16 // bytes; seconds
	slack := min(max(between*garbagePerTry*c.mostTries(), 64e6), 800e6)
	allCores, usualGC := runtime.GOMAXPROCS(c.Cores), debug.SetGCPercent(-1)
	touch(int(slack))
	ctx, cancel := context.WithCancel(context.Background())
	var chores sync.WaitGroup
	chores.Go(func() { collect(ctx, uint64(slack)) })
	chores.Go(func() {
		for err := error(nil); err == nil; err = Sleep(ctx, 250*time.Millisecond) {
			askForSlices(shortSlice)
		}
	})
	return func() {
		cancel()
		chores.Wait()
		askForSlices(0)
		runtime.GOMAXPROCS(allCores)
		debug.SetGCPercent(usualGC)
	}
}

// touch has the system back so much of the heap now. On a virtual machine a page's first use can take as long as
// several calls, and an outage's backlog takes 30,000 pages a second.
func touch(bytes int) {
	heap := make([]byte, bytes)
	for i := 0; i < len(heap); i += os.Getpagesize() {
		heap[i] = 1
	}
	runtime.GC()
}

// collect collects whenever the heap has grown by the slack, or has doubled if that is more.
func collect(ctx context.Context, slack uint64) {
	heap := []metrics.Sample{{Name: "/gc/heap/live:bytes"}, {Name: "/memory/classes/heap/objects:bytes"}}
	for Sleep(ctx, 250*time.Millisecond) == nil {
		metrics.Read(heap)
		live, size := heap[0].Value.Uint64(), heap[1].Value.Uint64()
		if size > live+max(slack, live) {
			// The marking takes a quarter of the threads, and most of the rest are kept by naps.
			own := runtime.GOMAXPROCS(runtime.GOMAXPROCS(0) * 4 / 3)
			runtime.GC()
			runtime.GOMAXPROCS(own)
		}
	}
}
