package limiter

import (
	"context"
	"errors"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/ferrybook/mayfly/store"
)

func within(t *testing.T, d time.Duration) context.Context {
	ctx, cancel := context.WithTimeout(t.Context(), d)
	t.Cleanup(cancel)
	return ctx
}

func succeed(context.Context) error { return nil }

func hang(ctx context.Context) error {
	<-ctx.Done()
	return ctx.Err()
}

func TestACallOutlivesItsCallerAndKeepsItsPlace(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		l := New(1)
		defer l.Close()
		start := time.Now()
		want := func(got, err error, at time.Duration) {
			t.Helper()
			if !errors.Is(got, err) || time.Since(start) != at {
				t.Errorf("got %v after %v, want %v after %v", got, time.Since(start), err, at)
			}
		}
		want(l.Do(within(t, time.Second), hang), context.DeadlineExceeded, time.Second)
		want(l.Do(within(t, time.Second), succeed), ErrBusy, time.Second+maxWait)
		want(l.Do(t.Context(), succeed), nil, maxRun)
	})
}

func TestCloseLeavesNothingRunning(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		l, start := New(2), time.Now()
		ended := false
		l.Do(within(t, time.Second), func(ctx context.Context) error {
			defer func() { ended = true }()
			return hang(ctx)
		})
		l.Close()
		if !ended || time.Since(start) != time.Second {
			t.Errorf("after %v, the call has ended: %v", time.Since(start), ended)
		}
		if l.Do(t.Context(), succeed) == nil {
			t.Error("a call ran after Close")
		}
	})
}

// The store takes its calls in turn, and is asked for five times what it can do.
func TestAStarvedStoreWorksForCallersWhoStillWait(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const most, perCall, asked = 256, 25 * time.Millisecond, 6000
		l := New(most)
		defer l.Close()
		turn := make(chan struct{}, 1)
		starved := func(context.Context) error {
			turn <- struct{}{}
			time.Sleep(perCall)
			<-turn
			return nil
		}
		var callers sync.WaitGroup
		var answered atomic.Int64
		call := func(work func(context.Context) error) {
			if l.Do(within(t, store.Timeout), work) == nil {
				answered.Add(1)
			}
		}
		for range asked {
			callers.Go(func() { call(starved) })
			time.Sleep(perCall / 5)
		}
		callers.Wait()
		if possible := int64(asked / 5); answered.Load() < possible*2/3 {
			t.Errorf("%d calls were answered in time, of %d that the store could do", answered.Load(), possible)
		}

		// Once it is well, all the places are back before anybody is refused.
		answered.Store(0)
		for range 10 * most {
			callers.Go(func() { call(func(context.Context) error { time.Sleep(10 * time.Millisecond); return nil }) })
		}
		callers.Wait()
		if answered.Load() != 10*most {
			t.Errorf("afterwards %d calls of %d were answered", answered.Load(), 10*most)
		}
	})
}

// The store takes any number of calls at once. At first it is late with them, as it is while connections are made.
func TestAStoreThatIsOnlySlowKeepsItsPlaces(t *testing.T) {
	for _, perCall := range []time.Duration{600 * time.Millisecond, 1400 * time.Millisecond} {
		synctest.Test(t, func(t *testing.T) {
			const most = 64
			l := New(most)
			defer l.Close()
			round := func(takes time.Duration) int64 {
				var callers sync.WaitGroup
				var answered atomic.Int64
				for range most {
					callers.Go(func() {
						if l.Do(within(t, store.Timeout), func(context.Context) error { time.Sleep(takes); return nil }) == nil {
							answered.Add(1)
						}
					})
				}
				callers.Wait()
				return answered.Load()
			}
			round(2 * store.Timeout)
			time.Sleep(2 * store.Timeout)
			for range 7 {
				round(perCall)
			}
			for range 10 {
				if answered := round(perCall); answered != most {
					t.Fatalf("at %v a call, %d of %d were answered", perCall, answered, most)
				}
			}
		})
	}
}
