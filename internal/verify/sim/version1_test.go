package sim

import (
	"strings"
	"testing"
	"time"

	"github.com/ferrybook/mayfly/ferrybook/ledger"
)

// Bug U8. The route is at version 1, and its log has yet to be replayed, when its workers get the ledger as it is.
func TestARouteAtVersion1IsRaisedBeforeItsNextCommand(t *testing.T) {
	s := newService(t, plan{sizes: []int{5}, lifetime: time.Hour, deployments: true})
	old := s.booking(hold)
	s.program, s.r.models[0].machine = programOf(ledger.Ledger{}), ledger.Ledger{}
	s.killWorkers()
	if b := s.booking(hold); strings.Contains(old.Name, "-") || !strings.Contains(b.Name, "-") {
		t.Errorf("only the second name should have a mark: %s, %s", old.Name, b.Name)
	}
	if sold := s.booking(ledger.Command{Op: ledger.Sell, Booking: old.Name}); sold.State != ledger.Sold {
		t.Errorf("the old booking is %v after its sale", sold.State)
	}
}
