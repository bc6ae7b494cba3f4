package sim

import (
	"testing"
)

// Bug A443. A machine of a bare majority loses its mail, and so have the next ones that the keeper tries.
// Their launchers answer, so only a launch finds one out.
func TestAWorkerIsReplacedInTimeAmongMachinesWithoutMail(t *testing.T) {
	t.Parallel()
	many := oneRoute
	many.seeds = 20 // in some, the keeper soon tries a voter's machine
	play := func(more int) error {
		return many.play(t, func(s *service) {
			leader, followers := s.roles()
			s.stopShards(followers[:2]...)
			s.call(hold, recovery)

			op, k := s.r.operation("s1", hold), s.workerOf(followers[2])
			s.severMail(k.host, s.hosts...)
			s.begin(op, s.gateways[0], func() {})
			for range more {
				s.runFor(recovery, func() bool { return s.workerOf(followers[2]) != k })
				k = s.workerOf(followers[2])
				if k.host == s.machineOf(leader) || k.host == s.machineOf(followers[3]) {
					break // the other two voters keep theirs
				}
				s.severMail(k.host, s.hosts...)
			}
			s.runFor(patience, func() bool { return op.answered })
			if wait := s.now - op.beganAt; wait > recovery {
				s.fail(Liveness, "a write waited %v", wait.Round(ms))
			}
		})
	}
	if err := play(1); err != nil {
		t.Fatalf("with one such machine: %v", err)
	}
	if err := play(3); err != nil {
		t.Fatal(err)
	}
}
