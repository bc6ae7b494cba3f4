package bucket

import (
	"bytes"
	"cmp"
	"context"
	"slices"

	"github.com/ferrybook/mayfly/store"
)

// Partitions makes the store a [store.Lister].
func (s *Store) Partitions(ctx context.Context) (names []string, _ error) {
	s.locked(func() {
		for name, p := range s.partitions {
			if p.fence.Incarnation > 0 {
				names = append(names, name)
			}
		}
	})
	return names, s.checkHead(ctx)
}

// Walk shows v the whole store as it was at one moment, while writes go on. The blobs of that moment are kept until it ends.
func (s *Store) Walk(v store.Visitor) error {
	var all []frozen
	var leave func()
	s.locked(func() { all, leave = s.partitions.freeze(), s.space.enter() })
	defer s.locked(leave)
	err := s.checkHead(s.life)
	if err == nil {
		err = v.Begin(s.boot)
	}
	slices.SortFunc(all, byName)
	for i := 0; i < len(all) && err == nil; i++ {
		err = s.walk(all[i], v)
	}
	return err
}

func (s *Store) walk(p frozen, v store.Visitor) error {
	const leastAhead, mostAhead = 256 << 10, 8 << 20
	if err := v.Partition(p.name, p.fence); err != nil {
		return err
	}
	skipper, _ := v.(store.Skipper)
	var fetched []store.Item
	skip, ahead := 0, leastAhead
	for e := range p.index.from(nil) {
		var err error
		if skip == 0 && skipper != nil {
			if skip, err = skipper.Skip(e.key, func(yield func(store.Sketch) bool) { p.index.sketch(e.key, yield) }); err != nil {
				return err
			}
		}
		if skip > 0 {
			skip, ahead, fetched = skip-1, leastAhead, fetched[min(1, len(fetched)):]
			continue
		}
		if len(fetched) == 0 && e.kind == reference {
			fetched, err = s.fetchFrom(p.index, e.key, ahead)
			ahead = min(4*ahead, mostAhead)
		}
		item := store.Item{Key: e.key, Value: e.value}
		if len(fetched) > 0 && bytes.Equal(fetched[0].Key, e.key) {
			item, fetched = fetched[0], fetched[1:]
		}
		if err := cmp.Or(err, s.Err()); err != nil {
			return err
		}
		if err := v.Item(item); err != nil {
			return err
		}
	}
	return nil
}

// fetchFrom returns about so many bytes of items, from a key on.
func (s *Store) fetchFrom(x index, first []byte, size int) (items []store.Item, _ error) {
	var entries []entry
	for e := range x.from(first) {
		items, entries = append(items, store.Item{Key: e.key, Value: e.value}), append(entries, e)
		if size -= len(e.key) + e.size(); size <= 0 {
			break
		}
	}
	return items, s.fill(s.life, &s.folder.chores, items, entries)
}

func (x index) sketch(first []byte, yield func(store.Sketch) bool) {
	for e := range x.from(first) {
		sketch := store.Sketch{Key: e.key, Size: e.size(), Sum: e.at.sum}
		if e.kind == inline {
			sketch.Sum = checksum(e.value)
		}
		if !yield(sketch) {
			return
		}
	}
}
