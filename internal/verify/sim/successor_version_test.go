package sim

import (
	"strings"
	"testing"
	"time"

	"github.com/ferrybook/mayfly/ferrybook/ledger"
)

// Bug TC8. Only version 2 gives a booking's name a mark.
func TestASuccessorIsRaisedBeforeItsFirstCommand(t *testing.T) {
	s := newService(t, plan{sizes: []int{5}, lifetime: time.Hour, deployments: true})
	holdSeat := func(seat int) string {
		return s.booking(ledger.Command{Op: ledger.Hold, Seats: []int{seat}, Customer: "c", TTL: ledger.MaxTTL}).Name
	}
	before := holdSeat(1)
	s.r.Version = 2 // which its successor takes on
	s.end(s.r, s.r.Group).finishAtOnce()
	if after := holdSeat(2); strings.Contains(before, "-") || !strings.Contains(after, "-") {
		t.Errorf("the successor's first hold is decided as version 1: %s, %s", before, after)
	}
}
