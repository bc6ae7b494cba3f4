package bucket

import (
	"context"
	"log/slog"
	"maps"
	"slices"
	"time"

	"golang.org/x/time/rate"

	"github.com/ferrybook/mayfly/internal/base/clock"
)

// A storedPage is what the checkpoints know of a page.
type storedPage struct {
	at    location
	since time.Time // it has been unchanged
	blobs []use     // that its entries refer to
	heavy bool      // it has values that are worth moving to a blob, once it is cold
}

type use struct {
	object objectID
	bytes  int
}

// heavyValue is the least that is moved out of memory.
const heavyValue = 1 << 10

func (pg *page) describe(at location, since time.Time) *storedPage {
	d := &storedPage{at: at, since: since}
	for e := range pg.all {
		d.heavy = d.heavy || len(e.value) >= heavyValue
		if e.kind != reference {
			continue
		}
		if len(d.blobs) == 0 || d.blobs[len(d.blobs)-1].object != e.at.object {
			d.blobs = append(d.blobs, use{object: e.at.object})
		}
		d.blobs[len(d.blobs)-1].bytes += e.at.size
	}
	return d
}

// A survey is what a published checkpoint needs.
type survey struct {
	number       uint64 // counts the snapshots
	partitions   []frozen
	mark         mark
	root         objectID
	packs, blobs map[objectID]int // the bytes that are live in each
	settled      []objectID       // those that no later write can come to need
}

// checkpoint publishes the confirmed state. It writes the pages that are new, and those in some packs.
func (s *Store) checkpoint(ctx context.Context, tries int, vacate map[objectID]bool) (*survey, error) {
	v := &survey{packs: map[objectID]int{}, blobs: map[objectID]int{}}
	var next head
	s.locked(func() {
		s.space.snapshots++
		v.number, v.partitions, v.mark, next = s.space.snapshots, s.partitions.freeze(), s.log.confirmed, s.heads.last
		maps.DeleteFunc(s.space.pinned, func(_ objectID, end uint64) bool { return end <= v.mark.end })
		for id := range s.space.objects {
			if _, pinned := s.space.pinned[id]; !pinned {
				v.settled = append(v.settled, id)
			}
		}
	})
	slices.SortFunc(v.partitions, byName)

	packs, now := s.newBundler(ctx), time.Now()
	for _, p := range v.partitions {
		for _, pg := range p.index {
			if pg.stored == nil {
				packs.add(pg.entries, func(at location) { pg.stored = pg.describe(at, now) })
			} else if vacate[pg.stored.at.object] {
				packs.add(pg.entries, func(at location) { pg.stored.at = at })
			}
		}
	}
	if err := packs.finish(); err != nil {
		return nil, err
	}
	root := s.newBundle()
	defer s.release(root.id)
	next.root, next.log, next.mark = root.add(encodeRoot(v.partitions)), s.run, v.mark
	if err := s.store(ctx, root); err != nil {
		return nil, err
	}
	if err := s.publish(ctx, tries, next); err != nil {
		s.stop(err)
		return nil, err
	}

	s.locked(func() { s.log.savedBytes = packs.bytes + len(root.body) })
	v.root = root.id
	for _, p := range v.partitions {
		for _, pg := range p.index {
			v.packs[pg.stored.at.object] += pg.stored.at.size
			for _, u := range pg.stored.blobs {
				v.blobs[u.object] += u.bytes
			}
		}
	}
	return v, nil
}

// keepSaving takes checkpoints, and collects what each has made needless.
func (s *Store) keepSaving() {
	c := collector{Store: s, budgeted: time.Now()}
	complaints := rate.Sometimes{Interval: time.Minute}
	for s.awaitSave() {
		//guard:bucket-that-is-held-changes-nothing false
		if s.held.Load() {
			continue
		}
		if err := c.round(s.life); err != nil && s.life.Err() == nil {
			complaints.Do(func() {
				slog.Warn("a shard cannot take a checkpoint, or collect its garbage", "at", s.folder.place, "err", err)
			})
			clock.Sleep(s.life, time.Second)
		}
	}
}

func (s *Store) awaitSave() bool {
	ctx, cancel := context.WithTimeout(s.life, s.sizes.saveEvery)
	defer cancel()
	for due := false; !due && s.toSave.await(ctx); {
		s.locked(func() { due = s.isSaveDue() }) // it may have rung during the last
	}
	return s.life.Err() == nil
}
