package sim

import (
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/ferrybook/mayfly/internal/base/delay"
	"github.com/ferrybook/mayfly/internal/proto/vouch"
)

// The leader's machine is frozen for half a minute, and neither of its clocks shows that. Nobody is elected
// meanwhile, and the peers' letters are lost. Then comes a hold, through a gateway that was frozen too, or not.
func TestAFrozenMachineStampsNothingLate(t *testing.T) {
	const freeze = 30 * time.Second
	for name, machines := range map[string]int{"from another machine": 0, "from the same machine": 10} {
		t.Run(name, func(t *testing.T) {
			play(t, func(s *stage) {
				s.strictTime, s.plan.machines = true, machines
				c := s.gather(0, A)
				if machines > 0 {
					s.gateways[0].host.clock = c
					s.gateways[0].kill() // its successor names that machine
					s.wait(3 * time.Second)
				}
				frozen := []*process{s.openSailing().process, s.gateways[0].process}[:1+min(machines, 1)]
				s.must("a seat is held", s.ask(0, "s1", hold))

				for _, p := range frozen {
					p.pause(true)
				}
				lost := s.bar(peer, to(s.current[A]))
				s.wait(freeze)
				lost.drop()
				c.upset(s.now, 1, -freeze)
				for _, p := range frozen {
					p.resume()
				}
				s.must("another is held", s.ask(0, "s1", hold))
			})
		})
	}
}

// The same, but the gateway is on a machine of its own, which is frozen along with the leader's.
func TestTwoFrozenMachinesStampNothingLate(t *testing.T) {
	const freeze = 30 * time.Second
	play(t, func(s *stage) {
		s.strictTime = true
		clocks := []*clock{s.gather(0, A), s.gateways[0].host.clock}
		frozen := []*process{s.openSailing().process, s.gateways[0].process}
		s.must("a seat is held", s.ask(0, "s1", hold))

		for _, p := range frozen {
			p.pause(true)
		}
		lost := s.bar(peer, to(s.current[A]))
		s.wait(freeze)
		lost.drop()
		for i, p := range frozen {
			clocks[i].upset(s.now, 1, -freeze)
			p.resume()
		}
		s.try(s.ask(0, "s1", hold))
	})
}

// A call's round of clocks goes to two peers of four, and soon to the rest if one of those has stopped.
func TestACallAsksOnlyAQuorumTheTime(t *testing.T) {
	serve(t, time.Hour, func(s *service) {
		const calls = 50
		s.plan.storeDelay = delay.Latency{P50: 10 * ms, P99: 10 * ms}
		s.keepCalling(hold, time.Second, time.Second)
		var trace strings.Builder
		s.trace = &trace
		for range calls {
			s.call(readSeats, 100*ms)
		}
		s.trace = nil
		if asks := strings.Count(trace.String(), " ask time "); asks < 2*calls || asks > 3*calls {
			t.Errorf("%d calls asked the time %d times", calls, asks)
		}

		followers := slices.DeleteFunc(slices.Clone(s.workers), func(k *instance) bool { return k == s.r.leader })
		for _, k := range followers {
			k.pause(false)
			s.call(hold, 150*ms)
			s.call(hold, 50*ms)
			k.resume()
		}
	})
}

// Bug U51. A leader holds a megabyte of unanswered writes at most, and those that wait for the time are among them.
func TestWritesThatWaitForTheTimeCountAsBacklog(t *testing.T) {
	play(t, func(s *stage) {
		answers := s.bar(peer, to(s.openSailing()))
		large := hold
		large.Details = strings.Repeat("x", 16<<10)
		for range 80 {
			s.ask(0, "s1", large)
		}
		if s.wait(50 * ms); s.result.Paths["busy"] == 0 {
			t.Error("no write is refused")
		}
		answers.lift()
	})
}

// Bug U40. One machine of a cluster has all the workers and the gateway, and hides a freeze. Its launcher, whose
// part the test plays, checks the clock ten times a second.
func TestAFrozenMachineWithAllTheWorkersStampsNothingLate(t *testing.T) {
	const freeze, check = 30 * time.Second, 100 * ms
	s, c := alone(t, time.Hour)
	s.strictTime = true
	woke := forever
	s.playLauncher(c, func() vouch.Verdict {
		if s.now < woke {
			return vouch.Verdict{Time: c.wall(s.now), Age: s.now % check}
		}
		return vouch.Verdict{Time: c.wall(s.now), Age: s.now - woke}
	})
	s.call(hold, recovery)
	s.keepCalling(hold, 2*check, time.Second)

	frozen := []*process{s.gateways[0].process, s.keepers[0]}
	for _, k := range s.workers {
		frozen = append(frozen, k.process)
	}
	for _, p := range frozen {
		p.pause(true)
	}
	s.runFor(freeze, nil)
	c.upset(s.now, 1, -freeze)
	woke = s.now
	for _, p := range frozen {
		p.resume()
	}
	s.after(check, func() { // it is outvoted, and then set
		s.killWorkers()
		c.setRight()
		woke = forever
	})
	s.call(hold, recovery)
	if f := s.finish().Failure; f != nil {
		t.Fatal(verdict(f))
	}
}

// The same, but the launcher does not check the clock again in time.
func TestAFrozenMachineWithALateLauncherStampsNothingLate(t *testing.T) {
	t.Parallel()
	const freeze = 30 * time.Second
	for name, verdictAfter := range map[string]time.Duration{"it is slow": time.Second, "it is older": 2 * time.Second, "it is stalled": time.Hour} {
		t.Run(name, func(t *testing.T) {
			s, c := alone(t, time.Hour)
			s.strictTime = true
			woke := forever
			s.playLauncher(c, func() vouch.Verdict {
				if s.now < woke {
					return vouch.Verdict{Time: c.wall(s.now)}
				}
				return vouch.Verdict{Time: c.wall(s.now), Age: s.now - woke}
			})
			s.call(hold, recovery)

			workers, frozen := slices.Clone(s.workers), []*process{s.gateways[0].process, s.keepers[0]}
			for _, k := range workers {
				frozen = append(frozen, k.process)
			}
			for _, p := range frozen {
				p.pause(true)
			}
			s.runFor(freeze, nil)
			c.upset(s.now, 1, -freeze)
			woke = s.now
			for _, p := range frozen {
				p.resume()
			}
			s.begin(s.r.operation("s1", hold), s.gateways[0], func() {})
			left := s.runFor(min(verdictAfter, vouch.Wait+500*ms), func() bool {
				return slices.ContainsFunc(workers, func(k *instance) bool { return k.dead })
			})
			if f := s.result.Failure; f != nil {
				t.Fatal(verdict(f))
			}
			if left != (verdictAfter > vouch.Wait) {
				t.Errorf("that a worker has left is %v after %v", left, s.now-woke)
			}
			s.killWorkers() // the clock is set
			c.setRight()
			woke = forever
			s.call(hold, recovery)
			if f := s.finish().Failure; f != nil {
				t.Fatal(verdict(f))
			}
		})
	}
}

// Two routes share their workers, and so one round of clocks. The leader's machine hides a freeze at each step of a
// round for one route. The answers to that round, and then a hold on the other route, come after it.
func TestARoundForOneRouteTellsNoTimeForALaterCallOnAnother(t *testing.T) {
	const freeze = 30 * time.Second
	for lead := time.Duration(0); lead <= 4*ms; lead += ms / 2 {
		play(t, func(s *stage) {
			s.strictTime, s.plan.nodesPerWorker = true, 2
			s.addRoute(s.r.Size())
			other := s.routes[1]
			c := s.gather(0, A)
			for _, n := range s.r.Nodes() {
				s.current[n].kill()
				s.startFor(n, s.routes...)
			}
			s.must("the other route has a leader", func() bool { s.candidates = s.current[A : A+1]; return other.leader != nil })
			a := s.openSailing()
			s.must("a seat is held", s.ask(0, "s1", hold))

			answers := s.bar(peer, to(a))
			s.begin(other.operation("s1", open), s.gateways[0], func() {})
			s.wait(lead)
			frozen, gateway := []*process{a.process, s.gateways[0].process}, s.gateways[0].host.clock
			for _, p := range frozen {
				p.pause(true)
			}
			s.wait(5 * ms)
			early := slices.Clone(answers.kept)
			s.wait(freeze - 5*ms)
			c.upset(s.now, 1, -freeze)
			gateway.upset(s.now, 1, -freeze)
			for _, p := range frozen {
				p.resume()
			}
			held := s.ask(0, "s1", hold)
			s.wait(5 * ms)
			for _, p := range early {
				p.deliver()
			}
			s.wait(5 * ms)
			answers.drop()
			s.try(held)
		})
	}
}
