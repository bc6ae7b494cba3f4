package collector

import (
	"context"
	"runtime/debug"
	"runtime/metrics"
	"time"

	"github.com/ferrybook/mayfly/internal/base/clock"
)

const (
	// A process is idle if it allocates less than idleBytes in idleFor.
	idleFor   = 5 * time.Second
	idleBytes = 4 << 20
	// spareBytes is how much memory beyond its live heap an idle process keeps.
	spareBytes = 16 << 20
)

// ReleaseWhenIdle gives the system back the memory that a burst of work has left behind, until ctx is done.
// The runtime would keep twice the live heap for good, and more than that for minutes. See journal/many-routes.md.
func ReleaseWhenIdle(ctx context.Context) {
	heap := []metrics.Sample{{Name: "/gc/heap/allocs:bytes"}, {Name: "/gc/heap/live:bytes"}, {Name: "/memory/classes/heap/objects:bytes"}, {Name: "/memory/classes/heap/free:bytes"}}
	for before := uint64(0); clock.Sleep(ctx, idleFor); {
		metrics.Read(heap)
		allocated, live, held := heap[0].Value.Uint64(), heap[1].Value.Uint64(), heap[2].Value.Uint64()+heap[3].Value.Uint64()
		if allocated-before < idleBytes && held > live+spareBytes {
			debug.FreeOSMemory()
		}
		before = allocated
	}
}
