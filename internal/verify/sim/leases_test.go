package sim

import (
	"testing"
	"time"

	"github.com/ferrybook/mayfly/ferrybook/ledger"
	"github.com/ferrybook/mayfly/internal/proto/state"
)

// A leasing ledger also asks, in each command, when one lease ends.
type leasing struct {
	ledger.Ledger
	deadline, ends int64
}

func (m *leasing) Apply(tx state.Tx, command []byte) []byte {
	m.ends = max(m.ends, tx.Deadline(m.deadline))
	return m.Ledger.Apply(tx, command)
}

// Bug K102.
func TestALoneMachinesLeaderNotesWhenALeaseBegins(t *testing.T) {
	t.Parallel()
	s, c := alone(t, time.Hour)
	m := &leasing{deadline: genesis + time.Hour.Milliseconds()}
	s.program = programOf(m)
	s.killWorkers()
	s.booking(hold)
	c.upset(s.now, 1, 10*time.Minute)
	s.runFor(time.Minute, nil)
	s.booking(hold)
	if by := time.Duration(m.ends-m.deadline) * ms; by.Round(time.Minute) != 10*time.Minute {
		t.Errorf("a leap of ten minutes has put the lease off by %v", by)
	}
}
