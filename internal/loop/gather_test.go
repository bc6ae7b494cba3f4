package loop

import (
	"context"
	"fmt"
	"testing"
	"time"
)

func TestATurnsItemsAreGathered(t *testing.T) {
	ctx, done := context.WithCancel(t.Context())
	defer done()
	r, got := NewRunner(BusyPeriod), ""
	var post func(int)
	post = Gather(r, func(items []int) {
		if got += fmt.Sprint(items); items[0] == 1 {
			post(4)
			post(5)
		} else {
			done()
		}
	})
	post(1)
	post(2)
	post(3)
	if r.Run(ctx); got != "[1 2 3][4 5]" {
		t.Errorf("the turns took %s", got)
	}
}

// A process may be paused after a turn has read the clocks. A hold that came meanwhile must not be stamped by them.
func TestATurnGathersNothingThatCameAfterItsClocksWereRead(t *testing.T) {
	ctx, done := context.WithCancel(t.Context())
	defer done()
	r, taken := NewRunner(BusyPeriod), 0
	post := Gather(r, func(posted []time.Duration) {
		for _, at := range posted {
			if early := at - r.Loop.Now(); early > 0 {
				t.Errorf("an item was taken before it came, by %v", early)
			}
		}
		if taken += len(posted); taken == 2 {
			done()
		}
	})
	r.Post(func() {
		time.Sleep(20 * time.Millisecond)
		post(r.Loop.Stopwatch())
	})
	post(0)
	r.Run(ctx)
}
