package keeper

import (
	"testing"
	"time"

	"github.com/ferrybook/mayfly/internal/group"
	"github.com/ferrybook/mayfly/internal/invocation"
	"github.com/ferrybook/mayfly/internal/mail"
)

// The simulator found each of these delays, in groups that were down. Here node 1
// is the one that serves.

// afterLaunch runs until the keeper has asked for one more worker.
func (w *world) afterLaunch() {
	n := len(w.launches)
	w.until("a launch", time.Second, func() bool { return len(w.launches) > n })
}

func TestNodeLostToADeadWorkersBidIsMendedAtOnce(t *testing.T) {
	w := newWorld(t, 2, 2, 1)
	w.steady()
	w.worker(1, 1).exit(false)
	w.afterLaunch()
	w.counters["route-2/1"]++
	w.until("all staffed", 1500*ms, w.staffed)
}

func TestLostLaunchIsSoonRepeated(t *testing.T) {
	w := newWorld(t, 1, 1, 1)
	w.steady()
	w.swallow = 1
	w.worker(1, 1).exit(false)
	w.until("all staffed", 2200*ms, w.staffed)
}

func TestStragglersHoldUpNoLaunch(t *testing.T) {
	w := newWorld(t, 1, 1, 1)
	w.steady()
	w.swallow = 1
	w.worker(1, 1).exit(false)
	stale := invocation.Orders{Slot: group.Slot{Crew: 1, Node: 1}, Assignments: []invocation.Assignment{{Group: w.groups[0], Incarnation: 1}}}
	for range 15 {
		w.run(100 * ms)
		w.spawn("launcher-0", stale)
	}
	w.until("all staffed", 1200*ms, w.staffed)
}

func TestSuccessorsDoNotWaitForEachOther(t *testing.T) {
	w := newWorld(t, 1, 1, 1)
	w.steady()
	w.deadShard, w.swallow = 0, 100 // so that they claim nothing, and are left alone
	w.worker(1, 1).exit(false)
	for range 2 {
		w.spawn("launcher-0", invocation.Orders{
			Slot: group.Slot{Crew: 1, Node: 1}, Relieve: true, Assignments: []invocation.Assignment{{Group: w.groups[0], Incarnation: 2}},
		})
	}
	w.until("they are told", 1100*ms, func() bool { return w.released > 0 })
}

// The successor has made no store call yet, and would need as long again to complain.
func TestASuccessorBesideADeadLinkIsMovedToo(t *testing.T) {
	w := newWorld(t, 1, 1, 10)
	w.steady()
	old := w.worker(1, 1)
	old.links = []mail.Link{{Shard: 0, Silent: 600 * ms}}
	old.report()
	w.run(time.Second)

	w.spawn(old.launcher, invocation.Orders{Invocation: "successor", Slot: old.Slot, Relieve: true})
	successor := w.workers[old.Slot][1]
	successor.nodes = []mail.NodeReport{{Group: 1, Role: mail.Recovering}}
	successor.report()
	old.links = []mail.Link{{Shard: 0, Silent: 1600 * ms, Dead: true}}
	old.report()
	w.afterLaunch()
	if l := w.launches[len(w.launches)-1]; l.Slot != old.Slot || l.launcher == old.launcher {
		t.Errorf("launched %v on %s", l.Slot, l.launcher)
	}
}

// It waits for a handover that will not come, since its bid is an old one.
func TestAStragglerHoldsUpNoMove(t *testing.T) {
	w := newWorld(t, 1, 1, 10)
	w.steady()
	old := w.worker(1, 1)
	old.links = []mail.Link{{Shard: 0, Silent: 600 * ms}}
	old.report()
	w.run(time.Second)

	w.spawn("elsewhere", invocation.Orders{Invocation: "late", Slot: old.Slot, Relieve: true})
	straggler := w.workers[old.Slot][1]
	straggler.nodes = []mail.NodeReport{{Group: 1, Role: mail.Recovering}}
	straggler.report()
	old.links = []mail.Link{{Shard: 0, Silent: 1600 * ms, Dead: true}}
	old.report()
	w.afterLaunch()
}
