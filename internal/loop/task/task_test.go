package task

import (
	"context"
	"errors"
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"github.com/ferrybook/mayfly/internal/loop"
)

// play runs a task on a loop whose clock jumps, and returns how long it took.
func play(t *testing.T, f func(context.Context)) time.Duration {
	l := loop.New(1)
	p := NewPool(t.Context(), l, func(f func()) { l.After(0, f) })
	defer p.Stop()
	ended := false
	p.Go(func(ctx context.Context) { f(ctx); ended = true })
	for now, due := time.Duration(0), true; !ended; now, due = l.Next() {
		if !due {
			t.Fatal("the task waits for ever")
		}
		l.Turn(now, now.Milliseconds())
	}
	return l.Now()
}

func TestEachKeepsToItsLimitAndItsOrder(t *testing.T) {
	odd := errors.New("odd")
	for limit, want := range map[int]time.Duration{0: time.Second, 2: 2 * time.Second, 1: 3 * time.Second} {
		var errs []error
		took := play(t, func(ctx context.Context) {
			errs = Each(ctx, limit, []error{nil, odd, nil}, func(ctx context.Context, _ int, err error) error {
				Sleep(ctx, time.Second)
				return err
			})
		})
		if took != want || !slices.Equal(errs, []error{nil, odd, nil}) {
			t.Errorf("with a limit of %d it takes %v, and gives %v", limit, took, errs)
		}
	}
}

func TestWithinLeavesASlowCallBehind(t *testing.T) {
	var err error
	took := play(t, func(ctx context.Context) {
		_, err = Within(ctx, time.Second, func(ctx context.Context) (bool, error) { return Sleep(ctx, time.Hour), nil })
	})
	if took != time.Second || !errors.Is(err, context.DeadlineExceeded) {
		t.Errorf("it takes %v, and gives %v", took, err)
	}
}

func TestASignalIsKeptForOneWait(t *testing.T) {
	var s Signal
	s.Send()
	s.Send()
	play(t, func(ctx context.Context) {
		if first, second := s.Wait(ctx, time.Second), s.Wait(ctx, time.Second); !first || second {
			t.Errorf("the waits give %v and %v", first, second)
		}
	})
}

func TestACallerWithNoLoopIsNotKeptBeyondItsContext(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		ctx, cancel := context.WithTimeout(t.Context(), time.Second)
		defer cancel()
		errs := Each(ctx, 1, []int{1, 2}, func(ctx context.Context, _, _ int) error { return Wait(ctx, func(func(error)) {}) })
		if slices.Contains(errs, nil) {
			t.Errorf("calls that were never answered give %v", errs)
		}
	})
}
