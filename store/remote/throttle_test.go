package remote

import (
	"math/rand/v2"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"
)

const rate = 75e6

func TestThrottleKeepsToTheCapAndReachesIt(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		th, r, start := newThrottle(rate), rand.New(rand.NewPCG(1, 2)), time.Now()
		var moved, finished atomic.Int64
		offered := 0
		for range 2000 {
			size := []int{200, 200, 30_000, small, small + 1, 1 << 20}[r.IntN(6)]
			offered += size
			move := func() {
				if total := moved.Add(int64(size)); float64(total) > rate*time.Since(start).Seconds()+1 {
					t.Errorf("%d bytes moved in %v", total, time.Since(start))
				}
				finished.Store(int64(time.Since(start)))
			}
			if th.pass(size) {
				move()
			} else {
				th.hold(size, move)
			}
			time.Sleep(time.Millisecond)
		}
		time.Sleep(time.Minute)
		if took := time.Duration(finished.Load()); int(moved.Load()) != offered || float64(offered) < 0.99*rate*took.Seconds() {
			t.Errorf("%d of %d bytes moved, in %v", moved.Load(), offered, took)
		}
	})
}

func TestIdleTimeBuysALargeTransferNothing(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		th := newThrottle(rate)
		time.Sleep(time.Hour)
		start, moved := time.Now(), make(chan struct{})
		th.hold(750_000, func() { close(moved) })
		if <-moved; time.Since(start) < 9999*time.Microsecond {
			t.Errorf("took %v, want 10ms", time.Since(start))
		}
	})
}

func TestAppendsPassWaitingTables(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		th := newThrottle(rate)
		for range 50 {
			th.hold(1<<20, func() {})
		}
		for i := range 5000 {
			if time.Sleep(100 * time.Microsecond); !th.pass(200) {
				t.Fatalf("append %d had to wait", i)
			}
		}
		th.lift()
	})
}
