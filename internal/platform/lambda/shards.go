package lambda

import (
	"context"
	"sync"

	"github.com/ferrybook/mayfly/store"
	"github.com/ferrybook/mayfly/store/dynamo"
)

// everyShard is a [store.Shards] in which one store stands for all the shards.
// No two nodes have partitions of the same name, so they can share it.
type everyShard struct {
	store *dynamo.Store
	life  context.Context
	end   context.CancelFunc
	calls sync.WaitGroup
}

func newEveryShard(s *dynamo.Store) *everyShard {
	life, end := context.WithCancel(context.Background())
	return &everyShard{store: s, life: life, end: end}
}

func (e *everyShard) Claim(_ int, b store.Bid, done func(store.Claim, error)) {
	e.call(func(ctx context.Context) { done(e.store.Claim(ctx, b)) })
}

func (e *everyShard) Write(_ int, c store.Claim, b store.Batch, done func(error)) {
	e.call(func(ctx context.Context) { done(e.store.Write(ctx, c, b)) })
}

func (e *everyShard) Read(_ int, q store.Query, done func(store.Page, error)) {
	e.call(func(ctx context.Context) { done(e.store.Read(ctx, q)) })
}

func (e *everyShard) call(f func(context.Context)) {
	e.calls.Go(func() {
		ctx, cancel := context.WithTimeout(e.life, store.Timeout)
		defer cancel()
		f(ctx)
	})
}

// Close ends the calls in flight, and closes the store. No call may follow it.
func (e *everyShard) Close() error {
	e.end()
	e.calls.Wait()
	return e.store.Close()
}
