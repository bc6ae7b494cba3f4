package rejoin

import (
	"slices"

	"github.com/ferrybook/mayfly/internal/node/record"
	"github.com/ferrybook/mayfly/internal/node/wal"
	"github.com/ferrybook/mayfly/internal/proto/group"
	"github.com/ferrybook/mayfly/internal/quorum"
	"github.com/ferrybook/mayfly/store"
)

// This file lets a rejoin do without some records, under the other shards' warrants.

// estateOf returns the record from which one has inherited all, or nil.
func (r *rejoin) estateOf(v wal.View) *quorum.Record {
	old := v.Replaces
	if old == nil || !v.HasInherited(r.replaced[old.Record]) {
		return nil
	}
	return &quorum.Record{Boot: r.replaced[old.Record].Boot, Warrant: r.warrants[old.Shard]}
}

// mayNeedWarrants reports whether all that the witnesses lack is records that have been asked for in vain. A
// warrant outlasts the silence for which it was given, and a shard that is back may have the only copy of a write.
func (r *rejoin) mayNeedWarrants(vs views) bool {
	missing := r.missing(vs)
	//guard:shard-that-is-back-is-not-done-without !r.failed[n] => false
	untried := slices.ContainsFunc(missing, func(n group.Node) bool { return !r.failed[n] })
	return len(missing) > 0 && len(missing) < r.Record.Group.Quorum() && !untried && !r.majorityLost(vs)
}

// missing lists the nodes whose records are not among the witnesses.
func (r *rejoin) missing(vs views) []group.Node {
	return slices.DeleteFunc(slices.Clone(r.Record.Group.Nodes()), func(n group.Node) bool { return vs[n].Boot != 0 })
}

// logWarrant says so if a rejoin has needed one.
func (r *rejoin) logWarrant(vs views) {
	switch {
	case r.speak(vs, false, false):
	case r.speak(vs, true, false):
		r.Reached(PathProvedWhole)
	default:
		r.Reached(PathWarranted)
		r.Record.Logger.Warn("the record has rejoined on trusted disks", "without", r.shardsOf(r.missing(vs)))
	}
}

// PathWarranted is reached by a rejoin that could not have finished without a warrant.
const PathWarranted = "rejoin goes on without a shard, under a warrant"

// seekWarrants reads the warrants again and again, for as long as a job's witnesses cannot do without, and calls found after each.
//
// Every node of every group may wait so for hours. So a node asks only its own shard until that has one. A node
// without one loses nothing by that: those with one rejoin first, and are then trusted witnesses.
func (r *rejoin) seekWarrants(job *record.Access, vs *views, found func()) {
	read := func(shard int, then func()) {
		job.Meter.Reads++
		job.Shards.Read(shard, quorum.WarrantQuery(shard), func(p store.Page, err error) {
			if w := quorum.WarrantIn(p); err == nil && !job.Loop.Closed() && w.InPlaceOf(p.Boot) > 0 {
				r.warrants[shard] = w
				then()
			}
		})
	}
	job.Loop.After(stoppedPoll, func() {
		r.seekWarrants(job, vs, found)
		if !r.mayNeedWarrants(*vs) {
			return
		}
		read(job.Group.Shard(job.Self), func() {
			for _, n := range job.Group.Nodes() {
				if vs[n].Boot != 0 {
					read(job.Group.Shard(n), found)
				}
				if old := vs[n].Replaces; old != nil {
					peekOld(job, old.Record, func(v wal.View) {
						r.replaced[old.Record] = v
						read(old.Shard, found)
					})
				}
			}
		})
	})
}
