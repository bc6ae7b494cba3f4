package rollback

import (
	"slices"
	"testing"
	"time"
)

func (w *world) delayAll(d time.Duration) {
	for _, m := range w.machines {
		m.delay, m.spread = d, 0
	}
}

// starveAll has each answer wait for a turn on a processor, which takes so long on average.
func (w *world) starveAll(d time.Duration) {
	for _, m := range w.machines {
		m.delay, m.spread = d, d
	}
}

// work returns the questions and calls a second in the time to come, and how many machines are asked for a census.
func (w *world) work(d time.Duration) (questions, calls, chiefs int) {
	for _, m := range w.machines {
		m.called = 0
	}
	questions, chiefs = w.traffic(d)
	for _, m := range w.machines {
		calls += m.called
	}
	return questions, int(time.Duration(calls) * time.Second / d), chiefs
}

// Bug QO4. Every shard has claims and votes waiting, as it has once its routes have lost their leaders.
func TestLateAnswersBringFewQuestionsAndCalls(t *testing.T) {
	t.Parallel()
	const machines, shards, most = 100, 8, 2500
	for _, delay := range []time.Duration{Late, 3 * Late, 2 * Longest} {
		w, _ := busyShards(t, machines, shards)
		var elect func(*host)
		elect = func(h *host) {
			h.demand.Critical = h.demand.Calls
			w.after(Late, func() { elect(h) })
		}
		for _, h := range w.shards {
			elect(h)
		}
		w.pass(Late)
		if w.delayAll(delay); delay < farthest { // or it would be a slow network
			w.starveAll(delay)
		}
		w.pass(8 * time.Second)
		questions, calls, chiefs := w.work(4 * time.Second)
		// A shard calls a machine of its circle once a second, and any other only if no datagram has come in time.
		mostCalls := shards * len(w.asker.members)
		if delay > Longest {
			mostCalls = shards * machines
		}
		if t.Log(delay, questions, calls, chiefs); questions-calls > most || calls > mostCalls || chiefs > 1 {
			t.Errorf("answers that take %v bring %d questions and %d calls a second, and %d chiefs", delay, questions, calls, chiefs)
		}
		w.delayAll(0)
		if w.pass(2 * time.Second); !w.within(Longest, w.admitCritical()) {
			t.Errorf("after answers that took %v, a call still waits", delay)
		}
		if w.pass(3 * time.Second); w.asker.slack > 0 {
			t.Errorf("after answers that took %v, the slack is still %v", delay, w.asker.slack)
		}
	}
}

// slackened returns a cluster whose machines are all late, but can be heard in their time.
func slackened(t *testing.T, befall func(*world)) *world {
	w := newLargeWorld(t, 40)
	befall(w)
	w.starveAll(4 * Prompt)
	w.staysBusy()
	for w.pass(Remembered / 2); w.asker.slack < maxWait; w.pass(Late) {
		if w.now > Remembered {
			t.Fatal("the slack is", w.asker.slack)
		}
	}
	return w
}

func TestAnOverloadHidesNoMachineWhoseQuestionIsLost(t *testing.T) {
	w := slackened(t, func(*world) {})
	w.machines[5].loses = 1
	k := w.nextLook()
	for !k.to[5].ended && w.asker.looking.cleared < k.calls {
		w.pass(ms)
	}
	if !k.to[5].heard {
		t.Error("a look has passed without it")
	}
}

// nextLook returns the next look to begin.
func (w *world) nextLook() *look {
	for since := w.now; ; w.pass(tick) {
		if open := w.asker.looking.open; len(open) > 0 && open[len(open)-1].began > since {
			return open[len(open)-1]
		}
	}
}

func TestAnOverloadHidesNoMachineThatGetsNoDatagrams(t *testing.T) {
	w := slackened(t, func(w *world) { w.bystander().deaf = true })
	w.bystander().knowsBetter()
	if w.pass(2 * Longest); w.asker.Fate() != Behind {
		t.Error("it has not been heard")
	}
}

// Bug DA2.
func TestAnOverloadHidesNoMachineWhoseDatagramsHaveJustStopped(t *testing.T) {
	for _, inCircle := range []bool{false, true} {
		w := slackened(t, func(*world) {})
		m := w.bystander()
		if inCircle {
			m = w.byHost[w.asker.members[len(w.asker.members)-1].Host]
		}
		m.deaf = true
		m.knowsBetter()
		if w.pass(3 * Longest); w.asker.Fate() != Behind {
			t.Error("it has not been heard; in the circle:", inCircle)
		}
	}
}

func TestAnOverloadLastsWhileLateChiefsDropQuestions(t *testing.T) {
	w := slackened(t, func(*world) {})
	for _, c := range w.circle.Chiefs {
		w.byHost[c.Host].delay = time.Hour
	}
	if w.pass(Remembered); w.asker.slack == 0 {
		t.Error("the shard asks as if all were well")
	}
	if w.pass(2 * Remembered); w.asker.slack > 0 {
		t.Error("dead chiefs keep the slack at", w.asker.slack)
	}
}

func TestOnlyAnOverloadBringsSlack(t *testing.T) {
	for name, befall := range map[string]func(*world){
		"a hiccup of all": func(w *world) { w.delayAll(Late); w.after(Late, func() { w.delayAll(0) }) },
		"a slow chief":    func(w *world) { w.chief().delay = 3 * Late },
		"a slow network":  func(w *world) { w.delayAll(Prompt / 2) },
		"a firewall": func(w *world) {
			for _, m := range w.machines {
				m.deaf = true
			}
		},
	} {
		w := newLargeWorld(t, 40)
		w.staysBusy()
		w.pass(time.Second)
		befall(w)
		for range 100 {
			if w.pass(3 * Prompt); w.asker.slack > 0 {
				t.Fatalf("%s brings a slack of %v", name, w.asker.slack)
			}
		}
	}
}

// Bug QO4.
func TestShardsKeepAChiefThatIsTheMostStarvedOfAll(t *testing.T) {
	w, _ := busyShards(t, 40, 1)
	w.delayAll(3 * Late)
	w.pass(Remembered / 2)
	w.chief().delay = 5 * Longest
	if _, chiefs := w.traffic(Remembered); chiefs != 1 {
		t.Errorf("%d chiefs are asked", chiefs)
	}
}

// mostSlack returns the most that the shard has in the time to come.
func (w *world) mostSlack(d time.Duration) (most time.Duration) {
	for range d / Prompt {
		w.pass(Prompt)
		most, w.inputs = max(most, w.asker.slack), nil // it is never resumed
	}
	return most
}

// Bug DB1.
func TestASlowNetworkKeepsNoSlack(t *testing.T) {
	t.Parallel()
	for _, roundTrip := range []time.Duration{30 * ms, 60 * ms, 120 * ms} {
		for _, zones := range []bool{false, true} {
			w := newLargeWorld(t, 14)
			w.staysBusy()
			w.pass(time.Second)
			for i, m := range w.machines {
				if !zones || i%3 > 0 {
					m.delay, m.spread = roundTrip, roundTrip/8
				}
			}
			w.bystander().delay = time.Hour
			if first, then := w.mostSlack(3*time.Second), w.mostSlack(5*time.Second); first > 2*Late || then > 0 {
				t.Errorf("a round trip of %v (between zones: %v) brings a slack of %v, and then %v", roundTrip, zones, first, then)
			}
		}
	}
}

func TestAClusterThatIsStarvedFromItsStartHasASlack(t *testing.T) {
	w := newLargeWorld(t, 40)
	w.starveAll(Late)
	w.staysBusy()
	w.pass(3 * time.Second)
	var slacks []time.Duration
	for range 100 {
		slacks = append(slacks, w.mostSlack(Late))
	}
	slices.Sort(slacks)
	if t.Log(slacks[0], slacks[50]); slacks[0] == 0 || slacks[50] < maxWait {
		t.Errorf("the slack is %v at least, and %v as a rule", slacks[0], slacks[50])
	}
}

// Bug DB2.
func TestLostDatagramsKeepNoSlack(t *testing.T) {
	t.Parallel()
	for _, loss := range []float64{.2, .4, .6} {
		w := newLargeWorld(t, 14)
		w.delayAll(2 * ms)
		w.loss = loss
		w.staysBusy()
		if slack := w.mostSlack(Remembered); slack > 0 {
			t.Errorf("a loss of %v brings a slack of %v", loss, slack)
		}
		w = slackened(t, func(*world) {})
		w.delayAll(2 * ms)
		w.loss = loss
		w.pass(Remembered)
		if slack := w.mostSlack(Remembered / 2); slack > 0 {
			t.Errorf("after an overload, a loss of %v keeps a slack of %v", loss, slack)
		}
	}
}

// Bug DB3.
func TestCallsGoOnWhenDatagramsAreBlockedInAnOverload(t *testing.T) {
	w := slackened(t, func(*world) {})
	for _, m := range w.machines {
		m.deaf = true
	}
	if wait := w.longestWait(Remembered/2, w.admit); wait > 3*Longest {
		t.Errorf("a call waits %v", wait)
	}
}
