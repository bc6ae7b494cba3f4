package keeper

import (
	"testing"
	"time"

	"github.com/ferrybook/mayfly/internal/health"
	"github.com/ferrybook/mayfly/internal/proto/mail"
)

func TestALoneMachinesKeeperCallsNoRollIfNothingRuns(t *testing.T) {
	w := newWorld(t, 4, 2, 1)
	w.launchers[0].Host = "" // the keeper's own
	w.provision()
	first := w.start("keeper")
	w.until("a launch", aliveEvery+health.Doubt/2, func() bool { return len(w.launches) > 0 })
	w.run(5 * time.Second)
	w.wantLaunches(15)

	first.dead = true
	w.start("keeper")
	w.run(5 * time.Second)
	w.wantLaunches(15)
}

// Bug BJ1. It stood back, as if it were cut off.
func TestANewKeeperLaunchesAsSoonAsTheMachinesHaveBooted(t *testing.T) {
	for _, launchers := range []int{6, 40} {
		w := newWorld(t, 4, 2, launchers)
		w.provision()
		for _, l := range w.launchers {
			w.down[l.Name] = true
		}
		k := w.start("keeper")
		k.do(k.Survey)
		k.lostShards = []int{0, 1, 2, 3, 4}
		w.run(1500 * ms)
		clear(w.down)
		k.lostShards = nil
		w.until("every launch", 2*health.Doubt, func() bool { return len(w.launches) >= 15 })
		w.until("workers", 2*time.Second, w.staffed)
		w.run(5 * time.Second)
		w.wantLaunches(15)
	}
}

func TestANewKeeperThatWasCutOffWaitsForTheWorkersThatLaunchersShow(t *testing.T) {
	w := newWorld(t, 4, 2, 6)
	w.provision()
	first := w.start("keeper")
	w.run(5 * time.Second)
	first.dead = true

	k := w.start("keeper")
	k.do(k.Survey)
	k.islanded = true
	w.run(1500 * ms)
	k.islanded, k.loses = false, func(letter []mail.Message) bool { _, is := letter[0].(*mail.Report); return is }
	w.run(resumeDelay - 2*aliveEvery) // their mail is the last to come back
	k.loses = nil
	w.run(5 * time.Second)
	w.wantLaunches(15)
}

func TestANewKeeperCallsNoRollForSlotsThatNoLauncherRuns(t *testing.T) {
	for _, dead := range []int{0, 2} {
		w := newWorld(t, 4, 2, 40)
		w.provision()
		for _, l := range w.launchers[:dead] {
			w.down[l.Name] = true
		}
		groups := w.groups
		w.groups = groups[:1] // the rest are listed late
		k := w.start("keeper")
		k.do(k.Survey)
		w.run(2*health.Doubt - 50*ms)
		w.groups = groups
		k.list()
		w.until("every launch", health.Doubt/2, func() bool { return len(w.launches) >= 15 })
	}
}
