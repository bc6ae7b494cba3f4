package sim

import (
	"testing"
	"time"

	"github.com/ferrybook/mayfly/ferrybook/ledger"
	"github.com/ferrybook/mayfly/internal/proto/mail"
	"github.com/ferrybook/mayfly/internal/proto/state"
)

// A costly ledger takes a millisecond of its worker's time for each command. As in a real
// worker, nothing that a turn has sent leaves before the turn is over.
type costly struct {
	ledger.Ledger
	worker *instance
	spent  time.Duration // in this turn
}

func (m *costly) Apply(tx state.Tx, command []byte) []byte {
	if k := m.worker; m.spent == 0 {
		k.pause(false)
		k.w.after(0, func() {
			k.w.after(m.spent, k.resume)
			m.spent = 0
		})
	}
	m.spent += ms
	return m.Ledger.Apply(tx, command)
}

// startCostly replaces a node's worker with one that runs a costly ledger.
func (s *stage) startCostly(old *instance) {
	m := &costly{}
	s.program = programOf(m)
	old.kill()
	m.worker = s.start(old.Slot.Node)
}

// The log holds 2,000 commands, too few for a snapshot, and the leader is killed. To replay
// them takes two seconds. A leader that did so in one turn would be deposed meanwhile, and
// would throw its state away, and so would each one after it.
func TestALongReplayDoesNotCostTheLeadership(t *testing.T) {
	play(t, func(s *stage) {
		s.plan.scale = 1
		for _, n := range s.r.Nodes() {
			s.startCostly(s.current[n])
		}
		leader := s.openSailing()
		for range 100 {
			for range 20 {
				s.ask(0, "s1", hold)
			}
			s.await(recovery, s.r.operations)
		}
		s.silence.lift()
		term, killed := s.r.term, s.now
		s.startCostly(leader)
		for _, n := range s.r.Nodes() {
			s.current[n].receive(letter{s.launchers[0], s.r.Slot(n).Address(), mail.Encode(&mail.Gone{Node: A})})
		}
		if !s.runFor(time.Minute, s.ask(0, "s1", hold)) {
			t.Fatalf("no answer in a minute without faults, and %d terms have passed", s.r.term-term)
		}
		if took := s.now - killed; took > recovery {
			t.Errorf("the first answer took %v", took)
		}
		s.r.writes = nil // the audit need not repeat them
	})
}
