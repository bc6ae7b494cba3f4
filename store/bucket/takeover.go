package bucket

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/ferrybook/mayfly/internal/base/codec"
)

// takeOver begins a run, by rule 4.
func (s *Store) takeOver(ctx context.Context) error {
	f := s.folder
	found, err := s.raise(ctx)
	if err != nil {
		return err
	}
	if s.partitions, err = f.recover(ctx, found, "", f.seal); errors.Is(err, ErrDamaged) {
		if now, _, unread := f.readHead(ctx); unread != nil || now != s.heads.last {
			return cmp.Or(unread, ErrTaken) // whose collector is at work
		}
	}
	if err != nil {
		return err
	}
	_, err = s.checkpoint(ctx, fewTries, nil)
	return err
}

// raise gives the head a new run, and returns the one that it has replaced. It loses to a rival, but not to a checkpoint of the last run's.
func (s *Store) raise(ctx context.Context) (head, error) {
	f := s.folder
	for {
		found, etag, err := f.readHead(ctx)
		if err == nil && etag == "" {
			found.id, err = f.draw(), f.checkUnused(ctx)
		}
		if err == nil && s.run != 0 && found.run >= s.run {
			err = ErrTaken
		}
		if err != nil {
			return found, err
		}
		s.run, s.heads = found.run+1, heads{last: found, etag: etag, nonce: f.draw()}
		if err := s.publish(ctx, fewTries, found); !errors.Is(err, ErrTaken) {
			return found, err
		}
	}
}

// checkUnused returns an error if a shard with no head has ever had one. A new one would take its objects for garbage.
func (f *folder) checkUnused(ctx context.Context) error {
	all, err := f.listAll(ctx, "")
	used := slices.IndexFunc(all, func(o listed) bool {
		run, _, isData := parseName(dataForm, o.name)
		return !isData || run > 0 // run 0 is that of a draft
	})
	switch {
	//guard:bucket-with-no-head-is-not-emptied used < 0 => true
	case err != nil || used < 0:
		return err
	case slices.ContainsFunc(all, func(o listed) bool { return o.name == headName }):
		return ErrTaken
	}
	return fmt.Errorf("%w: it has %s, and no %s", ErrDamaged, all[used].name, headName)
}

// recover returns the partitions that a head leads to, or only the one that is named. end is given the last data that a listing shows, and says where the log ends.
func (f *folder) recover(ctx context.Context, h head, only string, end func(ctx context.Context, run, hint uint64) (uint64, error)) (partitions, error) {
	ps := partitions{}
	if h.root == (location{}) {
		return ps, nil
	}
	var records []byte
	steps, ctx := errgroup.WithContext(ctx)
	steps.Go(func() error { return f.loadCheckpoint(ctx, h.root, only, ps) })
	steps.Go(func() error {
		hints, err := f.listSlots(ctx, h)
		if err != nil {
			return err
		}
		last, err := end(ctx, h.log, hints.last(h))
		if err == nil {
			records, err = f.loadLog(ctx, h, last, hints)
		}
		return err
	})
	if err := steps.Wait(); err != nil {
		return nil, err
	}
	return ps, ps.apply(records, only)
}

// hints are the sizes of slots after a checkpoint that have data, by number.
type hints map[uint64]int

func (x hints) last(h head) uint64 {
	return slices.Max(append(slices.Collect(maps.Keys(x)), h.mark.slot))
}

func (f *folder) listSlots(ctx context.Context, h head) (hints, error) {
	all, err := f.listAll(ctx, fmt.Sprintf("log/%d/", h.log))
	slots := hints{}
	for _, o := range all {
		if _, n, ok := parseName(slotForm, o.name); ok && n > h.mark.slot && o.size > 0 {
			slots[n] = o.size
		}
	}
	return slots, err
}

// seal ends a log, and returns its last slot.
func (f *folder) seal(ctx context.Context, run, last uint64) (uint64, error) {
	//guard:bucket-seals-a-whole-window window => window / 2
	const seals = window
	for sealed := last; sealed < last+seals; {
		hasData := make([]bool, last+seals-sealed)
		tries, ctx := errgroup.WithContext(ctx)
		for i := range hasData {
			tries.Go(func() error {
				found, err := f.save(ctx, slotName(run, sealed+1+uint64(i)), nil, "")
				hasData[i] = len(found.body) > 0
				return err
			})
		}
		if err := tries.Wait(); err != nil {
			return 0, err
		}
		for _, has := range hasData {
			//guard:bucket-seals-on-past-data has => has && false
			if sealed++; has {
				last = sealed
			}
		}
	}
	return last, nil
}

// loadLog returns the records from a head's checkpoint to the end of a slot. It follows the slots' bases, and fetches those that are hinted at beforehand.
func (f *folder) loadLog(ctx context.Context, h head, last uint64, hints hints) ([]byte, error) {
	var mu sync.Mutex
	slots := map[uint64]slot{}
	load := func(ctx context.Context, n uint64) error {
		name := slotName(h.log, n)
		var stored object
		err := f.chores.carry(ctx, hints[n], func() (err error) {
			stored, err = f.load(ctx, name, cmp.Or(hints[n], largest))
			return err
		})
		var found slot
		if err == nil {
			found, err = decodeSlot(stored.body, h.id, name)
		}
		if errors.Is(err, errMissing) || errors.Is(err, codec.ErrDamaged) {
			return fmt.Errorf("%w: %s: %w", ErrDamaged, name, err)
		} else if err == nil {
			mu.Lock()
			defer mu.Unlock()
			slots[n] = found
		}
		return err
	}
	fetches, fetching := errgroup.WithContext(ctx)
	fetches.SetLimit(2 * atOnce)
	for n := range hints {
		fetches.Go(func() error {
			if err := load(fetching, n); !errors.Is(err, ErrDamaged) { // others may repeat all that it has
				return err
			}
			return nil
		})
	}
	if err := fetches.Wait(); err != nil {
		return nil, err
	}

	var records []byte
	for n := last; n > h.mark.slot; n = slots[n].base.slot {
		if _, has := slots[n]; !has {
			if err := load(ctx, n); err != nil {
				return nil, err
			}
		}
		if n == last {
			records = make([]byte, max(slots[n].end(), h.mark.end)-h.mark.end)
		}
		at, part := slots[n].after(h.mark.end)
		copy(records[min(at, len(records)):], part)
	}
	// One run's slots all agree, unless its process has been resumed from an image. Nobody knows which branch was answered.
	for n, other := range slots {
		//guard:bucket-refuses-a-forked-log !bytes.HasPrefix => false && !bytes.HasPrefix
		if at, part := other.after(h.mark.end); !bytes.HasPrefix(records[min(at, len(records)):], part) {
			return nil, fmt.Errorf("%w: %s disagrees with the rest of its log", ErrDamaged, slotName(h.log, n))
		}
	}
	return records, nil
}

// after returns the slot's records from a place in the log on, and how far beyond that they begin.
func (s slot) after(start uint64) (at int, records []byte) {
	if s.base.end >= start {
		return int(s.base.end - start), s.records
	}
	return 0, s.records[min(start, s.end())-s.base.end:]
}

// loadCheckpoint adds the partitions of a root to ps, or only the one that is named.
func (f *folder) loadCheckpoint(ctx context.Context, root location, only string, ps partitions) error {
	var all []frozen
	err := f.fetch(ctx, &f.chores, []location{root}, func(_ int, stored []byte) (err error) {
		if stored == nil {
			return errLacks(root)
		}
		all, err = decodeRoot(stored)
		return err
	})
	if err != nil {
		return err
	}
	var pages []*page
	var places []location
	for _, p := range all {
		if only == "" || p.name == only {
			ps[p.name] = &partition{fence: p.fence, index: p.index}
			for _, pg := range p.index {
				pages, places = append(pages, pg), append(places, pg.stored.at)
			}
		}
	}
	now := time.Now()
	return f.fetch(ctx, &f.chores, places, func(i int, stored []byte) error {
		if stored == nil {
			return errLacks(places[i])
		}
		pg := pages[i]
		pg.entries = bytes.Clone(stored) // or it would keep its whole pack
		for e := range pg.all {
			pg.lastKey = e.key
		}
		pg.stored = pg.describe(places[i], now)
		return nil
	})
}

func errLacks(at location) error {
	return fmt.Errorf("%w: %s is missing, or fails its checksum", ErrDamaged, at.object.name())
}
