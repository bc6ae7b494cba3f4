package rollback

import (
	"testing"
	"time"
)

// pauses has the shard's own clock show a gap.
func (w *world) pauses() {
	now := w.now
	w.do(func(a *Asker) { a.Away(now, now-2*MaxAbsence) })
}

// pausesUnawares has only the others' clocks show one.
func (w *world) pausesUnawares() {
	for _, m := range w.machines {
		m.ahead, m.ranOn = m.ahead+2*MaxAbsence, m.ranOn+2*MaxAbsence
	}
}

// Bug N4. One machine is resumed, and reaches only those that were cut off while it ran on.
// One of those may have gone back too, if it has not run all the time.
func TestAnAbsenceCountsAsARestartUnlessEveryWitnessAnswers(t *testing.T) {
	for name, c := range map[string]struct {
		pause func(*world)
		other func(*machine)
	}{
		"its clock shows it":  {(*world).pauses, nil},
		"only the others' do": {(*world).pausesUnawares, nil},
		"another was paused":  {(*world).pauses, func(m *machine) { m.woke = m.w.now + m.ranOn }},
		"another has restarted, and only the others' clocks show it": {(*world).pausesUnawares, func(m *machine) { m.woke = m.w.now + m.ranOn }},
		"another's clocks hide its pause": {(*world).pauses, func(m *machine) {
			m.ahead, m.ranOn, m.woke = m.ahead-2*MaxAbsence, m.ranOn-2*MaxAbsence, never/2
		}},
	} {
		for machines, spare := range map[int]int{5: 0, 6: 1, 8: 2} {
			if c.other == nil && machines >= ManyMachines {
				spare++
			}
			for silent := range spare + 3 {
				w := newWorld(t, machines-1)
				w.savedBy(Saves(machines, 1) - 1)
				w.keepsClearing(Prompt)
				for _, m := range w.machines[:silent] {
					m.delay = time.Hour
				}
				if c.pause(w); c.other != nil {
					c.other(w.machines[machines-2])
				}
				switch clears := w.clears(5 * time.Second); {
				case silent <= spare && (!clears || w.asker.Fate() != Serves):
					t.Errorf("%s: the shard stops beside %d silent machines of %d", name, silent, machines)
				case silent > spare && (clears || w.asker.Fate() != Absent):
					t.Errorf("%s: an old disk serves beside %d silent machines of %d", name, silent, machines)
				}
			}
		}
	}
}

func TestAMachineThatRestartedBeforeAnAbsenceAccountsForIt(t *testing.T) {
	w := newWorld(t, 5)
	w.savedBy(3)
	w.keepsClearing(Prompt)
	w.machines[0].delay, w.machines[1].delay, w.machines[2].woke = time.Hour, time.Hour, w.now
	w.keepsClearing(2 * Longest)
	if w.pauses(); !w.clears(5 * time.Second) {
		t.Error("the shard stops")
	}
}

func TestWhatIsNoAbsenceStopsNoShard(t *testing.T) {
	for name, befall := range map[string]func(*world){
		"only the shard's process is paused": (*world).pauses,
		"one other clock runs ahead":         func(w *world) { w.machines[3].ahead, w.machines[3].ranOn = time.Hour, time.Hour },
		"every other clock is set forward":   func(w *world) { w.machines[2].ahead, w.machines[3].ahead = time.Hour, time.Hour },
	} {
		w := newWorld(t, 4)
		w.steady = time.Hour
		w.savedBy(1)
		w.keepsClearing(Prompt)
		w.machines[0].delay, w.machines[1].delay = time.Hour, time.Hour
		if befall(w); !w.clears(5 * time.Second) {
			t.Error("the shard stops:", name)
		}
	}
}

// The model found this. The machines of the new panel all answer, and were never told anything.
func TestANewPanelExcusesNoAbsence(t *testing.T) {
	w := newWorld(t, 4)
	old, next := Panel{Witnesses: w.hosts(w.machines[:2]...), Need: 1}, Panel{Witnesses: w.hosts(w.machines[2:]...), Need: 1}
	w.asker.SavedBy(old)
	w.machines[0].delay = time.Hour
	w.pauses()
	if w.asker.SavedBy(old, next); w.clears(5 * time.Second) {
		t.Error("an old disk serves")
	}
}

func TestALargeClustersAbsenceIsAccountedForByItsWholePanel(t *testing.T) {
	for silent, want := range map[int]Fate{2: Serves, 3: Absent} {
		w := newLargeWorld(t, 30)
		w.asker.SavedBy(Panel{Witnesses: w.hosts(w.machines...), Need: 4})
		w.keepsClearing(Late)
		for _, m := range w.machines[len(w.machines)-silent:] {
			m.delay = time.Hour
		}
		if w.pauses(); w.clears(5*time.Second) != (want == Serves) || w.asker.Fate() != want {
			t.Errorf("beside %d silent bystanders, its fate is %v", silent, w.asker.Fate())
		}
	}
}
