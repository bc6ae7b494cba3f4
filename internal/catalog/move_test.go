package catalog

import (
	"slices"
	"testing"

	"github.com/ferrybook/mayfly/internal/proto/group"
	"github.com/ferrybook/mayfly/internal/proto/state"
)

func newWideRoute(t *testing.T, replicas int) route {
	c := NewClient(newDirect(), Config{ShardHosts: names("host-%d", 5)})
	check(t, c.Advance(t.Context(), Live, create(t, c, []string{"a"}, replicas)...))
	return route{t, c, "a"}
}

func (r route) begin(n group.Node, shard int) error {
	return r.BeginMove(r.Context(), Move{r.entry(), n, shard})
}

// switchTo takes a move's first two steps.
func (r route) switchTo(n group.Node, shard int) Entry {
	r.Helper()
	check(r.T, r.begin(n, shard))
	check(r.T, r.SwitchMove(r.Context(), r.entry()))
	return r.entry()
}

func TestAMoveKeepsTheOldRecordUntilItIsFinished(t *testing.T) {
	r := newWideRoute(t, 5)
	first := r.entry()
	e := r.switchTo(2, 7)
	if e.Shard(2) != 7 || e.Generation() == 0 || e.Crew != first.Crew || e.Partition(2) == first.Partition(2) || e.Partition(1) != first.Partition(1) {
		t.Fatalf("the move gave %+v", e)
	}
	if check(t, r.Forget(t.Context(), e)); len(e.Erasable()) > 0 || len(r.entry().Leftovers) != 1 {
		t.Error("the old record may be erased too soon")
	}
	if e.Silenced([]group.Node{1, 2, 3}) || !e.Silenced([]group.Node{1, 3, 4}) {
		t.Error("the old record could still answer")
	}
	check(t, r.FinishMove(t.Context(), e))
	if e = r.entry(); e.Moving() || e.PartitionOf(e.Erasable()[0]) != first.Partition(2) {
		t.Fatalf("the move ended with %+v", e)
	}
	if check(t, r.Forget(t.Context(), e)); len(r.entry().Leftovers) > 0 {
		t.Error("the old record is still listed")
	}
	if back := r.switchTo(2, first.Shard(2)); back.Partition(2) == first.Partition(2) {
		t.Error("the node has its old record back")
	}
}

func TestALateStepOfAMoveDoesNothing(t *testing.T) {
	r := newWideRoute(t, 5)
	first := r.entry()
	check(t, r.begin(1, 7))
	cancelled := r.entry()
	check(t, r.CancelMove(t.Context(), cancelled))
	r.refuses(r.BeginMove(t.Context(), Move{first, 1, 7}), ErrChanged)
	if check(t, r.SwitchMove(t.Context(), cancelled)); r.entry().Generation() != 0 {
		t.Fatal("the group has a record that may have been erased")
	}
	overtaken, last := r.switchTo(1, 7), r.switchTo(1, 8)
	if check(t, r.FinishMove(t.Context(), overtaken)); r.entry().Revision != last.Revision || len(last.Leftovers) != 3 {
		t.Errorf("the entry is %+v", r.entry())
	}
}

func TestMovesThatAreRefused(t *testing.T) {
	lone := newWideRoute(t, 1)
	lone.refuses(lone.begin(1, 7), ErrOnlyCopy)
	r := newWideRoute(t, 3)
	r.refuses(r.begin(4, 7), ErrChanged)
	r.refuses(r.begin(1, r.entry().Shard(2)), ErrSameShard)
	r.switchTo(1, 7)
	r.refuses(r.begin(2, 8), ErrMoving)
}

func TestASuccessionOrADeletionEndsAMove(t *testing.T) {
	r := newWideRoute(t, 5)
	moved := r.switchTo(1, 7)
	check(t, r.begin(1, 8))
	if check(t, r.Succeed(t.Context(), moved.Group, 0, LogEnd{})); len(r.entry().Erasable()) > 0 {
		t.Error("the old record may be erased before the successor has its log")
	}
	e := r.succeed(0)
	if e.Moving() || e.Generation() != 0 || e.Ended().Partition(1) != moved.Partition(1) || !slices.Equal(e.Shards, moved.Shards) {
		t.Fatalf("the successor is %+v", e)
	}
	check(t, r.begin(2, 8))
	if check(t, r.Advance(t.Context(), Erased, e.Group)); r.entry().ID != 0 || len(r.numbered(1).Erasable()) != 3 {
		t.Errorf("the deletion has left %+v", r.numbered(1))
	}
}

func TestTheCopiesShowWhereTheCatalogHasMoved(t *testing.T) {
	d, shards, _ := established(t, []string{"a"})
	c := clientWithCopies(d, shards)
	check(t, c.BeginMove(t.Context(), Move{c.Own(), 3, 9}))
	check(t, c.SwitchMove(t.Context(), c.Own()))
	check(t, c.Advance(t.Context(), Deleting, c.Group()))
	check(t, NewCopies(shards).Spread(t.Context(), c))
	other := clientWithCopies(d, shards)
	check(t, other.Recall(t.Context()))
	if own := other.Own(); own.Shard(3) != 9 || own.Stage != Live || len(own.Erasable()) > 0 {
		t.Errorf("the catalog is said to be %+v", own)
	}
	if origin := NewCopies(shards).Origin(t.Context()); len(other.Entries()) != 1 || len(origin.Entries) != 1 {
		t.Errorf("the catalog is listed as a route: %+v", origin.Entries)
	}
}

func TestARestoredClusterUsesNoGenerationAgain(t *testing.T) {
	r := newWideRoute(t, 5)
	backup := r.entry()
	later := r.switchTo(1, 7)
	d := newDirect()
	d.cluster = group.NewClusterID()
	restored := route{t, NewClient(d, Config{Cluster: d.cluster}), "a"}
	check(t, restored.Found(t.Context(), Origin{Entries: []Entry{backup}}, state.Floor(1<<40)))
	if e := restored.switchTo(1, 7); e.Partition(1) == later.Partition(1) {
		t.Error("the move takes up a record from another history")
	}
}

// Bug A290. A dead shard's old record cannot be erased, so it is still listed when its node moves again.
func TestAnEmptiedShardStaysEmpty(t *testing.T) {
	r := newWideRoute(t, 5)
	dead := r.entry().Shard(2)
	check(t, r.FinishMove(t.Context(), r.switchTo(2, 7)))
	if n := Needed([]Entry{r.entry()})[dead]; n != 0 {
		t.Fatalf("the first move left %d records", n)
	}
	if e := r.switchTo(2, 8); Needed([]Entry{e})[dead] != 0 || len(e.Before()) != 1 {
		t.Errorf("the emptied shard has records again: %+v", e)
	}
	overtaking := r.switchTo(2, 9)
	if n := Needed([]Entry{overtaking}); n[dead] != 0 || n[7] != 1 || n[8] != 1 || len(overtaking.Before()) != 2 {
		t.Errorf("a move that overtakes another needs the wrong records: %v", n)
	}
	if n := Needed([]Entry{overtaking.Follow(overtaking.Placement())}); n[dead] != 1 {
		t.Errorf("a restore, whose disks may be older than the entry, does without a record: %v", n)
	}
}
