package server

import (
	"errors"
	"fmt"
	"testing"
	"time"

	"github.com/ferrybook/mayfly/internal/catalog"
	"github.com/ferrybook/mayfly/internal/keeper/provision"
	"github.com/ferrybook/mayfly/internal/proto/group"
	"github.com/ferrybook/mayfly/store"
	"github.com/ferrybook/mayfly/store/diskstore"
	"github.com/ferrybook/mayfly/store/memstore"
)

func TestANameIsFreeOnlyOnceAMajorityOfItsRecordsAreErased(t *testing.T) {
	b := newBirth(t)
	g, shards := b.pending[0], b.disks.shards.(memstore.Shards)
	var disks []*memstore.Store
	var zombies []store.Claim
	for _, n := range g.Nodes() {
		disk := shards[g.Shard(n)].Swap(nil)
		claim, err := disk.Claim(t.Context(), store.Bid{Partition: g.Partition(n), Incarnation: 7})
		b.check(err)
		for key := range 3 * store.MaxOps {
			b.check(disk.Write(t.Context(), claim, store.Batch{Puts: []store.Item{{Key: fmt.Append(nil, key), Value: []byte("v")}}}))
		}
		disks, zombies = append(disks, disk), append(zombies, claim)
	}
	b.check(b.client.Advance(t.Context(), catalog.Deleting, g))
	b.check(b.client.Refresh(t.Context()))

	for i, want := range []catalog.Stage{catalog.Deleting, catalog.Deleting, catalog.Deleted, catalog.Deleted, catalog.Erased} {
		shards[g.Shards[i]].Store(disks[i])
		failure := erase(t.Context(), b.client, shards, g)
		creation := b.client.Create(t.Context(), "", []string{g.Name}, 5)
		if got := b.client.Stage(g); got != want || (failure == nil) != (want == catalog.Erased) {
			t.Fatalf("with %d shards the group is at stage %d, and not %d: %v", i+1, got, want, failure)
		}
		if errors.Is(creation, catalog.ErrDeleting) != (want == catalog.Deleting) {
			t.Fatalf("with %d shards a creation got %v", i+1, creation)
		}
	}

	for i, zombie := range zombies {
		page, _ := disks[i].Read(t.Context(), store.Query{Partition: zombie.Partition})
		_, late := disks[i].Claim(t.Context(), store.Bid{Partition: zombie.Partition, Incarnation: page.Incarnation + 1, Token: 1})
		write := disks[i].Write(t.Context(), zombie, store.Batch{})
		if len(page.Items) > 0 || !errors.Is(write, store.ErrFenced) || !errors.Is(late, store.ErrFenced) {
			t.Errorf("node %d has %d items; its zombie's write got %v, and a late launch %v", i+1, len(page.Items), write, late)
		}
	}
}

// A crammed disk takes no put while it has more than a few items.
type crammed struct{ store.Shards }

func (c crammed) Write(shard int, claim store.Claim, b store.Batch, done func(error)) {
	c.Read(shard, store.Query{Partition: claim.Partition, KeysOnly: true}, func(p store.Page, _ error) {
		if len(b.Puts) > 0 && len(p.Items) > 3 {
			done(diskstore.ErrFull)
			return
		}
		c.Shards.Write(shard, claim, b, done)
	})
}

func TestADeletionMakesRoomForItsDateOnAFullDisk(t *testing.T) {
	b := newBirth(t)
	g, shards := b.pending[0], b.disks.shards.(memstore.Shards)
	inv := b.inspect(g)
	inv.Reborn = true
	_, err := provision.Create(t.Context(), shards, inv)
	b.check(err)
	date, shard, partition := b.inspect(g).Term(), g.Shard(1), g.Partition(1)
	disk := shards[shard].Load()
	claim, err := disk.Claim(t.Context(), store.Bid{Partition: partition, Incarnation: 7})
	b.check(err)
	for key := range 3 * store.MaxOps {
		b.check(disk.Write(t.Context(), claim, store.Batch{Puts: []store.Item{{Key: fmt.Append(nil, key), Value: []byte("v")}}}))
	}

	if err := eraseRecord(t.Context(), crammed{shards}, shard, partition); !errors.Is(err, diskstore.ErrFull) {
		t.Fatalf("with no room for its date, the first try got %v", err)
	}
	b.check(eraseRecord(t.Context(), crammed{shards}, shard, partition))
	page, err := disk.Read(t.Context(), store.Query{Partition: partition})
	b.check(err)
	if len(page.Items) != 1 || provision.DateOf(page.Items[0]) != date {
		t.Errorf("%q is left, and not the date %d", page.Items, date)
	}
}

// A brimming disk takes claims and deletes, and no put.
type brimming struct{ store.Shards }

func (s brimming) Write(shard int, claim store.Claim, b store.Batch, done func(error)) {
	if len(b.Puts) > 0 {
		go done(diskstore.ErrFull)
		return
	}
	s.Shards.Write(shard, claim, b, done)
}

// Bug Y2. A route whose indexes have not leapt is deleted from the same disks.
func TestARouteIsDeletedFromDisksWithNoRoomAtAll(t *testing.T) {
	deleteRoute := func(leapt bool) error {
		b := newBirth(t)
		g, inv := b.pending[0], b.inspect(b.pending[0])
		inv.Reborn = leapt
		errs, err := provision.Create(t.Context(), b.disks.shards, inv)
		b.check(errors.Join(err, errs[0]))
		b.check(b.client.Advance(t.Context(), catalog.Deleting, g))
		b.check(b.client.Refresh(t.Context()))
		for range 5 {
			err = erase(t.Context(), b.client, brimming{b.disks.shards}, g)
		}
		if b.check(b.client.Refresh(t.Context())); b.client.Stage(g) == catalog.Deleting {
			return fmt.Errorf("the name stays taken: %w", err)
		}
		return nil
	}
	if err := deleteRoute(false); err != nil {
		t.Fatal(err)
	}
	if err := deleteRoute(true); err != nil {
		t.Error(err)
	}
}

// Bug Y2. The first life was dated by a clock that was a year ahead.
func TestARecordThatIsErasedFromADiskWithNoRoomKeepsItsDate(t *testing.T) {
	t.Parallel()
	b := newBirth(t)
	g, shards := b.pending[0], b.disks.shards
	date := b.createAYearAhead(g)
	for range 3 {
		eraseRecord(t.Context(), brimming{shards}, g.Shard(1), g.Partition(1))
		if reached, _, err := provision.RecordReached(t.Context(), shards, g.Shard(1), g.Partition(1)); reached != date {
			t.Fatalf("the record shows %d, and not %d (%v)", reached, date, err)
		}
	}
	if r := b.inspect(g).Records[0]; r.Condition != provision.Empty {
		t.Errorf("the record is %s, so a zombie could confirm a read from it", r.Condition)
	}
}

// createAYearAhead creates a group's records, and returns their date.
func (b birth) createAYearAhead(g group.Group) uint64 {
	inv := b.inspect(g)
	inv.Reborn, inv.Restored = true, time.Now().AddDate(1, 0, 0).UnixMilli()
	errs, err := provision.Create(b.Context(), b.disks.shards, inv)
	b.check(errors.Join(append(errs, err)...))
	return b.inspect(g).Term()
}
