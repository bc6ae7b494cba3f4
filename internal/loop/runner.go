package loop

import (
	"context"
	"math/rand/v2"
	"sync"
	"time"

	"github.com/ferrybook/mayfly/store"
)

// A Runner drives a Loop from the real clock. Other goroutines reach the loop's
// cores only through Post.
type Runner struct {
	Loop *Loop

	wake   chan struct{}
	mu     sync.Mutex
	events []func()
}

// NewRunner returns a runner with a freshly seeded loop.
func NewRunner() *Runner {
	return &Runner{Loop: New(rand.Uint64()), wake: make(chan struct{}, 1)}
}

// Post runs f in a coming turn. It never blocks.
func (r *Runner) Post(f func()) {
	r.mu.Lock()
	r.events = append(r.events, f)
	first := len(r.events) == 1
	r.mu.Unlock()
	if first {
		r.signal()
	}
}

func (r *Runner) signal() {
	select {
	case r.wake <- struct{}{}:
	default:
	}
}

// Run takes turns until ctx is done.
func (r *Runner) Run(ctx context.Context) {
	defer context.AfterFunc(ctx, r.signal)()
	alarm := time.AfterFunc(time.Hour, r.signal)
	defer alarm.Stop()
	var (
		start  = time.Now()
		due    time.Duration // when the alarm rings
		events []func()
	)
	for ctx.Err() == nil {
		r.mu.Lock()
		events, r.events = r.events, events[:0]
		r.mu.Unlock()
		now := time.Now()
		r.Loop.Turn(now.Sub(start), now.UnixMilli(), events...)
		clear(events)
		if at, ok := r.Loop.Next(); ok && (at != due || at <= r.Loop.now) {
			due = at
			alarm.Reset(at - time.Since(start))
		}
		<-r.wake
	}
}

// Shards wraps s so that its answers arrive on the loop.
func (r *Runner) Shards(s store.Shards) store.Shards { return posted{r, s} }

type posted struct {
	runner *Runner
	shards store.Shards
}

func (p posted) Claim(shard int, b store.Bid, done func(store.Claim, error)) {
	p.shards.Claim(shard, b, func(c store.Claim, err error) { p.runner.Post(func() { done(c, err) }) })
}

func (p posted) Write(shard int, c store.Claim, b store.Batch, done func(error)) {
	p.shards.Write(shard, c, b, func(err error) { p.runner.Post(func() { done(err) }) })
}

func (p posted) Read(shard int, q store.Query, done func(store.Page, error)) {
	p.shards.Read(shard, q, func(page store.Page, err error) { p.runner.Post(func() { done(page, err) }) })
}
