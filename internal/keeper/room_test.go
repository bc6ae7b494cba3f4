package keeper

import (
	"testing"
	"time"
)

// Bug L28. A cluster restarts, and one of its two machines has no room. The other has, and starts 80 workers a second.
func TestCrewsThatWaitOnlyForTheWindowKeepTheirWorkers(t *testing.T) {
	w := newWorld(t, 200, 1, 2)
	w.suspect, w.perStart, w.full = true, 12*ms, map[string]bool{w.launchers[0].Name: true}
	w.start("a")
	w.until("all staffed", 30*time.Second, w.staffed)
	if w.dismissed > 0 {
		t.Errorf("%d workers were sent away", w.dismissed)
	}
}

// Bug L32. One launcher of three is full, a shard is dead, and some routes crash their workers. There is room for all.
func TestOneFullLauncherKeepsNoCrewToItsMajority(t *testing.T) {
	w := newWorld(t, 100, 1, 3)
	for _, name := range []string{"a", "b", "c"} {
		w.start(name)
	}
	w.until("all staffed", 30*time.Second, w.staffed)
	w.run(5 * time.Second)
	w.full, w.deadShard = map[string]bool{w.launchers[0].Name: true}, 4
	for _, g := range w.groups[:30] {
		w.crashingCrews = append(w.crashingCrews, g.Crew)
		for _, n := range g.Nodes() {
			w.worker(g.Crew, n).exit(false)
		}
	}
	w.run(10 * time.Second)
	for _, g := range w.groups[90:] {
		w.worker(g.Crew, 2).exit(false)
		w.worker(g.Crew, 3).exit(false)
		w.until("both replaced", 2*time.Second, func() bool { return w.running(g) == 5 })
	}
}

// Bug L28. One of two machines is full, and the workers hang, so that the window holds their successors back.
func TestCrewsWhoseWorkersHangAndThatWaitForTheWindowKeepTheSuccessors(t *testing.T) {
	w := newWorld(t, 200, 1, 2)
	w.steady()
	w.suspect, w.perStart, w.full = true, 12*ms, map[string]bool{w.launchers[0].Name: true}
	w.each(func(f *fakeWorker) { f.paused = true })
	w.until("all staffed", 30*time.Second, w.staffed)
	if w.dismissed > 0 {
		t.Errorf("%d workers were sent away", w.dismissed)
	}
}

// Bug ZL4.
func TestAKeeperKnowsWhichSlotsAreKeptOut(t *testing.T) {
	w := newWorld(t, 2, 1, 1)
	k := w.start("a")
	w.until("all staffed", 30*time.Second, w.staffed)
	w.full = map[string]bool{w.launchers[0].Name: true}
	w.worker(1, 2).exit(false)
	w.run(3 * time.Second)
	if g := w.groups[0]; !k.KeepsOut(g.Slot(2)) || k.KeepsOut(g.Slot(3)) {
		t.Errorf("the empty slot: %v; one with a worker: %v", k.KeepsOut(g.Slot(2)), k.KeepsOut(g.Slot(3)))
	}
}
