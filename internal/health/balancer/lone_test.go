package balancer

import (
	"context"
	"testing"
	"testing/synctest"
	"time"

	"github.com/ferrybook/mayfly/internal/health"
)

func TestALoneCallSoonLeavesAVanishedServer(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		b := New(2, func(ctx context.Context, server int) error {
			if server == 0 {
				<-ctx.Done()
			}
			return ctx.Err()
		})
		defer b.Close()
		// As on a real clock, the watchers begin a moment after the pick.
		b.watching.Add(2)
		b.servers[0].watched, b.servers[1].watched = true, true
		b.Pick(func(int) int64 { return 0 })
		began, present := time.Now(), b.Present(0)
		time.Sleep(time.Microsecond)
		go b.watch(0)
		go b.watch(1)
		if <-present.Done(); time.Since(began) > health.Stall+3*health.Retry {
			t.Errorf("it left after %v", time.Since(began))
		}
	})
}
