package disks

import (
	"errors"
	"fmt"
	"slices"
	"testing"

	"github.com/ferrybook/mayfly/internal/catalog"
)

// Bug A391.
func TestARouteThatIsCreatedAsItsShardDiesIsHealed(t *testing.T) {
	inWard(t, func(w *ward) {
		w.check(w.client.Create(w.ctx, "", []string{"late"}, 5))
		shards := w.entry("late").Shards
		dead := shards[slices.IndexFunc(shards, func(n int) bool { return n != w.spare })]
		disk := w.disks[dead].Swap(nil)
		w.start(&post{busy: true})
		if e := w.after(2 * moveAfter); e.Generation() == 0 {
			w.Fatalf("not even the older route is healed: %+v", e)
		}
		w.rejoin()
		var err error
		if w.after(2 * moveAfter); w.entry("late").Stage != catalog.Live {
			err = fmt.Errorf("the new route still waits for store-%d", dead)
		}
		w.check(err)

		w.disks[dead].Store(disk.Restart())
		if w.after(moveAfter); w.entry("late").Stage != catalog.Live {
			w.Error("the route is not created when its shard returns")
		}
	})
}

// unborn lists a route, and returns the move of its first record to the shard that it lacks.
func (w *ward) unborn() catalog.Move {
	w.check(w.client.Create(w.ctx, "", []string{"late"}, 5))
	m := catalog.Move{Entry: w.entry("late"), Node: 1}
	for slices.Contains(m.Entry.Shards, m.Shard) {
		m.Shard++
	}
	return m
}

func TestARouteThatMayHaveServedIsNotPlacedAgain(t *testing.T) {
	inWard(t, func(w *ward) {
		m := w.unborn()
		w.check(w.client.Advance(w.ctx, catalog.Live, m.Entry.Group))
		if err := w.client.PlaceAgain(w.ctx, m); !errors.Is(err, catalog.ErrChanged) || w.entry("late").ID != m.Entry.ID {
			w.Errorf("a live route starts afresh: %v", err)
		}
		if m.Entry.Floor = 1; m.Entry.Unborn() {
			w.Error("a route from a backup starts afresh")
		}
	})
}

func TestARouteThatIsPlacedAgainLeavesItsFirstRecordsBehind(t *testing.T) {
	inWard(t, func(w *ward) {
		m := w.unborn()
		first := m.Entry.Group
		w.save(first, 0, "", 2)
		w.check(w.client.PlaceAgain(w.ctx, m))
		w.check(w.client.Advance(w.ctx, catalog.Live, first))
		if e := w.entry("late"); e.Stage != catalog.Pending || e.Shard(1) != m.Shard || e.RouteID() != first.ID {
			w.Fatalf("after a late keeper's word, the entry is %+v", e)
		}
		w.start(&post{busy: true})
		w.after(moveAfter / 10)
		if e := w.entry("late"); e.Stage != catalog.Live || len(e.Leftovers) > 0 || w.items(w.disks[first.Shard(2)].Load(), first.Partition(2)) > 0 {
			w.Errorf("the first records are not erased: %+v", e)
		}
	})
}
