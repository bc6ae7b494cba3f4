package balancer

import (
	"context"
	"sync/atomic"
	"syscall"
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

// Bug BJ5. A machine that is back from a loss of power refuses pings at once, and says nothing on the connections that it had.
func TestCallsLeaveAServerThatKeepsRefusingPings(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var refusing atomic.Bool
		b := New(2, func(_ context.Context, server int) error {
			if server == 0 && refusing.Load() {
				return syscall.ECONNREFUSED
			}
			return nil
		})
		defer b.Close()
		// leftWithin reports whether the calls that wait now are abandoned within a time.
		leftWithin := func(length time.Duration) bool {
			present := b.Present(0)
			for range length / health.Retry {
				b.Pick(func(int) int64 { return 0 })
				time.Sleep(health.Retry)
			}
			return present.Err() != nil
		}
		leftWithin(time.Minute)
		refusing.Store(true)
		if leftWithin(health.Stall) {
			t.Error("a server that stops had no time to finish its calls")
		}
		if !leftWithin(4 * health.Retry) {
			t.Error("the calls still wait")
		}
		if leftWithin(health.Doubt) {
			t.Error("a later call had no time")
		}
	})
}
