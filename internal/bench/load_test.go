package bench

import (
	"testing"
	"time"
)

func TestPartsShareTheRoutesEvenly(t *testing.T) {
	shares, owners := zipf(2000, 1), map[int]int{}
	for n := 1; n <= 8; n++ {
		traffic := 0.0
		for _, route := range (Part{n, 8}).routes(shares) {
			traffic += shares[route]
			owners[route]++
		}
		if traffic < 0.124 || traffic > 0.126 {
			t.Errorf("part %d has %.4f of the traffic", n, traffic)
		}
	}
	for route := range shares {
		if owners[route] != 1 {
			t.Fatalf("route %d is in %d parts", route, owners[route])
		}
	}
}

func TestSilenceCountsOnlyWhileACallWaits(t *testing.T) {
	var s silence
	want := func(now time.Duration, answered bool, since time.Duration, ended bool) {
		t.Helper()
		if gotSince, gotEnded := s.leave(now, answered); gotEnded != ended || ended && gotSince != since {
			t.Errorf("at %d: since %d, ended %t", now, gotSince, gotEnded)
		}
	}
	s.ask(10)
	s.ask(12)
	s.ask(13)
	want(20, true, 10, true)
	want(25, false, 0, false)
	want(30, true, 20, true)
	s.ask(100)
	want(150, false, 100, true)
}

func TestStalledRouteLeavesCallersForOthers(t *testing.T) {
	stalled, served := make(chan struct{}), make(chan arrival, 200)
	q := newQueue(2, 8, func(a arrival) {
		if a.route == 0 {
			<-stalled
		}
		served <- a
	})
	for range 100 {
		q.add(arrival{route: 0})
	}
	q.add(arrival{route: 1})
	<-served
	close(stalled)
	if q.close(); len(served) != 100 || q.waiting.Load() != 0 {
		t.Errorf("%d of 100 were served in the end", len(served))
	}
}
