package server

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/ferrybook/mayfly/internal/catalog"
	"github.com/ferrybook/mayfly/internal/keeper/provision"
	"github.com/ferrybook/mayfly/internal/proto/group"
	"github.com/ferrybook/mayfly/store"
)

// erase empties the records of groups that are being deleted, and tells the catalog how
// far it has come. It can die at any step, and any number of keepers can do it at once.
//
// It can also be held up at any step, while the disks go back and an operator lets a group go on.
// So it first notes the shards' boots, then asks the catalog, and closes records only under those
// boots. Disks that go back after the catalog has answered have others.
func erase(ctx context.Context, c *catalog.Client, shards store.Shards, groups ...group.Group) error {
	seen := seenShards{shards, readBoots(ctx, shards, groups), time.Now()}
	deletions, err := c.Deletions(ctx, groups...)
	if err != nil {
		return err
	}
	var all errgroup.Group // a group that fails does not keep the others back
	for _, e := range deletions {
		all.Go(func() error { return eraseGroup(ctx, c, seen, e) })
	}
	return all.Wait()
}

// readBoots returns the boot of each of the groups' shards that answers.
func readBoots(ctx context.Context, shards store.Shards, groups []group.Group) map[int]store.Boot {
	partitions := map[int]string{}
	for _, g := range groups {
		for _, n := range g.Nodes() {
			partitions[g.Shard(n)] = g.Partition(n)
		}
	}
	boots := map[int]store.Boot{}
	var mu sync.Mutex
	var reads sync.WaitGroup
	for shard, partition := range partitions {
		reads.Go(func() {
			page, err := store.Await(ctx, func(done func(store.Page, error)) { shards.Read(shard, store.Counter(partition), done) })
			if err == nil {
				mu.Lock()
				defer mu.Unlock()
				boots[shard] = page.Boot
			}
		})
	}
	reads.Wait()
	return boots
}

// eraseWithin is how long the catalog's word is acted on. That is for a catalog that goes back
// while the group's own shards keep their boots, and only narrows the gap: see known issue Z45.
const eraseWithin = 10 * time.Second

// seenShards closes records only under the boots that were seen before the catalog was asked.
type seenShards struct {
	store.Shards
	boots map[int]store.Boot
	asked time.Time
}

func (s seenShards) Claim(shard int, b store.Bid, done func(store.Claim, error)) {
	switch {
	case b.Incarnation != store.LastIncarnation:
		s.Shards.Claim(shard, b, done)
	case s.boots[shard] == 0:
		go done(store.Claim{}, fmt.Errorf("store-%d does not answer", shard))
	//guard:eraser-does-not-act-on-old-answer false
	case time.Since(s.asked) > eraseWithin:
		go done(store.Claim{}, errors.New("the catalog must be asked again"))
	default:
		//guard:eraser-closes-records-only-under-boots-that-it-saw skip
		b.Boot = s.boots[shard]
		s.Shards.Claim(shard, b, done)
	}
}

// eraseGroup carries out one deletion.
//
// The name stays taken until a majority of the records are gone. From then on the group
// can neither commit a write nor confirm a read, whichever of its workers are awake and
// whoever still sends to them. So two groups never answer under one name.
func eraseGroup(ctx context.Context, c *catalog.Client, shards store.Shards, e catalog.Entry) error {
	g := e.Group
	errs := make([]error, g.Size())
	var records sync.WaitGroup
	for i, n := range g.Nodes() {
		records.Go(func() { errs[i] = eraseRecord(ctx, shards, g.Shard(n), g.Partition(n)) })
	}
	records.Wait()

	left := slices.DeleteFunc(errs, func(err error) bool { return err == nil })
	silenced := g.Size()-len(left) >= g.Quorum()
	if silenced && e.Stage < catalog.Deleted {
		if err := provision.SpreadReached(ctx, shards, c.ShardCount(), g); err != nil {
			return err
		}
	}
	if len(left) == 0 {
		return c.AdvanceDeletion(ctx, e, catalog.Erased)
	}
	err := fmt.Errorf("%s: %w", g.Name, left[0])
	//guard:deleted-group-holds-its-name-until-majority-is-erased silenced => true
	if silenced && e.Stage == catalog.Deleting {
		return errors.Join(err, c.AdvanceDeletion(ctx, e, catalog.Deleted))
	}
	return err
}

// eraseRecord takes the last claim that there can be on a partition, and deletes its items.
// Every eraser makes the same bid, and a store lets a bid that has won win again.
//
// If the group's indexes have ever leapt, one item stays, by which the next of its name begins above them.
// On a disk that has no room for that, a counter does. What showed the date goes only after one of the two is stored.
func eraseRecord(ctx context.Context, shards store.Shards, shard int, partition string) error {
	//guard:erased-record-can-never-be-claimed store.LastIncarnation => 1 << 32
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
			//guard:record-with-no-room-for-its-date-keeps-it-as-counter provision.ClaimDate(ctx, shards, shard, partition, reached) => ctx.Err()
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
