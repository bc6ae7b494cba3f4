package disks

import (
	"context"
	"errors"
	"fmt"
	"sync"
	"testing"
	"time"

	"github.com/ferrybook/mayfly/internal/catalog"
	"github.com/ferrybook/mayfly/internal/loop"
	"github.com/ferrybook/mayfly/internal/node/record"
	"github.com/ferrybook/mayfly/internal/node/wal"
	"github.com/ferrybook/mayfly/internal/proto/group"
	"github.com/ferrybook/mayfly/internal/proto/mail"
	"github.com/ferrybook/mayfly/internal/proto/state"
	"github.com/ferrybook/mayfly/store"
	"github.com/ferrybook/mayfly/store/diskstore"
	"github.com/ferrybook/mayfly/store/memstore"
)

func TestANameIsFreeOnlyOnceAMajorityOfItsRecordsAreErased(t *testing.T) {
	b := newBirth(t)
	g, shards := b.pending[0], b.shards.(memstore.Shards)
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
		g, err := b.provision()
		b.check(err)
		if leapt {
			b.createAYearAhead(g)
		}
		b.check(b.client.Advance(t.Context(), catalog.Deleting, g))
		b.check(b.client.Refresh(t.Context()))
		for range 5 {
			err = erase(t.Context(), b.client, brimming{b.shards}, g)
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

// Bug Y2. The first life was dated by a clock that was a year ahead, and erasers die before they tell the catalog.
func TestARouteThatIsErasedFromDisksWithNoRoomKeepsItsDate(t *testing.T) {
	t.Parallel()
	b := newBirth(t)
	g, shards := b.pending[0], b.shards.(memstore.Shards)
	date := b.createAYearAhead(g)
	disk, partition := shards[g.Shard(1)].Load(), g.Partition(1)
	claim, err := disk.Claim(t.Context(), store.Bid{Partition: partition, Incarnation: 7})
	b.check(err)
	for key := range 3 * store.MaxOps {
		b.check(disk.Write(t.Context(), claim, store.Batch{Puts: []store.Item{{Key: fmt.Append(nil, key), Value: []byte("v")}}}))
	}
	expectItems := func(most int) {
		if page, err := disk.Read(t.Context(), store.Query{Partition: partition}); err != nil || len(page.Items) > most {
			t.Errorf("%d items are left: %v", len(page.Items), err)
		}
	}
	b.check(b.client.Advance(t.Context(), catalog.Deleting, g))
	for range 3 {
		eraseGroups(t.Context(), brimming{shards}, true, g)
	}
	expectItems(1)
	b.check(erase(t.Context(), b.client, brimming{shards}, g))
	expectItems(0)
	b.check(b.client.Refresh(t.Context()))
	if e := b.client.Entries()[0]; e.Stage != catalog.Erased || e.Floor < state.Floor(date) {
		t.Errorf("the date %d is lost: the entry is %+v", date, e)
	}
}

// createAYearAhead gives a group records whose term is a date, and returns that.
func (b birth) createAYearAhead(g group.Group) uint64 {
	date := uint64(time.Now().AddDate(1, 0, 0).UnixMilli())
	b.save(g, date, "", g.Nodes()...)
	return date
}

// save has some nodes join in a term and store an entry, and returns how many could.
func (b birth) save(g group.Group, term uint64, data string, nodes ...group.Node) (saved int) {
	ctx, stop := context.WithCancel(b.Context())
	defer stop()
	runner := loop.NewRunner(time.Millisecond)
	go runner.Run(ctx)
	records := b.inspect(g).Records
	for _, n := range nodes {
		bid := store.Bid{Partition: g.Partition(n), Incarnation: records[n-1].Incarnation + 1, Token: 1}
		claim, err := store.Await(ctx, func(done func(store.Claim, error)) { b.shards.Claim(g.Shard(n), bid, done) })
		if err != nil {
			continue
		}
		stored := make(chan struct{})
		runner.Post(func() {
			a := &record.Access{Loop: runner.Loop, Shards: runner.Shards(b.shards), Group: g, Self: n, Claim: claim, Meter: &mail.Meter{}}
			wal.Load(a, n, func(r wal.Record, _ error) {
				log := wal.Open(a, r, sync.OnceFunc(func() { close(stored) }))
				log.Join(r.Epoch(), term)
				log.Append(r.Last+1, wal.Entry{Term: term, Data: []byte(data)})
			})
		})
		<-stored
		saved++
	}
	return saved
}
