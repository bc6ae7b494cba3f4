package sim

import (
	"runtime"
	"sync/atomic"
	"testing"
)

func TestSeedsWithHealing(t *testing.T) {
	var replaced atomic.Int64
	Sweep(t.Context(), Range{1, max(int(scaled(100)), 5)}, runtime.GOMAXPROCS(0), Options{Healing: true}, func(seed uint64, r Result) {
		if replaced.Add(int64(r.Paths[shardReplaced])); r.Failure != nil {
			t.Errorf("seed %d with healing: %s", seed, verdict(r.Failure))
		}
	})
	if replaced.Load() == 0 {
		t.Error("no shard was ever replaced")
	}
}
