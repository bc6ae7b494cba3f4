package records

import (
	"context"
	"maps"
	"slices"

	"github.com/ferrybook/mayfly/internal/loop/task"
	"github.com/ferrybook/mayfly/internal/proto/group"
	"github.com/ferrybook/mayfly/store"
)

const (
	// maxUnread is how many bytes of answers a caller may leave unread before a shard hangs up on it.
	maxUnread = 32 << 20
	// perShard is how many records of any length fit in that. A page has at least one value, however long.
	perShard = maxUnread / store.MaxBatch
	// shortRecord is the length up to which more records are read at a time.
	shortRecord = 256 << 10
)

// A gate has work on each shard wait its turn. The nil gate holds nothing up.
type gate map[int]*queue

type queue struct {
	taken   int // of maxUnread
	waiting []turn
}

type turn struct {
	bytes int
	do    func(leave func())
}

// enter calls do once the shard has room for a record of any length. do must call leave once.
func (g gate) enter(shard int, do func(leave func())) { g.enterFor(shard, store.MaxBatch, do) }

// enterFor is enter for an answer of at most so many bytes.
func (g gate) enterFor(shard, bytes int, do func(leave func())) {
	if g == nil {
		do(func() {})
		return
	}
	if g[shard] == nil {
		g[shard] = &queue{}
	}
	q := g[shard]
	q.waiting = append(q.waiting, turn{bytes, do})
	q.admit()
}

func (q *queue) admit() {
	for len(q.waiting) > 0 && q.taken+q.waiting[0].bytes <= maxUnread {
		next := q.waiting[0]
		q.taken, q.waiting = q.taken+next.bytes, q.waiting[1:]
		next.do(func() {
			q.taken -= next.bytes
			q.admit()
		})
	}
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
	silent := slices.Sorted(maps.Keys(unanswered))
	errs := task.Each(ctx, 0, silent, func(ctx context.Context, _, shard int) error {
		q := store.Key(group.Catalog.Partition(1), []byte("none"))
		_, err := task.Await(ctx, func(done func(store.Page, error)) { shards.Read(shard, q, done) })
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

// inFlight returns how much of a snapshot of some size is on its way at a time, as it is read or copied.
func inFlight(bytes int64) int { return int(min(bytes, store.MaxBatch)) }
