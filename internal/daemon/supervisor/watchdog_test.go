package supervisor

import (
	"context"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"
)

func TestTheWatchdogIsFedOnlyWhileTheProbeIsAnswered(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const limit = 20 * time.Second
		var hangs atomic.Bool
		told := make(chan string, 1000)
		hangs.Store(true)
		go feed(t.Context(), limit, func(ctx context.Context) error {
			if hangs.Load() {
				<-ctx.Done()
			}
			return ctx.Err()
		}, func(state string) error { told <- state; return nil })
		during := func(hang bool) (states []string) {
			hangs.Store(hang)
			time.Sleep(limit)
			for synctest.Wait(); len(told) > 0; {
				states = append(states, <-told)
			}
			return states
		}

		if states := during(true); states != nil {
			t.Errorf("before its first answer it says %q", states)
		}
		if states := during(false); len(states) < 2 || states[0] != "READY=1" || states[1] != "WATCHDOG=1" {
			t.Errorf("once it answers it says %q", states)
		}
		if states := during(true); states != nil {
			t.Errorf("a process that hangs is not restarted: it says %q", states)
		}
		if during(false) == nil {
			t.Error("it answers again, and is restarted all the same")
		}
	})
}
