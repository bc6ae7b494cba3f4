package disks

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"

	"github.com/ferrybook/mayfly/internal/catalog"
	"github.com/ferrybook/mayfly/internal/loop/task"
	"github.com/ferrybook/mayfly/internal/proto/group"
	"github.com/ferrybook/mayfly/internal/records"
	"github.com/ferrybook/mayfly/store"
)

// erase erases the deleted routes and dropped predecessors that are due, first those that hold a name.
func (s *Steward) erase(ctx context.Context) (err error) {
	const atOnce = 256
	later := s.waiting(func(e catalog.Entry) bool { return hasGarbage(e) && e.Stage != catalog.Deleting })
	for batch := range slices.Chunk(s.due(&s.erasing, standInAfter, slices.Concat(catalog.Groups(s.unsettled(), catalog.Deleting), later)), atOnce) {
		err = cmp.Or(err, erase(ctx, s.Catalog, s.Shards, batch...))
	}
	return err
}

// hasGarbage reports whether an entry has records for erase.
func hasGarbage(e catalog.Entry) bool {
	return isDeletion(e) || slices.ContainsFunc(e.Predecessors, func(p catalog.Predecessor) bool { return p.Dropped })
}

func isDeletion(e catalog.Entry) bool {
	return e.Stage == catalog.Deleting || e.Stage == catalog.Deleted
}

// erase empties the records of deleted routes and of dropped predecessors, and tells the catalog how
// far it has come. It can die at any step, and any number of keepers can do it at once.
//
// It can also be held up at any step. The catalog never takes back its word, but the disks may
// be restored for a new cluster, in which the route goes on. So it first notes the shards' boots, then
// asks the catalog, and closes records only under those boots. A new cluster's shards have others.
func erase(ctx context.Context, c *catalog.Client, shards store.Shards, routes ...group.Group) error {
	seen := seeShards(ctx, shards, shardsOf(slices.Concat(routes, catalog.WithRecords(c.Listed().Of(routes)))))
	snapshot, err := c.Snapshot(ctx)
	if err != nil {
		return err
	}
	// A copy that lacked the deletion could bring the name back in a restore. But a disk with no room for it needs the erasing most.
	catalog.SaveOn(ctx, seen, snapshot, shardsOf(routes))
	return cmp.Or(task.Each(ctx, 0, snapshot.List.Of(routes), func(ctx context.Context, _ int, e catalog.Entry) (err error) {
		//guard:eraser-takes-only-catalogs-word true
		if isDeletion(e) {
			return eraseRoute(ctx, c, seen, e)
		}
		for _, p := range e.Predecessors {
			//guard:eraser-spares-predecessor-until-it-is-dropped true
			if p.Dropped {
				err = cmp.Or(err, erasePredecessor(ctx, c, seen, p.Group))
			}
		}
		return err
	})...)
}

func erasePredecessor(ctx context.Context, c *catalog.Client, shards store.Shards, g group.Group) error {
	if done := eraseGroups(ctx, shards, false, g); done.err != nil {
		return done.err
	}
	return c.Unlist(ctx, g)
}

// eraseRoute carries out one deletion.
//
// The name stays taken until a majority of each group's records are closed. From then on none
// can commit a write or confirm a read, whichever of its workers are awake and
// whoever still sends to them. So two groups never answer under one name.
//
// What shows how far the indexes have come stays until the catalog has that, for the next group of the name.
func eraseRoute(ctx context.Context, c *catalog.Client, shards store.Shards, e catalog.Entry) error {
	done := eraseGroups(ctx, shards, e.Stage == catalog.Deleting, catalog.WithRecords([]catalog.Entry{e})...)
	done.silenced = done.silenced && e.Silenced(done.closed[e.ID])
	e.Floor = max(e.Floor, floorAfter(done.reached))
	switch {
	case done.err == nil && done.reached == 0:
		return c.Advance(ctx, catalog.Erased, e.Group)
		//guard:deleted-group-holds-its-name-until-majority-is-erased !done.silenced => false
	case !done.silenced || e.Stage == catalog.Deleted:
		return done.err
	}
	if err := errors.Join(done.err, c.Advance(ctx, catalog.Deleted, e.Group)); err != nil {
		return err
	}
	e.Stage = catalog.Deleted
	return eraseRoute(ctx, c, shards, e)
}

// An erasure is how far eraseGroups has come.
type erasure struct {
	silenced bool // most of each group's records are done
	closed   map[group.ID][]group.Node
	reached  uint64 // the latest date that they have kept
	err      error  // of a record that is not done
}

func eraseGroups(ctx context.Context, shards store.Shards, keepDates bool, groups ...group.Group) erasure {
	done := erasure{silenced: true, closed: map[group.ID][]group.Node{}}
	for _, g := range groups {
		dates := make([]uint64, g.Size())
		errs := task.Each(ctx, 0, g.Nodes(), func(ctx context.Context, i int, n group.Node) (err error) {
			dates[i], err = eraseRecord(ctx, shards, g.Shard(n), g.Partition(n), keepDates)
			if err != nil && !errors.Is(err, store.ErrGone) { // a shard leaves only once nothing needs it
				return err
			}
			done.closed[g.ID] = append(done.closed[g.ID], n)
			return nil
		})
		left := slices.DeleteFunc(errs, func(err error) bool { return err == nil })
		done.silenced = done.silenced && g.Size()-len(left) >= g.Quorum()
		done.reached = max(done.reached, slices.Max(dates))
		if len(left) > 0 {
			done.err = cmp.Or(done.err, fmt.Errorf("%s: %w", g.Name, left[0]))
		}
	}
	return done
}

// eraseRecord takes the last claim that there can be on a partition, and deletes its items.
// Every eraser makes the same bid, and a store lets a bid that has won win again.
//
// With keepDate, if the group's indexes have ever leapt, it returns how far they have come, and leaves the items that show it.
func eraseRecord(ctx context.Context, shards store.Shards, shard int, partition string, keepDate bool) (reached uint64, _ error) {
	//guard:erased-record-can-never-be-claimed store.LastIncarnation => 1 << 32
	bid := store.Bid{Partition: partition, Incarnation: store.LastIncarnation}
	claim, err := task.Await(ctx, func(done func(store.Claim, error)) { shards.Claim(shard, bid, done) })
	var shownBy []string
	if err == nil && keepDate {
		reached, shownBy, err = records.RecordReached(ctx, shards, shard, partition)
	}
	if err != nil {
		return 0, err
	}
	//guard:record-keeps-its-date-until-catalog-has-it true
	if reached == 0 {
		shownBy = nil
	}
	return reached, deleteAllBut(ctx, shards, shard, claim, shownBy...)
}

func deleteAllBut(ctx context.Context, shards store.Shards, shard int, claim store.Claim, keep ...string) error {
	for {
		q := store.Query{Partition: claim.Partition, KeysOnly: true}
		page, err := task.Await(ctx, func(done func(store.Page, error)) { shards.Read(shard, q, done) })
		page.Items = slices.DeleteFunc(page.Items, func(it store.Item) bool { return slices.Contains(keep, string(it.Key)) })
		switch {
		case err != nil:
			return err
		case page.Boot != claim.Boot:
			return store.ErrRestarted // this may be another disk than the one claimed
		case len(page.Items) == 0:
			return nil
		}
		for items := range slices.Chunk(page.Items, store.MaxOps) {
			var batch store.Batch
			for _, it := range items {
				batch.Deletes = append(batch.Deletes, it.Key)
			}
			if err := task.Wait(ctx, func(done func(error)) { shards.Write(shard, claim, batch, done) }); err != nil {
				return err
			}
		}
	}
}
