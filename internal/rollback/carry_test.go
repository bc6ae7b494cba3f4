package rollback

import (
	"testing"
	"time"
)

// petitions asks the chief for a census. Its answer's finding is nil until it has come.
func (w *world) petitions(s Standing) (found *[]Finding) {
	found = new([]Finding)
	w.chief().answer(Question{Number: w.Uint64(), Duty: ToCensus, Standings: []Standing{s}}, false, func(a Answer) { *found = a.Findings })
	return found
}

// The bystander knows of a later mark. Nothing reaches it until the next round, and then only that round's first question.
func TestAnAnswerSettlesOnlyTheEarlierQuestionsThatItCovers(t *testing.T) {
	before, own, lost := Mark{8, 1}, Mark{9, 1}, Mark{10, 1}
	first := Standing{Run: run, Count: count, Mark: own, Follows: []Mark{before}}
	for name, c := range map[string]struct {
		later   Standing
		settles bool
	}{
		"the same":                  {first, true},
		"its next mark":             {Standing{Run: run, Count: count, Mark: Mark{10, 0xf}, Follows: []Mark{own}}, true},
		"the lost mark":             {Standing{Run: run, Count: count, Mark: lost, Follows: []Mark{own}}, true},
		"another life of the shard": {Standing{Run: run, Count: count, Mark: Mark{9, 2}, Follows: []Mark{before}}, false},
		"another run":               {Standing{Run: run + 1, Count: count, Mark: own}, false},
		"another shard":             {Standing{Shard: 1, Run: run, Count: count, Mark: own}, false},
	} {
		t.Run(name, func(t *testing.T) {
			w := newLargeWorld(t, 30)
			knows := w.bystander()
			knows.holds[0], knows.down = lost, true
			found := w.petitions(first)
			w.pass(section.again + 2*relayTick)
			w.chief().relay.next, knows.down = w.now, false
			w.petitions(c.later)
			w.pass(relayTick)
			knows.down = true
			w.pass(relayTick)
			switch {
			case (*found != nil) != c.settles:
				t.Error("that the first census is over is", !c.settles)
			case c.settles && (*found)[0].High != lost && (*found)[0].Low != lost:
				t.Errorf("an old disk serves: it is shown only %v", *found)
			}
		})
	}
}

func TestAnAnswerAboutOneShardSettlesNothingForAnother(t *testing.T) {
	w := newLargeWorld(t, 30)
	w.bystander().loses = 1
	one := Standing{Run: run, Count: count}
	w.petitions(one)
	found := w.petitions(Standing{Shard: 1, Run: run, Count: count})
	w.pass(relayTick)
	w.chief().relay.next, w.bystander().holds[1] = w.now, Mark{9, 1}
	w.petitions(one)
	if w.pass(Prompt); *found == nil || (*found)[0].High.Step != 9 {
		t.Errorf("an old disk serves: it is shown only %v", *found)
	}
}

func TestALostDatagramCostsABusyClusterOnlyOneRound(t *testing.T) {
	w := newLargeWorld(t, 30)
	w.staysBusy()
	for range 20 {
		w.bystander().loses = 1
		if wait := w.longestWait(Late, w.admit); wait > Prompt {
			t.Fatalf("a call waits %v", wait)
		}
	}
	if w.chief().relay.peer(w.bystander().Machine).silent {
		t.Error("the machine has lost its time")
	}
}

// Every open round used to ask it again after 5 and 10 ms.
func TestAMachineThatIsHeldUpIsAskedLittleMoreThanTheRest(t *testing.T) {
	// A question that is 20 ms overdue may have been lost, and is repeated.
	for pause, percent := range map[time.Duration]int{Prompt + 8*ms: 110, 2 * Prompt: 130} {
		for _, roundTrip := range []time.Duration{2 * ms, 8 * ms} {
			w := newLargeWorld(t, 42)
			w.delayAll(roundTrip)
			w.bystander().pause = pause
			w.staysBusy()
			w.pass(time.Second)
			w.traffic(time.Second)
			if asked, rounds := w.bystander().asked, int(time.Second/census.after(43)); asked > percent*rounds/100 {
				t.Errorf("at %v a round trip and pauses of %v, it is asked %d times in %d rounds", roundTrip, pause, asked, rounds)
			}
		}
	}
}

// It may be back, with a link that loses datagrams, and alone know better.
func TestAMachineThatHasBeenSilentIsAskedThriceInEachRound(t *testing.T) {
	w := newLargeWorld(t, 42)
	w.bystander().delay = time.Hour
	w.staysBusy()
	w.pass(time.Second)
	var asked int // while it has time to answer
	w.chief().beforeAsking = func(now time.Duration, q *Question) {
		if p, s := w.chief().relay.find(q.Number); s.Host == w.bystander().Host && now-p.began < section.ifSlow {
			asked++
		}
	}
	w.traffic(time.Second)
	if rounds := w.machines[len(w.machines)-2].asked; asked < 3*rounds-3 {
		t.Errorf("it has %d tries in %d rounds", asked, rounds)
	}
}

// That is how many it had when four rounds each repeated every question.
func TestAMachineThatFallsSilentHasManyTriesInItsTime(t *testing.T) {
	w := newLargeWorld(t, 42)
	w.staysBusy()
	w.pass(time.Second)
	w.bystander().delay = time.Hour
	if w.traffic(section.patience); w.bystander().asked < 24 {
		t.Errorf("it has %d tries", w.bystander().asked)
	}
}

// Bug QO1. Its pause outlasts all the rounds that may be under way, and it has paused again before the next.
func TestOneStallCostsAMachineNoneOfItsTime(t *testing.T) {
	for phase := time.Duration(0); phase < stutter; phase += 8 * ms {
		w := newLargeWorld(t, 24)
		for _, m := range w.machines {
			m.delay = Prompt/2 + ms
		}
		w.staysBusy()
		w.pass(8*stutter + 12*ms)
		w.bystander().pause = stutter
		w.pass(stutter + phase)
		if w.bystander().knowsBetter(); w.clears(3 * Late) {
			t.Error("an old disk serves from phase", phase)
		}
	}
}
