package keeper

import (
	"slices"
	"testing"
	"time"

	"github.com/ferrybook/mayfly/internal/health"
)

// Bug YG2. A route has four workers, but its records are suspect, so it cannot serve without the fifth. That one may
// only be paused, and another route's quorum is slow to start. A worker that no quorum needs would wait for that.
func TestAWorkerThatARejoinNeedsIsNotHeldBack(t *testing.T) {
	replacedAfter := func(suspect bool) time.Duration {
		w := newWorld(t, 2, 1, 1)
		w.suspect = suspect
		w.start("a")
		w.until("all staffed", 30*time.Second, w.staffed)
		w.run(5 * time.Second)
		w.launches, w.perStart = nil, time.Second
		fifth := w.worker(1, 5)
		w.each(func(f *fakeWorker) { f.paused = f == fifth || f.Slot.Crew == 2 })
		return w.until("its successor is launched", 10*time.Second, func() bool {
			return slices.ContainsFunc(w.launches, func(l launchRecord) bool { return l.Slot == fifth.Slot })
		})
	}
	const inTime = health.Absence + health.Doubt
	if took := replacedAfter(false); took <= inTime {
		t.Fatalf("even a spare is launched after %v", took)
	}
	if took := replacedAfter(true); took > inTime {
		t.Errorf("it is held back as a spare, and launched after %v", took)
	}
}
