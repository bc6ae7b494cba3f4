package catalog

import (
	"bytes"
	"cmp"
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"sync"
	"time"

	"github.com/ferrybook/mayfly/internal/base/codec"
	"github.com/ferrybook/mayfly/internal/proto/group"
	"github.com/ferrybook/mayfly/store"
)

const (
	// CopyPartition holds a shard's copy. No group's partition has such a name.
	CopyPartition = "$groups"
	copyVersion   = 1
	// An item of a copy holds the entries of so many numbers.
	copyItemSize = 256
	// stragglerWait is how long Load waits for the rest once most shards have answered.
	stragglerWait = 200 * time.Millisecond
)

// GroupsPath is where the admin port serves the shards' copies of the catalog.
const GroupsPath = "/v1/groups"

// Copies are the copies of the catalog's provisioned groups that every shard holds.
// A group whose own shards are up can thus always be found. The copies are on the
// disks that they describe, so a restore takes both back together.
//
// A copy is a hint: it may lag, and it may be missing or damaged.
type Copies struct {
	shards Shards
	saved  map[int]*savedCopy // by shard
}

// A savedCopy is what Save has written to a shard under one boot.
type savedCopy struct {
	boot  store.Boot
	items map[string][]byte
}

// Shards reaches all of a cluster's shards. *remote.Client is one.
type Shards interface {
	store.Shards
	Count() int
}

// NewCopies returns the copies on a cluster's shards.
func NewCopies(shards Shards) *Copies {
	return &Copies{shards: shards, saved: map[int]*savedCopy{}}
}

func copyKey(n group.Number) []byte {
	return binary.BigEndian.AppendUint32(nil, uint32(n/copyItemSize))
}

// A shardCopy is what one shard has said.
type shardCopy struct {
	items []store.Item
	err   error
}

// readAll reads every shard's copy from a number on. The channel gets one result
// for each shard.
func (c *Copies) readAll(ctx context.Context, from group.Number) chan shardCopy {
	results := make(chan shardCopy, c.shards.Count())
	for shard := range cap(results) {
		go func() { results <- c.read(ctx, shard, from) }()
	}
	return results
}

func (c *Copies) read(ctx context.Context, shard int, from group.Number) (found shardCopy) {
	for q := (store.Query{Partition: CopyPartition, From: copyKey(from)}); ; {
		page, err := store.Await(ctx, func(done func(store.Page, error)) { c.shards.Read(shard, q, done) })
		if err != nil {
			return shardCopy{err: fmt.Errorf("store-%d: %w", shard, err)}
		}
		found.items = append(found.items, page.Items...)
		if !page.More || len(page.Items) == 0 {
			return found
		}
		q.From = store.After(page.Items[len(page.Items)-1].Key)
	}
}

// Exist reports whether any shard has a copy, and so whether the catalog has ever
// served. It says no only if every shard has.
func (c *Copies) Exist(ctx context.Context) (bool, error) {
	var silence error
	results := c.readAll(ctx, 0)
	for range cap(results) {
		r := <-results
		if len(r.items) > 0 {
			return true, nil
		}
		silence = cmp.Or(silence, r.err)
	}
	return false, silence
}

// LoadAll returns the groups that the copies list, but for those on which they disagree.
// It fails unless every shard answers.
func (c *Copies) LoadAll(ctx context.Context) ([]group.Group, error) {
	var items []store.Item
	results := c.readAll(ctx, 0)
	for range cap(results) {
		r := <-results
		if r.err != nil {
			return nil, r.err
		}
		items = append(items, r.items...)
	}
	return undisputed(items), nil
}

// Load returns the groups from a number on that the copies list, but for those on
// which they disagree. It fails only if no shard answers.
func (c *Copies) Load(ctx context.Context, from group.Number) ([]group.Group, error) {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	var (
		items    []store.Item
		answered int
		silence  error
	)
	results := c.readAll(ctx, from)
	for range cap(results) {
		r := <-results
		if r.err != nil {
			silence = r.err
			continue
		}
		items = append(items, r.items...)
		answered++
		if answered == cap(results)/2+1 {
			time.AfterFunc(stragglerWait, cancel)
		}
	}
	if answered == 0 {
		return nil, silence
	}
	return onwards(undisputed(items), from), nil
}

// undisputed returns the groups in the items, unless another has the same number.
func undisputed(items []store.Item) []group.Group {
	groups, disputed, seen := map[group.Number]group.Group{}, map[group.Number]bool{}, map[string]bool{}
	for _, it := range items {
		if seen[string(it.Value)] {
			continue
		}
		seen[string(it.Value)] = true
		for _, e := range openCopyItem(it) {
			if other, ok := groups[e.Number]; ok && !sameGroup(other, e.Group) {
				disputed[e.Number] = true
			}
			groups[e.Number] = e.Group
		}
	}
	maps.DeleteFunc(groups, func(n group.Number, _ group.Group) bool { return disputed[n] })
	return slices.SortedFunc(maps.Values(groups), func(a, b group.Group) int { return cmp.Compare(a.Number, b.Number) })
}

// openCopyItem returns nothing if the item is damaged.
func openCopyItem(it store.Item) []entry {
	list, err := codec.Open(it.Value, copyVersion, it.Key)
	if err != nil {
		return nil
	}
	entries, err := decodeEntries(list, 1)
	if err != nil {
		return nil
	}
	return entries
}

// copyItems returns a copy of a list. Even that of an empty list has an item.
func copyItems(groups []group.Group) (items []store.Item) {
	for first := group.Number(0); first == 0 || len(groups) > 0; first += copyItemSize {
		rest := onwards(groups, first+copyItemSize)
		key, list := copyKey(first), encodeEntries(groups[:len(groups)-len(rest)])
		items = append(items, store.Item{Key: key, Value: codec.Seal(list, copyVersion, key)})
		groups = rest
	}
	return items
}

// Save brings every shard's copy up to date with the catalog's provisioned groups.
// It writes only what has changed since it last wrote to a shard under its present
// boot. One Save may run at a time.
func (c *Copies) Save(ctx context.Context, groups []group.Group) error {
	items, errs := copyItems(groups), make([]error, c.shards.Count())
	var shards sync.WaitGroup
	for shard := range errs {
		if c.saved[shard] == nil {
			c.saved[shard] = &savedCopy{}
		}
		saved := c.saved[shard]
		shards.Go(func() { errs[shard] = c.save(ctx, shard, saved, items) })
	}
	shards.Wait()
	return errors.Join(errs...)
}

func (c *Copies) save(ctx context.Context, shard int, saved *savedCopy, items []store.Item) error {
	q := store.Query{Partition: CopyPartition, Last: true, KeysOnly: true}
	page, err := store.Await(ctx, func(done func(store.Page, error)) { c.shards.Read(shard, q, done) })
	if err != nil {
		return err
	}
	if page.Boot != saved.boot {
		*saved = savedCopy{boot: page.Boot, items: map[string][]byte{}}
	}
	changed := slices.DeleteFunc(slices.Clone(items), func(it store.Item) bool { return bytes.Equal(it.Value, saved.items[string(it.Key)]) })
	if len(changed) == 0 {
		return nil
	}

	// A new claim for each change keeps a late write from undoing a later one.
	bid := store.Bid{Partition: CopyPartition, Incarnation: page.Incarnation + 1, Token: rand.Uint64()}
	claim, err := store.Await(ctx, func(done func(store.Claim, error)) { c.shards.Claim(shard, bid, done) })
	if err != nil {
		return err
	}
	const itemsPerWrite = 32
	for puts := range slices.Chunk(changed, itemsPerWrite) {
		_, err := store.Await(ctx, func(done func(struct{}, error)) {
			c.shards.Write(shard, claim, store.Batch{Puts: puts}, func(err error) { done(struct{}{}, err) })
		})
		if err != nil {
			return err
		}
		for _, it := range puts {
			saved.items[string(it.Key)] = it.Value
		}
	}
	return nil
}
