package bucket

import (
	"context"
	"errors"
	"fmt"
	"time"

	"github.com/ferrybook/mayfly/internal/base/clock"
	"github.com/ferrybook/mayfly/store"
)

// This file reaches a shard without serving it.

// Create makes a shard where there is none. fill is given a draft of it, and all that it writes appears at once, if it succeeds.
func Create(ctx context.Context, url, name string, fill func(*Store) error) error {
	f, err := dial(ctx, url, name)
	if err != nil {
		return err
	}
	return create(ctx, f, usualSizes, fill)
}

func create(ctx context.Context, f *folder, z sizes, fill func(*Store) error) error {
	s := newStore(f, z)
	defer s.Close()
	// An earlier draft may have left objects, which the first run collects.
	s.draft, s.space.numbered, s.heads = true, f.draw()>>24, heads{last: head{id: f.draw()}, nonce: f.draw()}
	s.tasks.Go(s.keepStaging)
	err := f.checkUnused(ctx)
	if err == nil {
		err = fill(s)
	}
	if err == nil {
		_, err = s.checkpoint(ctx, fewTries, nil)
	}
	if err != nil {
		return fmt.Errorf("%s: %w", f.place, err)
	}
	return nil
}

// Erase deletes the records of a shard that will never serve again. Whoever has it open stops, and it would open empty.
// If there are none, it makes only a listing.
func Erase(ctx context.Context, url, name string) error {
	f, err := dial(ctx, url, name)
	if err != nil {
		return err
	}
	if err := erase(ctx, f); err != nil {
		return fmt.Errorf("%s: %w", f.place, err)
	}
	return nil
}

func erase(ctx context.Context, f *folder) error {
	s := newStore(f, usualSizes)
	defer f.close()
	names, err := f.listRecords(ctx)
	if err != nil || len(names) == 0 {
		return err
	}
	if _, err = s.raise(ctx); err == nil {
		err = s.publish(ctx, fewTries, head{id: s.heads.last.id})
	}
	if err != nil && !errors.Is(err, ErrDamaged) { // with no head that can be read, nobody has it
		return err
	}
	return f.removeAll(ctx, names)
}

// listRecords returns all of a shard's objects but its head and its seals.
func (f *folder) listRecords(ctx context.Context) (names []string, _ error) {
	all, err := f.listAll(ctx, "")
	for _, o := range all {
		_, _, isData := parseName(dataForm, o.name)
		if _, _, isSlot := parseName(slotForm, o.name); isData || isSlot && o.size > 0 {
			names = append(names, o.name)
		}
	}
	return names, err
}

// AwaitIdle returns once nobody has written to a shard for so long. A shard that serves writes every second. That
// only keeps two processes from taking it from each other in turn: no answer rests on it.
func AwaitIdle(ctx context.Context, url, name string, quiet time.Duration) error {
	f, err := dial(ctx, url, name)
	if err != nil {
		return err
	}
	defer f.close()
	return f.awaitIdle(ctx, quiet)
}

func (f *folder) awaitIdle(ctx context.Context, quiet time.Duration) error {
	type progress struct {
		head
		slot uint64
	}
	const looks = 6 // in the quiet time
	var before progress
	for since := (time.Time{}); ; clock.Sleep(ctx, quiet/looks) {
		began := time.Now()
		h, _, err := f.readHead(ctx)
		if err != nil {
			return err
		}
		slots, err := f.listSlots(ctx, h)
		if err != nil {
			return err
		}
		if now := (progress{h, slots.last(h)}); since.IsZero() || now != before {
			before, since = now, time.Now()
		} else if began.Sub(since) >= quiet {
			return nil
		}
	}
}

// View opens a shard only to read it, and disturbs nobody. Each read fetches the recent log again, and may fail if the shard is busy.
// Its boot is the [Store.ServerBoot].
func View(ctx context.Context, url, name string) (store.Store, error) {
	f, err := dial(ctx, url, name)
	if err != nil {
		return nil, err
	}
	return view{f}, nil
}

type view struct{ folder *folder }

var (
	errView   = errors.New("bucket: a view only reads")
	errServed = errors.New("another cluster is running on it, or this one is")
)

func (view) Claim(context.Context, store.Bid) (store.Claim, error) { return store.Claim{}, errView }
func (view) Write(context.Context, store.Claim, store.Batch) error { return errView }
func (v view) Close() error                                        { v.folder.close(); return nil }

func (v view) Read(ctx context.Context, q store.Query) (store.Page, error) {
	if err := q.Check(); err != nil {
		return store.Page{}, err
	}
	f := v.folder
	before, _, err := f.readHead(ctx)
	for try := 1; err == nil; try++ {
		pg, failure := v.readUnder(ctx, before, q)
		var after head
		// The collector may have been at work, unless the checkpoint is the same.
		if after, _, err = f.readHead(ctx); err == nil && after.root == before.root {
			if err = failure; err == nil {
				return pg, nil
			}
		} else if err == nil && try == 2 { // one checkpoint may be the last of a process that has died
			err = errServed
		}
		before = after
	}
	return store.Page{}, fmt.Errorf("%s: %w", f.place, err)
}

func (v view) readUnder(ctx context.Context, h head, q store.Query) (store.Page, error) {
	ps, err := v.folder.recover(ctx, h, q.Partition, func(_ context.Context, _, listed uint64) (uint64, error) { return listed, nil })
	if err != nil {
		return store.Page{}, err
	}
	pg, entries := ps[q.Partition].find(q)
	pg.Boot = v.folder.bootOf(h.id)
	_, err = v.folder.fill(ctx, &v.folder.values, pg.Items, entries)
	return pg, err
}
