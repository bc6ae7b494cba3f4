package host

import (
	"os"
	"runtime/debug"
)

// tune sets the garbage collector for a worker of so many nodes, unless the
// environment has.
func tune(nodes int) {
	if os.Getenv("GOMEMLIMIT") == "" {
		debug.SetMemoryLimit(96<<20 + int64(nodes)<<20) // one node fits the smallest function, 128 MB
	}
}
