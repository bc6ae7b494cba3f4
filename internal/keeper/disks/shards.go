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
	"github.com/ferrybook/mayfly/store"
)

// shardsOf lists the shards on which some groups have records.
func shardsOf(groups []group.Group) (shards []int) {
	for _, g := range groups {
		shards = append(shards, g.Shards...)
	}
	return distinct(shards)
}

func distinct(shards []int) []int {
	slices.Sort(shards)
	return slices.Compact(shards)
}

// seenShards reaches only the shards that have answered a first read, and bids only under the boots which that showed.
// A silent shard thus costs its user one timeout. It refuses a call at once, so it is only for those who await theirs.
type seenShards struct {
	store.Shards
	boots map[int]store.Boot
	gone  map[int]error // the answers for those that have left the cluster
}

func seeShards(ctx context.Context, shards store.Shards, which []int) seenShards {
	seen := seenShards{shards, map[int]store.Boot{}, map[int]error{}}
	task.Each(ctx, 0, which, func(ctx context.Context, _, shard int) error {
		page, err := task.Await(ctx, func(done func(store.Page, error)) { shards.Read(shard, store.Counter(catalog.CopyPartition), done) })
		if err == nil {
			seen.boots[shard] = page.Boot
		} else if errors.Is(err, store.ErrGone) {
			seen.gone[shard] = err
		}
		return err
	})
	return seen
}

func (s seenShards) Claim(shard int, b store.Bid, done func(store.Claim, error)) {
	if s.boots[shard] == 0 {
		done(store.Claim{}, cmp.Or(s.gone[shard], errSilent(shard)))
		return
	}
	//guard:eraser-closes-records-only-under-boots-that-it-saw skip
	b.Boot = s.boots[shard]
	s.Shards.Claim(shard, b, done)
}

func (s seenShards) Read(shard int, q store.Query, done func(store.Page, error)) {
	if s.boots[shard] == 0 {
		done(store.Page{}, errSilent(shard))
		return
	}
	s.Shards.Read(shard, q, done)
}

func errSilent(shard int) error { return fmt.Errorf("store-%d does not answer", shard) }
