package rollback

import (
	"testing"
	"time"
)

func (w *world) delayAll(d time.Duration) {
	for _, m := range w.machines {
		m.delay = d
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
		w.delayAll(delay)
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
	w.delayAll(3 * Prompt)
	w.staysBusy()
	if w.pass(Remembered / 2); w.asker.slack < looks.patience {
		t.Fatal("the slack is", w.asker.slack)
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
