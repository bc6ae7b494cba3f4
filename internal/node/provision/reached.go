package provision

import (
	"bytes"
	"cmp"
	"context"
	"encoding/binary"
	"fmt"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/ferrybook/mayfly/internal/node/lsm"
	"github.com/ferrybook/mayfly/internal/node/wal"
	"github.com/ferrybook/mayfly/internal/proto/group"
	"github.com/ferrybook/mayfly/internal/proto/state"
	"github.com/ferrybook/mayfly/store"
)

// This file finds out how far a group's indexes have come, as a time that the next event must be dated after
// (see [state.Date]). That is 0 for a group that has never had one.

// DateKey is the key of all that is left of a deleted record: that time, unless it is 0. It sorts before the log.
const DateKey = "date"

// snapshotReached returns the time that a snapshot shows. get returns the value under a key, or nil.
func snapshotReached(root state.Root, get func(key []byte) []byte) uint64 {
	p, _ := lsm.ProgressOf(root, get)
	return state.Reached(p.Index, p.At, time.Now().UnixMilli())
}

// SnapshotReached returns the time that an item shows, or 0 unless it is all of a snapshot's manifest.
func SnapshotReached(root state.Root, it store.Item) uint64 {
	return snapshotReached(root, func(key []byte) []byte {
		if !bytes.Equal(key, it.Key) {
			return nil
		}
		return it.Value
	})
}

// DateOf returns the time in an item, or 0 unless it is a deleted record's.
func DateOf(it store.Item) uint64 {
	if string(it.Key) != DateKey || len(it.Value) != 8 {
		return 0
	}
	return binary.BigEndian.Uint64(it.Value)
}

// DateItem undoes DateOf.
func DateItem(reached uint64) store.Item {
	return store.Item{Key: []byte(DateKey), Value: binary.BigEndian.AppendUint64(nil, reached)}
}

// RecordReached returns the time that one record shows, whether it has been erased or not.
func RecordReached(ctx context.Context, shards store.Shards, shard int, partition string) (uint64, error) {
	return recordReached(partition, func(q store.Query) (store.Page, error) {
		return store.Await(ctx, func(done func(store.Page, error)) { shards.Read(shard, q, done) })
	})
}

// StoreReached returns the latest time that any of some groups' records on one shard shows.
func StoreReached(ctx context.Context, st store.Store, shard int, groups ...group.Group) (uint64, error) {
	reached := make([]uint64, len(groups)+1)
	errs := inParallel(len(groups), func(i int) (err error) {
		if n := group.Node(slices.Index(groups[i].Shards, shard) + 1); n != 0 {
			reached[i], err = recordReached(groups[i].Partition(n), func(q store.Query) (store.Page, error) { return st.Read(ctx, q) })
		}
		return err
	})
	return slices.Max(reached), cmp.Or(errs...)
}

func recordReached(partition string, query func(store.Query) (store.Page, error)) (reached uint64, failure error) {
	read := func(q store.Query) (it store.Item) {
		page, err := query(q)
		if failure = cmp.Or(failure, err); err == nil && len(page.Items) > 0 {
			it = page.Items[0]
		}
		return it
	}
	get := func(key []byte) []byte { return read(store.Key(partition, key)).Value }
	// In this order, since an eraser stores the date before it deletes the rest.
	if head, ok := HeadOf(partition, read(wal.Newest(partition))); ok {
		if reached = snapshotReached(head.Root, get); state.IsTime(head.Term) {
			reached = max(reached, head.Term)
		}
	}
	if failure == nil {
		reached = max(reached, DateOf(store.Item{Key: []byte(DateKey), Value: get([]byte(DateKey))}))
	}
	return reached, failure
}

// groupReached returns the latest time that the first so many of a group's records to answer show.
// With an error, it is the latest of fewer.
func groupReached(ctx context.Context, shards store.Shards, g group.Group, records int) (reached uint64, failure error) {
	type result struct {
		reached uint64
		err     error
	}
	results := make(chan result, g.Size())
	for _, n := range g.Nodes() {
		go func() {
			reached, err := RecordReached(ctx, shards, g.Shard(n), g.Partition(n))
			results <- result{reached, err}
		}()
	}
	for range g.Size() {
		r := <-results
		reached = max(reached, r.reached)
		if r.err != nil {
			failure = r.err
		} else if records--; records == 0 {
			return reached, nil
		}
	}
	return reached, fmt.Errorf("read how far the indexes of %s have come: %w", g.Name, failure)
}

// noteNamesakes finds how far a name has come in its earlier lives. Each was dated after the one before, so the
// last that shows anything will do. A majority of its records had that before it gave out an index.
func (inv *Inventory) noteNamesakes(ctx context.Context, shards store.Shards) (err error) {
	for _, g := range slices.Backward(inv.Namesakes) {
		if inv.reached, err = groupReached(ctx, shards, g, g.Quorum()); err != nil || inv.reached != 0 {
			break
		}
	}
	return err
}

// atOnce is how many groups are read at a time.
const atOnce = 32

func inParallel(n int, do func(int) error) []error {
	var all errgroup.Group
	all.SetLimit(atOnce)
	errs := make([]error, n)
	for i := range n {
		all.Go(func() error { errs[i] = do(i); return nil })
	}
	all.Wait()
	return errs
}
