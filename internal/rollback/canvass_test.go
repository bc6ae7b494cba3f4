package rollback

import (
	"testing"
	"time"
)

// canvassed returns a large cluster in which no call waits for a census, so only a canvass asks a bystander.
func canvassed(t *testing.T, machines int) *world {
	w := newLargeWorld(t, machines)
	w.asker.petitioning.cleared = 1 << 62
	return w
}

func TestACriticalCallWaitsForEveryMachine(t *testing.T) {
	w := canvassed(t, 30)
	if w.bystander().delay = time.Hour; !w.within(time.Second, w.admitCritical()) {
		t.Error("a machine that hangs stops a critical call")
	}
	for name, befall := range map[string]func(*machine){
		"it is prompt":               func(*machine) {},
		"it is just in time":         func(m *machine) { m.delay = canvass.ifSlow - ms },
		"the first datagram is lost": func(m *machine) { m.loses = 1 },
	} {
		w := canvassed(t, 30)
		w.within(time.Second, w.admitCritical()) // so no call makes up for a datagram
		befall(w.bystander())
		if w.bystander().knowsBetter(); w.within(time.Second, w.admitCritical()) {
			t.Error("an old disk serves:", name)
		}
	}
}

// Just above twelve machines a circle may have them all. A glance still asks only three.
func TestACriticalCallWaitsForEveryMachineOfACircleThatHasThemAll(t *testing.T) {
	w := canvassed(t, 11)
	w.clears(ms)
	if w.machines[2].knowsBetter(); w.within(Late, w.admitCritical()) {
		t.Error("an old disk serves")
	}
}

// Bug N4.
func TestACriticalCallWaitsForAMachineThatGetsNoDatagrams(t *testing.T) {
	w := canvassed(t, 30)
	w.bystander().deaf, w.bystander().delay = true, canvass.patience-2*ms
	if w.bystander().knowsBetter(); w.within(time.Second, w.admitCritical()) {
		t.Error("an old disk serves")
	}
}

// Bug N4.
func TestCriticalCallsBeyondABurstWaitForTheNextCanvass(t *testing.T) {
	w := canvassed(t, 30)
	w.asker.canvassing.owes = w.now + time.Second
	var isClear func() bool
	for range 100 {
		if isClear = w.admitCritical(); w.within(ms, isClear) {
			t.Fatal("an old disk serves: nobody has been asked")
		}
	}
	if !w.within(time.Second, isClear) || w.bystander().asked != 1 {
		t.Errorf("the calls do not share one canvass: a machine was asked %d times", w.bystander().asked)
	}
}

func TestDeadMachinesHoldUpOnlyOneCanvass(t *testing.T) {
	w := canvassed(t, 300)
	for _, m := range w.machines[200:] {
		m.delay = time.Hour
	}
	for _, within := range []time.Duration{2 * canvass.patience, 2 * canvass.ifSlow, time.Second, canvass.patience} {
		if !w.within(within, w.admitCritical()) {
			t.Fatal("a call still waits after", within)
		}
	}
}

// It takes over a second to call them all.
func TestACanvassWaitsForTheLastOfAThousandMachinesThatGetNoDatagrams(t *testing.T) {
	w := canvassed(t, 1200)
	if w.deafen(); !w.within(2*time.Second, w.admitCritical()) {
		t.Fatal("a call still waits")
	}
	w.bystander().delay = canvass.patience - 2*ms
	if w.bystander().knowsBetter(); w.within(3*time.Second, w.admitCritical()) {
		t.Error("an old disk serves")
	}
}

// Bug QD1. The answers to censuses passed for the canvass's own, so it never seemed to have fallen quiet.
func TestADeadMachineCostsACriticalCallOnlyItsOwnWait(t *testing.T) {
	w := newLargeWorld(t, 14)
	w.clears(Late)
	w.bystander().delay = time.Hour
	var waiting []func() bool
	for range 3000 {
		waiting = append(waiting, w.admitCritical())
		w.pass(ms)
		if late := len(waiting) - int((canvass.ifSlow+canvass.ifSlow/canvassBurst)/ms) - 4; late > 500 && !waiting[late]() {
			t.Fatalf("call %d still waits", late)
		}
	}
}

// The first canvass's call is answered truly, but slowly. The second began meanwhile.
func TestACanvassThatOverlapsAnotherCallsAMachineThatGetsNoDatagrams(t *testing.T) {
	w := canvassed(t, 30)
	w.bystander().deaf, w.bystander().delay = true, canvass.patience-2*ms
	w.within(canvass.ifSlow+5*ms, w.admitCritical())
	if w.bystander().knowsBetter(); w.within(time.Second, w.admitCritical()) {
		t.Error("an old disk serves")
	}
}

// Bug QO3. A census gives such a machine only 20 ms.
func TestACriticalCallWaitsForAMachineWithASlowLink(t *testing.T) {
	slowed := func() *world {
		w := canvassed(t, 30)
		w.bystander().delay = canvass.patience - 2*ms
		w.within(time.Second, w.admitCritical())
		return w
	}
	w := slowed()
	if w.bystander().knowsBetter(); w.within(time.Second, w.admitCritical()) {
		t.Error("an old disk serves")
	}
	w = slowed()
	w.bystander().delay = time.Hour
	for _, within := range []time.Duration{canvass.patience + 2*ms, canvass.ifSlow + 2*ms} {
		if !w.within(within, w.admitCritical()) {
			t.Error("once it has died, a call still waits after", within)
		}
	}
}

func TestCanvassesThatOverlapFeedNoOverload(t *testing.T) {
	for _, c := range []struct{ slow, want int }{{1, 1 + canvassBurst}, {20, 1}} {
		w := canvassed(t, 30)
		for _, m := range w.machines[len(w.machines)-c.slow:] {
			m.delay = canvass.patience - 2*ms
		}
		w.within(time.Second, w.admitCritical())
		for range 200 {
			w.within(ms, w.admitCritical())
		}
		if open := len(w.asker.canvasses); open != c.want {
			t.Errorf("beside %d slow machines, %d canvasses are under way", c.slow, open)
		}
	}
}
