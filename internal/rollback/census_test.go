package rollback

import (
	"fmt"
	"math"
	"reflect"
	"slices"
	"testing"
	"time"
)

// relayed is a cluster that a chief cannot ask without relays.
const relayed = maxDirect

// relayBy has the bystander's section asked through the bystander, or else through another, which it returns.
func (w *world) relayBy(itself bool) *machine {
	relay, sections := w.bystander(), sectionsOf(w.chief().Machines())
	if !itself {
		relay = w.machines[len(w.machines)-1-sections]
	}
	w.chief().relay.through[(len(w.machines)-1)%sections] = relay.Host
	return relay
}

func (w *world) chiefs(befall func(*machine)) {
	for _, chief := range w.circle.Chiefs {
		befall(w.byHost[chief.Host])
	}
}

func (w *world) deafen() {
	for _, m := range w.machines {
		m.deaf = true
	}
}

// Bug N4. Nobody whom the shard asks itself has heard of what came after the snapshot.
func TestAllButABystanderGoBackWithTheirMemoryAndTheirClocks(t *testing.T) {
	for name, befall := range map[string]func(*world){
		"the taker asks it":          func(*world) {},
		"a relay asks it":            func(w *world) { w.relayBy(false) },
		"it is a relay":              func(w *world) { w.relayBy(true) },
		"its relay has died":         func(w *world) { w.relayBy(false).down = true },
		"its relay hangs":            func(w *world) { w.relayBy(false).delay = time.Hour },
		"the taker has died":         func(w *world) { w.chief().down = true },
		"every chief has died":       func(w *world) { w.chiefs(func(m *machine) { m.down = true }) },
		"no machine gets datagrams":  func(w *world) { w.relayBy(false); w.deafen() },
		"it gets no datagrams":       func(w *world) { w.bystander().deaf = true },
		"it is just in time":         func(w *world) { w.bystander().delay = section.patience - 2*relayTick },
		"its first datagram is lost": func(w *world) { w.keepsClearing(Late); w.relayBy(false); w.clears(Late); w.bystander().loses = 1 },
	} {
		t.Run(name, func(t *testing.T) {
			w := newLargeWorld(t, relayed)
			befall(w)
			if w.bystander().knowsBetter(); w.clears(10*time.Second) || w.asker.Fate() != Behind {
				t.Error("an old disk serves")
			}
		})
	}
}

func TestAShardThatHasNotGoneBackPassesEveryCensus(t *testing.T) {
	w := newLargeWorld(t, relayed)
	w.savedBy(1)
	for i, befall := range []func(){
		func() {},
		func() { w.bystander().delay = time.Hour },
		func() { w.relayBy(false).delay = time.Hour },
		func() { w.chief().delay = time.Hour },
		func() { w.chiefs(func(m *machine) { m.down = true }) },
		w.deafen,
	} {
		befall()
		for range 2 {
			if !w.within(5*time.Second, w.commit()) {
				t.Fatal("the shard is stopped after fault", i)
			}
		}
	}
}

// The bystander has answered one census truly, which still waits for another machine. Everything else then goes back.
func TestACallSharesNoCensusThatBeganBeforeIt(t *testing.T) {
	w := newLargeWorld(t, 30)
	w.machines[20].delay = section.patience - 10*ms
	w.clears(Prompt)
	if w.bystander().knowsBetter(); w.clears(time.Second) {
		t.Error("an old disk serves")
	}
}

// The machines have heard of what the shard did while its census was under way.
func TestACensusDoesNotStopAShardForItsOwnProgress(t *testing.T) {
	for _, renews := range []bool{false, true} {
		w := newLargeWorld(t, 30)
		w.chief().pause = Late
		w.pass(Late / 2)
		isClear := w.admit()
		w.pass(5 * ms)
		w.asker.Counted(run, count+1)
		if w.bystander().count = count + 1; renews {
			w.asker.Counted(run+1, count+1)
			w.bystander().run = run + 1
		}
		if !w.within(time.Second, isClear) {
			t.Error("the shard is stopped, where that it has begun another run is", renews)
		}
	}
}

func TestShardsShareACensus(t *testing.T) {
	const shards, times = 2 * maxStandings, 10
	w := newLargeWorld(t, 30)
	began, left := w.now, shards*times
	var ask func(shard, times int)
	ask = func(shard, times int) {
		w.chief().answer(Question{Number: w.Uint64(), Duty: ToCensus, Standings: []Standing{{Shard: shard, Run: run, Count: count}}}, false, func(Answer) {
			if left--; times > 1 {
				w.after(ms, func() { ask(shard, times-1) })
			}
		})
	}
	for shard := range shards {
		ask(shard, times)
	}
	for left > 0 && w.now < time.Minute {
		w.pass(ms)
	}
	if asked, most := w.bystander().asked, 2*(1+int((w.now-began)/w.asker.censusGap())); left > 0 || asked > most || asked > 2*(times+1) {
		t.Errorf("there were %d censuses in %v", asked, w.now-began)
	}
}

// The simulator refuses a message that is too large.
func TestTheLargestCensusFitsADatagram(t *testing.T) {
	w, far := newLargeWorld(t, relayed), Mark{1 << 41, math.MaxUint16}
	w.relayBy(false)
	var answered int
	for shard := range 200 {
		s := Standing{9000 + shard, math.MaxUint64, 1 << 34, far, slices.Repeat([]Mark{{1, 1}}, shard%2*(2+maxPetitions))}
		sent := Question{math.MaxUint64 - uint64(shard), ToCensus, 999, 1000, []Standing{s}, maxWait}
		if got, err := ParseQuestion(sent.Append(nil)); err != nil || len(s.Follows) > 0 && !reflect.DeepEqual(got, sent) {
			t.Fatalf("%v came back as %v, %v", sent, got, err)
		}
		w.chief().answer(sent, false, func(Answer) { answered++ })
	}
	if w.pass(time.Second); answered != 200 {
		t.Errorf("%d shards are answered", answered)
	}
	worst := Answer{Findings: slices.Repeat([]Finding{{math.MaxUint64, far, far}}, maxStandings)}
	if size := len(worst.Append(nil)); size > MaxSize {
		t.Errorf("its findings take %d bytes", size)
	}
}

// A firewall begins to drop datagrams just after a census has been very slow.
func TestAShardCallsItsTakerHoweverSlowTheLastWas(t *testing.T) {
	w := newLargeWorld(t, 30)
	w.deafen()
	if w.asker.petitioning.took = Longest; !w.clears(5 * time.Second) {
		t.Error("the shard is stopped")
	}
}

// Bug TT1.
func TestAChiefWithASlowLinkTakesNoCensus(t *testing.T) {
	w := nineSeated(t)
	for _, c := range []struct {
		slow int
		want string
	}{{0, "m1"}, {1, "m2"}, {2, "m1"}} {
		w.machines[c.slow].delay = Late
		for range 50 {
			w.clears(Late)
		}
		if got := w.asker.chief(w.now).Host; got != c.want {
			t.Errorf("once m%d is slow too, the taker is %s", c.slow, got)
		}
	}
}

// Bug TT1.
func TestAMachineWithASlowLinkSoonHoldsUpNoCensus(t *testing.T) {
	o := newPeer(Machine{})
	for i := range 3 {
		if (&poll{pace: section}).hear(99*ms, &slot{peer: o}, &Answer{}); o.silent != (i == 2) {
			t.Errorf("after %d slow answers, that it is hardly waited for is %v", i+1, o.silent)
		}
	}

	// Here each repeat of a question has its own slow answer.
	w := newLargeWorld(t, 30)
	w.bystander().delay = Late - 2*relayTick
	for i := range maxLates + 1 {
		if clears := w.clears(2 * Prompt); clears && i == 0 || !clears && i == maxLates {
			t.Errorf("after %d slow answers, that it is hardly waited for is %v", i, clears)
		}
		w.pass(time.Second)
	}
	w.bystander().delay = 0
	w.clears(time.Second)
	w.bystander().delay = Late - 2*relayTick
	if w.bystander().knowsBetter(); w.clears(time.Second) {
		t.Error("it is prompt again, and hardly waited for")
	}
}

// Bug TT5.
func TestASummonsIsRepeatedOftenOnceAnotherMachineHasAnswered(t *testing.T) {
	for _, c := range []struct {
		others time.Duration
		want   int
	}{{time.Hour, 3}, {0, 5}} {
		w := newLargeWorld(t, 30)
		for _, m := range w.machines {
			m.delay = c.others
		}
		w.bystander().delay = time.Hour
		w.chief().answer(Question{Duty: ToCensus, Standings: []Standing{{Run: run, Count: count}}}, false, func(Answer) {})
		w.pass(time.Second)
		if repeats := w.bystander().asked - w.bystander().called - 1; repeats != c.want {
			t.Errorf("beside answers of %v, it is repeated %d times", c.others, repeats)
		}
	}
}

func TestACensusGivesASilentBystanderItsTime(t *testing.T) {
	w := newLargeWorld(t, 30)
	if w.bystander().delay = time.Hour; w.clears(section.patience - ms) {
		t.Error("an old disk serves, before the bystander has had its time")
	}
}

// Bugs N3 and N4. Every other machine loses the shard's last moment, with no count in it.
func TestABystanderKnowsOfTheMarksInACensus(t *testing.T) {
	w := newLargeWorld(t, relayed)
	w.savedBy(1)
	for range 1000 {
		w.within(time.Duration(w.IntN(8000))*time.Microsecond, w.commit())
	}
	w.clears(time.Second)
	for _, m := range w.machines[len(w.circle.Members):] {
		if m.holds[0] != w.mark {
			t.Fatalf("the shard is at %v, and %s at %v", w.mark, m.Host, m.holds[0])
		}
	}
}

// Another shard sets the chief's pace, so this one's petitions could come at any moment between two censuses.
func TestACallWaitsForNoCensusButTheNext(t *testing.T) {
	for phase := time.Duration(0); phase < census.after(160); phase += 3 * ms {
		w := newLargeWorld(t, 160)
		var other func()
		other = func() {
			w.chief().answer(Question{Number: w.Uint64(), Duty: ToCensus, Standings: []Standing{{Shard: 1, Run: run, Count: count}}}, false, func(Answer) {})
			w.after(ms, other)
		}
		other()
		w.pass(Longest + phase)
		var waiting []func() bool
		for range 500 {
			waiting = append(waiting, w.admit())
			w.pass(ms)
			if late := len(waiting) - int((census.after(160)+censusLead)/ms) - 6; late > 100 && !waiting[late]() {
				t.Fatalf("from phase %v, call %d has missed a census", phase, late)
			}
		}
	}
}

func TestAShardGlancesNoMoreOftenThanItAsksForACensus(t *testing.T) {
	w := newLargeWorld(t, 160)
	w.keepsClearing(Late)
	seat, other := w.machines[0], w.bystander()
	seat.asked, other.asked = 0, 0
	for range 1000 {
		w.admit()
		w.pass(ms)
	}
	if glances := seat.asked - other.asked; glances > 5*other.asked/4 || glances < other.asked/2 {
		t.Errorf("%d glances beside %d censuses", glances, other.asked)
	}
}

// On a real network, some machine of many is always slow.
func TestACallWaitsForOneSlowAnswerAndNotForTwo(t *testing.T) {
	for _, machines := range []int{30, 160} {
		w, slow := newLargeWorld(t, machines), Prompt-2*relayTick
		w.bystander().delay = slow
		var waiting []func() bool
		for range 500 {
			waiting = append(waiting, w.admit())
			w.pass(ms)
			if late := len(waiting) - int((slow+census.after(machines)+censusLead)/ms) - 6; late > 100 && !waiting[late]() {
				t.Fatalf("among %d machines, call %d has waited for an earlier census", machines, late)
			}
		}
	}
}

func TestMachinesThatAreAllSlowAreAskedLess(t *testing.T) {
	for _, machines := range []int{30, 160} {
		w := newLargeWorld(t, machines)
		for _, m := range w.machines[len(w.circle.Members):] {
			m.delay = Prompt - 2*relayTick
		}
		w.keepsClearing(Longest)
		censuses := 0
		for next := w.chief().relay.next; w.now < 6*time.Second; w.pass(ms) {
			if w.admit(); next != w.chief().relay.next {
				next, censuses = w.chief().relay.next, censuses+1
			}
		}
		if most := int(1500 * ms / (2 * Prompt)); censuses == 0 || censuses > most {
			t.Errorf("%d machines had %d censuses, want at most %d", machines, censuses, most)
		}
	}
}

// stutter is the period of a machine that runs for 10 ms in each.
const stutter = 80 * ms

// staysBusy has a call come in each millisecond from now on.
func (w *world) staysBusy() { w.admit(); w.after(ms, w.staysBusy) }

// Bug QD1. Each call then waits for the next census, and for the 20 ms that a silent machine has, or else for its answer.
func TestOneBadMachineCostsACallOnlyItsOwnWait(t *testing.T) {
	for name, c := range map[string]struct {
		befall func(*machine)
		wait   time.Duration
	}{
		"dead":     {func(m *machine) { m.down = true }, Prompt},
		"hung":     {func(m *machine) { m.delay = time.Hour }, Prompt},
		"stutters": {func(m *machine) { m.pause = stutter }, stutter - 10*ms},
	} {
		for _, machines := range []int{14, 160} {
			t.Run(fmt.Sprint(name, machines), func(t *testing.T) {
				w := newLargeWorld(t, machines)
				c.befall(w.bystander())
				w.staysBusy()
				w.pass(2 * time.Second)
				w.keepsClearing(2*census.after(machines) + censusLead + c.wait + 2*relayTick)
			})
		}
	}
}

func TestAMachineThatHasPausedOnceKeepsItsTimeInACensus(t *testing.T) {
	w := newLargeWorld(t, 14)
	w.bystander().pause = time.Second
	for range 1000 {
		w.admit()
		w.pass(ms)
	}
	w.bystander().pause = 0
	w.clears(Late)
	w.bystander().delay = section.patience - 2*relayTick
	if w.bystander().knowsBetter(); w.clears(time.Second) {
		t.Error("an old disk serves")
	}
}

// Bug QD2.
func TestAChiefThatKeepsPausingTakesNoCensus(t *testing.T) {
	for _, machines := range []int{14, 160} {
		w := newLargeWorld(t, machines)
		w.chief().pause = stutter
		w.staysBusy()
		w.pass(2 * time.Second)
		if w.traffic(3 * time.Second); w.chief().petitioned > 0 || w.asker.chief(w.now).Host == w.chief().Host {
			t.Errorf("among %d machines it is still the chief", machines)
		}
	}
}

func TestAChiefThatSeldomPausesIsKept(t *testing.T) {
	w := newLargeWorld(t, 14)
	w.staysBusy()
	for range 10 {
		w.pass(Longest - w.now%Longest + 3*Longest/4)
		w.chief().pause = Longest
		w.pass(Longest / 4)
		w.chief().pause = 0
		if w.pass(Prompt); w.asker.chief(w.now).Host != w.chief().Host {
			t.Fatal("it is no longer the chief after", w.now)
		}
	}
}

// Bug QO1. It was given only 20 ms, also for five seconds after its last pause.
func TestAMachineThatStuttersKeepsItsTimeInACensus(t *testing.T) {
	for _, machines := range []int{24, relayed} {
		for phase := time.Duration(0); phase < stutter; phase += 16 * ms {
			for _, recovers := range []bool{false, true} {
				w := newLargeWorld(t, machines)
				w.bystander().pause = stutter
				w.staysBusy()
				if w.pass(8*stutter + phase); recovers {
					w.bystander().pause = 0
					w.pass(Late)
					w.bystander().delay = section.patience - 2*relayTick
				}
				if w.bystander().knowsBetter(); w.clears(3 * Late) {
					t.Errorf("among %d machines, an old disk serves from phase %v, where that the stutter is over is %t", machines, phase, recovers)
				}
			}
		}
	}
}

// One slow machine keeps each census open, and the others give the chief no reason to space them.
func TestAChiefHasOnlyAFewCensusesUnderWay(t *testing.T) {
	w := newLargeWorld(t, 14)
	w.bystander().delay = time.Hour
	for range int(section.patience/ms) - 5 {
		w.chief().answer(Question{Number: w.Uint64(), Duty: ToCensus, Standings: []Standing{{Run: run, Count: count}}}, false, func(Answer) {})
		w.pass(ms)
	}
	if asked := w.machines[12].asked; asked != maxRounds {
		t.Errorf("%d censuses have begun, and none is over", asked)
	}
}

// Bug BH3. A shard that has just started has heard from neither.
func TestDeadChiefsHoldUpANewShardOnlyOnce(t *testing.T) {
	w := newLargeWorld(t, 24)
	for _, m := range w.circle.Chiefs[:2] {
		w.byHost[m.Host].delay = time.Hour
	}
	if !w.clears(3 * Late) {
		t.Error("the first call still waits")
	}
}

// The shards must not be split among chiefs for longer than they need, since each asks every machine.
func TestShardsComeBackToAChiefThatWasHeldUp(t *testing.T) {
	w := newLargeWorld(t, 24)
	w.staysBusy()
	w.pass(2*Longest - census.patience - Late)
	w.chief().pause = Longest
	if w.pass(census.patience + 2*Prompt); w.asker.chief(w.now).Host == w.chief().Host {
		t.Error("the shard still waits for it")
	}
	w.chief().pause = 0 // it goes on at the next second
	w.pass(Late)
	if _, chiefs := w.traffic(Longest); chiefs != 1 || w.chief().petitioned == 0 {
		t.Errorf("%d chiefs are asked, and the first %d times", chiefs, w.chief().petitioned)
	}
}

// Bug TT1. Every call waited for its link, where any other machine with such a link has 20 ms.
func TestARelayWithASlowLinkIsReplaced(t *testing.T) {
	w := newLargeWorld(t, relayed)
	w.relayBy(true).delay = 3 * Prompt
	w.staysBusy()
	w.pass(3 * time.Second)
	if wait := w.longestWait(time.Second, w.admit); wait > 2*Prompt {
		t.Errorf("a call waits %v", wait)
	}
}

func TestTheChiefOfManyMachinesAsksOnlyItsRelays(t *testing.T) {
	const machines = 160
	w := newLargeWorld(t, machines)
	w.staysBusy()
	w.pass(Late)
	w.chief().sent = 0
	w.traffic(Late)
	if sent, rounds := w.chief().sent, w.bystander().asked; rounds == 0 || sent > (rounds+1)*sectionsOf(machines+1) {
		t.Errorf("it asks %d questions in %d rounds", sent, rounds)
	}
}
