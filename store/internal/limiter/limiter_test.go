package limiter

import (
	"context"
	"errors"
	"testing"
	"testing/synctest"
	"time"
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
