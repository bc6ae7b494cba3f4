package bench

import (
	"math"
	"math/rand/v2"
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

func TestOnlyAnAnswerEndsASilence(t *testing.T) {
	var s silence
	want := func(now, since time.Duration) {
		t.Helper()
		if got := s.answer(now); got != since {
			t.Errorf("at %d: silent since %d, want %d", now, got, since)
		}
	}
	s.ask(10)
	s.ask(12)
	s.ask(13)
	want(20, 10)
	s.giveUp()
	want(30, 20)
	if _, silent := s.ongoing(); silent {
		t.Error("a route that nobody asks is silent")
	}
	s.ask(100)
	s.giveUp()
	if since, silent := s.ongoing(); !silent || since != 100 {
		t.Error("a refusal ended the silence")
	}
	s.ask(150)
	want(160, 100)
}

func TestPopularityShiftsAndKeepsItsShape(t *testing.T) {
	routes := make([]*route, 2000)
	for i := range routes {
		routes[i] = &route{number: i}
	}
	shares := zipf(len(routes), Heavy.Defaults().Zipf)
	p, rng := newPopularity(routes, shares), rand.New(rand.NewPCG(1, 1))
	for range 6 {
		p.shift(rng)
	}
	moved, seen := 0.0, map[*route]bool{}
	for rank, r := range *p.ranks.Load() {
		seen[r] = true
		if r.number != rank {
			moved += shares[rank]
		}
	}
	if len(seen) != len(routes) || moved < 0.5 || moved > 0.9 {
		t.Errorf("after a minute %d routes are ranked, and %.2f of the traffic has moved", len(seen), moved)
	}
	busiest, calls := (*p.ranks.Load())[0], 0
	for range 100_000 {
		if p.pick(rng) == busiest {
			calls++
		}
	}
	if got := float64(calls) / 100_000; math.Abs(got-shares[0]) > 0.005 {
		t.Errorf("the busiest route has %.3f of the calls, want %.3f", got, shares[0])
	}
}

func TestOnlyAHeavyDayBursts(t *testing.T) {
	seconds := map[Profile]int{}
	for _, p := range []Profile{Heavy, Light} {
		for s := range time.Duration(60) {
			if p.burst(s*time.Second) == 1.3 {
				seconds[p]++
			}
		}
	}
	if seconds[Heavy] != 8 || seconds[Light] != 0 {
		t.Errorf("the seconds of bursts in a minute are %v", seconds)
	}
}

func TestRefusalIsRetriedAtOnceAndThenLater(t *testing.T) {
	const ms = time.Millisecond
	for tries, most := range []time.Duration{0, 100 * ms, 200 * ms, 400 * ms, 400 * ms} {
		if wait := Heavy.backoff(tries+1, true); wait < most/2 || wait > most {
			t.Errorf("after %d refusals a customer waits %v", tries+1, wait)
		}
	}
	if wait := Light.backoff(1, true); wait < retryAfter {
		t.Errorf("on a light day a customer waits only %v", wait)
	}
}
