package witness

import (
	"testing"
	"testing/synctest"
	"time"

	"golang.org/x/time/rate"
)

func TestOnlyCallsThatAreAnsweredPutTheBlameOnAFirewall(t *testing.T) {
	for name, restarts := range map[string]bool{"a firewall": false, "a restart": true} {
		t.Run(name, func(t *testing.T) {
			sayBlocked = rate.Sometimes{Interval: sayBlocked.Interval}
			watch(t, 4, func(t *testing.T, w *watched) {
				p := &w.peers[0]
				call := func(times int64) {
					for end := p.called.Load() + times; p.called.Load() < end; {
						w.clears(10 * time.Millisecond)
					}
				}
				p.deaf.Store(true) // after a restart, a call may get there before any datagram
				p.down.Store(restarts)
				call(blockedAfter)
				p.down.Store(false)
				call(2)
				synctest.Wait()

				warned := true
				sayBlocked.Do(func() { warned = false })
				if warned == restarts {
					t.Errorf("warned of a firewall: %v", warned)
				}
			})
		})
	}
}
