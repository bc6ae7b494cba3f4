package server

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"

	"github.com/ferrybook/mayfly/internal/catalog"
	"github.com/ferrybook/mayfly/internal/node/provision"
	"github.com/ferrybook/mayfly/internal/proto/group"
	"github.com/ferrybook/mayfly/store"
)

// erase empties the records of a group that is being deleted, and tells the catalog how
// far it has come. It can die at any step, and any number of keepers can do it at once.
//
// The name stays taken until a majority of the records are gone. From then on the group
// can neither commit a write nor confirm a read, whichever of its workers are awake and
// whoever still sends to them. So two groups never answer under one name.
func erase(ctx context.Context, c *catalog.Client, shards store.Shards, g group.Group) error {
	errs := make([]error, g.Size())
	var records sync.WaitGroup
	for i, n := range g.Nodes() {
		records.Go(func() { errs[i] = eraseRecord(ctx, shards, g.Shard(n), g.Partition(n)) })
	}
	records.Wait()

	left := slices.DeleteFunc(errs, func(err error) bool { return err == nil })
	silenced := g.Size()-len(left) >= g.Quorum()
	if silenced && c.Stage(g) < catalog.Deleted {
		if err := provision.SpreadReached(ctx, shards, c.ShardCount(), g); err != nil {
			return err
		}
	}
	if len(left) == 0 {
		return c.Advance(ctx, catalog.Erased, g)
	}
	err := fmt.Errorf("%s: %w", g.Name, left[0])
	if silenced && c.Stage(g) == catalog.Deleting {
		return errors.Join(err, c.Advance(ctx, catalog.Deleted, g))
	}
	return err
}

// eraseRecord takes the last claim that there can be on a partition, and deletes its items.
// Every eraser makes the same bid, and a store lets a bid that has won win again.
//
// If the group's indexes have ever leapt, one item stays, by which the next of its name begins above them.
// On a disk that has no room for that, a counter does. What showed the date goes only after one of the two is stored.
func eraseRecord(ctx context.Context, shards store.Shards, shard int, partition string) error {
	bid := store.Bid{Partition: partition, Incarnation: store.LastIncarnation}
	claim, err := store.Await(ctx, func(done func(store.Claim, error)) { shards.Claim(shard, bid, done) })
	if err != nil {
		return err
	}
	reached, shownBy, err := provision.RecordReached(ctx, shards, shard, partition)
	if err != nil {
		return err
	}
	if reached != 0 {
		if err := store.AwaitWrite(ctx, shards, shard, claim, store.Batch{Puts: []store.Item{provision.DateItem(reached)}}); err != nil {
			// A very full disk takes only deletes. They make room for the next try, which must find the same date.
			madeRoom, failure := deleteAllBut(ctx, shards, shard, claim, append(shownBy, provision.DateKey)...)
			if madeRoom || failure != nil {
				return errors.Join(err, failure)
			}
			if err := provision.ClaimDate(ctx, shards, shard, partition, reached); err != nil {
				return err
			}
		}
	}
	_, err = deleteAllBut(ctx, shards, shard, claim, provision.DateKey)
	return err
}

// deleteAllBut reports whether it found anything to delete.
func deleteAllBut(ctx context.Context, shards store.Shards, shard int, claim store.Claim, keep ...string) (found bool, _ error) {
	for {
		q := store.Query{Partition: claim.Partition, KeysOnly: true}
		page, err := store.Await(ctx, func(done func(store.Page, error)) { shards.Read(shard, q, done) })
		page.Items = slices.DeleteFunc(page.Items, func(it store.Item) bool { return slices.Contains(keep, string(it.Key)) })
		switch {
		case err != nil:
			return found, err
		case page.Boot != claim.Boot:
			return found, store.ErrRestarted // this may be another disk than the one claimed
		case len(page.Items) == 0:
			return found, nil
		}
		found = true
		for items := range slices.Chunk(page.Items, store.MaxOps) {
			var batch store.Batch
			for _, it := range items {
				batch.Deletes = append(batch.Deletes, it.Key)
			}
			if err := store.AwaitWrite(ctx, shards, shard, claim, batch); err != nil {
				return found, err
			}
		}
	}
}
