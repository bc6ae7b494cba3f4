package shard

import (
	"github.com/cespare/xxhash/v2"

	"github.com/ferrybook/mayfly/internal/rollback"
	"github.com/ferrybook/mayfly/store/wire"
)

// This file lets a shard answer the calls that can show no unwitnessed write, while others wait.

// knowsEveryChange reports whether it may. A write to an outside store can land after its call has failed,
// and only a later step covers that. So such a shard does this only while its steps have stalled.
func (l *Lease) knowsEveryChange() bool { return l.steps().IsExact() || l.stall.Load() != nil }

// changes are the writes to some partitions, which share a hash.
type changes struct {
	underWay int
	step     rollback.Step // that covers those which have ended
}

func (l *Lease) changesTo(partition string) *changes {
	return &l.changes[xxhash.Sum64String(partition)%uint64(len(l.changes))]
}

// showsNothingNew reports whether a call that changes nothing can have seen only counters, and writes that are witnessed.
func (c *call) showsNothingNew() bool {
	l := c.loop.lease
	isSettled := func(partition string) bool {
		to := l.changesTo(partition)
		//guard:stalled-shard-shows-no-unwitnessed-write l.steps().IsClear(to.step) => true
		return to.underWay == 0 && l.steps().IsClear(to.step)
	}
	for i := range c.request.Queries {
		if !isSettled(c.request.Queries[i].Partition) {
			return false
		}
	}
	//guard:stalled-shard-confirms-no-copy-of-frame !c.isCopy => true
	return !c.isCopy && (c.request.Op != wire.Read || isSettled(c.request.Query.Partition))
}
