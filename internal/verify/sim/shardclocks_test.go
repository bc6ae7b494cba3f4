package sim

import (
	"errors"
	"testing"
	"time"

	"github.com/ferrybook/mayfly/ferrybook/ledger"
	"github.com/ferrybook/mayfly/internal/proto/state"
	"github.com/ferrybook/mayfly/internal/proto/vouch"
)

// sleepOnAHoldFromTwoMachines has every clock right, and the shards on so many machines. Only two machines
// run workers when the hold is made, and the rest return while the route sleeps.
func sleepOnAHoldFromTwoMachines(t *testing.T, withShards int, reboots bool) error {
	return sleepOnAHoldBeside(t, 0, withShards, reboots)
}

// sleepOnAHoldBeside is that with other routes, which are called in turn. There is then room for only one at a time.
func sleepOnAHoldBeside(t *testing.T, others, withShards int, reboots bool) (err error) {
	const ttl = time.Minute
	withSleepers(t, 1+others, func(p *plan) { p.machines, p.mostAwake = 5, min(others, 1) }, func(d idleGroups) {
		var own []*clock
		for i, l := range d.launchers {
			own = append(own, l.host.clock)
			l.host.clock = own[i%2]
		}
		d.putShardsOn(own[:withShards]...)
		began, b := d.now, d.holdFor(ttl)
		stamped := d.r.leader.clock()
		for _, r := range d.routes[1:] {
			d.runFor(recovery, nil)
			d.askNow(r.operation("s1", readOfSeats), 0)
		}
		d.runFor(began+ttl/2-d.now, nil)
		for i, l := range d.launchers {
			l.host.clock = own[i]
		}
		d.killWorkers() // if any are left, so that they spread
		if d.runFor(2*recovery, nil); reboots {
			own[0].boots++
			own[1].boots++
			d.killWorkers()
		}
		if others > 0 { // or whether the leader's machine has one of the next workers, which is TZ1's other trigger, is left to chance
			d.demand("the route wakes for its hold", ttl, func() bool { return len(d.workers) > 0 })
			d.workers[0].host.clock = stamped
		}
		d.runFor(began+ttl+recovery-d.now, nil)
		if d.stateOf(b) != ledger.Expired {
			err = errors.New("the hold has outlasted its end")
			d.wantAt(began+2*(ttl+recovery), b, ledger.Expired)
		}
	})
	return err
}

// Bug TZ1.
func TestASleepersHoldFromTwoMachinesEndsOnTimeAfterAReboot(t *testing.T) {
	t.Parallel()
	for _, withShards := range []int{3, 5} {
		for _, reboots := range []bool{false, true} {
			if err := sleepOnAHoldFromTwoMachines(t, withShards, reboots); err != nil {
				t.Errorf("with shards on %d machines (and a reboot: %v): %v", withShards, reboots, err)
			}
		}
	}
}

// onTwoOfFiveMachines is onTwoMachines with a shard on each of those, and on three others. The launchers
// of the two have stalled if stall has been called.
func (s *stage) onTwoOfFiveMachines() (v *service, clocks []*clock, stall func()) {
	stalled := forever
	for _, n := range []int{int(A), int(C)} {
		c := s.launchers[n].host.clock
		c.verdict = func() vouch.Verdict { return vouch.Verdict{Time: c.wall(s.now), Age: max(s.now-stalled, 0)} }
	}
	v, clocks = s.onTwoMachines()
	s.putShardsOn(clocks[0], clocks[1], s.launchers[6].host.clock, s.launchers[7].host.clock, s.launchers[8].host.clock)
	s.wait(5 * time.Second)
	return v, clocks, func() { stalled = s.now }
}

func (r *route) lastAnchor() (last state.Anchor) {
	for _, e := range r.log {
		if a := state.PeekBatch(e.Data).Anchor; a.Boot != 0 {
			last = a
		}
	}
	return last
}

// Bug U40. Two machines of five have the workers and the gateway, and hide a freeze. Their launchers have stalled.
func TestTheShardsOutvoteTwoFrozenMachines(t *testing.T) {
	t.Parallel()
	const freeze, ttl = 30 * time.Second, 20 * time.Second
	play(t, func(s *stage) {
		s.strictTime = true
		v, clocks, stall := s.onTwoOfFiveMachines()
		before := v.holdFor(ttl)
		stall()
		s.hideFreeze(freeze, clocks)
		made, b := s.now, v.holdFor(ttl)
		if early := time.Duration(genesis-b.ExpiresAt)*ms + made + ttl; early > clockSlack {
			t.Errorf("the hold is stamped %v early", early)
		}
		v.wantAt(s.now, before, ledger.Expired)
		v.wantAt(made+ttl-time.Second, b, ledger.Held)
		v.wantAt(made+ttl+clockSlack, b, ledger.Expired)
		for _, c := range clocks {
			c.setRight()
			c.verdict = nil
		}
		s.killWorkers()
		s.staff()
	})
}

// A third machine has hidden the freeze too. The stamp is then early, but two clocks have said so.
func TestAHoldLastsItsTimeIfOneShardsClockDissents(t *testing.T) {
	t.Parallel()
	const freeze, ttl = 30 * time.Second, 20 * time.Second
	play(t, func(s *stage) {
		v, clocks, _ := s.onTwoOfFiveMachines()
		clocks = append(clocks, s.shards[2].host.clock)
		s.hideFreeze(freeze, clocks)
		made, b := s.now, v.holdFor(ttl)
		for _, c := range clocks {
			c.setRight()
		}
		v.wantAt(made+ttl-time.Second, b, ledger.Held)
		v.wantAt(made+ttl+recovery, b, ledger.Expired)
		s.killWorkers()
		s.staff()
	})
}

// Bug U40. Two machines of five hide a freeze, and two are silent for a while. The fifth is right, and may be slow.
func TestTwoFrozenMachinesStampNothingLateBesideTwoThatAreSilent(t *testing.T) {
	t.Parallel()
	const freeze, ttl, silence = 30 * time.Second, 20 * time.Second, 900 * ms
	for name, late := range map[string]time.Duration{"the fifth answers": 0, "the fifth is late": 500 * ms} {
		t.Run(name, func(t *testing.T) {
			play(t, func(s *stage) {
				s.strictTime = true
				v, clocks, stall := s.onTwoOfFiveMachines()
				stall()
				s.hideFreeze(freeze, clocks)
				s.shards[2].hung, s.shards[3].down, s.shards[4].down = s.now+late, s.now+silence, s.now+silence
				made, b := s.now, v.holdFor(ttl)
				if early := time.Duration(genesis-b.ExpiresAt)*ms + made + ttl; early > clockSlack {
					t.Errorf("the hold is stamped %v early", early)
				}
				for _, c := range clocks {
					c.setRight()
					c.verdict = nil
				}
				s.killWorkers()
				s.staff()
			})
		})
	}
}

func TestShardsThatAreWrongOrSilentStopNoCall(t *testing.T) {
	t.Parallel()
	for name, fault := range map[string]func(*stage){
		"two are a year ahead": func(s *stage) {
			s.shards[3].host.clock.upset(s.now, 1, year)
			s.shards[4].host.clock.upset(s.now, 1, year)
		},
		"one is behind, and ties with the workers' machines": func(s *stage) {
			s.shards[2].host.clock.upset(s.now, 1, -year)
			s.shards[3].down, s.shards[4].down = s.now+10*time.Second, s.now+10*time.Second
		},
		"two hang": func(s *stage) { s.shards[3].hung, s.shards[4].hung = s.now+10*time.Second, s.now+10*time.Second },
	} {
		t.Run(name, func(t *testing.T) {
			play(t, func(s *stage) {
				s.strictTime = true
				v, _, _ := s.onTwoOfFiveMachines()
				fault(s)
				v.call(hold, 500*ms)
				v.keepCalling(hold, 100*ms, 6*time.Second)
				s.wait(5 * time.Second)
				for _, shard := range s.shards {
					shard.host.clock.setRight()
				}
				s.killWorkers()
				s.staff()
			})
		})
	}
}

// The hold is made while the shards are on two machines. Nobody calls once a third has one.
func TestAnIdleRoutesDoubtEndsOnceAThirdMachineHasAShard(t *testing.T) {
	t.Parallel()
	play(t, func(s *stage) {
		v, clocks := s.onTwoMachines()
		v.holdFor(time.Minute)
		if !s.r.lastAnchor().Doubted {
			t.Fatal("the story has lost its way: two machines leave no doubt")
		}
		s.putShardsOn(clocks[0], clocks[1], s.launchers[6].host.clock)
		if s.wait(3 * time.Second); s.r.lastAnchor().Doubted {
			t.Error("the time is still in doubt")
		}
		s.killWorkers()
		s.staff()
	})
}

func TestAnOrdinaryRouteAsksNoShardTheTime(t *testing.T) {
	t.Parallel()
	for _, machines := range []int{0, 1, 5} {
		s := newService(t, plan{sizes: []int{5}, machines: machines, lifetime: time.Hour})
		s.runFor(3*time.Second, nil)
		before := s.result.Paths[pathAsksShard]
		s.keepCalling(hold, time.Second, 5*time.Second)
		if asked := s.result.Paths[pathAsksShard] - before; asked != 0 {
			t.Errorf("on %d machines, the shards are asked %d times", machines, asked)
		}
	}
}
