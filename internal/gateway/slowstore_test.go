package gateway

import (
	"fmt"
	"testing"
	"time"
)

// The workers here have room for every call, so a refusal makes no other call faster.
// A gateway may mistake the change for a queue, but 5 s later it must know better.
func TestASlowStoreIsNoLastingOverload(t *testing.T) {
	if testing.Short() {
		t.Skip("it is slow")
	}
	t.Parallel()
	const usual = 25 * time.Millisecond
	slowdown := func(w *world, rate float64, to time.Duration) {
		const over = 3 * time.Second
		began := w.now
		w.store = func() time.Duration {
			return usual + time.Duration(float64(to-usual)*min(1, float64(w.now-began)/float64(over)))
		}
		w.offer(rate, 0, over)
	}
	for _, story := range []struct {
		name          string
		before, after float64 // calls a second
		change        func(w *world)
	}{
		{"a store that slows to 600 ms", 1000, 1000, func(w *world) { slowdown(w, 1000, 600*time.Millisecond) }},
		{"a store that slows to 800 ms", 5000, 5000, func(w *world) { slowdown(w, 5000, 800*time.Millisecond) }},
		{"twice the calls, which slow the store to 250 ms", 5000, 10_000, func(w *world) { w.steady(250 * time.Millisecond) }},
		{"the same, for the second time in a quarter of a minute", 5000, 10_000, func(w *world) {
			w.steady(250 * time.Millisecond)
			w.offer(10_000, 0, 4*time.Second)
			w.steady(usual)
			w.offer(5000, 0, 10*time.Second)
			w.steady(250 * time.Millisecond)
		}},
	} {
		t.Run(story.name, func(t *testing.T) {
			t.Parallel()
			for seed := range uint64(worldSeeds) {
				w := newWorld(seed, 2000, 15)
				w.offer(story.before, 0, 15*time.Second)
				story.change(w)
				w.offer(story.after, 0, 5*time.Second)
				w.begin()
				w.offer(story.after, 0, 20*time.Second)
				w.demandNone(t)
			}
		})
	}
}

// Bug G2. But for the leader's word, a delay that keeps growing looks just like a queue.
func TestAStoreThatKeepsSlowingOnlyMakesCallsWait(t *testing.T) {
	t.Parallel()
	w := newWorld(1, 2000, 15)
	w.offer(1000, 0, 15*time.Second)
	began := w.now
	w.store = func() time.Duration { return 25*time.Millisecond + min(w.now-began, 3*time.Second)/4 }
	w.offer(1000, 0, 10*time.Second)
	var err error
	if w.refused > 0 {
		err = fmt.Errorf("%d calls that fit were refused, over %v", w.refused, w.last-w.first)
	}
	if err != nil {
		t.Error(err)
	}
}
