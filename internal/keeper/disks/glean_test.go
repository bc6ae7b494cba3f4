package disks

import (
	"context"
	"testing"
	"time"

	"github.com/ferrybook/mayfly/internal/catalog"
	"github.com/ferrybook/mayfly/internal/proto/group"
	"github.com/ferrybook/mayfly/store/memstore"
)

func (w *ward) gleaner() *Gleaner {
	return &Gleaner{Catalog: w.client, Shards: w.disks, Partitions: func(context.Context, int) ([]string, error) { return w.partitions, nil }}
}

// takeAway mounts an empty disk for a node of a group. What it returns puts the real one back.
func (w *ward) takeAway(g group.Group, n group.Node) (putBack func()) {
	w.partitions = append(w.partitions, g.Partition(n))
	real := w.disks[g.Shard(n)].Swap(memstore.New())
	return func() { w.disks[g.Shard(n)].Store(real.Restart()) }
}

func (w *ward) holds(g group.Group, n group.Node) bool {
	return w.items(w.disks[g.Shard(n)].Load(), g.Partition(n)) > 0
}

// succeed has the route go on as a new group, which it returns.
func (w *ward) succeed() group.Group {
	w.check(w.client.Succeed(w.ctx, w.entry("route").Group, 0, catalog.LogEnd{}))
	return w.after(10 * time.Second).Group
}

// Bugs OP1 and MV5.
func TestADeletedRouteIsErasedFromADiskThatWasAway(t *testing.T) {
	inWard(t, func(w *ward) {
		w.start(&post{busy: true})
		gleaner, lives := w.gleaner(), []group.Group{w.first, w.succeed(), w.succeed()}
		w.check(gleaner.Step(w.ctx))
		w.partitions = []string{lives[0].Partition(1), lives[1].Partition(1)}
		putBack := w.takeAway(lives[2], 1)
		w.check(w.client.Delete(w.ctx, "route", func() {}))
		w.after(10 * time.Second)
		putBack()
		w.check(gleaner.Step(w.ctx))
		for i, g := range lives {
			if w.holds(g, 1) {
				w.Errorf("group %d of the deleted route stays", i)
			}
		}
	})
}

// Bug K143.
func TestADroppedPredecessorIsErasedFromADiskThatWasAway(t *testing.T) {
	inWard(t, func(w *ward) {
		w.start(&post{busy: true})
		second, third := w.succeed(), w.succeed()
		w.partitions = []string{w.first.Partition(1), third.Partition(1)}
		putBack := w.takeAway(second, 1)
		w.check(w.client.Drop(w.ctx, "route", second.ID))
		w.after(10 * time.Second)
		putBack()
		if w.check(w.gleaner().Step(w.ctx)); w.holds(second, 1) || !w.holds(w.first, 1) || !w.holds(third, 1) {
			w.Errorf("of three groups, the second of them dropped, the disk has %v, %v, %v", w.holds(w.first, 1), w.holds(second, 1), w.holds(third, 1))
		}
	})
}

// Bug MV5.
func TestAMovedRecordIsErasedFromADiskThatWasAwayUnlessItIsTheLast(t *testing.T) {
	inWard(t, func(w *ward) {
		e, _ := w.switched()
		putBack := w.takeAway(w.first, 1)
		w.rejoin()
		if e := w.after(10 * time.Second); len(e.Leftovers) > 0 {
			w.Fatalf("the sweep has not ended: %+v", e)
		}
		putBack()
		gleaner, others := w.gleaner(), []func(){w.takeAway(e.Group, 2), w.takeAway(e.Group, 3), w.takeAway(e.Group, 4)}
		if w.check(gleaner.Step(w.ctx)); !w.hasOldRecord() {
			w.Error("a stopped route's record is erased")
		}
		for _, putBack := range others {
			putBack()
		}
		if w.check(gleaner.Step(w.ctx)); w.hasOldRecord() || !w.holds(e.Group, 2) {
			w.Error("the old record stays, or a present one does not")
		}
	})
}

// Restored disks may be later than the restored list.
func TestWhatTheCatalogMerelyDoesNotListIsNotErased(t *testing.T) {
	inWard(t, func(w *ward) {
		unknown, moved := w.first, w.first.With(group.Record{Node: 1, Shard: w.spare, Born: 1})
		unknown.ID++
		for _, g := range []group.Group{unknown, moved, w.first, group.Catalog} {
			w.save(g, 2, "sale", 1)
			w.partitions = []string{g.Partition(1), catalog.CopyPartition}
			if w.check(w.gleaner().Step(w.ctx)); !w.holds(g, 1) {
				w.Errorf("%s is erased", g.Partition(1))
			}
		}
	})
}
