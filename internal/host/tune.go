package host

import (
	"os"
	"runtime/debug"

	"github.com/ferrybook/mayfly/internal/heap"
)

// crowded is the number of nodes from which a worker's memory is worth less than
// its time.
const crowded = 32

// tune sets the garbage collector for a worker of so many nodes, unless the
// environment has.
func tune(nodes int) {
	limit := 96<<20 + nodes<<20 // one node fits the smallest function, 128 MB
	if os.Getenv("GOMEMLIMIT") == "" {
		debug.SetMemoryLimit(int64(limit))
	}
	if nodes >= crowded {
		heap.Huge(limit / 2)
	}
}
