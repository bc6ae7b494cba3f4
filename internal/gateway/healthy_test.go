package gateway

import (
	"testing"
	"time"
)

// In a world the workers have room for every call. Only the route hot can have a limit, and the route dead no quorum.
// Nobody retries, so every refusal counted is a different customer's.
type world struct {
	*stage

	store       func() time.Duration // the median wait
	dead        bool                 // route 0 answers nothing
	hotCapacity float64              // of route 0, if not zero
	hotFree     time.Duration
	shareOfDead float64               // the share of the other calls that go to route 1, which then answers nothing
	stalled     map[int]time.Duration // by worker: until when

	offered, refused int // of the other routes' calls
	first, last      time.Duration
}

func newWorld(seed uint64, routes, workers int) *world {
	w := &world{stage: newStage(seed, routes, workers), stalled: map[int]time.Duration{}}
	w.steady(25 * time.Millisecond)
	w.work = func(r *route) (end, lag time.Duration) {
		if r == w.routes[0] && w.dead || r == w.routes[1] {
			return never, 0
		}
		end = max(w.now, w.stalled[int(r.Crew)])
		if r == w.routes[0] && w.hotCapacity > 0 {
			w.hotFree = max(w.hotFree, end) + time.Duration(float64(time.Second)/w.hotCapacity)
			end = w.hotFree
		}
		return end + w.about(w.store()), end - w.now
	}
	return w
}

func (w *world) steady(d time.Duration) { w.store = func() time.Duration { return d } }

func (w *world) try(i int, healthy bool) {
	if healthy {
		w.offered++
	}
	w.call(w.routes[i], func(err error, _ time.Duration) {
		if err == nil || !healthy {
			return
		}
		if w.refused++; w.refused == 1 {
			w.first = w.now
		}
		w.last = w.now
	})
}

// offer sends others calls a second to the healthy routes, and zero to route 0.
func (w *world) offer(others, zero float64, length time.Duration) {
	w.arrivals(others+zero, length, func() {
		if w.dice.Float64()*(others+zero) < zero {
			w.try(0, false)
		} else if w.dice.Float64() < w.shareOfDead {
			w.try(1, false)
		} else {
			w.try(2+w.dice.IntN(len(w.routes)-2), true)
		}
	})
}

// begin forgets what has been counted so far.
func (w *world) begin() { w.offered, w.refused, w.first, w.last = 0, 0, 0, 0 }

func (w *world) demandNone(t *testing.T) {
	if w.refused > 0 {
		t.Errorf("%d of %d calls to healthy routes were refused, over %v", w.refused, w.offered, (w.last - w.first).Round(time.Millisecond))
	}
}

// peak returns one of Ferrybook's four gateways: 20,000 calls a second, 2,000 routes and 15 workers.
func peak(seed uint64) *world {
	w := newWorld(seed, 2000, 15)
	w.offer(19_000, 1000, 3*time.Second)
	w.begin()
	return w
}

func TestNoHealthyRouteIsRefused(t *testing.T) {
	if testing.Short() {
		t.Skip("it is slow")
	}
	t.Parallel()
	slowdown := func(w *world, from, to, over time.Duration) {
		began := w.now
		w.store = func() time.Duration {
			return from + time.Duration(float64(to-from)*min(1, float64(w.now-began)/float64(over)))
		}
	}
	for _, story := range []struct {
		name string
		play func(w *world)
	}{
		{"a dead route", func(w *world) { w.dead = true; w.offer(19_000, 1000, 30*time.Second) }},
		{"a slow store for 2 s", func(w *world) {
			w.steady(120 * time.Millisecond)
			w.offer(19_000, 1000, 2*time.Second)
			w.steady(25 * time.Millisecond)
			w.offer(19_000, 1000, 15*time.Second)
		}},
		{"a dead route, and a slow store for 2 s", func(w *world) {
			w.dead = true
			w.offer(19_000, 1000, 8*time.Second)
			w.steady(120 * time.Millisecond)
			w.offer(19_000, 1000, 2*time.Second)
			w.steady(25 * time.Millisecond)
			w.offer(19_000, 1000, 15*time.Second)
		}},
		{"a store that slows to 300 ms in 3 s", func(w *world) {
			slowdown(w, 25*time.Millisecond, 300*time.Millisecond, 3*time.Second)
			w.offer(19_000, 1000, 15*time.Second)
		}},
		{"a dead route, and a store that slows to 300 ms in 3 s and recovers", func(w *world) {
			w.dead = true
			w.offer(19_000, 500, 10*time.Second)
			slowdown(w, 25*time.Millisecond, 300*time.Millisecond, 3*time.Second)
			w.offer(19_000, 500, 3*time.Second)
			w.steady(25 * time.Millisecond)
			w.offer(19_000, 500, 12*time.Second)
		}},
		{"a steady slow store, and twice the calls", func(w *world) {
			w.steady(120 * time.Millisecond)
			w.offer(5_000, 100, 20*time.Second)
			w.begin()
			w.offer(10_000, 200, 10*time.Second)
		}},
		{"a sale at twice what its route can take", func(w *world) { w.hotCapacity = 20_000; w.offer(19_000, 40_000, 10*time.Second) }},
		{"a dead route with 2% of the calls, and then that sale", func(w *world) {
			w.shareOfDead, w.hotCapacity = 0.02, 20_000
			w.offer(19_000, 1000, 12*time.Second)
			w.offer(19_000, 40_000, 12*time.Second)
		}},
		{"a dead route, and a storm", func(w *world) {
			w.dead = true
			w.offer(19_000, 1000, 10*time.Second)
			for i := range 5 {
				w.stalled[i] = w.now + time.Duration(700+200*i)*time.Millisecond
			}
			w.offer(19_000, 1000, 12*time.Second)
		}},
		{"a dead route with 1% of the calls, and a burst that is slow for half a second", func(w *world) {
			w.dead = true
			w.offer(9_000, 200, 12*time.Second)
			w.steady(120 * time.Millisecond)
			w.offer(19_000, 200, 500*time.Millisecond)
			w.steady(25 * time.Millisecond)
			w.offer(19_000, 200, 12*time.Second)
		}},
		{"a killed worker", func(w *world) { w.stalled[3] = w.now + 700*time.Millisecond; w.offer(19_000, 1000, 5*time.Second) }},
		{"a storm", func(w *world) {
			for i := range 5 {
				w.stalled[i+1] = w.now + time.Duration(700+200*i)*time.Millisecond
			}
			w.offer(19_000, 1000, 5*time.Second)
		}},
		{"a killed worker during that sale", func(w *world) {
			w.hotCapacity = 20_000
			w.offer(19_000, 40_000, 10*time.Second)
			w.begin()
			w.stalled[3] = w.now + 700*time.Millisecond
			w.offer(19_000, 40_000, 5*time.Second)
		}},
		{"a second after the sale", func(w *world) {
			w.hotCapacity = 20_000
			w.offer(19_000, 40_000, 10*time.Second)
			w.offer(19_000, 1000, 2*time.Second)
			w.begin()
			w.offer(19_000, 1000, 10*time.Second)
		}},
	} {
		t.Run(story.name, func(t *testing.T) {
			t.Parallel()
			for seed := range uint64(worldSeeds) {
				w := peak(seed)
				story.play(w)
				w.demandNone(t)
			}
		})
	}
}
