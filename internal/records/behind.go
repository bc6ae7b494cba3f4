package records

import (
	"bytes"
	"context"
	"errors"
	"math/rand/v2"
	"slices"

	"github.com/ferrybook/mayfly/internal/base/codec"
	"github.com/ferrybook/mayfly/internal/node/wal"
	"github.com/ferrybook/mayfly/store"
)

// This file is for a shard, which looks at its own store and knows nothing of groups.

// IsIntact reports whether a partition holds a record that is not lost.
func IsIntact(ctx context.Context, st store.Store, partition string) (bool, error) {
	page, err := st.Read(ctx, wal.Newest(partition))
	if err != nil {
		return false, err
	}
	return showsIntact(partition, page)
}

// ReliesOn returns those of some boots under which the record in a partition has rejoined, or has been begun by a move.
func ReliesOn(ctx context.Context, st store.Store, partition string, boots []store.Boot) []store.Boot {
	page, err := st.Read(ctx, wal.Newest(partition))
	if err != nil || len(page.Items) == 0 {
		return nil
	}
	head, err := wal.DecodeHead(partition, page.Items[0])
	if err != nil {
		return nil
	}
	return slices.DeleteFunc(slices.Clone(boots), func(boot store.Boot) bool {
		return head.Joined != head.Epoch(boot) && (head.Replaces == nil || head.Replaces.Since != boot)
	})
}

// JudgeItem reports whether an item is a value of a record's log, and whether the record is
// intact if that is its newest.
func JudgeItem(partition string, it store.Item) (ofLog, intact bool) {
	if !bytes.HasPrefix(it.Key, wal.Newest(partition).From) {
		return false, false
	}
	intact, _ = showsIntact(partition, store.Page{Items: []store.Item{it}})
	return true, intact
}

func showsIntact(partition string, newest store.Page) (bool, error) {
	if len(newest.Items) == 0 || newest.Incarnation == store.LastIncarnation { // empty, or closed
		return false, nil
	}
	head, err := wal.DecodeHead(partition, newest.Items[0])
	if errors.Is(err, codec.ErrDamaged) {
		return false, nil
	}
	return err == nil && !head.Lost(), err
}

// MarkLost makes the record in a partition count as lost, if it has one that does not yet. The
// log stays, for an operator who accepts the loss. Nobody else may be writing to the store.
func MarkLost(ctx context.Context, st store.Store, partition string) (wasIntact bool, _ error) {
	page, err := st.Read(ctx, wal.Newest(partition))
	if err != nil || !needsMark(partition, page) {
		return false, err
	}
	claim, err := st.Claim(ctx, store.Bid{Partition: partition, Incarnation: page.Incarnation + 1, Token: rand.Uint64()})
	if err != nil {
		return true, err
	}
	value, err := wal.MarkLost(claim, page.Items[0], rand.Uint64())
	if err != nil {
		return true, err
	}
	return true, st.Write(ctx, claim, store.Batch{Puts: []store.Item{value}})
}

// MarkLostInPlace is MarkLost for a store that has yet to serve under its boot, which has therefore fenced every
// worker. It makes no claim. That would take the incarnation for which the record's worker is about to bid, and so
// end a worker that may be the last to have what the disks have lost: see [wal.SavedTail].
func MarkLostInPlace(ctx context.Context, st store.Store, partition string) (wasIntact bool, _ error) {
	page, err := st.Read(ctx, wal.Newest(partition))
	if err != nil || !needsMark(partition, page) {
		return false, err
	}
	value, err := wal.MarkLostInPlace(partition, page.Items[0], rand.Uint64())
	if err != nil {
		return true, err
	}
	present := store.Claim{Partition: partition, Boot: page.Boot, Incarnation: page.Incarnation}
	return true, st.Write(ctx, present, store.Batch{Puts: []store.Item{value}})
}

func needsMark(partition string, newest store.Page) bool {
	if len(newest.Items) == 0 || !wal.IsValue(newest.Items[0].Key) {
		return false
	}
	if newest.Incarnation == store.LastIncarnation { // a closed record counts for nothing, and is never written to
		return false
	}
	// A head that does not read back is marked too: it may read again after another restart.
	//guard:record-that-cannot-be-read-is-marked-as-behind-too err != nil || head.Lost()
	//guard:new-record-on-disk-that-is-behind-is-lost head.Replaces == nil => true
	if head, err := wal.DecodeHead(partition, newest.Items[0]); err == nil && head.Lost() && head.Replaces == nil {
		return false
	}
	return true
}
