package catalog

import (
	"cmp"
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"hash/crc32"
	"slices"
	"sync"
	"time"

	"github.com/ferrybook/mayfly/internal/base/clock"
	"github.com/ferrybook/mayfly/internal/base/codec"
	"github.com/ferrybook/mayfly/internal/loop/task"
	"github.com/ferrybook/mayfly/internal/proto/group"
	"github.com/ferrybook/mayfly/internal/proto/members"
	"github.com/ferrybook/mayfly/store"
)

const (
	// CopyPartition holds a shard's copy. No group's partition has such a name.
	CopyPartition = store.Public
	// An item of a copy holds the entries of so many numbers.
	copyItemSize = 256
	// stragglerWait is how long Load waits for the rest once most shards have answered.
	stragglerWait = 200 * time.Millisecond
	probeEvery    = 100 * time.Millisecond
)

// The kinds of item in a copy, which are the versions of their seals.
const (
	plainEntries    = 1 + iota // of group.Catalog
	taggedEntries              // after the ID of their catalog
	machineVersions            // Deployments
)

// GroupsPath is where the admin port serves the shards' copies of the catalog.
const GroupsPath = "/v1/groups"

// Copies are the copies of the catalog that every shard holds.
// A group whose own shards are up can thus always be found. The copies are on the
// disks that they describe, so a restore takes both back together.
//
// A copy is a hint: it may lag, and it may be missing or damaged.
type Copies struct {
	shards Shards
	only   group.ID // if not 0, the catalog whose items alone are loaded. Its origin's lack the founding's floor. Its own entry is loaded too
}

// Shards reaches all of a cluster's shards. *remote.Client is one.
type Shards interface {
	store.Shards
	Count() int
}

// NewCopies returns the copies on a cluster's shards.
func NewCopies(shards Shards) *Copies {
	return &Copies{shards: shards}
}

// An item's key is the highest revision in it, and then a checksum. So one range holds all
// that has changed since a revision, and a key alone says whether a shard has an item.
func copyKey(highest Revision, entries []byte) []byte {
	return binary.BigEndian.AppendUint32(sinceKey(highest), crc32.ChecksumIEEE(entries))
}

func sinceKey(r Revision) []byte { return binary.BigEndian.AppendUint64(nil, uint64(r)) }

// A shardCopy is what one shard has said.
type shardCopy struct {
	shard   int
	items   []store.Item
	counter store.Incarnation
	err     error
}

// readAll reads every shard's copy, as far as it has changed since a revision. It returns one result for
// each shard that is not gone. Once so many have answered, it waits only stragglerWait for the rest.
//
// While it waits for so many, it asks again those that have failed. They may be starting, and one that is dead would otherwise take its whole time.
func (c *Copies) readAll(ctx context.Context, since Revision, enough int) (results []shardCopy) {
	task.Run(ctx, func(ctx context.Context, _ *task.Pool) {
		found := make([]shardCopy, c.shards.Count())
		var most, all task.Signal
		answered, ended, patience := 0, 0, stragglerWait
		for shard := range found {
			found[shard] = shardCopy{shard: shard, err: fmt.Errorf("store-%d: %w", shard, context.DeadlineExceeded)}
			defer task.Beside(ctx, func(ctx context.Context) {
				read := func() {
					if found[shard] = readCopy(ctx, c.shards, shard, store.Query{From: sinceKey(since)}); found[shard].err == nil {
						if answered++; answered == enough {
							most.Send()
						}
					}
				}
				read()
				if ended++; ended == len(found) {
					all.Send()
					most.Send()
				}
				for enough < len(found) && found[shard].err != nil && !errors.Is(found[shard].err, store.ErrGone) && task.Sleep(ctx, probeEvery) && answered < enough {
					patience = 0 // those that are silent have been so since before that shard listened
					read()
				}
			})()
		}
		if len(found) > 0 && most.Wait(ctx, task.Forever) {
			all.Wait(ctx, patience)
		}
		results = slices.DeleteFunc(slices.Clone(found), func(r shardCopy) bool { return errors.Is(r.err, store.ErrGone) })
	})
	return results
}

func readCopy(ctx context.Context, shards store.Shards, shard int, q store.Query) (found shardCopy) {
	found.shard, q.Partition = shard, CopyPartition
	for {
		page, err := task.Await(ctx, func(done func(store.Page, error)) { shards.Read(shard, q, done) })
		if err != nil {
			return shardCopy{shard: shard, err: fmt.Errorf("store-%d: %w", shard, err)}
		}
		found.items, found.counter = append(found.items, page.Items...), page.Incarnation
		if !page.More || len(page.Items) == 0 {
			return found
		}
		q.From = store.After(page.Items[len(page.Items)-1].Key)
	}
}

// ReadCopy returns the entries in the copy on a shard's store, for when no shard is running.
func ReadCopy(ctx context.Context, st store.Store) ([]Entry, error) {
	items, _, err := readItems(ctx, st, CopyPartition)
	return InCopies(items), err
}

func readItems(ctx context.Context, st store.Store, partition string) (items []store.Item, _ store.Incarnation, _ error) {
	for q := (store.Query{Partition: partition}); ; {
		page, err := st.Read(ctx, q)
		items = append(items, page.Items...)
		if err != nil || !page.More || len(page.Items) == 0 {
			return items, page.Incarnation, err
		}
		q.From = store.After(page.Items[len(page.Items)-1].Key)
	}
}

// InCopies returns the newest entries in the items of some copies, as from a backup.
func InCopies(items []store.Item) []Entry { return slices.Collect(newest(items, 0).All()) }

// OwnInCopies returns a cluster's catalog, in the latest placement that those items show.
func OwnInCopies(cluster string, items []store.Item) group.Group {
	g := group.CatalogOf(cluster)
	if own := newest(items, 0).own; own.ID == g.ID {
		return own.Group
	}
	return g
}

// Exist reports whether any shard has a copy, and so whether the catalog has ever
// served. It says no only if every shard has.
func (c *Copies) Exist(ctx context.Context) (bool, error) {
	var silence error
	for _, r := range c.readAll(ctx, 0, c.shards.Count()) {
		if len(r.items) > 0 {
			return true, nil
		}
		silence = cmp.Or(silence, r.err)
	}
	return false, silence
}

// Down returns the shards that do not answer. A shard that refuses a call may be
// starting, so each is given as long as a silent one.
func (c *Copies) Down(ctx context.Context) []int { return c.down(ctx, nil) }

// down is Down, and does not wait for a shard that is listed as long silent.
func (c *Copies) down(ctx context.Context, listed []members.Shard) (down []int) {
	ctx, cancel := context.WithTimeout(ctx, store.Timeout)
	defer cancel()
	up := make([]bool, c.shards.Count())
	var probes sync.WaitGroup
	for shard := range up {
		if shard < len(listed) && (listed[shard].Dead || listed[shard].Silent) {
			continue
		}
		probes.Go(func() {
			for {
				err := readCopy(ctx, c.shards, shard, store.Counter(CopyPartition)).err
				if up[shard] = err == nil; up[shard] || errors.Is(err, store.ErrGone) || !clock.Sleep(ctx, probeEvery) {
					return
				}
			}
		})
	}
	probes.Wait()
	for shard := range up {
		if !up[shard] {
			down = append(down, shard)
		}
	}
	return down
}

// Since returns the newest entries in the copies. It may leave out those
// that have not changed since a revision. It fails only if no shard answers.
//
// It does not wait long for a slow shard. Whoever acts on what the copies lack uses LoadAll.
func (c *Copies) Since(ctx context.Context, since Revision) (*List, error) {
	copied, _, err := c.load(ctx, since, false)
	return copied, err
}

// Load is Since, with the entries decoded and in order of number.
func (c *Copies) Load(ctx context.Context, since Revision) ([]Entry, error) {
	copied, err := c.Since(ctx, since)
	return slices.Collect(copied.All()), err
}

// LoadAll is Load, but gives each shard all its time, and says which did not answer. A slow one
// may have the only copy that lists a group, and an empty disk is always the faster.
func (c *Copies) LoadAll(ctx context.Context, since Revision) (_ []Entry, silent []int, _ error) {
	copied, silent, err := c.load(ctx, since, true)
	return slices.Collect(copied.All()), silent, err
}

func (c *Copies) load(ctx context.Context, since Revision, patient bool) (_ *List, silent []int, _ error) {
	enough := c.shards.Count()
	//guard:slow-copy-of-catalog-is-waited-for true
	if !patient {
		enough = enough/2 + 1
	}
	var items []store.Item
	var silence error
	results := c.readAll(ctx, since, enough)
	for _, r := range results {
		if r.err != nil {
			silent, silence = append(silent, r.shard), r.err
		}
		items = append(items, r.items...)
	}
	if len(silent) == len(results) {
		return new(List), silent, silence
	}
	copied := newest(items, c.only)
	if c.only == 0 {
		copied.own = Entry{} // it may be another catalog's
	}
	return copied, silent, nil
}

// newest merges the entries in some items: those of one catalog, or with 0 of any. It passes over an item that is damaged.
func newest(items []store.Item, only group.ID) *List {
	merged, seen := newMerger(), map[string]bool{}
	for _, it := range items {
		if seen[string(it.Key)] {
			continue
		}
		part, err := openCopyItem(it)
		if err != nil {
			continue
		}
		seen[string(it.Key)] = true
		//guard:no-group-is-staffed-from-origins-copies true
		if only == 0 || part.Catalog == only {
			merged.merge(part.Entries...)
		}
	}
	return merged.end()
}

// A copyPart is what one item holds of a Snapshot.
type copyPart struct {
	Catalog  group.ID
	Entries  []Entry
	Machines []Deployment
}

func openCopyItem(it store.Item) (part copyPart, err error) {
	if data, err := codec.Open(it.Value, machineVersions, it.Key); err == nil {
		part.Machines, err = decodeDeployments(data)
		return part, err
	}
	data, err := codec.Open(it.Value, taggedEntries, it.Key)
	if err == nil && len(data) >= 8 {
		part.Catalog, data = group.ID(binary.BigEndian.Uint64(data)), data[8:]
	} else if data, err = codec.Open(it.Value, plainEntries, it.Key); err == nil {
		part.Catalog = group.Catalog.ID
	} else {
		return part, err
	}
	part.Entries, err = decodeEntries(data)
	return part, err
}
