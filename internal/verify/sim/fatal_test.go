package sim

import (
	"testing"
	"time"
)

// beFatal installs a ledger that hangs or exits for one customer. It returns how often that has happened.
func (s *service) beFatal(hangs bool) (m *fatal, ends *int) {
	m, ends = new(fatal), new(int)
	s.program = programOf(m)
	s.killWorkers()
	s.call(hold, recovery)
	m.exit = func() {
		if leader := s.r.leader; !leader.paused {
			*ends++
			if leader.pause(false); !hangs { // nothing of this turn leaves
				s.after(0, leader.kill)
			}
		}
	}
	return m, ends
}

func (s *service) sendFatal() {
	c := hold
	c.Customer = "fatal"
	s.begin(s.r.operation("s1", c), s.gateways[0], func() {})
}

// Bug K121. Its caller never gives up.
func TestACallThatHangsOrEndsItsWorkerStopsNoOther(t *testing.T) {
	t.Parallel()
	for _, hangs := range []bool{false, true} {
		fleet{routes: 1, nodesPerWorker: 1, lifetime: time.Hour, seeds: 10}.serve(t, func(s *service) {
			m, ends := s.beFatal(hangs)
			s.sendFatal()
			for range 200 {
				other := s.r.operation("s1", hold)
				s.begin(other, s.gateways[0], func() {})
				s.after(recovery, func() {
					if !other.answered {
						s.fail(Liveness, "another write has no answer in 5 s, and one call has ended %d workers; it hangs: %t", *ends, hangs)
					}
				})
				s.runFor(100*ms, nil)
			}
			if *ends < 3 || *ends > 8*len(s.gateways) {
				t.Errorf("one call has ended %d workers in 20 s", *ends)
			}
			m.exit = nil
			s.runFor(time.Minute, nil) // its bar ends
		})
	}
}
