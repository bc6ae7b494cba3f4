// Package task runs sequential code on a loop.
//
// A job of many steps is easier to read as a function that waits than as a chain of callbacks. A task is such a function,
// run as a coroutine: it goes on only within a turn of its loop, and never beside another. So it needs no
// locks, and the simulator replays it like any core.
//
// A task must wait only through this package, and only with the context that it was given or one made from that. It sees
// that its context is done when its present wait ends. All the functions here also take an ordinary context, so
// the same code serves callers that have no loop.
package task

import (
	"context"
	"iter"
	"maps"
	"math/rand/v2"
	"slices"
	"time"

	"github.com/ferrybook/mayfly/internal/base/clock"
	"github.com/ferrybook/mayfly/internal/loop"
	"github.com/ferrybook/mayfly/store"
)

// A Pool is the tasks of one loop. Its methods must not be called beside a turn of that.
type Pool struct {
	Loop *loop.Loop
	Post func(func()) // has a function run in a later turn

	ctx     context.Context
	cancel  func()
	running map[int]*task // by when each began
	begun   int
	brief   bool // it ends with one call of Run
}

// NewPool returns a pool with no task.
func NewPool(ctx context.Context, l *loop.Loop, post func(func())) *Pool {
	p := &Pool{Loop: l.Child(), Post: post, running: map[int]*task{}}
	p.ctx, p.cancel = context.WithCancel(ctx)
	return p
}

// Go starts a task, at the end of this turn.
func (p *Pool) Go(f func(context.Context)) { p.start(p.ctx, f) }

// Stop makes every wait fail, and returns when all tasks have. No task may call it.
func (p *Pool) Stop() {
	p.cancel()
	p.Loop.Close()
	for _, n := range slices.Sorted(maps.Keys(p.running)) { // in order, so that runs replay
		p.running[n].stop()
	}
}

type task struct {
	*Pool
	resume func() (struct{}, bool)
	yield  func(struct{}) bool
	stop   func()
}

type key struct{}

func of(ctx context.Context) *task {
	t, _ := ctx.Value(key{}).(*task)
	return t
}

func (p *Pool) start(ctx context.Context, f func(context.Context)) {
	p.Loop.Defer(func() {
		t, n := &task{Pool: p}, p.begun
		p.running[n], p.begun = t, n+1
		t.resume, t.stop = iter.Pull(func(yield func(struct{}) bool) {
			defer delete(p.running, n)
			t.yield = yield
			f(context.WithValue(ctx, key{}, t))
		})
		t.resume()
	})
}

// Run calls f in a task: the caller's, or else one on a loop of its own.
func Run(ctx context.Context, f func(context.Context, *Pool)) {
	if t := of(ctx); t != nil {
		f(ctx, t.Pool)
		return
	}
	running, stop := context.WithCancel(context.Background())
	defer stop()
	runner := loop.NewRunner(time.Millisecond)
	p := NewPool(ctx, runner.Loop, runner.Post)
	p.brief = true
	defer p.Stop()
	p.Go(func(ctx context.Context) {
		defer stop()
		defer context.AfterFunc(ctx, stop)()
		f(ctx, p)
	})
	runner.Run(running)
}

// Go starts f, and does not wait for it. It outlasts ctx and Run, so it is a task only in a pool from NewPool.
func Go(ctx context.Context, f func(context.Context)) {
	if t := of(ctx); t != nil && !t.brief {
		t.Go(f)
		return
	}
	go f(context.Background())
}

// Beside starts f beside the caller, with a context that stop ends.
func Beside(ctx context.Context, f func(context.Context)) (stop func()) {
	ctx, stop = context.WithCancel(ctx)
	if t := of(ctx); t != nil {
		t.start(ctx, f)
	} else {
		go f(ctx)
	}
	return stop
}

// Await starts something and waits for its result. Only the first call of done counts, and any goroutine may make it.
func Await[T any](ctx context.Context, start func(done func(T, error))) (none T, _ error) {
	t := of(ctx)
	if t == nil {
		return store.Await(ctx, start)
	}
	if err := ctx.Err(); err != nil {
		return none, err
	}
	var (
		result  T
		failure error
		ended   bool
	)
	start(func(v T, err error) {
		t.Post(func() {
			if !ended {
				result, failure, ended = v, err, true
				t.resume()
			}
		})
	})
	if !t.yield(struct{}{}) {
		return none, context.Canceled
	}
	return result, failure
}

// Wait is Await for something that has no result.
func Wait(ctx context.Context, start func(done func(error))) error {
	_, err := Await(ctx, func(done func(struct{}, error)) { start(func(err error) { done(struct{}{}, err) }) })
	return err
}

// Sleep reports whether d passed before ctx was done.
func Sleep(ctx context.Context, d time.Duration) bool {
	if of(ctx) == nil {
		return clock.Sleep(ctx, d)
	}
	new(Signal).Wait(ctx, d)
	return ctx.Err() == nil
}

// Each calls f for all the items side by side, or with a limit above 0 for so many at a time. It returns their errors, in order.
func Each[T any](ctx context.Context, limit int, items []T, f func(_ context.Context, i int, item T) error) []error {
	errs := make([]error, len(items))
	if limit <= 0 || limit > len(items) {
		limit = len(items)
	}
	if limit == 0 {
		return errs
	}
	for i := range errs {
		errs[i] = context.Canceled // unless it gets its turn
	}
	Run(ctx, func(ctx context.Context, p *Pool) {
		var ended Signal
		next, busy := 0, limit
		for range limit {
			p.start(ctx, func(ctx context.Context) {
				for next < len(items) && ctx.Err() == nil {
					i := next
					next++
					errs[i] = f(ctx, i, items[i])
				}
				if busy--; busy == 0 {
					ended.Send()
				}
			})
		}
		ended.wait(of(ctx), Forever)
	})
	return errs
}

// Within calls f, but waits for it only so long. It is then left to end by itself. Only a task may call it.
func Within[T any](ctx context.Context, d time.Duration, f func(context.Context) (T, error)) (none T, _ error) {
	var (
		result T
		err    error
		ended  Signal
	)
	of(ctx).Go(func(ctx context.Context) {
		result, err = f(ctx)
		ended.Send()
	})
	if !ended.Wait(ctx, d) {
		return none, context.DeadlineExceeded
	}
	return result, err
}

// Wall returns this machine's opinion of the time, in Unix milliseconds.
func Wall(ctx context.Context) int64 {
	if t := of(ctx); t != nil {
		return t.Loop.Wall()
	}
	return time.Now().UnixMilli()
}

// Random returns a random number.
func Random(ctx context.Context) uint64 {
	if t := of(ctx); t != nil {
		return t.Loop.Rand().Uint64()
	}
	return rand.Uint64()
}
