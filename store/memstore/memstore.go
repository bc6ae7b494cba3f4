// Package memstore is a store in memory, for tests. It is also the shortest
// statement of what a store does.
package memstore

import (
	"bytes"
	"context"
	"slices"
	"sync"

	"github.com/ferrybook/mayfly/store"
)

// A Store is a [store.Store] that lasts as long as its process.
type Store struct {
	boot store.Boot

	mu         sync.Mutex
	partitions map[string]partition
}

type partition struct {
	fence store.Fence
	items []store.Item // in key order
}

// New returns an empty store.
func New() *Store { return &Store{boot: store.NewBoot(), partitions: map[string]partition{}} }

// Restart returns a store with a copy of the data under a new boot. Taken now
// and used later, it is a shard that comes back with an old disk.
func (s *Store) Restart() *Store {
	s.mu.Lock()
	defer s.mu.Unlock()
	next := New()
	for name, p := range s.partitions {
		next.partitions[name] = partition{p.fence, slices.Clone(p.items)}
	}
	return next
}

func (s *Store) Claim(_ context.Context, b store.Bid) (store.Claim, error) {
	if err := b.Check(); err != nil {
		return store.Claim{}, err
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	p := s.partitions[b.Partition]
	fence, err := p.fence.Raise(b)
	if err != nil {
		return store.Claim{}, err
	}
	s.partitions[b.Partition] = partition{fence, p.items}
	return store.Claim{Partition: b.Partition, Boot: s.boot, Incarnation: b.Incarnation}, nil
}

func (s *Store) Write(_ context.Context, c store.Claim, b store.Batch) error {
	if err := c.Check(b); err != nil {
		return err
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	p := s.partitions[c.Partition]
	if err := p.fence.Admit(s.boot, c); err != nil {
		return err
	}
	for _, it := range b.Puts {
		if i, found := p.find(it.Key); found {
			p.items[i] = it
		} else {
			p.items = slices.Insert(p.items, i, it)
		}
	}
	for _, key := range b.Deletes {
		if i, found := p.find(key); found {
			p.items = slices.Delete(p.items, i, i+1)
		}
	}
	s.partitions[c.Partition] = p
	return nil
}

func (s *Store) Read(_ context.Context, q store.Query) (store.Page, error) {
	if err := q.Check(); err != nil {
		return store.Page{}, err
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	p := s.partitions[q.Partition]
	from, _ := p.find(q.From)
	to := len(p.items)
	if len(q.To) > 0 {
		to, _ = p.find(q.To)
	}
	if q.Last {
		from = max(from, to-1)
	}
	page := store.Page{Boot: s.boot, Incarnation: p.fence.Incarnation}
	for size := 0; from < to && size < q.Limit(); from++ {
		it := p.items[from]
		if q.KeysOnly {
			it.Value = nil
		}
		page.Items = append(page.Items, it)
		size += len(it.Key) + len(it.Value)
	}
	page.More = from < to
	return page, nil
}

func (s *Store) Close() error { return nil }

func (p partition) find(key []byte) (int, bool) {
	return slices.BinarySearchFunc(p.items, key, func(it store.Item, key []byte) int { return bytes.Compare(it.Key, key) })
}
