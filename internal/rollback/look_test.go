package rollback

import (
	"errors"
	"slices"
	"testing"
	"time"

	"github.com/ferrybook/mayfly/internal/verify/knownissue"
)

// Bug A39. The machines without shards are apt to ail together, as under a flood of calls.
func TestAShardHardlyWaitsForMachinesThatHaveBeenSlow(t *testing.T) {
	for _, delay := range []time.Duration{850 * ms, time.Hour} {
		w := newWorld(t, 8)
		for _, m := range w.machines[:4] {
			m.delay = delay
		}
		if !w.clears(looks.patience + ms) {
			t.Error("the first call still waits")
		}
		for range 2 * Remembered / (3 * time.Second) {
			w.keepsClearing(3 * Prompt)
		}
	}
}

// Bug A39. Four machines without shards are waited for only once.
func TestAShardDoesWithoutFrontMachinesThatHaveBeenSlow(t *testing.T) {
	for _, delay := range []time.Duration{850 * ms, time.Hour} {
		w := newWorld(t, 8)
		for _, m := range w.machines[seeds:] {
			m.delay = delay
		}
		if !w.clears(Longest + ms) {
			t.Error("the first call still waits")
		}
		for range 2 * Remembered / (3 * time.Second) {
			w.keepsClearing(3 * Prompt)
		}
	}
}

// Every other machine is slow, and not so slow that it counts as silent.
func TestSlowMachinesDelayACallByOneQuestion(t *testing.T) {
	w := newWorld(t, 1)
	w.machines[0].delay = Longest - 100*ms
	w.keepsClearing(w.machines[0].delay + 2*Late)
}

func TestACallThatNobodyHeardOfIsClearedOnceSomeoneAnswers(t *testing.T) {
	w := newWorld(t, 1)
	w.machines[0].delay = time.Hour
	isClear := w.admit()
	if w.within(10*time.Second, isClear) {
		t.Fatal("it is cleared, and no other machine has answered")
	}
	if w.machines[0].delay = 0; !w.within(2*time.Second, isClear) {
		t.Fatal("it waits for another call")
	}
}

func TestALookoutAsksFewQuestionsHoweverLargeTheCluster(t *testing.T) {
	w := newWorld(t, 1000)
	for range 1000 {
		w.clears(ms)
	}
	if asked := w.machines[0].asked; asked == 0 || asked > 4 {
		t.Errorf("each machine was asked %d times in a second", asked)
	}
}

// Every machine but one has gone back with the shard.
func TestALookoutClearsNoCallOnceAMachineKnowsBetter(t *testing.T) {
	story := func(wasSilent bool, delay time.Duration) (err error) {
		w := newWorld(t, 8)
		knows := w.machines[7]
		if wasSilent {
			knows.delay = time.Hour
		}
		w.keepsClearing(2 * looks.patience)
		knows.delay = delay
		if knows.knowsBetter(); w.clears(Longest) {
			err = errors.New("an old disk serves")
		}
		if knows.delay = time.Hour; w.clears(3 * time.Second) {
			t.Error("it serves after it has heard better")
		}
		return err
	}
	if err := story(false, looks.patience-ms); err != nil {
		t.Error("it answers in time:", err)
	}
	if err := story(true, Prompt-ms); err != nil {
		t.Error("it was silent at the snapshot:", err)
	}
	// Until it answers, it might be dead.
	knownissue.Expect(t, "N4", "an old disk serves", story(false, 2*looks.patience))
}

// Bug A81.
func TestALookoutWaitsLongerWhenThereIsCauseForDoubt(t *testing.T) {
	for name, resume := range map[string]func(w *world){
		"those that answer first were cut off, and know no better": func(w *world) {
			for _, m := range w.machines {
				m.ahead = time.Minute
			}
			w.machines[7].delay = Longest - ms
		},
		"the machines with shards have gone back too, and the rest are all slow": func(w *world) {
			for _, m := range w.machines[seeds:] {
				m.ahead, m.delay = time.Minute, Longest-ms
			}
		},
	} {
		w := newWorld(t, 8)
		w.keepsClearing(Prompt)
		resume(w)
		if w.machines[7].knowsBetter(); w.clears(3 * time.Second) {
			t.Error("an old disk serves:", name)
		}
	}
}

func TestAClockThatKeepsLeapingStopsNoShard(t *testing.T) {
	const round = 200 * ms
	w := newWorld(t, 8)
	w.machines[0].delay = round
	var leap func()
	leap = func() { w.machines[7].ahead += time.Hour; w.after(round/4, leap) }
	leap()
	for range 4 {
		w.keepsClearing(5 * round)
	}
}

// Bug A82. Every store call of the cluster waited for any one machine that just met its deadline.
func TestASlowMachineHoldsUpFewCalls(t *testing.T) {
	for name, ail := range map[string]func(*machine){
		"it is far away":      func(m *machine) { m.delay = 60 * ms },
		"it is just in time":  func(m *machine) { m.delay = looks.patience - ms },
		"it stutters":         func(m *machine) { m.pause = looks.patience },
		"its pauses are long": func(m *machine) { m.pause = 850 * ms },
	} {
		w := newWorld(t, 8)
		ail(w.machines[7])
		w.keepsClearing(2 * looks.patience)
		for range 4 {
			if w.keepsClearing(3 * Prompt); t.Failed() {
				t.Fatal(name)
			}
		}
	}
}

// The first question has been answered truly, and only slowly. The shard then goes back.
func TestAnAnswerClearsNoCallThatCameAfterItsQuestion(t *testing.T) {
	w := newWorld(t, 1)
	w.machines[0].delay = 2 * looks.again / 3
	w.clears(looks.gap)
	if w.machines[0].knowsBetter(); w.clears(time.Second) {
		t.Error("an old disk serves")
	}
}

// The machine that knows better was held up, and still owes the answer to the first question after the snapshot.
func TestAnAnswerFromBeforeAShardWentBackClearsNoCall(t *testing.T) {
	w := newWorld(t, 1)
	w.clears(time.Second)
	resume := w.snapshot()
	w.machines[0].delay = looks.gap
	w.clears(tick)
	resume()
	w.machines[0].delay = 2 * looks.gap
	if w.machines[0].knowsBetter(); w.clears(time.Second) {
		t.Error("an old disk serves")
	}
}

// Bug N4. The shard's machine is a seed, and goes back with one other. Two have died, and its connection to the fifth is stale.
func TestOnlyMostSeedsCutAMachinesTimeShort(t *testing.T) {
	w := newWorld(t, 4)
	for i := range w.circle.Members {
		w.circle.Members[i].Seed = true
	}
	w.circle.Quorum = 2
	w.seat()
	w.machines[2].delay, w.machines[3].delay = time.Hour, time.Hour
	w.keepsClearing(looks.patience + 2*looks.gap)
	w.machines[1].delay = Longest - 10*ms
	if w.machines[1].knowsBetter(); w.clears(3 * time.Second) {
		t.Error("an old disk serves")
	}
}

// No datagram reaches the machine that knows better: a firewall drops them, or its name has another address by now.
// It was silent at the snapshot, so no call had got through either.
func TestASmallClustersShardCallsAMachineThatHasBeenSilent(t *testing.T) {
	w := newWorld(t, 8)
	knows := w.machines[7]
	knows.deaf, knows.delay = true, time.Hour
	w.keepsClearing(2 * looks.patience)
	knows.delay = Prompt - ms
	if knows.knowsBetter(); w.clears(Longest) {
		t.Error("an old disk serves")
	}
}

func TestOnlyCallsThatAreAnsweredPutTheBlameOnAFirewall(t *testing.T) {
	for name, restarts := range map[string]bool{"a firewall": false, "a restart": true} {
		w := newWorld(t, 4)
		m := w.machines[0]
		call := func(times int) {
			for end := m.called + times; m.called < end; {
				w.clears(10 * ms)
			}
		}
		m.deaf, m.down = true, restarts // after a restart, a call may get there before any datagram
		call(blockedAfter)
		m.down = false
		call(2)
		if warned := slices.Contains(w.warnings, NoDatagrams); warned == restarts {
			t.Errorf("%s: that it warns of a firewall is %v", name, warned)
		}
	}
}

// A large cluster's shard does this well: see TestASilentMachineLosesItsSeatUntilItIsBack.
func TestASilentMachineOfASmallClusterSoonHoldsUpNoCall(t *testing.T) {
	w := newWorld(t, 8)
	w.keepsClearing(2 * looks.gap)
	w.machines[7].delay = time.Hour
	for range 60 {
		w.clears(time.Second)
	}
	var err error
	if !w.clears(2 * looks.gap) {
		err = errors.New("after a minute, a call still waits for it")
	}
	knownissue.Expect(t, "A250", "a call still waits", err)
}

// Bug A250. This is the least that the rule allows: the next look, and the time that a slow machine has in it.
func TestASilentMachineOfSixCostsACallOnlyItsOwnWait(t *testing.T) {
	for _, leisure := range []time.Duration{0, 10 * ms} {
		w := newWorld(t, 5)
		w.machines[4].delay, w.demand.Leisure = time.Hour, leisure
		var busy func()
		busy = func() { w.admit(); w.after(ms, busy) }
		busy()
		w.pass(time.Second)
		w.keepsClearing(looks.after(5) + looks.ifSlow + 2*tick)
	}
}

// nineSeated has the machines in three seats, and no call waits for a census.
func nineSeated(t *testing.T) *world {
	w := newLargeWorld(t, 9)
	w.asker.petitioning.cleared = 1 << 62
	w.keepsClearing(2 * looks.gap)
	return w
}

func TestASilentMachineLosesItsSeatUntilItIsBack(t *testing.T) {
	w := nineSeated(t)
	if w.machines[6].delay = time.Hour; !w.clears(Prompt + looks.patience + 2*looks.gap) {
		t.Error("the first call still waits")
	}
	for range 5 {
		w.keepsClearing(2 * looks.gap)
	}
	w.machines[6].delay = 0
	for range 2 {
		w.keepsClearing(2 * looks.gap)
	}
	if w.machines[6].knowsBetter(); w.clears(time.Second) {
		t.Error("an old disk serves")
	}
}

// The machine that knows better has no seat, and is next in line for none. The circle
// has just been swept and no census is due, so only the failed glance can have it asked in time.
func TestAGlanceThatFallsShortHasTheWholeCircleAsked(t *testing.T) {
	for name, befall := range map[string]func(*machine){
		"a seated machine has died": func(m *machine) { m.down = true },
		"a seated machine hangs":    func(m *machine) { m.delay = time.Hour },
	} {
		w := nineSeated(t)
		w.pass(Longest)
		if !w.clears(2*looks.gap) || w.now-w.asker.swept > 2*looks.gap {
			t.Fatal("the circle has not just been swept")
		}
		befall(w.machines[3])
		w.machines[8].knowsBetter()
		if w.clears(3*time.Second) || w.asker.Fate() != Behind {
			t.Error("an old disk serves:", name)
		}
	}
}

func TestASilentMachineWithoutASeatHoldsUpNoCall(t *testing.T) {
	w := nineSeated(t)
	w.machines[7].delay = time.Hour
	w.keepsClearing(2 * looks.gap)
}

// Every machine is overloaded, or the shard's own is.
func TestALookoutAsksNoMoreOnceEveryAnswerIsLate(t *testing.T) {
	w := nineSeated(t)
	aSecond := func() (asked, called int) {
		for range 1000 {
			w.clears(ms)
		}
		for _, m := range w.machines {
			asked, called, m.asked, m.called = asked+m.asked, called+m.called, 0, 0
		}
		return asked, called
	}
	aSecond()
	calm, _ := aSecond()
	for _, delay := range []time.Duration{15 * ms, 30 * ms, 300 * ms, 0} {
		for _, m := range w.machines {
			m.delay = delay
		}
		for i := 0; i < 3 && delay > 0; i++ {
			if asked, called := aSecond(); asked > calm || called > len(w.machines) {
				t.Fatalf("with answers of %v it asks %d questions a second, and makes %d calls, for %d and none", delay, asked, called, calm)
			}
		}
	}
	aSecond()
	w.keepsClearing(2 * looks.gap)
}

func TestAQuietShardLooksAsSeldomAsItsStoreAllows(t *testing.T) {
	for name, c := range map[string]struct {
		leisure, callEvery time.Duration
		least, most        int // looks in a second
	}{
		"quiet and slow":  {10 * ms, 2 * ms, 100, 125},
		"quiet and quick": {ms, 2 * ms, 190, 220},
		"busy":            {0, ms / 2, 190, 220},
	} {
		w := nineSeated(t)
		w.demand.Leisure, w.machines[0].asked = c.leisure, 0
		for range time.Second / c.callEvery {
			w.clears(c.callEvery)
		}
		if asked := w.machines[0].asked; asked < c.least || asked > c.most {
			t.Errorf("%s: %d looks in a second", name, asked)
		}
		w.keepsClearing(max(c.leisure, 2*looks.gap))
	}
}

func TestAShardThatHasNobodyToAskAnswersAtOnce(t *testing.T) {
	if w := newWorld(t, 0); !w.clears(0) || !w.within(0, w.admitCritical()) {
		t.Error("a call still waits")
	}
}

func TestAMachineThatHasMissedManyMarksCatchesUp(t *testing.T) {
	w := newWorld(t, 11)
	w.savedBy(1)
	for _, down := range []bool{false, true, false} {
		w.bystander().down = down
		for range 20 {
			w.within(Prompt, w.commit())
		}
	}
	if w.clears(Prompt); w.bystander().holds[0] != w.mark {
		t.Errorf("the shard is at %v, and the last machine at %v", w.mark, w.bystander().holds[0])
	}
}
