package disks

import (
	"context"
	"errors"
	"testing"
	"testing/synctest"

	"github.com/ferrybook/mayfly/internal/catalog"
	"github.com/ferrybook/mayfly/internal/proto/group"
	"github.com/ferrybook/mayfly/internal/proto/mail"
	"github.com/ferrybook/mayfly/internal/proto/state"
	"github.com/ferrybook/mayfly/internal/records"
	"github.com/ferrybook/mayfly/store/memstore"
)

// step takes one step of the route's succession, as a keeper would that has just started.
func (b birth) step() error {
	return StepSuccessions(b.Context(), b.client, b.shards, 0, []group.Group{b.entry("route").Group})
}

// finish returns the route's entry once its succession is over.
func (b birth) finish() catalog.Entry {
	b.Helper()
	var err error
	for range 4 {
		err = b.step()
	}
	e := b.entry("route")
	if e.Stage != catalog.Live {
		b.Fatalf("the succession does not finish: %v", err)
	}
	return e
}

// expectLog checks the length of the log in each of a group's records.
func (b birth) expectLog(g group.Group, last uint64) {
	b.Helper()
	for _, r := range b.inspect(g).Records {
		if r.Last != last {
			b.Fatalf("node %d has %d entries, and not %d", r.Node, r.Last, last)
		}
	}
}

// swap mounts other disks, or empty ones, and returns those that were there.
func (l *lateKeeper) swap(disks []*memstore.Store) (before []*memstore.Store) {
	for i := range l.shards {
		disk := memstore.New()
		if disks != nil {
			disk = disks[i].Restart()
		}
		before = append(before, l.shards[i].Swap(disk))
	}
	return before
}

// newEnding returns a route that has saved two entries, the second on three disks, and whose group has just ended.
func newEnding(t *testing.T) *lateKeeper {
	l := newLateKeeper(t)
	l.save(l.g, 2, "open", 1, 2, 3, 4, 5)
	l.save(l.g, 2, "sale", 3, 4, 5)
	l.check(l.keeper.Succeed(t.Context(), l.g, 0, catalog.LogEnd{}))
	return l
}

// Bug Z49, and the real disks that were overwritten as they returned.
func TestALossThatWasAcceptedByMistakeIsUndone(t *testing.T) {
	l := newLateKeeper(t)
	l.save(l.g, 2, "ada", 1, 2, 3, 4, 5)
	l.save(l.g, 2, "alan", 1, 2, 3, 4, 5)
	real := l.swap(nil)
	l.check(l.client.Succeed(t.Context(), l.g, 0, catalog.LogEnd{}))
	empty := l.finish()
	l.expectLog(empty.Group, 0)
	l.save(empty.Group, 9, "grace", 1, 2, 3, 4, 5)

	l.swap(real)
	l.saveCopies()
	l.check(erase(t.Context(), l.client, l.shards, empty.Group))
	l.expectLog(l.g, 2)
	l.check(l.client.Succeed(t.Context(), empty.Group, l.g.ID, catalog.LogEnd{}))
	back := l.finish()
	l.expectLog(back.Group, 2)
	if l.save(l.g, 3, "zombie", 1, 2, 3, 4, 5) > 0 || !state.HasLeapt(empty.Floor) || back.Floor <= empty.Floor {
		t.Errorf("the predecessor takes writes, or the floors %d and %d do not rise", empty.Floor, back.Floor)
	}

	l.check(l.client.Drop(t.Context(), "route", l.g.ID))
	l.check(erase(t.Context(), l.client, l.shards, back.Group))
	l.expectLog(l.g, 0)
	l.expectLog(back.Group, 2)
	if left := l.entry("route").Predecessors; len(left) != 1 || left[0].ID != empty.ID {
		t.Errorf("the predecessors are %+v", left)
	}
}

// atEachCall runs a keeper through a succession once for each of its calls, with something happening before that call.
func atEachCall(t *testing.T, happen func(*lateKeeper) (check func())) {
	for at, ended := 0, false; !ended && !t.Failed(); at++ {
		synctest.Test(t, func(t *testing.T) {
			l := newEnding(t)
			var check func()
			calls := 0
			l.before = func(string) {
				if calls++; calls == at+1 {
					check = happen(l)
				}
			}
			for range 2 {
				StepSuccessions(t.Context(), l.keeper, l, 0, l.keeper.Known(catalog.Pending))
			}
			synctest.Wait()
			if ended = check == nil; !ended {
				check()
			}
		})
	}
}

func TestAKeeperThatIsPausedAnywhereInASuccessionUndoesNothing(t *testing.T) {
	t.Parallel()
	atEachCall(t, func(l *lateKeeper) func() {
		next := l.finish()
		l.expectLog(next.Group, 2)
		l.save(next.Group, 9, "sale", 1, 2, 3, 4, 5)
		return func() {
			if e := l.entry("route"); e.Revision != next.Revision {
				l.Errorf("the entry has become %+v", e)
			}
			l.expectLog(next.Group, 3)
		}
	})
}

func TestASuccessorHasEveryWriteThatItsPredecessorSavedAfterItsEnd(t *testing.T) {
	t.Parallel()
	atEachCall(t, func(l *lateKeeper) func() {
		saved := l.save(l.g, 2, "late sale", 3, 4, 5) == 3
		return func() {
			if next := l.finish(); saved {
				l.expectLog(next.Group, 3)
			}
		}
	})
}

func TestARestoreAnywhereInASuccessionLeavesARouteThatServes(t *testing.T) {
	t.Parallel()
	atEachCall(t, func(l *lateKeeper) func() {
		l.listing.stop()
		l.swap(l.swap(nil))
		restored, stopped := l.refound()
		return func() {
			e := restored.finish()
			inv := l.inspect(e.Group)
			if best, _ := inv.Best(); len(stopped) > 0 || best.Last != 2 || inv.Count(records.Intact) < 5 {
				l.Fatalf("the restored route has %d intact records, and %d entries", inv.Count(records.Intact), best.Last)
			}
			if e.ID != l.g.ID && e.Ended().ID != l.g.ID {
				l.Errorf("the predecessor is no longer listed: %+v", e)
			}
		}
	})
}

// The three disks that had the second entry come back without it, so the new cluster may have to choose another log.
func TestARestoreAnywhereInASuccessionGivesNoIDTwoLogs(t *testing.T) {
	t.Parallel()
	atEachCall(t, func(l *lateKeeper) func() {
		l.listing.stop()
		l.swap(l.swap(nil))
		for _, shard := range l.g.Shards[2:] {
			l.shards[shard].Store(memstore.New())
		}
		restored, _ := l.refound()
		return func() {
			l.check(restored.client.Succeed(l.Context(), restored.entry("route").Group, 0, catalog.LogEnd{}))
			next := restored.finish()
			l.expectLog(next.Group, next.Source.Last)
		}
	})
}

func TestARouteThatIsDeletedAnywhereInASuccessionLeavesNothing(t *testing.T) {
	t.Parallel()
	atEachCall(t, func(l *lateKeeper) func() {
		next := l.entry("route").Group
		l.check(l.client.Advance(l.Context(), catalog.Deleting, next))
		l.check(erase(l.Context(), l.client, l.shards, next))
		return func() {
			l.expectLog(l.g, 0)
			l.expectLog(next, 0)
			if l.entry("route"); l.client.Stage(next) != catalog.Erased {
				l.Errorf("the entries are %+v", l.client.Entries())
			}
		}
	})
}

func TestASourceThatVanishesIsChosenAgainUnderAnotherID(t *testing.T) {
	l := newEnding(t)
	l.check(l.step())
	first := l.entry("route")
	for _, shard := range l.g.Shards[2:] {
		l.shards[shard].Store(memstore.New())
	}
	next := l.finish()
	l.expectLog(next.Group, 1)
	l.check(l.client.Drop(t.Context(), "route", first.ID))
	l.check(erase(t.Context(), l.client, l.shards, next.Group))
	if e := l.entry("route"); e.ID == first.ID || len(e.Predecessors) != 1 {
		t.Errorf("the entry is %+v", e)
	}
}

func TestRoomIsCheckedForAllSuccessorsTogether(t *testing.T) {
	surveys := []records.Inventory{{Group: group.Group{Shards: []int{0, 1, 2}}, Bytes: 60 << 20}, {Group: group.Group{Shards: []int{2}}, Bytes: 60 << 20}}
	if err := CheckRoom(surveys, map[int]Room{0: {"a", 100 << 20}, 1: {"b", 100 << 20}}); err != nil {
		t.Error(err)
	}
	if err := CheckRoom(surveys, map[int]Room{0: {"a", 100 << 20}, 2: {"b", 100 << 20}}); !errors.Is(err, ErrNoRoom) {
		t.Errorf("with room for one of two: %v", err)
	}
	if err := CheckRoom(surveys, map[int]Room{0: {"a", 100 << 20}, 1: {"a", 100 << 20}}); !errors.Is(err, ErrNoRoom) {
		t.Errorf("with room for one of two shards on a disk: %v", err)
	}
}

// upgrades is a group that notes the versions that it is ordered to, and does not answer the first time.
type upgrades []uint64

func (u *upgrades) Do(_ context.Context, _ group.Group, r mail.Request) (state.Outcome, error) {
	if *u = append(*u, r.From); len(*u) == 1 {
		return state.Outcome{}, errors.New("no leader")
	}
	return state.Outcome{Status: state.Decided}, nil
}

func TestASuccessorIsGivenBackAnUpgradeThatWasLost(t *testing.T) {
	l := newEnding(t)
	l.check(l.client.Upgrade(t.Context(), catalog.Deployment{Name: "m", Version: 2}))
	if e := l.finish(); e.Version != 2 { // bug TC8
		t.Errorf("it goes live at version %d", e.Version)
	}
}

func TestASuccessorIsOrderedToALaterUpgrade(t *testing.T) {
	l := newEnding(t)
	e, orders := l.finish(), upgrades{}
	l.check(l.client.Upgrade(t.Context(), catalog.Deployment{Name: "m", Version: 2}))
	r := &raiser{l.client, &orders, map[group.ID]bool{}}
	for range 4 {
		if r.mayBeBehind(e) {
			r.raise(t.Context(), []group.Group{e.Group})
		}
	}
	if e.Version != 1 || len(orders) != 2 || orders[1] != 2 {
		t.Errorf("its log begins at version %d, and it is ordered to %v", e.Version, orders)
	}
}

func TestTheRegistryGivesOnlyTheCatalogsPresentWord(t *testing.T) {
	l := newLateKeeper(t)
	s := &Steward{Options: Options{Catalog: catalog.NewClient(l.listing, catalog.Config{Shards: l.shards})}}
	l.check(s.Catalog.Refresh(t.Context()))
	if live, err := s.liveGroups(t.Context(), l.g.ID); err != nil || len(live) != 1 {
		t.Fatalf("%v are live: %v", live, err)
	}
	l.check(l.client.Succeed(t.Context(), l.g, 0, catalog.LogEnd{}))
	values := l.listing.values
	l.listing.stop()
	if live, err := s.liveGroups(t.Context(), l.g.ID); err == nil {
		t.Errorf("with no catalog, a group that has ended is called live: %v", live)
	}
	l.listing.values = values
	if live, err := s.liveGroups(t.Context(), l.g.ID); err != nil || len(live) > 0 {
		t.Errorf("a group that has ended is called live: %v, %v", live, err)
	}
}
