package rejoin

import (
	"slices"

	"github.com/ferrybook/mayfly/internal/health"
	"github.com/ferrybook/mayfly/internal/node/record"
	"github.com/ferrybook/mayfly/internal/node/wal"
	"github.com/ferrybook/mayfly/internal/proto/group"
	"github.com/ferrybook/mayfly/store"
)

// A snapshot is copied beside the record's old one, and a disk need not have room for both. The record is
// then given up, as if the disk had come back empty. But it keeps the tables that the two have in common.

// fullTicks is for how many ticks in a row a shard must refuse a copy, and take an empty write.
const fullTicks = 3

// watchRoom cancels a copy for which the old snapshot leaves no room, unless the job ends first.
func (r *rejoin) watchRoom(job *record.Access, cancel func()) {
	ticks, refusals := 0, r.Shelf.Refusals()
	var look func()
	look = func() {
		job.Loop.After(health.Tick, look)
		if refusals == r.Shelf.Refusals() {
			ticks = 0
			return
		}
		refusals = r.Shelf.Refusals()
		job.TryWrite(store.Batch{}, func(err error) {
			if ticks++; err != nil {
				ticks = 0
			}
			if ticks < fullTicks {
				return
			}
			ticks = 0
			r.Shelf.IfCluttered(job, func() {
				job.Loop.Close()
				cancel()
				r.target = 0
				r.readAll(r.makeRoom)
			})
		})
	}
	job.Loop.After(health.Tick, look)
}

// readAll reads each record once.
func (r *rejoin) readAll(done func(views)) {
	var vs views
	left := len(r.Record.Group.Nodes())
	for _, n := range r.Record.Group.Nodes() {
		wal.Peek(r.Record, n, func(v wal.View, err error) {
			if err == nil && !v.Closed() && v.Generation() == r.Record.Group.Generation() {
				vs[n] = v
			}
			if left--; left == 0 {
				done(vs)
			}
		})
	}
}

func (r *rejoin) makeRoom(vs views) {
	switch _, stored := r.Log.Stored(); {
	case stored.Root.LogIndex == 0 && r.Log.Head().Root.LogIndex == 0 && r.trustedMajority(vs):
		r.Shelf.Clear()
	//guard:record-makes-room-only-if-majority-has-its-log true
	case r.needless(vs) && (r.Log.Head().Lost() || r.mayGoFirst(vs)):
		r.Abandon()
	default:
		r.later(r.begin)
	}
}

// needless reports whether a majority of trusted records each have all that is committed of this one's log.
func (r *rejoin) needless(vs views) bool {
	for n, v := range vs {
		if n == int(r.Record.Self) || !v.IsUpToDate(r.Log.Head()) {
			vs[n].Boot = 0
		}
	}
	return r.trustedMajority(vs)
}

// mayGoFirst reports whether every other record is whole, and none before this one may be about to be given up too.
func (r *rejoin) mayGoFirst(vs views) bool {
	return !slices.ContainsFunc(r.Record.Group.Nodes(), func(n group.Node) bool {
		return n != r.Record.Self && (vs[n].Boot == 0 || vs[n].Lost() || n < r.Record.Self && !vs[n].Trusted())
	})
}
