package gateway

import (
	"sync/atomic"
	"time"

	"github.com/ferrybook/mayfly/internal/health"
)

const (
	// intakeCalls is how many calls are read for one turn of the group client. They take some 20 ms of a core.
	intakeCalls = 1024
	// refusalsPerCall is how many refusals take the place of one.
	refusalsPerCall = 8

	// A gateway is swamped once its intake has been full for swampAfter. The first such turn counts for longestFirst
	// at most, and any other for longestTurn, since the rest was a pause. One with room takes off relief.
	swampAfter   = health.Tick
	longestFirst = health.Retry
	longestTurn  = health.Doubt
	relief       = swampAfter / 5
)

// An intake keeps the connections from being read faster than the group client takes their calls.
//
// They are many goroutines, and it is one. Left alone they would take nearly all of a busy gateway's time, and no
// reply would be opened and no deadline met. So the excess waits in the sockets. If that goes on, it is refused.
type intake struct {
	post     func(func()) // to the group client's loop
	places   chan struct{}
	posted   atomic.Bool
	refused  atomic.Int64
	toRefuse atomic.Int64 // until the next turn

	// These belong to whoever has set posted, and then to the loop.
	emptied time.Time
	fullFor time.Duration
}

func newIntake(post func(func())) *intake {
	return &intake{post: post, places: make(chan struct{}, intakeCalls)}
}

func (in *intake) full() bool { return len(in.places) == intakeCalls }

// refuses reports whether a call that comes now is to be refused, and counts it as so many if so.
func (in *intake) refuses(n int64) bool { return in.full() && in.toRefuse.Add(-n) >= 0 }

// enter waits for a place, unless it reports that the call is to be refused. One that is needed never is.
func (in *intake) enter(needed bool) bool {
	cost := int64(1)
	if needed {
		cost = refusalsPerCall
	}
	if in.refuses(cost) {
		return needed // without a place, or those behind it would wait too
	}
	in.places <- struct{}{}
	in.remind()
	return true
}

// pace is enter for a call that has limits of its own, and is refused only by those.
func (in *intake) pace() { in.enter(true) }

// refuse counts a call that is refused for another reason. It may wait too.
func (in *intake) refuse() {
	if in.refused.Add(1)%refusalsPerCall == 0 {
		in.enter(false)
	}
}

func (in *intake) remind() {
	if len(in.places) >= intakeCalls/2 && !in.posted.Swap(true) {
		if time.Since(in.emptied) > swampAfter { // it took so long to half fill that any flood is over
			in.fullFor = 0
			in.toRefuse.Store(0)
		}
		in.post(in.empty)
	}
}

func (in *intake) empty() {
	now, taken := time.Now(), len(in.places)
	if taken == intakeCalls {
		longest := longestTurn
		if in.fullFor == 0 {
			longest = longestFirst
		}
		in.fullFor = min(in.fullFor+min(now.Sub(in.emptied), longest), swampAfter+relief)
	} else {
		in.fullFor = max(in.fullFor-relief, 0)
	}
	in.emptied = now
	if in.toRefuse.Store(0); in.fullFor >= swampAfter {
		in.toRefuse.Store(refusalsPerCall * intakeCalls)
	}
	for range taken {
		<-in.places
	}
	in.posted.Store(false)
	in.remind()
}
