package witness

import (
	"fmt"
	"os"
	"slices"
	"testing"

	"github.com/ferrybook/mayfly/internal/verify/golden"
)

// Bug YF1. The machines that die are those of the panel, but for two seeds, so the shard's routes have their majority.
func TestAMinorityOfALargeClusterStopsNoWrite(t *testing.T) {
	t.Parallel()
	for _, machines := range []int{13, 15, 20, 40} {
		t.Run(fmt.Sprint(machines), func(t *testing.T) {
			site := siteOf(t, machines)
			s := site[0].serves(newVolume(t))
			panel := PanelOf(site[0].cfg.Topology(), "m0")
			down := slices.DeleteFunc(slices.Clone(site[3:]), func(m *machine) bool { return !slices.Contains(panel.Witnesses, m.cfg.Self) })
			down = down[:min(len(down), (machines-1)/2)]
			powerOff(down...)
			if !s.confirmsIn(stagePatience) {
				t.Errorf("no write is confirmed with %d of %d machines down, of the panel %v", len(down), machines, panel)
			}
		})
	}
}

// Bug YF2. The seeds miss a mark, as for a moment's cut. No disk waits for the machines that save it in their place.
func TestAMarkIsSavedByAMachineThatTheDiskWaitsFor(t *testing.T) {
	t.Parallel()
	site, disk := siteOf(t, 10), newVolume(t)
	s := site[0].serves(disk)
	old, revert := disk.copy(), snapshot(site[0])
	cutOff(true, site[1:5]...)
	if !s.confirmsIn(stagePatience) {
		return
	}
	s.steps.close()
	revert()
	golden.Must(0, os.Remove(site[0].stepsFile()))
	powerOff(site...)
	cutOff(false, site...)
	powerOn(site[:5]...)
	if r, err := site[0].judge(old); err == nil && r.isIntact() {
		t.Error("a disk that lacks a confirmed write serves, though every witness answers and none of the others has gone back")
	}
}

// Bug YF3. Two machines go back, and a third is given an empty folder. What that inherits must not speak for the fourth, which knows better.
func TestWhatANewSeedInheritsProvesNoDiskWhole(t *testing.T) {
	t.Parallel()
	site, disk := siteOf(t, 6), newVolume(t)
	s := site[0].serves(disk)
	old, revert := disk.copy(), snapshot(site[:2]...)
	powerOff(site[4:]...)
	s.confirms()
	s.steps.close()
	revert()
	for _, m := range site[:2] {
		golden.Must(0, os.Remove(m.stepsFile()))
	}
	powerOff(site...)
	emptyFolders(site[2])
	powerOn(slices.Concat(site[:3], site[4:])...)
	if whole, _ := site[0].isWhole(old.copy(), disk.boot); whole {
		t.Fatal("an old disk is proved whole beside an empty folder")
	}
	site[2].mirror.Load().inherit(t.Context())
	if whole, _ := site[0].isWhole(old.copy(), disk.boot); whole {
		t.Errorf("an old disk is proved whole by a seed that has inherited %+v", site[2].mirror.Load().recall(0).History)
	}
}
