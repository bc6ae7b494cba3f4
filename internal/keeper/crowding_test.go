package keeper

import (
	"testing"
	"time"

	"github.com/ferrybook/mayfly/internal/proto/group"
)

// While it is cut off, every host but its own seems to have failed. None has.
func TestAKeeperThatWasCutOffSpreadsItsWorkersAsBefore(t *testing.T) {
	w := newWorld(t, 50, 1, 5)
	k := w.steady()
	k.islanded = true
	w.run(5 * time.Second)
	k.islanded = false
	w.run(time.Minute)

	var all []*fakeWorker
	w.each(func(f *fakeWorker) { all = append(all, f) })
	for _, f := range all {
		f.exit(false)
	}
	w.until("staffed again", 5*time.Second, w.staffed)

	type place struct {
		crew     group.Crew
		launcher string
	}
	workers, crowded := map[place]int{}, 0
	w.each(func(f *fakeWorker) {
		at := place{f.Slot.Crew, f.launcher}
		if workers[at]++; workers[at] == 3 {
			crowded++
		}
	})
	if crowded > 0 {
		t.Errorf("a minute after the partition, %d crews were given most of their workers on one host of five", crowded)
	}
}
