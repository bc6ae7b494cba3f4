package sim

import (
	"testing"
	"time"

	"github.com/ferrybook/mayfly/ferrybook/ledger"
	"github.com/ferrybook/mayfly/internal/proto/state"
)

// A laborious ledger takes a millisecond of its worker's time for each command. As in a real
// worker, nothing that a turn has sent leaves before the turn is over.
type laborious struct {
	ledger.Ledger
	worker *instance
	spent  time.Duration // in this turn
}

func (m *laborious) Apply(tx state.Tx, command []byte) []byte {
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

// 2,000 writes come at once, which is two seconds of work. A leader that did it in one turn would
// be deposed meanwhile. The callers would take all their calls to the next, and so on for ever.
func TestACrowdOfCallsDoesNotCostTheLeadership(t *testing.T) {
	play(t, func(s *stage) {
		s.plan.scale = 1
		for _, n := range s.r.Nodes() {
			m := &laborious{}
			s.program = programOf(m)
			s.current[n].kill()
			m.worker = s.start(n)
		}
		s.openSailing()
		s.silence.lift()
		const crowd = 2000
		term, answered := s.r.term, 0
		for range crowd {
			s.begin(s.r.operation("s1", hold), s.gateways[0], func() { answered++ })
		}
		if !s.runFor(30*time.Second, func() bool { return answered == crowd }) {
			t.Fatalf("%d calls of %d are answered after 30 s without faults, and %d terms have passed", answered, crowd, s.r.term-term)
		}
		s.r.writes = nil // the audit need not repeat them
	})
}
