package keeper

import (
	"slices"
	"testing"
	"time"

	"github.com/ferrybook/mayfly/store"
)

// A catalog that has lost its records has given a number out again.
func TestAGroupIsNotStaffedByTheWorkersOfAnotherWithItsNumber(t *testing.T) {
	w := newWorld(t, 1, 1, 5)
	k := w.steady()
	w.groups = slices.Clone(w.groups)
	w.groups[0].ID = 77
	k.do(func() { k.SetGroups(w.groups) })
	w.until("the new group is staffed", 5*time.Second, w.staffed)
}

// The groups go at every moment of their crews' first launches, and after them.
func TestDeletedGroupsAreNoLongerStaffed(t *testing.T) {
	for at := time.Duration(0); at < 2*time.Second; at += 50 * ms {
		w := newWorld(t, 5, 2, 5)
		w.lifetime = 30 * time.Second
		k := w.start("keeper")
		w.run(at)
		kept := w.groups[1:2] // so one crew shrinks, and two are left empty
		w.groups = kept
		k.do(func() { k.SetGroups(kept) })
		w.run(ms)
		w.launches = nil

		w.run(2 * w.lifetime)
		w.until("the rest are staffed", 3*time.Second, w.staffed)
		for _, l := range w.launches {
			if len(l.Assignments) != 1 || !slices.Contains([]string{"$catalog", kept[0].Name}, l.Assignments[0].Group.Name) {
				t.Fatalf("deleted after %v, and then launched: %+v", at, l)
			}
		}
		if v := k.View(""); v.Summary.Groups != 1 || len(v.Groups) != 2 {
			t.Fatalf("deleted after %v: %+v", at, v)
		}
	}
}

// Bug Z8.
func TestANodeWhoseRecordWasClosedIsStaffedOnItsNextDisk(t *testing.T) {
	w := newWorld(t, 1, 1, 5)
	w.steady()
	g := w.groups[0]
	w.counters[g.Partition(2)] = store.LastIncarnation
	w.worker(g.Crew, 2).exit(false)
	w.run(10 * time.Second)
	if last := w.launches[len(w.launches)-1]; last.Assignments[0].Incarnation != 0 {
		t.Errorf("launched %+v", last)
	}
	w.counters[g.Partition(2)] = 0
	w.until("it is staffed", 10*time.Second, w.staffed)
}
