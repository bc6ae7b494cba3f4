package catalog

import (
	"reflect"
	"testing"
	"testing/synctest"
	"time"

	"github.com/ferrybook/mayfly/internal/proto/group"
	"github.com/ferrybook/mayfly/store"
	"github.com/ferrybook/mayfly/store/memstore"
)

// slowFrom delays the reads of the shards from a number on, by far less than the store's timeout.
type slowFrom struct {
	memstore.Shards
	first int
}

func (s slowFrom) Read(shard int, q store.Query, done func(store.Page, error)) {
	if shard < s.first {
		s.Shards.Read(shard, q, done)
		return
	}
	time.AfterFunc(400*time.Millisecond, func() { s.Shards.Read(shard, q, done) })
}

// catalogsDisksLost returns an empty catalog, and shards of which only the last two have a copy.
func catalogsDisksLost(t *testing.T) (*direct, memstore.Shards, []group.Group) {
	d, shards, groups := established(t, []string{"a"})
	for shard := range 5 {
		shards[shard].Store(memstore.New())
	}
	d.lose()
	return d, shards, groups
}

// isNotBornAgain has a client that remembers nothing create the group, as `up` does, and rebuild the list.
func isNotBornAgain(t *testing.T, d *direct, shards Shards, groups []group.Group) {
	t.Helper()
	c := NewClient(d, Config{ShardHosts: names("host-%d", 7), Shards: shards})
	check(t, c.Create(t.Context(), "", []string{"a"}, 5))
	check(t, c.Reinstate(t.Context()))
	if listed := listing(t, d, Pending, Live); !reflect.DeepEqual(listed, groups) {
		t.Errorf("the catalog lists %v, and the copies %v", listed, groups)
	}
}

func TestASlowCopyKeepsARouteFromBeingBornAgain(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		d, shards, groups := catalogsDisksLost(t)
		isNotBornAgain(t, d, slowFrom{shards, 5}, groups)
	})
}

func TestACopyThatWasSpreadOutlastsItsShard(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		d, shards, groups := catalogsDisksLost(t)
		last := shards[6].Swap(nil)
		if clientWithCopies(d, shards).Spread(t.Context()) == nil {
			t.Error("it did without a shard")
		}
		shards[6].Store(last)
		check(t, clientWithCopies(d, shards).Spread(t.Context()))
		shards[5].Store(nil)
		shards[6].Store(nil)
		isNotBornAgain(t, d, shards, groups)
	})
}
