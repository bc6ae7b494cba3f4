package rollback

import (
	"fmt"
	"slices"
	"testing"
	"time"
)

func TestHowManyMachinesSaveAMark(t *testing.T) {
	for machines := ManyMachines; machines < 30; machines++ {
		if saves := Saves(machines, 1); machines-(machines-1)/2 < saves {
			t.Errorf("a minority of %d machines stops a shard that waits for %d", machines, saves)
		}
		for zone := (machines + 2) / 3; zone <= machines-2; zone++ {
			if saves := Saves(machines, zone); machines-zone < saves {
				t.Errorf("a zone with %d of %d machines stops a shard that waits for %d", zone, machines, saves)
			}
		}
	}
	for machines, spare := range map[int]int{3: -1, 5: -1, 6: 1, 7: 1, 8: 2, 19: 2} {
		if p := (Panel{Need: Saves(machines, 1) - 1}); p.Spare() != spare {
			t.Errorf("%d machines prove a disk whole without %d", machines, p.Spare())
		}
	}
}

// The floor is one round trip and one sync after the commit.
func TestAWriteWaitsForOneRoundTripAndOneSync(t *testing.T) {
	for _, machines := range []int{5, 6, 8} {
		w := newWorld(t, machines-1)
		w.savedBy(Saves(machines, 1) - 1)
		for _, m := range w.machines {
			m.delay = ms / 2
		}
		for range 100 {
			if !w.within(ms/2+w.machines[0].sync+2*tick, w.commit()) {
				t.Fatalf("on %d machines a write still waits", machines)
			}
			w.pass(2 * looks.gap)
		}
	}
}

func TestWritesWaitOnlyWhileHalfOfTheMachinesAreDown(t *testing.T) {
	for _, machines := range []int{6, 7, 8} {
		for name, ail := range map[string]func(*machine, bool){
			"they are dead":    func(m *machine, is bool) { m.down = is },
			"their disks hang": func(m *machine, is bool) { m.sync = map[bool]time.Duration{true: time.Hour, false: ms}[is] },
		} {
			w, minority := newWorld(t, machines-1), (machines-1)/2
			w.savedBy(Saves(machines, 1) - 1)
			for _, m := range w.machines[:minority] {
				ail(m, true)
			}
			for i := range 20 {
				if !w.within(time.Second, w.commit()) || i > maxOwed && !w.within(2*Prompt-ms, w.commit()) {
					t.Fatalf("%s: a minority of %d holds up write %d", name, machines, i)
				}
			}
			ail(w.machines[minority], true)
			isClear := w.commit()
			if w.within(5*time.Second, isClear) {
				t.Fatalf("%s: a write is confirmed, and too few of %d have saved it", name, machines)
			}
			if ail(w.machines[0], false); !w.within(time.Second, isClear) {
				t.Fatalf("%s: a write still waits", name)
			}
		}
	}
}

func TestMarksAreSavedThoughNoDatagramPasses(t *testing.T) {
	w := newWorld(t, 5)
	w.savedBy(3)
	w.deafen()
	w.within(time.Second, w.commit())
	for i := range 100 {
		if !w.within(Prompt, w.commit()) {
			t.Fatalf("write %d still waits", i)
		}
	}
}

func TestALargeClustersShardTellsFewMachinesOfFewMarks(t *testing.T) {
	w := newLargeWorld(t, 30)
	w.circle.Shards = 32
	w.seat()
	w.savedBy(4)
	for range 1000 {
		w.within(ms, w.commit())
	}
	var asked int
	for _, m := range w.machines {
		asked += m.askedToSave
	}
	if most := toldAtOnce * int(time.Second/saves.after(32)+5); asked > most {
		t.Errorf("%d questions in a second, and not %d", asked, most)
	}
}

func TestAnOldPanelSavesMarksUntilItIsDropped(t *testing.T) {
	w := newWorld(t, 4)
	old, next := Panel{Witnesses: w.hosts(w.machines[:2]...), Need: 2}, Panel{Witnesses: w.hosts(w.machines[2:]...), Need: 2}
	w.asker.SavedBy(old, next)
	for _, lacking := range []int{0, 3} {
		w.machines[lacking].sync = time.Hour
		isClear := w.commit()
		if w.within(time.Second, isClear) {
			t.Errorf("a write is confirmed, and m%d has not saved it", lacking)
		}
		if w.machines[lacking].sync = ms; !w.within(time.Second, isClear) {
			t.Error("a write still waits")
		}
	}
}

func TestAStepThatTheShardHasNotTakenShowsThatItHasGoneBack(t *testing.T) {
	w := newWorld(t, 1)
	w.savedBy(1)
	w.machines[0].holds[0] = Mark{w.mark.Step + 2, 1}
	if w.within(time.Second, w.commit()) || w.asker.Fate() != Behind {
		t.Error("an old disk serves")
	}
}

// Bug N4. The shard goes back by a few writes, and takes as many steps again before the one machine that knows is heard.
func TestAShardDoesNotStepPastAMachineThatKnowsLittleMore(t *testing.T) {
	for _, isLarge := range []bool{false, true} {
		for _, again := range []int{0, 3, 4, 100} {
			for _, goesBack := range []bool{true, false} {
				w := newWorld(t, 5)
				if isLarge {
					w = newLargeWorld(t, relayed)
				}
				w.savedBy(1)
				write := func(times int) {
					for range times {
						w.within(2*Prompt, w.commit())
					}
				}
				write(1)
				resume, then, knows := w.snapshot(), w.mark, w.bystander()
				if write(3); goesBack {
					resume()
					for _, m := range w.machines[:len(w.machines)-1] {
						m.holds[0], m.saved = then, then
					}
				}
				knows.down = true
				write(again)
				w.pass(Prompt)
				knows.down, knows.loses = false, 0
				if again > 0 {
					knows.loses = 1 // so it is first asked about a mark whose answer never comes
					knows.Meet([]Standing{{Run: run, Count: count, Mark: w.mark}})
				}
				switch clears := w.clears(time.Second); {
				case goesBack && clears:
					t.Errorf("an old disk serves, on %d machines and after %d steps", len(w.machines)+1, again)
				case !goesBack && (!clears || !w.within(time.Second, w.commit()) || !w.clears(time.Second) || knows.holds[0] != w.mark):
					t.Errorf("a machine that was only cut off stops the shard, or stays at %v", knows.holds[0])
				}
			}
		}
	}
}

// Each seed draws a cluster and its faults. Some resume the shard's machine, for long enough that the others' clocks show it.
func TestSeeds(t *testing.T) {
	n := uint64(300)
	if testing.Short() {
		n = 40
	}
	for seed := range n {
		t.Run(fmt.Sprint(seed), func(t *testing.T) { t.Parallel(); playSeed(t, seed) })
	}
}

func playSeed(t *testing.T, seed uint64) {
	machines := []int{3, 5, 6, 7, 8, 12, relayed}[seed%7]
	w := newWorldOf(t, machines-1, seed)
	if machines == relayed {
		w.enlarge()
	}
	panel := w.savedBy(Saves(len(w.circle.Members)+1, 1) - 1)
	type write struct {
		Mark
		isClear func() bool
	}
	var held []write
	var confirmed, lost Mark
	check := func() {
		held = slices.DeleteFunc(held, func(k write) bool {
			if !k.isClear() {
				return false
			}
			saved := len(panel.Witnesses) - panel.Silent(func(host string) bool { return w.byHost[host].saved.Step >= k.Step })
			switch confirmed = k.Mark; {
			case lost.Step != 0:
				t.Fatalf("an old disk serves: %v is confirmed, and %v is lost", k.Mark, lost)
			case saved < panel.Need || w.home.Step < k.Step:
				t.Fatalf("an answer shows %v, whose loss too few would see", k.Mark)
			}
			return true
		})
	}
	play := func(d time.Duration) {
		for end := w.now + d; w.now < end; check() {
			if m := w.machines[w.IntN(len(w.machines))]; w.IntN(8) == 0 {
				m.delay, m.sync = []time.Duration{0, 0, 0, ms, 30 * ms, 300 * ms, time.Hour}[w.IntN(7)], []time.Duration{ms, ms, 40 * ms}[w.IntN(3)]
				m.deaf, m.down, w.loss = w.IntN(8) == 0, w.IntN(8) == 0, []float64{0, 0, .05, .3}[w.IntN(4)]
			}
			isClear := w.commit()
			held = append(held, write{w.mark, isClear})
			w.pass(time.Duration(w.ExpFloat64() * float64(15*ms)))
		}
	}
	calm := func() {
		for _, m := range w.machines {
			m.delay, m.sync, m.deaf, m.down, w.loss = 0, ms, false, false, 0
		}
		w.pass(3 * time.Second)
		check()
	}
	play(time.Second)
	if seed%2 == 0 {
		calm()
		resume, then := w.snapshot(), w.mark
		play(3 * MaxAbsence)
		if resume(); confirmed.Step > then.Step {
			lost = confirmed
		}
		held = nil
	}
	play(2 * time.Second)
	calm()
	if fate := w.asker.Fate(); seed%2 == 1 && (fate != Serves || len(held) > 0) {
		t.Errorf("once faults have stopped, its fate is %v and %d answers are held", fate, len(held))
	}
}

// Bug YF1.
func TestMachinesOutsideTheCircleSaveMarksWhileMostOfItIsDead(t *testing.T) {
	w := newLargeWorld(t, 30)
	w.asker.SavedBy(Panel{Witnesses: w.hosts(w.machines...), Need: 4, Ranked: 2})
	for _, m := range w.machines[2:14] {
		m.down = true
	}
	for i := range 30 {
		if !w.within(2*time.Second, w.commit()) {
			t.Fatalf("write %d still waits", i)
		}
	}
}

// Bug YF2. No disk waits for the word of a machine that has only a launcher.
func TestOneMachineThatADiskWaitsForSavesEachMark(t *testing.T) {
	w := newWorld(t, 7)
	w.asker.SavedBy(Panel{Witnesses: w.hosts(w.machines...), Need: 4, Ranked: 2})
	w.machines[0].sync, w.machines[1].sync = time.Hour, time.Hour
	isClear := w.commit()
	if w.within(time.Second, isClear) {
		t.Error("a write is confirmed, and only launchers' machines have saved it")
	}
	if w.machines[1].sync = ms; !w.within(time.Second, isClear) {
		t.Error("a write still waits")
	}
}

// Bug N3. No call follows the write, whose own round came before its commit.
func TestEveryMachineSoonHearsOfTheLastMark(t *testing.T) {
	for _, w := range []*world{newWorld(t, 11), newLargeWorld(t, 100)} {
		w.savedBy(1)
		w.keepsClearing(Late)
		for range 3 {
			w.clears(time.Second)
			w.mark = Mark{w.mark.Step + 1, 1}
			mark := w.mark
			w.do(func(a *Asker) { a.Committed(mark) })
			w.demand.Step = mark.Step
			if w.wake(0); !w.within(time.Second, func() bool { return w.grant.Step == mark.Step }) {
				t.Fatal("a write waits")
			}
			w.pass(spreadAfter + 2*census.most)
			if i := slices.IndexFunc(w.machines, func(m *machine) bool { return m.holds[0] != w.mark }); i >= 0 {
				t.Fatalf("machine %d of %d has not heard of the last write", i, len(w.machines))
			}
		}
		w.pass(2 * Longest)
		asked := w.bystander().asked
		if w.pass(time.Minute); w.bystander().asked != asked {
			t.Error("an idle shard goes on asking")
		}
	}
}
