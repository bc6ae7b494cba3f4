package keeper

import (
	"testing"
	"time"

	"github.com/ferrybook/mayfly/internal/health"
	"github.com/ferrybook/mayfly/internal/proto/mail"
)

// Bug O12. The machine starts 125 workers a second, and was asked for all 705 at once.
func TestWorkersThatComeBackCallOffMostOfTheirSuccessors(t *testing.T) {
	w := newWorld(t, 140, 1, 1)
	w.steady()
	w.perStart = 8 * ms
	w.each(func(f *fakeWorker) { f.paused = true })
	w.run(4 * time.Second)
	born := w.born
	if len(w.launches) < 100 {
		t.Fatalf("only %d launches during the pause", len(w.launches))
	}
	w.each(func(f *fakeWorker) {
		f.paused = false
		f.report()
		f.checkFence()
	})
	w.run(10 * time.Second)
	if late := w.born - born; late > 100 || !w.staffed() {
		t.Errorf("%d successors started after the pause; all staffed: %v", late, w.staffed())
	}
}

// Bug O15. On real cores, the crews that were started first served, and left too little for the last to start on.
func TestTheSuccessorsOfDeadWorkersDoNotWaitForTheWindow(t *testing.T) {
	w := newWorld(t, 140, 1, 1)
	w.steady()
	w.perStart = 8 * ms
	w.each(func(f *fakeWorker) { f.exit(false) })
	w.until("705 launches", time.Second, func() bool { return len(w.launches) >= 705 })
}

func (w *world) untilALaunch() {
	w.until("a launch", 3*time.Second, func() bool { return len(w.launches) > 0 })
}

// Bug O7. A crew's launches stood as far apart as the news of its deaths.
func TestAfterAStormCrewsGetTheirQuorumsOneAfterAnother(t *testing.T) {
	w := newWorld(t, 140, 1, 1)
	w.steady()
	w.perStart = 8 * ms
	w.each(func(f *fakeWorker) { w.loop.After(time.Duration(f.Slot.Node)*20*ms, func() { f.paused = true }) })
	w.untilALaunch()
	w.run(2 * time.Second)
	quorate := 0
	for _, g := range w.groups {
		if w.running(g) >= 3 {
			quorate++
		}
	}
	if quorate < 50 {
		t.Errorf("%d starts have given %d groups a quorum", w.born-705, quorate)
	}
	w.until("all staffed", 5*time.Second, w.staffed)
}

// Bugs O7 and O15. With no window, the launches that quorums need must still be the first. They take 3.4 s of the cores.
func TestAfterAKillEveryCrewGetsItsQuorumBeforeTheRest(t *testing.T) {
	w := newWorld(t, 140, 1, 1)
	w.steady()
	w.perStart = 8 * ms
	w.each(func(f *fakeWorker) { w.loop.After(time.Duration(f.Slot.Node)*20*ms, func() { f.exit(false) }) })
	w.run(2 * time.Second)
	took := w.until("every quorum", 2*time.Second, w.quorate)
	w.until("all staffed", 5*time.Second-took, w.staffed)
}

func TestTheWindowWidensWhileWorkersStartPromptly(t *testing.T) {
	if testing.Short() {
		t.Skip("it is slow")
	}
	w := newWorld(t, 1000, 1, 1)
	w.steady()
	w.each(func(f *fakeWorker) { f.exit(false) })
	w.until("every quorum", 2500*ms, w.quorate)

	// Only the successors of workers that hang have a window.
	w.until("all staffed", 5*time.Second, w.staffed)
	w.run(10 * time.Second)
	w.launches = nil
	w.each(func(f *fakeWorker) { f.paused = true })
	w.untilALaunch()
	w.until("every quorum again", 2500*ms, w.quorate)
}

// Bug O14. The cores are idle, so the window can only do harm. The rest of the five seconds is for the elections.
func TestSlowStartsDoNotKeepTheWindowShut(t *testing.T) {
	if testing.Short() {
		t.Skip("it is slow")
	}
	for name, c := range map[string]struct {
		routes, launchers int
		told, takes       time.Duration
	}{
		"a long cold start":     {400, 3, time.Second, time.Second},
		"a slow program":        {140, 1, coldStart, 550 * ms},
		"one very big launcher": {1500, 1, 400 * ms, 400 * ms},
	} {
		t.Run(name, func(t *testing.T) {
			w := newWorld(t, c.routes, 1, c.launchers)
			k := w.steady()
			k.opt.ColdStart, w.slowStart = c.told, c.takes
			w.each(func(f *fakeWorker) { f.paused = true })
			w.untilALaunch()
			w.until("every quorum", 3500*ms, w.quorate)
		})
	}
}

// Bug O12. In a congestion the answer to a roll call comes long after the first word.
func TestAWorkerThatSpeaksAgainIsGivenTimeToAnswer(t *testing.T) {
	w := newWorld(t, 1, 1, 1)
	k := w.steady()
	f := w.worker(1, 2)
	f.paused, w.rationed, w.ration = true, true, 0
	w.run(4 * time.Second)
	k.do(func() { k.Receive([]mail.Message{f.describe()}) })
	w.rationed = false
	w.run(600 * ms)
	w.wantLaunches(0)
	w.until("a successor, since no answer comes", time.Second, w.staffed)
}

// Bug O13. The allowance put off both the repeat and the verdict, and its end brought both at once.
func TestWorkersWhoseRollCallWasLostInACongestionAreAskedAgain(t *testing.T) {
	w := newWorld(t, 20, 1, 1)
	k := w.steady()
	answers := func(count int, took time.Duration) {
		k.do(func() {
			for range count {
				k.congestion.Observe(took, w.now())
			}
		})
	}
	for i := range 40 {
		w.each(func(f *fakeWorker) { f.paused = i < 20 })
		answers(50, 2*time.Second)
		w.run(100 * ms)
	}
	answers(50_000, ms)
	w.run(3 * time.Second)
	w.wantLaunches(0)
}

// Bug A45. A keeper that wakes finds the last words of a dead worker, before it has heard its own mail again.
func TestAKeepersPauseDoesNotPutOffASuccessor(t *testing.T) {
	w := newWorld(t, 1, 1, 1)
	k := w.steady()
	f := w.worker(1, 2)
	f.paused, w.rationed, w.ration = true, true, 0
	w.run(4 * time.Second)
	k.paused = true
	last := f.describe()
	k.do(func() { k.Receive([]mail.Message{last}) })
	f.vanish()
	w.run(10 * time.Second)
	k.paused, w.rationed = false, false
	k.do(func() {})
	w.until("a successor", 2*time.Second, w.staffed)
}

// Bug O13. The mail is held up for less than makes the keeper stand back, and no letter has yet come to say how late it is.
func TestNoWorkerIsGivenUpWhileTheKeepersOwnLetterIsOverdue(t *testing.T) {
	w := newWorld(t, 1, 1, 1)
	k := w.steady()
	f := w.worker(1, 2)
	f.paused = true
	w.until("a roll call", health.Absence, func() bool { return k.crews[1].slots[1].holder.rollCall.open })
	w.run(100 * ms)
	w.until("the keeper's letter", aliveEvery, func() bool { return w.now() < k.membership.keepers[k.opt.Name]+20*ms })
	w.mailStops, f.paused = w.now()+850*ms, false // until after the verdict is due
	w.run(850 * ms)
	if !k.active() {
		t.Fatal("the keeper has stood back")
	}
	w.run(3 * time.Second)
	if k.totals.Silent > 0 {
		t.Error("the worker was given up")
	}
}

// provision takes each record's first incarnation, as the making of a route does.
func (w *world) provision() {
	for _, g := range w.groups {
		for _, n := range g.Nodes() {
			w.counters[g.Partition(n)] = 1
		}
	}
}

// Bug L50. The keeper has heard no worker, so only the launchers can tell it that they are paused and not dead.
func TestAKeeperThatStartsDuringAPauseHasAWindow(t *testing.T) {
	w := newWorld(t, 140, 1, 1)
	w.provision()
	w.steady().dead = true
	w.perStart = 8 * ms
	w.each(func(f *fakeWorker) { f.paused = true })
	w.start("keeper")
	w.untilALaunch()
	w.run(2 * time.Second)
	born := w.born
	w.each(func(f *fakeWorker) {
		f.paused = false
		f.report()
		f.checkFence()
	})
	w.run(10 * time.Second)
	if late := w.born - born; late > 100 || !w.staffed() {
		t.Errorf("%d successors started after the pause; all staffed: %v", late, w.staffed())
	}
}

// Bug O15, after a restart of everything.
func TestAKeeperThatStartsAfterAKillHasNoWindow(t *testing.T) {
	w := newWorld(t, 140, 1, 1)
	w.provision()
	w.steady().dead = true
	w.perStart = 8 * ms
	w.each((*fakeWorker).vanish)
	w.start("keeper")
	w.untilALaunch()
	w.until("705 launches", 2*health.Doubt, func() bool { return len(w.launches) >= 705 })
}

// Bug K280. Another crew's launches are never heard from, so to wait for them is no use.
func TestNoSuccessorWaitsForAQuorumWhoseLaunchesKeepFailing(t *testing.T) {
	w := newWorld(t, 2, 1, 10)
	k := w.steady()
	lost, other := w.groups[len(w.groups)-1], w.groups[len(w.groups)-2]
	w.swallow = 1000
	for _, n := range lost.Nodes() {
		w.worker(lost.Crew, n).exit(false)
	}
	w.until("its launches are given up", 10*time.Second, func() bool { return k.totals.Unheard >= 5 })
	w.worker(other.Crew, 2).paused = true
	w.until("a worker is given up", 5*time.Second, func() bool { return k.totals.Silent > 0 })
	w.until("its successor is launched", health.Doubt, k.crews[other.Crew].slots[1].launching)
}

// Bug O7. Every crew has its quorum, and the workers may only be paused.
func TestACrowdOfSilentWorkersIsGivenTimeToWake(t *testing.T) {
	w := newWorld(t, 100, 1, 10)
	k := w.steady()
	w.each(func(f *fakeWorker) { f.paused = f.Slot.Node == 2 })
	w.until("they are given up", 5*time.Second, func() bool { return k.totals.Silent >= 100 })
	if w.run(time.Second); len(w.launches) > 50 {
		t.Errorf("%d have been replaced", len(w.launches))
	}
	w.until("they are replaced", health.Absence, func() bool { return len(w.launches) >= 100 })
}
