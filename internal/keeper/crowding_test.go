package keeper

import (
	"slices"
	"testing"
	"time"

	"github.com/ferrybook/mayfly/internal/proto/group"
	"github.com/ferrybook/mayfly/internal/proto/mail"
)

// crowdedCrews counts those that have three workers on one host.
func (w *world) crowdedCrews() (crowded int) {
	type place struct {
		crew     group.Crew
		launcher string
	}
	workers := map[place]int{}
	w.each(func(f *fakeWorker) {
		at := place{f.Slot.Crew, f.launcher}
		if workers[at]++; workers[at] == 3 {
			crowded++
		}
	})
	return crowded
}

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

	if crowded := w.crowdedCrews(); crowded > 0 {
		t.Errorf("a minute after the partition, %d crews were given most of their workers on one host of five", crowded)
	}
}

// The keeper's machine has a shard too, which answered nobody else during the cut. The workers'
// first reports say so, since they have yet to connect again.
func TestAKeeperThatWasCutOffBlamesNoHostForItsOwnShard(t *testing.T) {
	for _, cut := range []time.Duration{2 * time.Second, 3 * time.Second, 5 * time.Second, 10 * time.Second} {
		w := newWorld(t, 50, 1, 5)
		k := w.steady()
		k.islanded, k.ownShards = true, []int{0}
		w.run(cut)
		k.islanded = false
		for began := w.now(); w.now() < began+2*time.Second; w.run(100 * ms) {
			w.each(func(f *fakeWorker) { f.links = []mail.Link{{Shard: 0, Silent: cut + w.now() - began}} })
			if slices.ContainsFunc(w.launchers, func(l Launcher) bool { return k.fleet.hosts[l.Host].trouble(w.now()) > hostSilent+1 }) {
				t.Fatalf("%v after a cut of %v, a host is blamed for a dead link", w.now()-began, cut)
			}
		}
	}
}

func TestACrewStartsOnFiveHostsIfAllAreUp(t *testing.T) {
	w := newWorld(t, 20, 1, 5)
	w.steady()
	hosts := map[group.Crew][]string{}
	w.each(func(f *fakeWorker) { hosts[f.Slot.Crew] = append(hosts[f.Slot.Crew], f.launcher) })
	if len(hosts) < 20 {
		t.Fatalf("only %d crews have workers", len(hosts))
	}
	for crew, at := range hosts {
		if len(slices.Compact(slices.Sorted(slices.Values(at)))) != 5 {
			t.Errorf("crew %d runs on %v", crew, at)
		}
	}
}

// Only one launcher was up when the workers were needed. Its machine must not stay a majority.
func TestCrewsThatStartedOnOneHostAreSpreadAgain(t *testing.T) {
	w := newWorld(t, 20, 1, 5)
	for _, l := range w.launchers[1:] {
		w.down[l.Name] = true
	}
	w.start("a")
	w.until("all staffed", 5*time.Second, w.staffed)
	clear(w.down)
	w.until("no host has most of a crew", 15*time.Second, func() bool { return w.crowdedCrews() == 0 })
	w.run(5 * time.Second)
	launches := len(w.launches)
	if w.run(time.Minute); len(w.launches) > launches {
		t.Errorf("%d more workers were moved after that", len(w.launches)-launches)
	}
}
