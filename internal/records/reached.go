package records

import (
	"context"
	"encoding/binary"
	"errors"

	"github.com/ferrybook/mayfly/internal/loop/task"
	"github.com/ferrybook/mayfly/internal/node/lsm"
	"github.com/ferrybook/mayfly/internal/node/wal"
	"github.com/ferrybook/mayfly/internal/proto/state"
	"github.com/ferrybook/mayfly/store"
)

// RecordReached returns how far the indexes in one record have come, as a time that a later floor must be dated
// after (see [state.Date]), and the keys that show it. That is 0 if they have never leapt.
//
// It is for groups from before the catalog had floors, whose dates are only in their records: in the term and the
// snapshot, or if the record has been erased, in an item or a counter that was left behind.
func RecordReached(ctx context.Context, shards store.Shards, shard int, partition string) (reached uint64, keys []string, failure error) {
	read := func(q store.Query) (page store.Page) {
		if failure == nil {
			page, failure = task.Await(ctx, func(done func(store.Page, error)) { shards.Read(shard, q, done) })
		}
		return page
	}
	first := func(page store.Page) (it store.Item) {
		if len(page.Items) > 0 {
			it = page.Items[0]
			keys = append(keys, string(it.Key))
		}
		return it
	}
	get := func(key []byte) []byte { return first(read(store.Key(partition, key))).Value }

	newest := read(wal.Newest(partition))
	if head, err := wal.DecodeHead(partition, first(newest)); err == nil {
		p, _ := lsm.ProgressOf(head.Root, get)
		if reached = state.Reached(p.Index, p.At, task.Wall(ctx)); state.IsTime(head.Term) {
			reached = max(reached, head.Term)
		}
	}
	if date := get([]byte("date")); len(date) == 8 {
		reached = max(reached, binary.BigEndian.Uint64(date))
	}
	if newest.Incarnation == store.LastIncarnation {
		counter := read(store.Counter(partition + "/date")).Incarnation // one more than the date
		reached = max(reached, uint64(max(counter, 1)-1))
	}
	if errors.Is(failure, store.ErrGone) {
		return 0, nil, nil
	}
	return reached, keys, failure
}
