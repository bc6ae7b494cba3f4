package shard

import (
	"maps"
	"slices"
	"strings"
	"sync/atomic"
)

// Written keeps track of the partitions that calls change, while a disk refills. Once the
// lease holds, only the shard's loop may use it.
type Written struct {
	follows  atomic.Bool
	underWay map[string]int // calls, by partition; zero for one whose calls have ended since the last Take
}

// Follow says whether to keep track.
func (w *Written) Follow(on bool) { w.follows.Store(on) }

// Begin is told of a change before the store is.
func (w *Written) Begin(partition string) {
	if w.underWay == nil {
		w.underWay = map[string]int{}
	}
	w.underWay[partition]++
}

// End is told that it has returned.
func (w *Written) End(partition string) { w.underWay[partition]-- }

// Take returns the partitions that may have changed since it was last called.
func (w *Written) Take() []string {
	all := slices.Collect(maps.Keys(w.underWay))
	maps.DeleteFunc(w.underWay, func(_ string, calls int) bool { return calls == 0 })
	return all
}

func (c *call) noteWritten(partition string) {
	if l := c.loop.lease; l != nil && l.Written.follows.Load() {
		partition = strings.Clone(partition)
		c.partitions = append(c.partitions, partition)
		l.Written.Begin(partition)
	}
}
