package rollcall

import (
	"context"
	"testing"
	"testing/synctest"
	"time"
)

func TestAMutePeerIsWaitedForOnceAndHeardWhenItIsBack(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const never, ms = time.Hour, time.Millisecond
		roll := &Roll{Timeout: 2 * time.Second, Grace: 100 * ms}
		for i, round := range []struct {
			a, b, took time.Duration
			heardB     bool
		}{
			{10 * ms, never, 2 * time.Second, false},
			{10 * ms, never, 110 * ms, false},
			{10 * ms, 50 * ms, 50 * ms, true},
			{10 * ms, never, 2 * time.Second, false},
			{10 * ms, 500 * ms, 110 * ms, false}, // its call runs on
			{10 * ms, 500 * ms, 500 * ms, true},
			{never, never, 2 * time.Second, false},
			{never, 500 * ms, 600 * ms, true}, // if all are mute, one is waited for
		} {
			began := time.Now()
			replies := Ask(t.Context(), roll, []string{"a", "b"}, func(ctx context.Context, peer int) (int, error) {
				select {
				case <-time.After([]time.Duration{round.a, round.b}[peer]):
					return peer + 1, nil
				case <-ctx.Done():
					return 0, ctx.Err()
				}
			})
			if took := time.Since(began); took != round.took || (replies[1] == Reply[int]{Value: 2}) != round.heardB || (replies[1].Err == nil) != round.heardB {
				t.Errorf("round %d took %v: %v", i, took, replies)
			}
			time.Sleep(time.Minute)
		}
	})
}
