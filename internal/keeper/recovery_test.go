package keeper

import (
	"slices"
	"testing"
	"time"

	"github.com/ferrybook/mayfly/internal/health"
	"github.com/ferrybook/mayfly/internal/proto/group"
	"github.com/ferrybook/mayfly/internal/proto/invocation"
	"github.com/ferrybook/mayfly/internal/proto/mail"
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
	w.counters[w.groups[1].Partition(1)]++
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
			Slot: group.Slot{Crew: 1, Node: 1}, Handover: true, Assignments: []invocation.Assignment{{Group: w.groups[0], Incarnation: 2}},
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

	w.spawn(old.launcher, invocation.Orders{Invocation: "successor", Slot: old.Slot, Handover: true})
	successor := w.workers[old.Slot][1]
	successor.nodes = []mail.NodeReport{{Group: 1, Role: mail.Recovering}}
	successor.report()
	old.links = []mail.Link{{Shard: 0, Silent: 1600 * ms}}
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

	w.spawn("elsewhere", invocation.Orders{Invocation: "late", Slot: old.Slot, Handover: true})
	straggler := w.workers[old.Slot][1]
	straggler.nodes = []mail.NodeReport{{Group: 1, Role: mail.Recovering}}
	straggler.report()
	old.links = []mail.Link{{Shard: 0, Silent: 1600 * ms}}
	old.report()
	w.afterLaunch()
}

// With its worker gone, that host would be the least loaded.
func TestAWorkerOfNoKnownLauncherIsMovedToAnotherMachine(t *testing.T) {
	w := newWorld(t, 1, 1, 5)
	w.steady()
	old := w.worker(1, 1)
	old.exit(true)
	w.spawn(old.launcher, invocation.Orders{
		Invocation: "foreign", Slot: old.Slot, Assignments: []invocation.Assignment{{Group: w.groups[0], Incarnation: 2}},
	})
	w.wantMoved(w.worker(1, 1))
}

// wantMoved has a worker's link to its shard die, and demands a launch on another host.
func (w *world) wantMoved(f *fakeWorker) {
	f.links = []mail.Link{{Shard: 0, Silent: 600 * ms}}
	f.report()
	w.run(time.Second)
	f.links = []mail.Link{{Shard: 0, Silent: 1600 * ms}}
	f.report()
	w.afterLaunch()
	if l := w.launches[len(w.launches)-1]; l.launcher == f.launcher {
		w.Errorf("launched %v on %s again", l.Slot, l.launcher)
	}
}

// lastWords ends a worker unseen, and returns a report that it might have sent just before.
func (f *fakeWorker) lastWords() *mail.Report {
	r := f.describe()
	f.world.noExits = true
	f.exit(false)
	return r
}

func TestALateReportKeepsNoDeadWorkerAlive(t *testing.T) {
	w := newWorld(t, 1, 1, 1)
	w.steady()
	dead := w.worker(1, 1)
	dead.report()
	w.run(10 * ms)
	late := dead.lastWords()
	w.run(health.Absence - 200*ms)
	w.tell(dead.Slot.Crew.Keeper(), late)
	w.afterLaunch()
}

func TestALateReportOfAnUnknownWorkerHoldsNoSlotForLong(t *testing.T) {
	w := newWorld(t, 1, 1, 1)
	w.steady()
	w.run(health.Absence)
	dead := w.worker(1, 1)
	dead.report()
	w.run(10 * ms)
	late := dead.lastWords()
	late.Worker, late.Invocation = "unknown", "unknown"
	w.run(health.Absence - 200*ms)
	w.tell(dead.Slot.Crew.Keeper(), late)
	launches := len(w.launches)
	w.until("a launch", health.Stall+300*ms, func() bool { return len(w.launches) > launches })
}

// Its next report seems to have been long on its way.
func TestAWorkerWhoseClockStoodStillIsKept(t *testing.T) {
	w := newWorld(t, 1, 1, 1)
	w.steady()
	w.run(10 * time.Second)
	launches, frozen := len(w.launches), w.worker(1, 1)
	frozen.report()
	frozen.paused = true
	w.run(2 * time.Second)
	frozen.paused, frozen.born = false, frozen.born+2*time.Second
	w.run(10 * time.Second)
	if len(w.launches) > launches {
		t.Error("it was replaced")
	}
}

func TestAWorkerIsMovedThoughEveryMachineHasHadADeadLink(t *testing.T) {
	w := newWorld(t, 1, 1, 5)
	k := w.steady()
	for _, m := range k.fleet.hosts {
		m.blame(linkDead, w.now())
	}
	w.wantMoved(w.worker(1, 1))
}

// Every host is marked, so nothing else tells those that have just failed from the rest.
func TestASlotTriesEachMachineInTurn(t *testing.T) {
	w := newWorld(t, 1, 1, 16)
	k := w.steady()
	for _, m := range k.fleet.hosts {
		m.blame(linkDead, w.now())
	}
	w.swallow = 100
	dead := w.worker(1, 1)
	dead.exit(false)
	s, tried := &k.crews[1].slots[0], map[*launcherState]bool{}
	for range 4 {
		last := s.launch.invocation
		w.until("a launch", 5*time.Second, func() bool { return s.launching() && s.launch.invocation != last })
		tried[s.launch.launcher] = true
	}
	if len(tried) < 4 {
		t.Errorf("four launches went to %d machines", len(tried))
	}
}

func TestAReportThatEndsASilenceIsNotTrustedForLong(t *testing.T) {
	w := newWorld(t, 1, 1, 1)
	w.steady()
	w.swallow = 1
	dead := w.worker(1, 1)
	late := dead.lastWords()
	late.Nodes[0].Serving = false
	w.tell(dead.Slot.Crew.Keeper(), late)
	w.run(2 * time.Second)
	later := *late
	later.Age += 2 * time.Second
	w.tell(dead.Slot.Crew.Keeper(), &later)
	w.until("a launch", health.Stall+300*ms, func() bool { return w.swallow == 0 })
}

// One has claimed a node, and neither will be handed the other.
func TestSuccessorsDoNotWaitForEachOthersLastNode(t *testing.T) {
	w := newWorld(t, 2, 2, 1)
	w.steady()
	w.swallow = 100
	slot := w.worker(1, 1).Slot
	w.worker(1, 1).exit(false)
	waiting := mail.NodeReport{Group: 2, Role: mail.Recovering}
	for _, nodes := range [][]mail.NodeReport{{{Group: 1, Incarnation: 2}, waiting}, {waiting}} {
		w.spawn("launcher-0", invocation.Orders{Slot: slot, Handover: true})
		w.workers[slot][len(w.workers[slot])-1].nodes = nodes
	}
	w.until("they are told", 1100*ms, func() bool { return w.released > 0 })
}

func TestASuccessorAvoidsALinkThatIsStillInDoubt(t *testing.T) {
	w := newWorld(t, 1, 1, 10)
	k := w.steady()
	old := w.worker(1, 1)
	old.links = []mail.Link{{Shard: 0, Silent: 600 * ms}}
	old.report()
	w.run(10 * ms)
	for _, at := range k.fleet.byName {
		if at.Name != old.launcher {
			at.starting += 10 // so that load alone would choose the same host
		}
	}
	if at := k.choose(&k.crews[1].slots[0]); at.Name == old.launcher {
		t.Errorf("chose %s again", at.Name)
	}
}

// The younger worker won only one of the bids, so the older is not on its way out.
func TestAWorkerIsMovedThoughAYoungerHasSomeOfItsNodes(t *testing.T) {
	w := newWorld(t, 2, 2, 10)
	w.steady()
	old := w.worker(1, 1)
	w.spawn("elsewhere", invocation.Orders{Invocation: "rival", Slot: old.Slot})
	w.workers[old.Slot][1].nodes = []mail.NodeReport{{Group: 2, Incarnation: old.nodes[1].Incarnation + 1}}
	old.nodes[1] = mail.NodeReport{Group: 2, Role: mail.Recovering} // its own bid goes unanswered
	old.nodes[0].Serving = false
	w.wantMoved(old)
}

func TestASilentWorkerIsSoonGivenUpIfItsGroupIsStuck(t *testing.T) {
	w := newWorld(t, 1, 1, 1)
	w.steady()
	leader := w.worker(1, 1)
	leader.report()
	leader.paused = true
	w.worker(1, 2).nodes[0].Role = mail.Candidate
	w.until("a launch", health.Silence+health.Doubt+200*ms, func() bool { return len(w.launches) > 0 })
}

// A move would take a voter away for a moment, and gain nothing.
func TestAWorkerThatReachesAMajorityIsNotMoved(t *testing.T) {
	w := newWorld(t, 1, 1, 10)
	w.steady()
	f := w.worker(1, 1)
	f.links = []mail.Link{{Shard: 1, Silent: time.Minute}, {Shard: 2, Silent: time.Minute}}
	w.run(10 * time.Second)
	w.wantLaunches(0)
	w.worker(1, 4).nodes[0].ShardSilent = true
	w.until("a launch", 2*time.Second, func() bool { return len(w.launches) > 0 })
}

// Bug Z15. The link to the worker's own shard turns out to be dead during a gap in its mail. That may have been
// a partition, unless another of its links had been found dead before.
func TestAGapInTheMailExcusesNoWorkerThatWasCutOffBefore(t *testing.T) {
	t.Parallel()
	for name, before := range map[string]bool{"cut off before": true, "well before": false} {
		t.Run(name, func(t *testing.T) {
			w := newWorld(t, 1, 1, 10)
			w.steady()
			f := w.worker(1, 3)
			if before {
				f.links = []mail.Link{{Shard: 0, Silent: time.Minute}}
			}
			w.run(5 * time.Second)
			f.links = append(f.links, mail.Link{Shard: 2, Silent: 600 * ms})
			f.report()
			f.paused = true
			w.run(health.Silence + 100*ms)
			w.wantLaunches(0)

			f.paused, f.links = false, slices.Clone(f.links)
			f.links[len(f.links)-1].Silent += health.Silence + 100*ms
			f.report()
			w.run(700 * ms)
			if moved := len(w.launches) > 0; moved != before {
				t.Errorf("the worker is moved at once: %v", moved)
			}
		})
	}
}

// It reaches the records of a majority, but those nodes may not get its mail.
func TestACandidateThatCannotReadAVotersRecordIsMoved(t *testing.T) {
	w := newWorld(t, 1, 1, 10)
	w.steady()
	f := w.worker(1, 3)
	f.nodes[0].Role = mail.Candidate
	w.wantMoved(f)
}

// Bug K13. The keeper waits neither for the leader to resign, nor for more than one round of votes and an election.
func TestACandidateInABareMajorityIsSoonMovedThoughThereIsALeader(t *testing.T) {
	w := newWorld(t, 1, 1, 10)
	w.steady()
	w.swallow = 100
	w.worker(1, 3).nodes[0].Role = mail.Candidate
	w.worker(1, 4).nodes[0].ShardSilent = true
	w.worker(1, 5).nodes[0].ShardSilent = true
	for _, n := range []group.Node{3, 4, 5} {
		w.worker(1, n).report()
	}
	w.run(health.Stall + health.Calls(health.LoadCalls+health.ElectionCalls, 0) + 50*ms)
	w.worker(1, 3).report()
	w.until("it is moved", 200*ms, func() bool { return w.swallow < 100 })
}

// Bug A44. The successor may be on a machine that the old worker cannot hear, and the group has nothing to hand over.
func TestTheSuccessorOfAWorkerThatGetsNoVotesWaitsForNoHandover(t *testing.T) {
	w := newWorld(t, 1, 1, 10)
	w.steady()
	w.swallow = 100
	for _, n := range []group.Node{1, 2} {
		r := &w.worker(1, n).nodes[0]
		r.Role, r.Serving, r.ShardSilent = mail.Recovering, false, true
	}
	old := w.worker(1, 3)
	old.nodes[0].Role = mail.Candidate
	w.until("it is moved", 2*health.Absence, func() bool { return w.swallow < 100 })
	w.spawn("launcher-0", invocation.Orders{Slot: old.Slot, Handover: true})
	w.workers[old.Slot][1].nodes = []mail.NodeReport{{Group: 1, Role: mail.Recovering}}
	w.workers[old.Slot][1].report()
	w.until("its successor is told", 100*ms, func() bool { return w.released > 0 })
}

// Bug K5. Each launch that went to a launcher which hears nothing cost a timeout.
func TestLaunchersThatHangAreFoundSideBySide(t *testing.T) {
	w := newWorld(t, 1, 1, 10)
	k := w.steady()
	silent, last := w.worker(1, 1), w.worker(1, 2).launcher
	w.hung = map[string]bool{}
	for _, l := range w.launchers {
		w.hung[l.Name] = l.Name != last
	}
	silent.paused = true
	w.until("it is given up", 2*health.Absence, func() bool { return k.totals.Silent > 0 })
	w.until("a launch", health.Doubt, func() bool {
		return slices.ContainsFunc(w.launches, func(l launchRecord) bool { return l.Slot == silent.Slot })
	})
}
