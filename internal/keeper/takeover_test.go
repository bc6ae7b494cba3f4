package keeper

import (
	"testing"
	"time"

	"github.com/ferrybook/mayfly/internal/health"
)

// Bug K4. A keeper that has just taken a crew has heard none of its workers, so it knows the dead no better than
// the living. The limit is that of TestALateReportOfAnUnknownWorkerHoldsNoSlotForLong.
func TestALateReportHoldsNoSlotForLongAfterATakeover(t *testing.T) {
	w := newWorld(t, 1, 1, 1)
	first := w.steady()
	second := w.start("second")
	w.run(2 * health.Absence)
	if second.Staffs(1) {
		first, second = second, first
	}
	late := w.worker(1, 1).lastWords()
	first.dead = true
	w.until("a takeover", health.Absence, func() bool { return second.Staffs(1) })
	w.launches = nil
	w.tell(late.Slot.Crew.Keeper(), late)
	if took := w.until("a launch", 5*time.Second, func() bool { return len(w.launches) > 0 }); took > health.Stall+300*ms {
		t.Errorf("the slot waited for %v", took)
	}
}
