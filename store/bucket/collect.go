package bucket

import (
	"cmp"
	"context"
	"errors"
	"maps"
	"math"
	"slices"
	"time"

	"github.com/ferrybook/mayfly/store"
)

// This file deletes what is needless, by rule 5, and rewrites objects so that they become so. That is also how deleted bytes are erased.

const (
	// sweepEvery is how often the objects are listed, for those that have landed late or are left from earlier runs.
	sweepEvery = 10 * time.Minute
	// tidyRate is the bytes a second that are rewritten though they free little room: to erase what lay beside them, to join small objects, or to free memory.
	tidyRate = 2 << 20
	// roundObjects is how many objects' worth of values one round moves at most, so that the next checkpoint is not long in coming.
	roundObjects = 8
)

// space keeps track of the data objects.
type space struct {
	numbered  uint64
	objects   map[objectID]*held
	pinned    map[objectID]uint64 // until the log is confirmed so far
	snapshots uint64
	readers   map[uint64]int // by how many snapshots had been taken when they began
}

// held is what is known of an object. But for its size, only the collector uses that.
type held struct {
	size          int
	born, spoiled time.Time // when it was first seen, and first seen to have garbage
	deadAt        uint64    // the snapshot that first did without it
}

func newSpace() space {
	return space{objects: map[objectID]*held{}, pinned: map[objectID]uint64{}, readers: map[uint64]int{}}
}

func (sp *space) note(id objectID, size int) {
	if sp.objects[id] == nil {
		sp.objects[id] = &held{size: size, born: time.Now()}
	}
}

// enter keeps every blob that the indexes now refer to, until leave is called. Both need mu.
func (sp *space) enter() (leave func()) {
	began := sp.snapshots
	sp.readers[began]++
	return func() {
		if sp.readers[began]--; sp.readers[began] == 0 {
			delete(sp.readers, began)
		}
	}
}

type collector struct {
	*Store
	last     *survey
	deleted  uint64 // this run's slots are, up to here
	swept    time.Time
	budget   int // bytes that may be tidied; it may be overdrawn
	budgeted time.Time
}

// round moves what the last checkpoint has shown to be worth it, takes another, and deletes.
func (c *collector) round(ctx context.Context) error {
	var packs map[objectID]bool
	var unmoved, unswept error
	if c.last != nil {
		now := time.Now()
		c.budget, c.budgeted = min(c.budget+int(now.Sub(c.budgeted).Seconds()*tidyRate), int(c.sizes.saveEvery.Seconds()*tidyRate)), now
		var blobs map[objectID]bool
		packs, blobs = c.choose(now)
		unmoved = c.relocate(ctx, blobs, now)
	}
	if time.Since(c.swept) >= sweepEvery {
		unswept = c.sweep(ctx)
	}
	v, err := c.checkpoint(ctx, endlessTries, packs)
	if err != nil {
		return err
	}
	c.last = v
	return errors.Join(unmoved, unswept, c.deleteNeedless(ctx))
}

// sweep learns of every data object that is not a later run's, and deletes the slots before the checkpoint.
func (c *collector) sweep(ctx context.Context) error {
	all, err := c.folder.listAll(ctx, "")
	if err != nil {
		return err
	}
	var slots []string
	c.mu.Lock()
	saved := c.heads.last.mark.slot
	c.mu.Unlock()
	for _, o := range all {
		if run, n, ok := parseName(dataForm, o.name); ok && run <= c.run {
			c.locked(func() { c.space.note(objectID{run, n}, o.size) })
		}
		//guard:bucket-keeps-its-seals o.size > 0 => true
		if run, n, ok := parseName(slotForm, o.name); ok && o.size > 0 && (run < c.run || run == c.run && n <= saved) {
			slots = append(slots, o.name)
		}
	}
	if err = c.folder.removeAll(ctx, slots); err == nil {
		c.swept = time.Now()
	}
	return err
}

// deleteNeedless deletes what the last checkpoint does without, and no reader has in sight.
func (c *collector) deleteNeedless(ctx context.Context) error {
	v, now := c.last, time.Now()
	var dead []objectID
	c.locked(func() {
		oldest := slices.Min(append(slices.Collect(maps.Keys(c.space.readers)), math.MaxUint64))
		for _, id := range v.settled {
			o, live := c.space.objects[id], v.packs[id]+v.blobs[id]
			if live < o.size && o.spoiled.IsZero() {
				o.spoiled = now
			}
			if live > 0 || id == v.root {
				continue
			}
			//guard:bucket-spares-what-a-reader-has-in-sight o.deadAt <= oldest => oldest >= 0
			if o.deadAt = cmp.Or(o.deadAt, v.number); o.deadAt <= oldest {
				dead = append(dead, id)
			}
		}
	})
	var names []string
	for _, id := range dead {
		names = append(names, id.name())
	}
	for n := c.deleted + 1; n <= v.mark.slot; n++ { // later runs seal only beyond these
		names = append(names, slotName(c.run, n))
	}
	if err := c.folder.removeAll(ctx, names); err != nil {
		return err
	}
	c.deleted = v.mark.slot
	c.locked(func() {
		for _, id := range dead {
			delete(c.space.objects, id)
		}
	})
	return nil
}

// choose returns the packs and the blobs to empty. Those that are half garbage come first. The budget goes to the
// others with garbage, the oldest first, and then to small ones. A blob must be ripe, since its other values may soon go too.
func (c *collector) choose(now time.Time) (packs, blobs map[objectID]bool) {
	type candidate struct {
		held
		id     objectID
		live   int
		isBlob bool
	}
	var spoiled, small []candidate
	v := c.last
	c.locked(func() {
		for _, id := range v.settled {
			o, live, isBlob := c.space.objects[id], v.packs[id]+v.blobs[id], v.blobs[id] > 0
			switch {
			case live == 0:
			case live < o.size && (now.Sub(o.spoiled) >= c.sizes.ripe || !isBlob && 2*live < o.size):
				spoiled = append(spoiled, candidate{*o, id, live, isBlob})
			case live == o.size && o.size < c.sizes.object/8 && now.Sub(o.born) >= c.sizes.cold:
				small = append(small, candidate{*o, id, live, isBlob})
			}
		}
	})
	slices.SortFunc(spoiled, func(a, b candidate) int { return cmp.Or(a.spoiled.Compare(b.spoiled), a.id.compare(b.id)) })
	slices.SortFunc(small, func(a, b candidate) int { return a.id.compare(b.id) })
	if len(small) < 16 {
		small = nil
	}
	packs, blobs = map[objectID]bool{}, map[objectID]bool{}
	room := roundObjects * c.sizes.object
	for _, o := range append(spoiled, small...) {
		isWorthIt := 2*o.live < o.size
		if room <= 0 || !isWorthIt && c.budget <= 0 {
			continue
		}
		if room -= o.live; !isWorthIt {
			c.budget -= o.live
		}
		if o.isBlob {
			blobs[o.id] = true
		} else {
			packs[o.id] = true
		}
	}
	return packs, blobs
}

// relocate moves the live values of some blobs into new ones, with the heavy values of pages that are cold. It logs nothing:
// the old places stay good until a checkpoint has the new.
func (c *collector) relocate(ctx context.Context, blobs map[objectID]bool, now time.Time) error {
	var owners []string
	var entries []entry
	var items []store.Item
	for _, p := range c.last.partitions {
		for _, pg := range p.index {
			spills := pg.stored.heavy && now.Sub(pg.stored.since) >= c.sizes.cold && c.budget > 0
			if !spills && !slices.ContainsFunc(pg.stored.blobs, func(u use) bool { return blobs[u.object] }) {
				continue
			}
			for e := range pg.all {
				if e.kind == reference && blobs[e.at.object] || spills && len(e.value) >= heavyValue {
					owners, entries, items = append(owners, p.name), append(entries, e), append(items, store.Item{Value: e.value})
					c.budget -= len(e.value)
				}
			}
		}
	}
	if _, err := c.folder.fill(ctx, &c.folder.chores, items, entries); err != nil {
		return err
	}
	moves := c.newBundler(ctx)
	for i, old := range entries {
		if old.kind == reference && old.at.in(items[i].Value, old.at.offset) == nil {
			continue // it is lost, and stays where it is until its node mends it
		}
		moves.add(items[i].Value, func(at location) {
			c.locked(func() {
				//guard:bucket-moves-only-a-value-that-is-still-there x.has(old) => true
				if x := &c.partitions[owners[i]].index; x.has(old) {
					x.apply([]entry{{key: old.key, kind: reference, at: at}})
				}
			})
		})
	}
	return moves.finish()
}
