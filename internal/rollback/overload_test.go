package rollback

import (
	"slices"
	"testing"
	"time"
)

// busyShards gives a large cluster so many shards, with the same nine chiefs. Each has a call every 5 ms.
// It returns a function that tells how long the calls since its last use have waited, on average.
func busyShards(t *testing.T, machines, shards int) (w *world, waited func() time.Duration) {
	const every = 5 * ms
	w = newWorld(t, machines)
	all := w.circle.Members
	var calls, waiting int
	for i := range shards {
		own := all[9+9*i:][:9]
		w.circle = Circle{Chiefs: all[:9], Members: append(all[:9:9], own...), Shards: shards}
		w.circle.Rest = append(append(w.circle.Rest, all[9:9+9*i]...), all[18+9*i:]...)
		for seat := range 3 {
			w.circle.Seats = append(w.circle.Seats, []string{own[3*seat].Host, own[3*seat+1].Host, own[3*seat+2].Host})
		}
		w.startShard(i)
		h := w.host
		var call func()
		call = func() {
			calls, waiting = calls+1, waiting+int(h.demand.Calls-h.grant.Calls)
			h.demand.Calls++
			h.inputs = nil // it is never resumed
			h.wake(0)
			w.after(every, call)
		}
		w.after(Late, call)
	}
	return w, func() time.Duration {
		defer func() { calls, waiting = 0, 0 }()
		return every * time.Duration(waiting) / time.Duration(calls)
	}
}

// traffic returns how many questions a second are asked in the time to come, and how many machines are asked for a census.
func (w *world) traffic(d time.Duration) (questions, chiefs int) {
	for _, m := range w.machines {
		m.asked, m.petitioned = 0, 0
	}
	w.pass(d)
	for _, m := range w.machines {
		questions, chiefs = questions+m.asked, chiefs+min(m.petitioned, 1)
	}
	return int(time.Duration(questions) * time.Second / d), chiefs
}

// Bug QO4. Shards left a chief that was late, and each further chief asked every machine, which made all of them late.
func TestAnOverloadBringsFewerQuestionsAndEndsWithItsCause(t *testing.T) {
	t.Parallel()
	w, waited := busyShards(t, 160, 16)
	w.load = 1
	w.pass(2 * Late)
	calm, _ := w.traffic(2 * Late)

	w.load = 160
	w.pass(3 * time.Second)
	if questions, chiefs := w.traffic(3 * time.Second); questions > calm/2 || chiefs > 3 {
		t.Errorf("in the overload %d chiefs bring %d questions a second, for %d before", chiefs, questions, calm)
	}

	w.load = 1
	w.pass(2 * time.Second)
	waited()
	questions, chiefs := w.traffic(2 * Late)
	if wait := waited(); questions > 11*calm/10 || chiefs != 1 || wait > census.after(160) {
		t.Errorf("after it %d chiefs bring %d questions a second, and a call waits %v", chiefs, questions, wait)
	}
}

// overloaded returns a cluster in which the chief has found the machines slow.
func overloaded(t *testing.T) *world {
	w := newLargeWorld(t, 40)
	for _, m := range w.machines[len(w.circle.Members):] {
		m.delay = Prompt - 2*relayTick
	}
	w.staysBusy()
	w.pass(2 * time.Second)
	return w
}

// Bug QO4.
func TestShardsAskLessOfEveryKindInAnOverload(t *testing.T) {
	w := overloaded(t)
	w.savedBy(1)
	w.traffic(ms)
	for range 1000 {
		w.admitCritical()
		w.within(ms, w.commit())
	}
	censuses := int(time.Second / (2 * Prompt))
	if n := w.chief().petitioned; n == 0 || n > censuses {
		t.Errorf("there were %d petitions", n)
	}
	if n := w.machines[0].askedToSave; n == 0 || n > 2*censuses {
		t.Errorf("there were %d saves", n)
	}
	// Each census asks it up to three times.
	if n := w.bystander().asked - 3*w.chief().petitioned; n > canvassBurst+censuses/2 {
		t.Errorf("there were %d canvasses", n)
	}
}

func TestAClusterThatHasBecomeSmallForgetsItsChiefsPause(t *testing.T) {
	w := overloaded(t)
	w.circle = Circle{Members: w.circle.Members}
	w.pass(Late)
	w.seat()
	w.savedBy(1)
	for i := range 100 {
		if !w.within(Prompt/2, w.commit()) && i > 20 {
			t.Fatal("write", i, "still waits")
		}
	}
}

func TestAChiefThatDiesInAnOverloadIsReplaced(t *testing.T) {
	w, _ := busyShards(t, 40, 1)
	w.load = 160
	if w.pass(5 * time.Second); !w.asker.isOverloaded(w.now) {
		t.Fatal("the shard sees no overload")
	}
	w.chief().delay = time.Hour
	w.pass(2 * Longest)
	for i := range 10 {
		if !w.clears(Longest) {
			t.Fatal("call", i, "still waits")
		}
	}
}

// A call makes two round trips: to the chief, and from there to every machine.
func TestASlowNetworkIsNoOverload(t *testing.T) {
	const machines, roundTrip = 42, Prompt / 2
	w, waited := busyShards(t, machines, 1)
	for _, m := range w.machines {
		m.delay = roundTrip
	}
	w.pass(time.Second)
	waited()
	w.pass(time.Second)
	if wait := waited(); wait > 2*roundTrip+2*census.after(machines) {
		t.Errorf("a call waits %v", wait)
	}
}

// On full processors any chief pauses, and two would ask twice as much.
func TestAChiefThatPausesInAnOverloadIsKept(t *testing.T) {
	w := overloaded(t)
	w.chief().pause = stutter
	if w.pass(5 * time.Second); w.asker.peer(w.chief().Machine).stutteredAt != never {
		t.Error("it has asked to be replaced")
	}
}

// longestWait has a call come every 10 ms for a time, and returns the longest that any has waited.
func (w *world) longestWait(d time.Duration, admit func() func() bool) (longest time.Duration) {
	const every = 10 * ms
	var waiting []func() bool
	for range d / every {
		waiting, w.inputs = append(waiting, admit()), nil // it is never resumed
		w.pass(every)
		waiting = slices.DeleteFunc(waiting, func(isClear func() bool) bool { return isClear() })
		longest = max(longest, every*time.Duration(len(waiting)))
	}
	return longest
}

// Bug WF1. An election takes several such calls in a row, and each is given up after store.Timeout.
func TestCriticalCallsGoOnWhenAZoneFallsSilent(t *testing.T) {
	t.Parallel()
	for _, machines := range []int{160, 500} {
		w := newLargeWorld(t, machines)
		w.staysBusy()
		w.pass(Late)
		for i, m := range w.machines {
			if i/7%3 == 1 { // with the chief, and in every section
				m.delay = time.Hour
			}
		}
		w.pass(3 * Late)
		if wait := w.longestWait(3*time.Second, w.admitCritical); wait > 2*canvass.patience {
			t.Errorf("among %d machines a call waits %v", machines, wait)
		}
	}
}

// Bug WF1.
func TestASlowNetworkLeavesTimeForAnElection(t *testing.T) {
	t.Parallel()
	w := newLargeWorld(t, 160)
	for _, m := range w.machines {
		m.delay = Prompt - 2*relayTick
	}
	w.staysBusy()
	w.pass(time.Second)
	if wait := w.longestWait(2*time.Second, w.admitCritical); wait > maxYield+Late {
		t.Errorf("a call waits %v", wait)
	}
}

// Bug WF2. So many late machines pass for an overload.
func TestAChiefThatKeepsPausingWithItsZoneTakesNoCensus(t *testing.T) {
	w := newLargeWorld(t, 14)
	for i, m := range w.machines {
		if i%3 == 0 {
			m.pause = Longest - Late
		}
	}
	w.staysBusy()
	// The zone alone passes for one only at first, so the rest have a hiccup too.
	w.after(5*time.Second, func() { w.delayAll(Late + Prompt); w.after(2*Late, func() { w.delayAll(0) }) })
	if w.pass(7 * time.Second); w.chief().pause == 0 || !w.asker.isOverloaded(w.now) {
		t.Fatal("the shard sees no overload")
	}
	if w.keepsClearing(2 * Late); !w.asker.isOverloaded(w.now) {
		t.Error("the overload has not lasted")
	}
}

// Bug WH2. A cluster may have 10,000 machines.
func TestTheDebtOfTheLargestCanvassesIsKept(t *testing.T) {
	cost := canvass.after(10_000)
	for _, next := range []time.Duration{cost, cost / 2} {
		v := canvassing{owes: canvassBurst * cost, cost: cost}
		if debt := v.debtAt(0, next); debt != canvassBurst*next {
			t.Errorf("%d canvasses of %v make a debt of %v", canvassBurst, next, debt)
		}
	}
}

// Bug WF2. Calls waited out five of the chief's pauses, and a write takes several calls.
func TestAChiefThatBeginsToPauseWithItsZoneIsSoonLeft(t *testing.T) {
	waitIf := func(chiefPauses bool) time.Duration {
		w := newLargeWorld(t, 14)
		w.staysBusy()
		w.pass(time.Second)
		for i, m := range w.machines {
			if i%3 == 0 && (chiefPauses || m != w.chief()) {
				m.pause = Longest - Late
			}
		}
		w.pass(2 * time.Second) // two pauses, each of them twice as long as a shard's patience
		return w.longestWait(3*time.Second, w.admit)
	}
	if wait := waitIf(false); wait > 2*Late {
		t.Fatalf("beside a chief that is well, a call waits %v", wait)
	}
	if wait := waitIf(true); wait > 2*Late {
		t.Errorf("a call waits %v for the chief", wait)
	}
}
