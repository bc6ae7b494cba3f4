package sim

import (
	"testing"
	"time"

	"github.com/ferrybook/mayfly/ferrybook/ledger"
	"github.com/ferrybook/mayfly/internal/proto/group"
	"github.com/ferrybook/mayfly/internal/proto/state"
)

// loseWhatOnlyAGatewayKnows loses the opening of a sailing, with every worker that had it. Gateway 0
// has passed the answer on. The route goes on, as it must. It returns the disks that have the opening.
func (s *stage) loseWhatOnlyAGatewayKnows() map[group.Node]*version {
	old := s.backup(C)
	s.openOnBareMajority()
	real := s.disks(A, B, C)
	for _, n := range []group.Node{A, B, C} {
		s.current[n].kill()
	}
	s.r.ruined, s.pastGivenUp = true, true
	s.failOver(map[group.Node]*version{A: nil, B: nil, C: old})
	for _, n := range []group.Node{A, B, C} {
		s.start(n)
	}
	s.must("all rejoin", s.trusted(A, B, C, D, E))
	s.silence.drop()
	return real
}

// call has a gateway carry a command for the sailing.
func (s *stage) call(gateway int, c ledger.Command) *operation {
	op := s.r.operation("s1", c)
	s.begin(op, s.gateways[gateway], func() {})
	return op
}

// isStoppedBy demands that a call through gateway 0 stops the route, for every gateway and any later workers.
func (s *stage) isStoppedBy(c ledger.Command) *operation {
	s.t.Helper()
	op := s.call(0, c)
	s.wait(4 * time.Second)
	if op.answered {
		s.t.Fatalf("UNSAFE: the gateway that saw the sailing open answers %q", op.outcome.Answer)
	}
	for _, n := range s.r.Nodes() {
		s.current[n].kill()
		s.start(n)
	}
	other := s.call(1, readSeats)
	s.wait(4 * time.Second)
	if op.answered || other.answered {
		s.t.Fatal("UNSAFE: the route goes on under new workers")
	}
	s.saysWhatToDo(A)
	return op
}

func TestAGatewayThatKnowsOfALostWriteStopsTheRoute(t *testing.T) {
	for name, c := range map[string]ledger.Command{"by a read": readSeats, "by a write": hold} {
		t.Run(name+", until the loss is accepted", func(t *testing.T) {
			play(t, func(s *stage) {
				s.loseWhatOnlyAGatewayKnows()
				op := s.isStoppedBy(c)
				s.goesOnAfterAcceptance()
				s.must("the call is answered", func() bool { return op.answered })
			})
		})
	}
	t.Run("though another has been served, and the log is longer than it was", func(t *testing.T) {
		play(t, func(s *stage) {
			s.loseWhatOnlyAGatewayKnows()
			s.must("another sailing opens", s.ask(1, "s2", open))
			s.must("a seat is held", s.ask(1, "s2", hold))
			s.isStoppedBy(readSeats)
			s.goesOnAfterAcceptance()
		})
	})
	t.Run("until the disks are back", func(t *testing.T) {
		play(t, func(s *stage) {
			real := s.loseWhatOnlyAGatewayKnows()
			op := s.call(0, readSeats)
			s.wait(4 * time.Second)
			s.saysWhatToDo(A)
			s.failOver(real) // under the workers that have seen the other log
			s.must("the call is answered", func() bool { return op.answered })
			if want := s.r.latest().query(op.Command); op.outcome.Status != state.Decided || string(op.outcome.Answer) != string(want.Answer) {
				t.Errorf("UNSAFE: the sailing reads %q, and was %q", op.outcome.Answer, want.Answer)
			}
		})
	})
}

// The gateway outlives a loss that is seen, and accepted. What it remembers must not stop the route again.
func TestAGatewayDoesNotDisputeAnAcceptedLoss(t *testing.T) {
	play(t, func(s *stage) {
		s.openOnBareMajority()
		for _, n := range s.r.Nodes() {
			s.current[n].kill()
		}
		s.r.ruined, s.pastGivenUp = true, true
		s.failOver(map[group.Node]*version{A: nil, B: nil, C: nil})
		s.goesOnAfterAcceptance()
		s.silence.drop()
		s.must("the sailing opens anew", s.ask(0, "s1", open))
	})
}
