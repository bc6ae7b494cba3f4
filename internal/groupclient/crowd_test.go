package groupclient

import (
	"syscall"
	"testing"
	"time"
)

// Nothing else runs on the group client's loop meanwhile, so every route's calls wait for this.
func TestACrowdOfFollowersTimesOutCheaply(t *testing.T) {
	const crowd = 40_000 // a gateway lets 43,690 wait on one route
	cpu := func() time.Duration {
		var u syscall.Rusage
		syscall.Getrusage(syscall.RUSAGE_SELF, &u)
		return time.Duration(u.Utime.Nano() + u.Stime.Nano())
	}
	f := newFollowed()
	start := cpu()
	f.wait(crowd, 100*time.Millisecond)
	f.answer(0)
	arrived := cpu()
	f.pass(100 * time.Millisecond)
	coming, going := arrived-start, cpu()-arrived
	if len(f.outcomes) != crowd || going > 10*coming {
		t.Errorf("%d followers took %v of the loop to come, and %v to time out", len(f.outcomes), coming, going)
	}
}
