package keeper

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/ferrybook/mayfly/internal/health"
	"github.com/ferrybook/mayfly/internal/proto/group"
)

func TestRunningWorkersTakeOnNewGroups(t *testing.T) {
	for _, added := range []int{1, 600} {
		w := newWorld(t, 30, 1000, 5)
		k := w.steady()
		w.addGroups(added, 1000)
		k.list()
		w.until("the new groups", health.Doubt, w.staffed)
		w.run(5 * time.Second)
		if w.wantLaunches(0); len(w.gone) > 0 {
			t.Errorf("Gone went to %v", w.gone)
		}
	}
}

func TestAnOfferThatIsLostIsRepeated(t *testing.T) {
	w := newWorld(t, 3, 100, 5)
	k := w.steady()
	w.addGroups(1, 100)
	w.loss = 1
	k.list()
	w.until("the offers", health.Retry, func() bool { return w.offers == 5 })
	w.loss = 0
	w.until("the new group", 2*health.Doubt, w.staffed)
	w.run(5 * time.Second)
	w.wantLaunches(0)
}

// A group comes at every moment of a launch, a handover and a replacement after a kill.
func TestAStreamOfNewGroupsCostsNoLaunchAndHoldsUpNone(t *testing.T) {
	w := newWorld(t, 3, 1000, 5)
	w.lifetime = 30 * time.Second
	k := w.steady()
	for i := range 300 {
		w.addGroups(1, 1000)
		k.list()
		if w.run(70 * ms); i%100 == 50 {
			w.worker(1, 2).exit(false)
		}
		if g := w.groups[max(len(w.groups)-15, 0)]; w.running(g) < 4 {
			t.Fatalf("after a second %s has %d nodes", g.Name, w.running(g))
		}
	}
	if k.totals.ForRepair > 0 || k.totals.ForRetirement < 3 || w.timeouts > 0 {
		t.Errorf("%d workers ran out of time: %+v", w.timeouts, k.totals)
	}
}

func TestGroupsMoveToOtherCrewsThoughTheLaunchersAreFull(t *testing.T) {
	w := newWorld(t, 4, 1, 5)
	k := w.steady()
	w.full = map[string]bool{}
	for _, l := range w.launchers {
		w.full[l.Name] = true
	}
	w.groups = slices.Clone(w.groups)
	for i := range w.groups {
		w.groups[i].Crew, w.groups[i].Moves = 9, 1
	}
	k.list()
	w.until("the old workers leave", health.Silence, func() (gone bool) {
		gone = true
		w.each(func(f *fakeWorker) { gone = gone && f.Slot.Crew == group.Catalog.Crew })
		return gone
	})
	w.full = nil
	w.until("the new crew", 2*time.Second, w.staffed)
	w.run(2 * rememberDeadFor)
	if k.totals.ForRepair > 0 || len(k.crews) != 2 || len(k.View("").Workers) != 10 {
		t.Errorf("the keeper has %d crews, and %d workers: %+v", len(k.crews), len(k.View("").Workers), k.totals)
	}
}

func TestOneSilentWorkerCostsTheSameAmongAnyNumberOfLaunchers(t *testing.T) {
	for _, launchers := range []int{100, 1000} {
		t.Run(fmt.Sprint(launchers), func(t *testing.T) {
			w := newWorld(t, 20, 1, launchers)
			w.steady()
			w.censuses = 0
			w.worker(1, 1).paused = true
			w.run(5 * time.Second)
			if !w.staffed() || w.censuses > 3*sample {
				t.Errorf("launchers were asked %d times, and all is staffed: %v", w.censuses, w.staffed())
			}
		})
	}
}

func TestHalfOfAThousandLaunchersAreSoonFoundToHang(t *testing.T) {
	w := newWorld(t, 200, 1, 1000)
	k := w.steady()
	w.hung = map[string]bool{}
	for _, l := range w.launchers[:500] {
		w.hung[l.Name] = true
	}
	w.each(func(f *fakeWorker) { f.paused = w.hung[f.launcher] })
	w.until("every group has a quorum", 5*time.Second, w.quorate)
	w.until("they are known", 2*time.Second, func() bool { return k.fleet.failing >= 450 })

	w.run(10 * time.Second)
	w.censuses = 0
	if w.run(10 * time.Second); w.censuses > 1000 {
		t.Errorf("in ten seconds launchers were asked %d times", w.censuses)
	}
	w.hung = nil
	w.until("they are known to be back", 2*time.Second, func() bool { return k.fleet.failing == 0 })
}
