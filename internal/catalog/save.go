package catalog

import (
	"cmp"
	"context"
	"encoding/binary"
	"errors"
	"maps"
	"slices"
	"time"

	"github.com/ferrybook/mayfly/internal/base/codec"
	"github.com/ferrybook/mayfly/internal/loop/task"
	"github.com/ferrybook/mayfly/internal/proto/group"
	"github.com/ferrybook/mayfly/store"
)

// A Snapshot is a state that a catalog has had, which is all that a copy may be made from.
type Snapshot struct {
	Catalog  group.ID
	List     *List
	Machines []Deployment
	Own      Entry // see [Client.Own]
}

// Snapshot reads the catalog.
func (c *Client) Snapshot(ctx context.Context) (Snapshot, error) {
	if err := c.Refresh(ctx); err != nil {
		return Snapshot{}, err
	}
	s := c.lastConfirmed()
	var err error
	s.Machines, err = c.Deployments(ctx)
	return s, err
}

// lastConfirmed returns the entries that the catalog has told the client of.
func (c *Client) lastConfirmed() Snapshot {
	c.mu.RLock()
	defer c.mu.RUnlock()
	return Snapshot{Catalog: c.group.ID, List: c.confirmed.last, Own: c.own(c.confirmed)}
}

// items returns the items of a copy. Even that of an empty list has one.
func (s Snapshot) items() (items []store.Item) {
	add := func(kind byte, highest Revision, data []byte) {
		key := copyKey(highest, data)
		items = append(items, store.Item{Key: key, Value: codec.Seal(data, kind, key)})
	}
	if len(s.Machines) > 0 {
		add(machineVersions, 0, encodeDeployments(s.Machines))
	}
	kind, tag := byte(plainEntries), []byte(nil)
	if s.Catalog != group.Catalog.ID {
		kind, tag = taggedEntries, binary.BigEndian.AppendUint64(nil, uint64(s.Catalog))
	}
	var own []byte
	if s.Own.Revision != 0 {
		own = encodeEntries(s.Own)
	}
	first := cmp.Or(s.List.pages[0], new(page))
	add(kind, max(first.highest, s.Own.Revision), slices.Concat(tag, own, first.data))
	for _, n := range slices.Sorted(maps.Keys(s.List.pages)) {
		if p := s.List.pages[n]; n > 0 && len(p.data) > 0 {
			add(kind, p.highest, slices.Concat(tag, p.data))
		}
	}
	return items
}

// Save brings every shard's copy up to date with a snapshot, and puts again what its disk has lost. That has each shard read its whole copy.
func (c *Copies) Save(ctx context.Context, s Snapshot) error {
	return c.save(ctx, s, edit{writes: difference, mends: true})
}

// Update is Save, but goes by the keys alone.
func (c *Copies) Update(ctx context.Context, s Snapshot) error {
	return c.save(ctx, s, edit{writes: difference})
}

// Spread gives every shard's copy the entries that the catalog has told a client of. It does not ask the
// catalog, which may have stopped since. So it does not know the machines, and removes nothing. It passes over the shards
// that are listed as silent.
func (c *Copies) Spread(ctx context.Context, from *Client) error {
	s := from.lastConfirmed()
	if s.List.last() == 0 && s.Own.Revision == 0 {
		return nil // a copy would say that the catalog has served
	}
	return c.save(ctx, s, edit{writes: additions, mends: true}, from.KnownMembers().Silent...)
}

// An edit is a way to change a copy.
type edit struct {
	writes func(held, wanted []store.Item) []store.Batch
	mends  bool // it looks for lost values
	// mayLitter says that it has succeeded even if its deletions fail. A reader takes each entry's highest revision.
	mayLitter bool
}

func (c *Copies) save(ctx context.Context, s Snapshot, e edit, except ...int) error {
	all := make([]int, c.shards.Count())
	for shard := range all {
		all[shard] = shard
	}
	errs := make([]error, len(all))
	all = slices.DeleteFunc(all, func(shard int) bool { return slices.Contains(except, shard) })
	for shard, err := range saveOn(ctx, c.shards, s, all, e) {
		errs[shard] = err
	}
	return errors.Join(errs...)
}

// SaveOn brings the copies on some shards up to date with a snapshot, and returns the errors by shard.
// Any number of callers may do so at once, and an older snapshot takes nothing from a newer.
func SaveOn(ctx context.Context, shards store.Shards, s Snapshot, on []int) map[int]error {
	return saveOn(ctx, shards, s, on, edit{writes: difference, mayLitter: true})
}

func saveOn(ctx context.Context, shards store.Shards, s Snapshot, on []int, e edit) map[int]error {
	items := s.items()
	failed := map[int]error{}
	errs := task.Each(ctx, 0, on, func(ctx context.Context, _, shard int) error {
		err := saveCopy(ctx, shards, shard, s, items, e)
		// A rival is most likely saving the same items, so it is given the time to.
		for wait := probeEvery / 2; wait < time.Second && errors.Is(err, store.ErrFenced); wait *= 2 {
			task.Sleep(ctx, wait+time.Duration(task.Random(ctx)%uint64(wait)))
			err = saveCopy(ctx, shards, shard, s, items, e)
		}
		return err
	})
	for i, err := range errs {
		if err != nil && !errors.Is(err, store.ErrGone) {
			failed[on[i]] = err
		}
	}
	return failed
}

// saveCopy edits one shard's copy. It leaves the items with a revision above the snapshot's, which come from a list that is newer than this one.
func saveCopy(ctx context.Context, shards store.Shards, shard int, s Snapshot, items []store.Item, e edit) error {
	highest := max(s.List.highest(), s.Own.Revision)
	q := store.Query{To: sinceKey(highest + 1), KeysOnly: !e.mends}
	if e.mends {
		q.Prefix = len(store.LostValue) + 1
	}
	found := readCopy(ctx, shards, shard, q)
	if found.err != nil {
		return found.err
	}
	// An item that the disk has lost is put again if it is wanted. If not, it is deleted like any other.
	found.items = slices.DeleteFunc(found.items, func(it store.Item) bool {
		return string(it.Value) == store.LostValue && len(without([]store.Item{it}, items)) == 0
	})
	batches := e.writes(found.items, items)
	if len(batches) == 0 {
		return nil
	}
	//guard:copy-of-another-history-is-set-aside false
	if s.Catalog == group.Catalog.ID && len(batches[len(batches)-1].Deletes) > 0 {
		if err := setAside(ctx, shards, shard, s.List, highest); err != nil {
			return err
		}
	}

	// A new claim for each change keeps a late write from undoing a later one.
	bid := store.Bid{Partition: CopyPartition, Incarnation: found.counter + 1, Token: task.Random(ctx)}
	claim, err := task.Await(ctx, func(done func(store.Claim, error)) { shards.Claim(shard, bid, done) })
	if err != nil {
		return err
	}
	for _, batch := range batches {
		if err := task.Wait(ctx, func(done func(error)) { shards.Write(shard, claim, batch, done) }); err != nil {
			if e.mayLitter && len(batch.Puts) == 0 && !errors.Is(err, store.ErrFenced) && !errors.Is(err, store.ErrRestarted) {
				return nil
			}
			return err
		}
	}
	return nil
}

// additions returns the writes that give a copy the items that it lacks.
func additions(held, wanted []store.Item) (batches []store.Batch) {
	const bytesPerWrite = 512 << 10
	room := 0
	for _, it := range without(wanted, held) {
		if room < len(it.Value) {
			batches, room = append(batches, store.Batch{}), bytesPerWrite
		}
		last := &batches[len(batches)-1]
		last.Puts, room = append(last.Puts, it), room-len(it.Value)
		if len(last.Puts) == store.MaxOps {
			room = 0
		}
	}
	return batches
}

// difference returns the writes that turn one copy into another, the deletions last.
func difference(held, wanted []store.Item) []store.Batch {
	batches := additions(held, wanted)
	var deletes [][]byte
	for _, it := range without(held, wanted) {
		deletes = append(deletes, it.Key)
	}
	for keys := range slices.Chunk(deletes, store.MaxOps) {
		batches = append(batches, store.Batch{Deletes: keys})
	}
	return batches
}

// without returns the items whose keys are not among those of the others.
func without(items, others []store.Item) []store.Item {
	keys := map[string]bool{}
	for _, it := range others {
		keys[string(it.Key)] = true
	}
	return slices.DeleteFunc(slices.Clone(items), func(it store.Item) bool { return keys[string(it.Key)] })
}
