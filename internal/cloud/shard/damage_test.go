package shard

import (
	"testing"
	"time"

	"github.com/ferrybook/mayfly/store/diskstore"
)

func TestDamagedStoresAreKeptWhileTheyMayBeNeeded(t *testing.T) {
	const roomy, cramped = 1000, 10
	for _, c := range []struct {
		stores  int
		free    int64
		age     time.Duration
		others  Redundancy
		deleted int
	}{
		{1, roomy, 0, Redundancy{Refilled: true, OthersIntact: true}, 0},
		{1, roomy, 2 * keepDamaged, Redundancy{Refilled: true}, 1},
		{1, roomy, 2 * keepDamaged, Redundancy{OthersIntact: true}, 0},
		{3, roomy, 0, Redundancy{Refilled: true}, 2},
		{3, roomy, 0, Redundancy{OthersIntact: true}, 0},
		{2, cramped, 0, Redundancy{OthersIntact: true}, 2},
		{2, cramped, 0, Redundancy{Refilled: true}, 2},
		{2, cramped, 2 * keepDamaged, Redundancy{}, 0},
	} {
		now, stores := time.Now(), make([]diskstore.DamagedStore, c.stores)
		for i := range stores {
			stores[i] = diskstore.DamagedStore{Since: now.Add(-c.age), Bytes: 100}
		}
		if got := expendable(stores, c.free, now, func() Redundancy { return c.others }); len(got) != c.deleted {
			t.Errorf("%+v: %d are deleted", c, len(got))
		}
	}
}
