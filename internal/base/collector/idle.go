package collector

import (
	"context"
	"runtime/debug"
	"runtime/metrics"
	"time"

	"github.com/ferrybook/mayfly/internal/base/clock"
)

const (
	// A process is idle if it allocates less than idleBytes in idleFor. Just after a burst, lullBytes will do:
	// waiting followers and a shard's cleaning take some. A light and steady load is neither.
	idleFor              = 5 * time.Second
	idleBytes, lullBytes = 1 << 20, 16 << 20
	// spareBytes is how much memory beyond its live heap an idle process keeps.
	spareBytes = 16 << 20
)

// ReleaseWhenIdle gives the system back the memory that a burst of work has left behind, until ctx is done.
// The runtime would keep twice the live heap for good, and more than that for minutes. See journal/decisions/many-routes.md.
func ReleaseWhenIdle(ctx context.Context) {
	heap := []metrics.Sample{{Name: "/gc/heap/allocs:bytes"}, {Name: "/gc/heap/live:bytes"}, {Name: "/memory/classes/heap/objects:bytes"}, {Name: "/memory/classes/heap/free:bytes"}}
	for before, burst := uint64(0), uint64(0); clock.Sleep(ctx, idleFor); {
		metrics.Read(heap)
		allocated, live, held := heap[0].Value.Uint64(), heap[1].Value.Uint64(), heap[2].Value.Uint64()+heap[3].Value.Uint64()
		lately := allocated - before
		if lately < max(idleBytes, min(lullBytes, burst/8)) && held > live+spareBytes {
			debug.FreeOSMemory()
		}
		before, burst = allocated, max(lately, burst*7/8)
	}
}
