package provision

import (
	"context"
	"maps"
	"slices"

	"github.com/ferrybook/mayfly/internal/proto/group"
	"github.com/ferrybook/mayfly/store"
)

// perShard is how many records are read whole from one shard at a time. A shard hangs up on
// a caller that leaves 32 MB of answers unread, and a page has at least one value, however long.
const perShard = 32 << 20 / store.MaxBatch

// A gate has work on each shard wait its turn. The nil gate holds nothing up.
type gate map[int]*queue

type queue struct {
	running int
	waiting []func(leave func())
}

// enter calls do once the shard has room. do must call leave once.
func (g gate) enter(shard int, do func(leave func())) {
	if g == nil {
		do(func() {})
		return
	}
	if g[shard] == nil {
		g[shard] = &queue{}
	}
	q := g[shard]
	q.waiting = append(q.waiting, do)
	q.admit()
}

func (q *queue) admit() {
	if q.running == perShard || len(q.waiting) == 0 {
		return
	}
	do := q.waiting[0]
	q.running, q.waiting = q.running+1, q.waiting[1:]
	do(func() {
		q.running--
		q.admit()
	})
}

// sortOutSilence finds the shards that have left so many records unanswered that they may have hung
// up for their size. One small read of each tells whether it is down instead.
func sortOutSilence(ctx context.Context, shards store.Shards, inventories []Inventory) (hungUp, down map[int]bool) {
	unanswered := map[int]int{}
	for _, inv := range inventories {
		for _, shard := range inv.silentShards() {
			unanswered[shard]++
		}
	}
	maps.DeleteFunc(unanswered, func(_, count int) bool { return count < perShard })
	silent := slices.Collect(maps.Keys(unanswered))
	errs := inParallel(len(silent), func(i int) error {
		q := store.Key(group.Catalog.Partition(1), []byte(DateKey))
		_, err := store.Await(ctx, func(done func(store.Page, error)) { shards.Read(silent[i], q, done) })
		return err
	})
	hungUp, down = map[int]bool{}, map[int]bool{}
	for i, shard := range silent {
		hungUp[shard], down[shard] = errs[i] == nil, errs[i] != nil
	}
	return hungUp, down
}

func (inv Inventory) silentShards() (shards []int) {
	for _, r := range inv.Records {
		if r.Condition == Unreachable {
			shards = append(shards, inv.Group.Shard(r.Node))
		}
	}
	return shards
}
