package catalog

import (
	"context"
	"errors"
	"reflect"
	"slices"
	"syscall"
	"testing"
	"testing/synctest"
	"time"

	"github.com/ferrybook/mayfly/internal/proto/group"
	"github.com/ferrybook/mayfly/store"
	"github.com/ferrybook/mayfly/store/memstore"
)

func check(t *testing.T, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

func clientWithCopies(d *direct, shards memstore.Shards) *Client {
	return NewClient(d, Config{Cluster: d.cluster, ShardHosts: names("host-%d", 7), Shards: shards})
}

// establish creates live groups, and saves the copies.
func establish(t *testing.T, c *Client, names []string) []group.Group {
	groups := create(t, c, names, 5)
	check(t, c.Advance(t.Context(), Live, groups...))
	save(t, c)
	return groups
}

func save(t *testing.T, c *Client) {
	check(t, NewCopies(c.cfg.Shards).Save(t.Context(), snapshot(t, c)))
}

func snapshot(t *testing.T, c *Client) Snapshot {
	s, err := c.Snapshot(t.Context())
	check(t, err)
	return s
}

// established returns a catalog of live groups, and shards that hold copies.
func established(t *testing.T, names []string) (*direct, memstore.Shards, []group.Group) {
	d, shards := newDirect(), memstore.NewShards(7)
	d.now = 1000
	return d, shards, establish(t, clientWithCopies(d, shards), names)
}

// listing returns the groups at some stages, as a new client finds them in the catalog alone.
func listing(t *testing.T, d *direct, stages ...Stage) []group.Group {
	c := NewClient(d, Config{})
	check(t, c.Refresh(t.Context()))
	return c.Known(stages...)
}

func TestGroupsArePendingUntilMarkedInAnyOrder(t *testing.T) {
	d := newDirect()
	c, other := clientWithCopies(d, memstore.NewShards(7)), NewClient(d, Config{})
	groups := create(t, c, []string{"a", "b", "c"}, 5)
	for step, marked := range [][]group.Group{nil, groups[1:2], groups[:1], groups} {
		check(t, c.Advance(t.Context(), Live, marked...))
		check(t, other.Refresh(t.Context()))
		if live, pending := other.Known(Live), other.Known(Pending); len(live) != step || len(pending) != 3-step {
			t.Errorf("step %d: %v are live, and %v pending", step, live, pending)
		}
	}
}

func TestCopiesFindGroupsButNeverDenyThem(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		d, shards, groups := established(t, names("route-%d", 600))
		d.held = make(chan struct{})
		defer close(d.held)
		for shard := range 5 {
			shards[shard].Store(nil)
		}
		bid := store.Bid{Partition: CopyPartition, Incarnation: 9}
		claim, _ := shards[5].Load().Claim(t.Context(), bid)
		last, _ := shards[5].Load().Read(t.Context(), store.Query{Partition: CopyPartition, Last: true})
		check(t, shards[5].Load().Write(t.Context(), claim, store.Batch{Puts: []store.Item{{Key: last.Items[0].Key, Value: []byte("rot")}}}))

		c := clientWithCopies(d, shards)
		ctx, cancel := context.WithTimeout(t.Context(), 3*time.Second)
		defer cancel()
		if g, err := c.Lookup(ctx, groups[599].Name); err != nil || !reflect.DeepEqual(g, groups[599]) {
			t.Errorf("found %v, %v", g, err)
		}
		if _, err := c.Lookup(ctx, "unknown"); !errors.Is(err, context.DeadlineExceeded) {
			t.Errorf("an unknown name: %v", err)
		}
	})
}

// afterAPowerCut are shards that refuse calls until a time, but for the first, which is dead.
type afterAPowerCut struct {
	memstore.Shards
	started time.Time
}

func (s afterAPowerCut) Read(shard int, q store.Query, done func(store.Page, error)) {
	switch {
	case shard == 0:
		time.AfterFunc(store.Timeout, func() { done(store.Page{}, context.DeadlineExceeded) })
	case time.Now().Before(s.started):
		done(store.Page{}, syscall.ECONNREFUSED)
	default:
		s.Shards.Read(shard, q, done)
	}
}

// Bug WA2.
func TestADeadShardDoesNotKeepTheCopiesFromThoseThatAreStarting(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		_, shards, groups := established(t, names("route-%d", 3))
		started := time.Now().Add(300 * time.Millisecond)
		entries, err := NewCopies(afterAPowerCut{shards, started}).Load(t.Context(), 0)
		if late := time.Since(started); err != nil || len(entries) != len(groups) || late > 2*stragglerWait {
			t.Errorf("%d entries came %v after the shards had started: %v", len(entries), late, err)
		}
		time.Sleep(store.Timeout)
	})
}

// On DynamoDB there is one copy, and a backup may have neither the old nor the new item of a page.
func TestACopyThatLacksAPageIsNotReadAsWhole(t *testing.T) {
	for _, routes := range []int{150, 255, 256, 600} {
		_, shards, groups := established(t, names("route-%d", routes))
		unerased := func() ([]string, error) {
			partitions := []string{CopyPartition, store.CountPrefix + "1", group.Catalog.Partition(1)}
			for _, g := range groups {
				partitions = append(partitions, g.Partition(1))
			}
			return partitions, nil
		}
		items := readCopy(t.Context(), shards, 0, store.Query{}).items
		check(t, CheckWhole(InCopies(items), unerased))
		refused := 0
		for i := range items {
			entries := InCopies(slices.Delete(slices.Clone(items), i, i+1))
			err := CheckWhole(entries, unerased)
			if errors.Is(err, ErrLacksPage) != (len(entries) < routes) {
				t.Errorf("with %d of %d routes: %v", len(entries), routes, err)
			} else if err != nil {
				refused++
			}
		}
		if want := routes/copyItemSize + 1; refused != want {
			t.Errorf("%d copies of %d routes are refused, want %d", refused, routes, want)
		}
	}
}

func TestAnEmptyShardGetsACopyAgain(t *testing.T) {
	d, shards, _ := established(t, []string{"a"})
	copies, entries := NewCopies(shards), snapshot(t, NewClient(d, Config{}))
	for shard := range shards {
		shards[shard].Store(memstore.New())
	}
	if exist, err := copies.Exist(t.Context()); exist || err != nil {
		t.Errorf("on empty shards: %v, %v", exist, err)
	}
	shards[0].Store(nil)
	if _, err := copies.Exist(t.Context()); err == nil {
		t.Error("a shard that is down was taken to have no copy")
	}
	copies.Save(t.Context(), entries)
	if loaded, err := copies.Load(t.Context(), 0); len(loaded) != 1 {
		t.Errorf("loaded %v, %v", loaded, err)
	}
}

func TestAValueThatADiskHasLostIsPutAgain(t *testing.T) {
	d, shards, _ := established(t, []string{"a"})
	copies, entries := NewCopies(shards), snapshot(t, NewClient(d, Config{}))
	was := readCopy(t.Context(), shards, 0, store.Query{})
	bid := store.Bid{Partition: CopyPartition, Incarnation: was.counter + 1}
	claim, err := store.Await(t.Context(), func(done func(store.Claim, error)) { shards.Claim(0, bid, done) })
	check(t, err)
	lost := store.Item{Key: was.items[0].Key, Value: []byte(store.LostValue)}
	check(t, store.AwaitWrite(t.Context(), shards, 0, claim, store.Batch{Puts: []store.Item{lost}}))

	check(t, copies.Save(t.Context(), entries))
	if is := readCopy(t.Context(), shards, 0, store.Query{}); !reflect.DeepEqual(is.items, was.items) {
		t.Errorf("the shard has %q", is.items)
	}
}

func TestCopiesKeepOnlyTheNewest(t *testing.T) {
	d, shards, _ := established(t, names("route-%d", 300))
	c, copies := clientWithCopies(d, shards), NewCopies(shards)
	stale := snapshot(t, c)
	check(t, c.Advance(t.Context(), Deleted, stale.List.Get(1).Group))
	save(t, c)
	check(t, copies.Save(t.Context(), stale))
	if loaded, _ := copies.Load(t.Context(), 0); len(loaded) != 300 || loaded[0].Stage != Deleted {
		t.Errorf("after a stale keeper's save there are %d entries, and the first is %v", len(loaded), loaded[0])
	}
	if loaded, _ := copies.Load(t.Context(), highestRevision(c.Entries())); len(loaded) >= 300 || loaded[0].Stage != Deleted {
		t.Errorf("%d entries are said to have changed, and the first is %v", len(loaded), loaded[0])
	}
	save(t, c)
	if found := readCopy(t.Context(), shards, 0, store.Query{}); len(found.items) != 3 { // one has the machines
		t.Errorf("a shard has %d items", len(found.items))
	}
}

func TestADeletedGroupNeverComesBack(t *testing.T) {
	d, shards, groups := established(t, []string{"a", "b"})
	older := memstore.NewShards(7)
	c, stale := clientWithCopies(d, shards), clientWithCopies(d, older)
	save(t, stale)

	check(t, c.Advance(t.Context(), Deleted, groups...))
	check(t, stale.Advance(t.Context(), Live, groups...))
	if live := listing(t, d, Live); len(live) > 0 {
		t.Fatalf("a stale client has brought back %v", live)
	}
	again := establish(t, c, []string{"a"})
	if len(again) != 1 || again[0].ID == groups[0].ID || again[0].Number != 3 {
		t.Fatalf("%v took the place of %v", again, groups)
	}
	check(t, stale.Advance(t.Context(), Erased, groups...))
	if listed, err := stale.List(t.Context()); err != nil || !reflect.DeepEqual(listed, again) {
		t.Errorf("a client that knew the old groups lists %v, %v", listed, err)
	}

	t.Log("not even in a restore, with most disks from before the deletion")
	for shard := range 6 {
		shards[shard].Store(older[shard].Load())
	}
	expectGroups(t, listing(t, refound(t, d, shards), Live), again)
}

func TestOnlyAnExplicitCreationUsesADeletedName(t *testing.T) {
	d, shards, groups := established(t, []string{"a", "b"})
	c := clientWithCopies(d, shards)
	check(t, c.Advance(t.Context(), Erased, groups[0]))
	check(t, c.Advance(t.Context(), Deleted, groups[1]))
	save(t, c)
	for _, d := range []*direct{refound(t, d, shards), d} {
		c := clientWithCopies(d, shards)
		check(t, c.CreateNew(t.Context(), "", []string{"a", "b", "c"}, 5))
		if made := listing(t, d, Pending, Live); len(made) != 1 || made[0].Name != "c" {
			t.Errorf("deleted routes are made again: %v", made)
		}
		if made := create(t, c, []string{"a"}, 5); len(made) != 2 {
			t.Errorf("an explicit creation left %v", made)
		}
	}
}

func TestACreationThatIsHeldUpSparesANameThatWasDeletedMeanwhile(t *testing.T) {
	d, cfg := newDirect(), Config{ShardHosts: names("host-%d", 5)}
	rival := func() {
		c := NewClient(d, cfg)
		g := create(t, c, []string{"a"}, 5)[0]
		g.Floor = 1 // as from any eraser
		check(t, c.Advance(t.Context(), Erased, g))
	}
	check(t, NewClient(&race{d, rival}, cfg).CreateNew(t.Context(), "", []string{"a"}, 5))
	if made := listing(t, d, Pending); len(made) > 0 {
		t.Errorf("deleted routes are made again: %v", made)
	}
}

// keepsAll is shards that put off every deletion, as DynamoDB's do while the bucket is down.
type keepsAll struct{ memstore.Shards }

func (s keepsAll) Write(shard int, c store.Claim, b store.Batch, done func(error)) {
	if len(b.Deletes) > 0 {
		go done(errors.New("not now"))
		return
	}
	s.Shards.Write(shard, c, b, done)
}

func TestANewRouteNeedsNoOldPageToBeDeleted(t *testing.T) {
	d, shards, _ := established(t, []string{"a"})
	c := clientWithCopies(d, shards)
	groups := create(t, c, []string{"a", "b"}, 5)
	check(t, c.Advance(t.Context(), Live, groups...))
	check(t, SaveOn(t.Context(), keepsAll{shards}, snapshot(t, c), []int{0})[0])
	loaded, err := NewCopies(shards[:1]).Load(t.Context(), 0)
	check(t, err)
	expectGroups(t, Groups(loaded, Live), groups)
	if NewCopies(keepsAll{shards[:1]}).Save(t.Context(), snapshot(t, c)) == nil {
		t.Error("nothing would delete the old page later")
	}
}
