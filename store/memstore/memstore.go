// Package memstore is a store in memory, for tests. It is also the shortest
// statement of what a store does.
package memstore

import (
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
	items Items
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
	p.items.Apply(b)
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
	page := p.items.Page(q)
	page.Boot, page.Incarnation = s.boot, p.fence.Incarnation
	return page, nil
}

func (s *Store) Close() error { return nil }
