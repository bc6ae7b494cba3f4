package process

import (
	"context"
	"os"
	"runtime"
	"runtime/debug"
	"sync"

	"github.com/ferrybook/mayfly/internal/base/collector"
	"github.com/ferrybook/mayfly/internal/proto/group"
)

// heapSlack is for [collector.New].
const heapSlack = 8 << 20

// tuner returns a function that sets the garbage collector for a worker which has grown to so many nodes,
// until ctx is done. It leaves alone what the environment has set.
func tuner(ctx context.Context) func(nodes int) {
	oneCore := runtime.GOMAXPROCS(0) == 1
	lendCores := sync.OnceFunc(func() { go collector.New(heapSlack).Run(ctx) })
	return func(nodes int) {
		if os.Getenv("GOMEMLIMIT") == "" {
			debug.SetMemoryLimit(96<<20 + int64(nodes)<<20) // one node fits the smallest function, 128 MB
		}
		if oneCore && group.Crowded(nodes) {
			lendCores()
		}
	}
}
