package catalog

import (
	"context"
	"errors"
	"reflect"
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
	return NewClient(d, Config{ShardHosts: names("host-%d", 7), Fallback: NewCopies(shards), Random: func() uint64 { return 7 }})
}

// established returns a catalog of provisioned groups, and shards that hold copies.
func established(t *testing.T, names []string) (*direct, memstore.Shards, []group.Group) {
	d, shards := newDirect(), memstore.NewShards(7)
	c := clientWithCopies(d, shards)
	groups := create(t, c, names, 5)
	check(t, c.MarkProvisioned(t.Context(), groups))
	check(t, NewCopies(shards).Save(t.Context(), groups))
	return d, shards, groups
}

func TestGroupsArePendingUntilMarkedInAnyOrder(t *testing.T) {
	d := newDirect()
	c, other := clientWithCopies(d, memstore.NewShards(7)), NewClient(d, Config{})
	groups := create(t, c, []string{"a", "b", "c"}, 5)
	for step, marked := range [][]group.Group{nil, groups[1:2], groups[:1], groups} {
		check(t, c.MarkProvisioned(t.Context(), marked))
		_, err := other.List(t.Context())
		check(t, err)
		if provisioned, pending := other.Known(); len(provisioned) != step || len(pending) != 3-step {
			t.Errorf("step %d: %v are provisioned, and %v pending", step, provisioned, pending)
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
		check(t, shards[5].Load().Write(t.Context(), claim, store.Batch{Puts: []store.Item{{Key: copyKey(600), Value: []byte("rot")}}}))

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

func TestAnEmptyShardGetsACopyAgain(t *testing.T) {
	_, shards, groups := established(t, []string{"a"})
	copies := NewCopies(shards)
	check(t, copies.Save(t.Context(), groups))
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
	copies.Save(t.Context(), groups)
	if loaded, err := copies.Load(t.Context(), 1); len(loaded) != 1 {
		t.Errorf("loaded %v, %v", loaded, err)
	}
}

func TestAnEmptiedCatalogIsGivenItsGroupsAgain(t *testing.T) {
	for _, from := range []string{"copies", "memory"} {
		d, shards, groups := established(t, names("%064d", 1000))
		c := clientWithCopies(d, shards)
		if from == "memory" {
			c = NewClient(d, c.cfg)
			c.cfg.Fallback = nil
			create(t, c, nil, 5)
		}
		empty := newDirect()
		d.keys, d.values = empty.keys, empty.values

		create(t, c, []string{"new", groups[7].Name}, 5)
		fresh := NewClient(d, Config{})
		_, err := fresh.List(t.Context())
		check(t, errors.Join(err, c.Err()))
		if provisioned, pending := fresh.Known(); !reflect.DeepEqual(provisioned, groups) || len(pending) != 1 || pending[0].Number != 1001 {
			t.Errorf("from %s: %d groups are provisioned, and %v pending", from, len(provisioned), pending)
		}
	}
}

// A number has gone to another group, in a catalog that nobody could remind of the first.
func TestTheCatalogOverrulesACopy(t *testing.T) {
	_, stale, _ := established(t, []string{"a", "b"})
	d, shards, groups := established(t, []string{"a", "c"})
	c := clientWithCopies(d, stale)
	check(t, c.Recall(t.Context()))
	if listed, err := c.List(t.Context()); err != nil || !reflect.DeepEqual(listed, groups) || !errors.Is(c.Err(), ErrContradicted) {
		t.Errorf("listed %v, %v, and then %v", listed, err, c.Err())
	}
	if _, err := c.Lookup(t.Context(), "b"); !errors.Is(err, ErrNotFound) {
		t.Errorf("the old name: %v", err)
	}

	shards[3].Store(stale[3].Load())
	if loaded, _ := NewCopies(shards).Load(t.Context(), 1); len(loaded) != 1 || loaded[0].Name != "a" {
		t.Errorf("copies that disagree gave %v", loaded)
	}
}
