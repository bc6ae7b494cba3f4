package listener

import (
	"runtime"
	"slices"
	"sync"
	"testing"
	"testing/synctest"
	"time"
)

func TestABurstOfHandshakesThatOverfillsAPortOnlyWaits(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		// An address has 50 µs for each of its strangers, which is less than these wait.
		p := NewPool(Limits{Strangers: 10, Trusted: 1000})
		p.inRounds = true
		var callers sync.WaitGroup
		callers.Go(func() {
			for range 100 {
				c := connect(p, "10.0.0.1")
				callers.Go(func() {
					if !c.AwaitHandshake() {
						t.Error("a caller was hung up on")
					}
					c.Trust()
				})
				synctest.Wait()
			}
		})
		time.Sleep(longestBurst / 2)
		p.goRound()
		callers.Wait()
		time.Sleep(time.Second)
	})
}

func TestAFloodsNewestHandshakesGoFirstAndOtherAddressesBeforeThose(t *testing.T) {
	defer runtime.GOMAXPROCS(runtime.GOMAXPROCS(1))
	synctest.Test(t, func(t *testing.T) {
		const n = handshakesPerRound
		p := NewPool(Limits{Strangers: 4*n + 1})
		p.inRounds = true // the test makes them
		conns := slices.Concat(connectMany(p, "10.0.0.1", 2*n), connectMany(p, "10.0.0.2", 1), connectMany(p, "10.0.0.1", 2*n))
		passed := make(chan int, len(conns))
		for i, c := range conns {
			go func() {
				if c.AwaitHandshake() {
					passed <- i
				}
			}()
			synctest.Wait()
		}
		round := func(want ...int) {
			t.Helper()
			p.round()
			synctest.Wait()
			var got []int
			for len(passed) > 0 {
				got = append(got, <-passed)
			}
			if slices.Sort(got); !slices.Equal(got, want) {
				t.Errorf("a round has %v, want %v", got, want)
			}
		}
		round(0, 1, 2, 3, 4, 5, 6, 2*n)
		time.Sleep(longestBurst)
		round(25, 26, 27, 28, 29, 30, 31, 32)

		// Those that have cost a handshake are the last to be put out.
		if connect(p, "10.0.0.1"); !conns[7].closed.Load() || countOpen(conns) != len(conns)-1 {
			t.Errorf("%d of %d are open, and the oldest that waits is closed: %t", countOpen(conns), len(conns), conns[7].closed.Load())
		}
		p.Close()
	})
}
