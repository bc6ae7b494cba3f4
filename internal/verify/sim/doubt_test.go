package sim

import (
	"slices"
	"testing"
	"time"

	"github.com/ferrybook/mayfly/ferrybook/ledger"
	"github.com/ferrybook/mayfly/internal/proto/group"
)

// onTwoMachines leaves a route with A and B on one machine, C on another, and all its shards on those. A leads.
func (s *stage) onTwoMachines() (v *service, clocks []*clock) {
	clocks = []*clock{s.gather(0, A, B), s.gather(0, C), s.gatewayClock()}
	s.putShardsOn(clocks[:2]...)
	s.openSailing()
	s.current[D].kill()
	s.current[E].kill()
	return &service{s.world, s.t, s.r}, clocks
}

// putShardsOn deals the shards over some machines.
func (w *world) putShardsOn(machines ...*clock) {
	for i, s := range w.shards {
		s.host.clock = machines[i%len(machines)]
	}
}

// hideFreeze stops every worker and the first gateway for a while, which some clocks do not show.
func (s *stage) hideFreeze(length time.Duration, clocks []*clock) {
	frozen := []*process{s.gateways[0].process}
	for _, k := range s.workers {
		frozen = append(frozen, k.process)
	}
	for _, p := range frozen {
		p.pause(true)
	}
	s.wait(length)
	for _, c := range clocks {
		c.upset(s.now, 1, -length)
		c.gained -= length
	}
	for _, p := range frozen {
		p.resume()
	}
}

// runOnly replaces the route's workers with some, of which the first leads.
func (s *stage) runOnly(nodes ...group.Node) {
	s.killWorkers()
	for _, n := range nodes {
		s.start(n)
	}
	s.elect(nodes[0])
}

// Bug U40. Both machines and the gateway hide a freeze, so a hold is stamped half a minute early. Then the right time comes.
func TestAHoldThatFrozenMachinesStampedLastsItsTime(t *testing.T) {
	t.Parallel()
	const freeze, ttl = 30 * time.Second, 20 * time.Second
	setRight := func(clocks []*clock) {
		for _, c := range clocks {
			c.setRight()
		}
	}
	for name, mend := range map[string]func(*stage, []*clock){
		"the clocks are set": func(_ *stage, clocks []*clock) { setRight(clocks) },
		"they are set, and the second machine leads": func(s *stage, clocks []*clock) {
			setRight(clocks)
			s.runOnly(C, A, B)
		},
		"they are set, and a third machine leads": func(s *stage, clocks []*clock) {
			setRight(clocks)
			s.start(D)
			s.wait(time.Second)
			s.runOnly(D, A, B, C, E)
		},
		"other machines take over": func(s *stage, clocks []*clock) {
			clocks[2].setRight()
			for i, n := range []group.Node{A, B, C} {
				s.launchers[n].host.clock = s.launchers[6+i].host.clock
			}
			s.runOnly(A, B, C, D, E)
		},
	} {
		t.Run(name, func(t *testing.T) {
			play(t, func(s *stage) {
				v, clocks := s.onTwoMachines()
				s.hideFreeze(freeze, clocks)
				made, b := s.now, v.holdFor(ttl)
				if early := time.Duration(genesis-b.ExpiresAt)*ms + made + ttl; early < freeze-clockSlack {
					t.Fatalf("the story has lost its way: the stamp is only %v early", early)
				}
				mend(s, clocks)
				v.wantAt(made+ttl-time.Second, b, ledger.Held)
				v.wantAt(made+ttl+recovery, b, ledger.Expired)
				s.killWorkers()
				s.staff()
			})
		})
	}
}

// Nothing is frozen, and no worker runs as the hold ends.
func TestAHoldFromTwoMachinesEndsOnTime(t *testing.T) {
	t.Parallel()
	const ttl = 20 * time.Second
	for name, next := range map[string][]group.Node{
		"the same machine leads":                    {B, A, C},
		"the other leads":                           {C, A, B},
		"the first is gone, after a third had come": {C, D, E},
	} {
		t.Run(name, func(t *testing.T) {
			play(t, func(s *stage) {
				v, _ := s.onTwoMachines()
				b := v.holdFor(ttl)
				if !slices.Contains(next, A) {
					s.start(D)
					s.wait(3 * time.Second)
				}
				s.killWorkers()
				s.wait(ttl)
				s.runOnly(next...)
				v.wantAt(s.now, b, ledger.Expired)
				s.killWorkers()
				s.staff()
			})
		})
	}
}
