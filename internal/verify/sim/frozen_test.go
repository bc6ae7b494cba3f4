package sim

import (
	"errors"
	"testing"
	"time"

	"github.com/ferrybook/mayfly/internal/verify/knownissue"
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
	f := perform(t, func(s *stage) {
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
	var err error
	if f != nil {
		err = errors.New(verdict(f))
	}
	knownissue.Expect(t, "M10", "before it began", err)
}
