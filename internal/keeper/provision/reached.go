package provision

import (
	"bytes"
	"cmp"
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"sync"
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

// A date can also be kept as the counter of an empty partition, which is named after a record's. That takes only a claim,
// which a disk grants for as long as it takes deletes. A counter never falls and is never deleted, and backups keep it.
func datePartition(partition string) string { return partition + "/date" }

// ClaimDate keeps a time as a counter, where RecordReached finds it. The counter is one more, so that 0 shows too.
func ClaimDate(ctx context.Context, shards store.Shards, shard int, partition string, reached uint64) error {
	bid := store.Bid{Partition: datePartition(partition), Incarnation: store.Incarnation(reached + 1)}
	_, err := store.Await(ctx, func(done func(store.Claim, error)) { shards.Claim(shard, bid, done) })
	if errors.Is(err, store.ErrFenced) { // by that time, or a later one
		return nil
	}
	return err
}

// claimedDate undoes ClaimDate, given a read of the counter.
func claimedDate(p store.Page) (reached uint64, ok bool) {
	return uint64(max(p.Incarnation, 1) - 1), p.Incarnation > 0
}

// RecordReached returns the time that one record shows, whether it has been erased or not, and the keys that show it.
func RecordReached(ctx context.Context, shards store.Shards, shard int, partition string) (reached uint64, keys []string, _ error) {
	return recordReached(partition, func(q store.Query) (store.Page, error) {
		return store.Await(ctx, func(done func(store.Page, error)) { shards.Read(shard, q, done) })
	})
}

// StoreReached returns the latest time that any of some groups' records on one shard shows.
func StoreReached(ctx context.Context, st store.Store, shard int, groups ...group.Group) (uint64, error) {
	reached := make([]uint64, len(groups)+1)
	errs := inParallel(len(groups), func(i int) (err error) {
		if n := nodeOn(groups[i], shard); n != 0 {
			reached[i], _, err = recordReached(groups[i].Partition(n), func(q store.Query) (store.Page, error) { return st.Read(ctx, q) })
		}
		return err
	})
	return slices.Max(reached), cmp.Or(errs...)
}

// LiftTerms raises to a restore's date the term of each of some groups' records on one shard, if that is an earlier date.
//
// It is for a date that the seeds may not have passed, since they have seen none of these records. The group's next term
// is above that of any majority, and its index leaps by that. To raise a term, under a claim, is always safe.
func LiftTerms(ctx context.Context, st store.Store, shard int, date uint64, groups ...group.Group) error {
	return cmp.Or(inParallel(len(groups), func(i int) error {
		if n := nodeOn(groups[i], shard); n != 0 {
			return liftTerm(ctx, st, groups[i].Partition(n), date)
		}
		return nil
	})...)
}

func liftTerm(ctx context.Context, st store.Store, partition string, date uint64) error {
	var claim store.Claim
	for { // once to see if a claim is needed, and once under it
		page, err := st.Read(ctx, wal.Newest(partition))
		if err != nil || len(page.Items) == 0 || page.Incarnation == store.LastIncarnation {
			return err
		}
		head, ok := HeadOf(partition, page.Items[0])
		if !ok || head.Lost() || !state.IsTime(head.Term) || head.Term >= date {
			return nil
		}
		if claim != (store.Claim{}) {
			value, err := wal.MarkEra(claim, page.Items[0], date, head.Era)
			if err != nil {
				return err
			}
			return st.Write(ctx, claim, store.Batch{Puts: []store.Item{value}})
		}
		if claim, err = st.Claim(ctx, store.Bid{Partition: partition, Incarnation: page.Incarnation + 1, Token: rand.Uint64()}); err != nil {
			return err
		}
	}
}

// nodeOn returns the node of a group whose record is on a shard, or 0.
func nodeOn(g group.Group, shard int) group.Node {
	return group.Node(slices.Index(g.Shards, shard) + 1)
}

func recordReached(partition string, query func(store.Query) (store.Page, error)) (reached uint64, keys []string, failure error) {
	var closed bool
	read := func(q store.Query) (it store.Item) {
		page, err := query(q)
		closed = closed || page.Incarnation == store.LastIncarnation
		if failure = cmp.Or(failure, err); err == nil && len(page.Items) > 0 {
			it = page.Items[0]
			keys = append(keys, string(it.Key))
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
	if failure == nil && closed {
		var page store.Page
		page, failure = query(store.Counter(datePartition(partition)))
		claimed, _ := claimedDate(page)
		reached = max(reached, claimed)
	}
	return reached, keys, failure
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
			reached, _, err := RecordReached(ctx, shards, g.Shard(n), g.Partition(n))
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
		if inv.reached, err = groupReached(ctx, shards, g, g.Quorum()); err != nil {
			if spread, ok := spreadReached(ctx, shards, inv.ShardCount, g); ok {
				inv.reached, err = max(inv.reached, spread), nil
			}
		}
		if err != nil || inv.reached != 0 {
			break
		}
	}
	return err
}

// wholeGroup stands in the place of a node, for what is said of all of a group's records.
const wholeGroup group.Node = 0

// SpreadReached reads a group's records as the next of its name would, and leaves the result on each of so many shards
// that answers. The caller has erased a majority of the records, so the group gives out no more indexes, and the
// result is good for ever. Any one shard that has it can therefore stand in for that majority.
func SpreadReached(ctx context.Context, shards store.Shards, count int, g group.Group) error {
	reached, err := groupReached(ctx, shards, g, g.Quorum())
	if err != nil {
		return err
	}
	onEachShard(count, func(shard int) {
		ClaimDate(ctx, shards, shard, g.Partition(wholeGroup), reached) // a shard that lacks it stands in for nothing
	})
	return nil
}

// spreadReached returns what SpreadReached has left, if a shard that has it answers.
func spreadReached(ctx context.Context, shards store.Shards, count int, g group.Group) (reached uint64, ok bool) {
	var mu sync.Mutex
	onEachShard(count, func(shard int) {
		q := store.Counter(datePartition(g.Partition(wholeGroup)))
		page, err := store.Await(ctx, func(done func(store.Page, error)) { shards.Read(shard, q, done) })
		mu.Lock()
		defer mu.Unlock()
		if claimed, has := claimedDate(page); has && err == nil {
			reached, ok = max(reached, claimed), true
		}
	})
	return reached, ok
}

// onEachShard asks all at once, so that silent shards cost one timeout between them.
func onEachShard(count int, do func(shard int)) {
	var all sync.WaitGroup
	for shard := range count {
		all.Go(func() { do(shard) })
	}
	all.Wait()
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
