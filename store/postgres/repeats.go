package postgres

import (
	"context"
	"fmt"
	"sync"
	"time"

	"github.com/ferrybook/mayfly/store"
)

// A node repeats a write that is slower than its reads. In the server, the repeat would wait for the row
// until the first had committed, and meanwhile hold its connection and all that share its transaction.
// Those would be repeated in their turn. So while commits are slow, a repeat waits here. It is only delayed.

// A row names the first key that a write puts.
type row struct{ partition, key string }

// repeats knows the writes that are under way.
type repeats struct {
	pace pace // of calls that put something

	mu    sync.Mutex
	ended map[row]chan struct{}
}

// await returns once no other call is writing the same, if commits are slow. The caller calls end when it has its answer.
func (r *repeats) await(ctx context.Context, writes []store.Write) (end func(), err error) {
	var rows []row
	slow, puts := r.pace.interval() > 0, false
	for _, w := range writes {
		if len(w.Batch.Puts) == 0 {
			continue
		}
		if puts = true; slow {
			rows = append(rows, row{w.Claim.Partition, string(w.Batch.Puts[0].Key)})
		}
	}
	if !puts {
		return func() {}, nil
	}
	ended := make(chan struct{})
	for other := r.take(rows, ended); other != nil; other = r.take(rows, ended) {
		select {
		case <-other:
		case <-ctx.Done():
			return nil, fmt.Errorf("postgres: %w", ctx.Err())
		}
	}
	began := time.Now()
	return func() {
		r.pace.observe(time.Since(began))
		r.release(rows)
		close(ended)
	}, nil
}

// take gives a call all the rows, or else none, and returns the end of a call that has one.
func (r *repeats) take(rows []row, ended chan struct{}) (other chan struct{}) {
	r.mu.Lock()
	defer r.mu.Unlock()
	for _, row := range rows {
		if other := r.ended[row]; other != nil {
			return other
		}
	}
	for _, row := range rows {
		r.ended[row] = ended
	}
	return nil
}

func (r *repeats) release(rows []row) {
	r.mu.Lock()
	defer r.mu.Unlock()
	for _, row := range rows {
		delete(r.ended, row)
	}
}
