package memstore

import (
	"context"
	"errors"
	"sync/atomic"

	"github.com/ferrybook/mayfly/store"
)

// Shards is a [store.Shards] of stores in memory. A test may swap any of them at any
// time, and nil is a shard that is down.
type Shards []atomic.Pointer[Store]

// NewShards returns so many empty shards.
func NewShards(count int) Shards {
	shards := make(Shards, count)
	for i := range shards {
		shards[i].Store(New())
	}
	return shards
}

// Count returns how many shards there are.
func (s Shards) Count() int { return len(s) }

func (s Shards) Claim(shard int, b store.Bid, done func(store.Claim, error)) {
	call(s, shard, done, func(st *Store) (store.Claim, error) {
		if page, _ := st.Read(context.Background(), store.Counter(b.Partition)); b.Boot != 0 && b.Boot != page.Boot {
			return store.Claim{}, store.ErrRestarted
		}
		return st.Claim(context.Background(), b)
	})
}

func (s Shards) Write(shard int, c store.Claim, b store.Batch, done func(error)) {
	call(s, shard, func(_ any, err error) { done(err) }, func(st *Store) (any, error) { return nil, st.Write(context.Background(), c, b) })
}

func (s Shards) Read(shard int, q store.Query, done func(store.Page, error)) {
	call(s, shard, done, func(st *Store) (store.Page, error) { return st.Read(context.Background(), q) })
}

func call[T any](s Shards, shard int, done func(T, error), do func(*Store) (T, error)) {
	st := s[shard].Load()
	if st == nil {
		var none T
		go done(none, errors.New("memstore: the shard is down"))
		return
	}
	go func() { done(do(st)) }()
}
