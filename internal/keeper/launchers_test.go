package keeper

import (
	"slices"
	"testing"
	"time"
)

func TestWorkersLeaveADrainingLauncherAndOneThatHasLeftIsNotAsked(t *testing.T) {
	w := newWorld(t, 12, 1, 6)
	k := w.steady()
	launchers := slices.Clone(w.launchers)
	launchers[0].Draining = true
	k.SetLaunchers(launchers)
	w.until("the launcher has no worker", time.Minute, func() (empty bool) {
		if !w.all(4) {
			t.Fatal("a group lacks two nodes")
		}
		empty = true
		w.each(func(f *fakeWorker) { empty = empty && f.launcher != launchers[0].Name })
		return empty
	})

	w.down[launchers[0].Name] = true
	k.listWorkers(k.fleet.byName[launchers[0].Name])
	w.run(5 * time.Second)
	k.SetLaunchers(launchers[1:])
	w.run(5 * time.Second)
	asked := w.censuses
	if w.run(time.Minute); w.censuses != asked || k.fleet.failing != 0 || !w.staffed() {
		t.Errorf("%d more listings, and %d launchers count as failing", w.censuses-asked, k.fleet.failing)
	}
}
