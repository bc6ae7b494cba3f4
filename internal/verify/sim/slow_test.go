package sim

import (
	"fmt"
	"slices"
	"testing"
	"time"
)

// A window is how a stretch of steady writing went.
type window struct {
	p50, p99, longest time.Duration
	elections         int // that were won
	launches          int // of workers
}

func (w window) String() string {
	return fmt.Sprintf("p50 %v, p99 %v, longest %v, %d elections, %d launches",
		w.p50.Round(ms), w.p99.Round(ms), w.longest.Round(ms), w.elections, w.launches)
}

// measure writes for a time, so many times a second, to any route through either gateway.
// No write waits for another. Each must be answered within five seconds of the end.
func (s *service) measure(rate float64, length time.Duration) window {
	var (
		elections, launches = s.elections(), s.started
		writes              []*operation
		waits               []time.Duration
	)
	for end := s.now + length; s.now < end && s.result.Failure == nil; {
		op := pick(s.dice, s.routes...).operation("s1", hold)
		s.begin(op, pick(s.dice, s.gateways...), func() { waits = append(waits, s.now-op.beganAt) })
		writes = append(writes, op)
		s.runFor(time.Duration(s.ExpFloat64()/rate*float64(time.Second)), nil)
	}
	s.await(recovery, writes)
	s.runFor(0, nil) // for the last answer to be counted
	if s.result.Failure != nil {
		return window{}
	}
	slices.Sort(waits)
	return window{
		p50: waits[len(waits)/2], p99: waits[len(waits)*99/100], longest: slices.Max(waits),
		elections: s.elections() - elections, launches: s.started - launches,
	}
}

// elections returns how many have been won so far, in all routes.
func (s *service) elections() (won int) {
	for _, r := range s.routes {
		won += len(r.leaders)
	}
	return won
}

// A slowPart is aimed at the leader of the first route.
type slowPart struct {
	strike func(s *service, leader *member)
	// hidden says that from five seconds on, write p99 is at most 1.25 times what it was.
	// steady says that from then on no leader changes.
	hidden, steady bool
}

var slowParts = map[string]slowPart{
	"worker stutters":  {func(s *service, m *member) { s.workerOf(m).stutter() }, true, true},
	"machine stutters": {func(s *service, m *member) { s.slowDown(stuttering, s.machineOf(m)) }, true, true},
	"shard stutters":   {func(s *service, m *member) { s.slowDown(stuttering, m.shard.host) }, true, true},
	"machine lags":     {func(s *service, m *member) { s.slowDown(lagging, s.machineOf(m), m.shard.host) }, true, true},
	"all stutters":     {func(s *service, _ *member) { s.slowDown(stuttering, s.hosts...) }, false, true},
	"all lags":         {func(s *service, _ *member) { s.slowDown(lagging, s.hosts...) }, false, true},
	// Losses come by chance, and so does their detection.
	"machine is lossy": {func(s *service, m *member) { s.slowDown(lossy, s.machineOf(m), m.shard.host) }, false, false},
	"all is lossy":     {func(s *service, _ *member) { s.slowDown(lossy, s.hosts...) }, false, false},
}

// The promises hold under each slow part, and most go unnoticed. With -v this shows what each costs.
func TestSlowParts(t *testing.T) {
	const rate, length = 200, 5 * time.Second
	for name, part := range slowParts {
		for layout, f := range map[string]fleet{
			"own workers":    {routes: 10, nodesPerWorker: 1, lifetime: 10 * time.Minute, seeds: 1},
			"shared workers": {routes: 10, nodesPerWorker: 5, lifetime: 10 * time.Minute, seeds: 1},
		} {
			t.Run(name+"/"+layout, func(t *testing.T) {
				t.Parallel()
				f.serve(t, func(s *service) {
					before := s.measure(rate, 2*length)
					leader, _ := s.roles()
					part.strike(s, leader)
					first, later := s.measure(rate, length), s.measure(rate, 2*length)
					t.Logf("before: %v\nat first: %v\nlater: %v", before, first, later)
					if before.elections > 0 || before.launches > 0 {
						t.Error("something was avoided while all was well")
					}
					if part.hidden && later.p99 > before.p99*5/4 {
						t.Error("it shows in the tail")
					}
					if part.steady && later.elections > 0 {
						t.Error("leadership goes on moving")
					}
				})
			})
		}
	}
}

// Bug K280. The leader's machine runs while all the others are stopped, so only its round trips are long.
func TestAWorkerThatStuttersOutOfStepIsNoSlowerThanItsCrew(t *testing.T) {
	t.Parallel()
	fleet{routes: 1, nodesPerWorker: 1, lifetime: time.Hour, seeds: 3}.serve(t, func(s *service) {
		leader, _ := s.roles()
		for _, h := range s.hosts {
			h.slowness = stuttering
		}
		s.machineOf(leader).slowness.phase = stutterPeriod / 2
		if w := s.measure(20, 15*time.Second); w.elections > 0 || w.launches > 0 {
			t.Error(w)
		}
	})
}

// delays returns how late a slow host's packets leave, from the least, if it sends one
// at each interval. They must stay in order.
func delays(t *testing.T, s slowness, interval time.Duration) (late []time.Duration) {
	const packets = 10_000
	w := &world{dice: newDice(1)}
	h := w.newHost("slow")
	w.slowDown(s, h)
	for i := range packets {
		sent := w.now
		w.emit(h, nil, func() {
			if i != len(late) {
				t.Fatalf("packet %d leaves before packet %d", i, len(late))
			}
			late = append(late, w.now-sent)
		})
		w.runFor(interval, nil)
	}
	w.runFor(time.Minute, nil)
	if len(late) != packets {
		t.Fatalf("only %d packets of %d leave", len(late), packets)
	}
	slices.Sort(late)
	return late
}

func TestSlowHostsAreAsSlowAsTheySay(t *testing.T) {
	for name, c := range map[string]struct {
		slowness   slowness
		interval   time.Duration
		percentile int
		want       time.Duration // give or take a millisecond
	}{
		"a stutter spares a quarter":        {stuttering, ms, 24, 0},
		"and stops the rest":                {stuttering, ms, 99, stutterStop},
		"a lag spares nothing":              {lagging, ms, 0, 60 * ms},
		"loss spares most of a quiet link":  {lossy, time.Second, 94, 0},
		"and the rest wait for the timeout": {lossy, time.Second, 96, retransmitTimeout},
		"a busy link shows the gap sooner":  {lossy, 50 * ms, 96, 50 * ms},
	} {
		late := delays(t, c.slowness, c.interval)
		got := late[len(late)*c.percentile/100]
		if (got - c.want).Abs() > ms {
			t.Errorf("%s: p%d is %v, and not %v", name, c.percentile, got, c.want)
		}
	}
}
