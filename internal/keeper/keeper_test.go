package keeper

import (
	"fmt"
	"reflect"
	"slices"
	"testing"
	"time"

	"github.com/ferrybook/mayfly/internal/proto/group"
	"github.com/ferrybook/mayfly/internal/proto/mail"
)

// steady starts a keeper, and returns once all is staffed and has calmed down.
func (w *world) steady() *fakeKeeper {
	w.Helper()
	k := w.start("keeper")
	w.until("all staffed", 3*time.Second, w.staffed)
	w.run(4 * time.Second)
	w.launches = nil
	return k
}

func (w *world) wantLaunches(n int) {
	w.Helper()
	if len(w.launches) != n {
		w.Fatalf("%d launches, want %d; the first: %+v", len(w.launches), n, w.launches[:min(3, len(w.launches))])
	}
}

func TestStaffsEverySlotOnceAndOnItsOwnMachine(t *testing.T) {
	w := newWorld(t, 200, 1, 7)
	k := w.start("keeper")
	w.until("all staffed", 2*time.Second, w.staffed)
	w.run(10 * time.Second)
	w.wantLaunches(201 * 5)

	load, seen := map[string]int{}, map[string]bool{}
	for _, l := range w.launches {
		load[l.launcher]++
		key := fmt.Sprint(l.Slot.Crew, l.launcher)
		if seen[key] {
			t.Errorf("crew %d has two workers on %s", l.Slot.Crew, l.launcher)
		}
		seen[key] = true
	}
	for name, n := range load {
		if n < 135 || n > 152 {
			t.Errorf("%s has %d workers of 1,005", name, n)
		}
	}
	if s := k.Summary(); !s.Ready || s.Serving != 200 || s.Workers != 1005 || s.Nodes[mail.Follower] != 800 {
		t.Errorf("summary: %+v", s)
	}
	if v := k.View("route-7"); len(v.Groups) != 1 || v.Groups[0].Leader != 1 || len(v.Workers) != 5 {
		t.Errorf("view: %+v", v)
	}
	if w.censuses > 0 {
		t.Errorf("%d censuses of healthy launchers", w.censuses)
	}
}

func TestDeathIsToldAndMadeGood(t *testing.T) {
	w := newWorld(t, 3, 1, 1)
	k := w.steady()
	before := k.Summary().Totals.Letters
	w.worker(2, 1).exit(false)
	w.run(5 * ms)
	if want := map[group.Slot]int{{Crew: 2, Node: 2}: 1, {Crew: 2, Node: 3}: 1, {Crew: 2, Node: 4}: 1, {Crew: 2, Node: 5}: 1}; !reflect.DeepEqual(w.gone, want) {
		t.Errorf("Gone went to %v", w.gone)
	}
	if s := k.Summary(); s.Ready || s.Totals.Letters < before {
		t.Errorf("summary: %+v", s)
	}
	w.until("replaced", 500*ms, w.staffed)
	w.run(5 * time.Second)
	if w.wantLaunches(1); w.launches[0].Handover || w.launches[0].Assignments[0].Incarnation != 2 {
		t.Errorf("orders: %+v", w.launches[0])
	}
}

func TestZombieIsReplacedAndItsExitIgnored(t *testing.T) {
	w := newWorld(t, 3, 1, 1)
	k := w.steady()
	zombie := w.worker(1, 1)
	zombie.paused = true
	if took := w.until("replaced", 3200*ms, w.staffed); took < 1500*ms {
		t.Errorf("given up after %v", took)
	}
	w.run(30 * time.Second)
	clear(w.gone)
	zombie.paused = false
	zombie.report()
	w.run(20 * ms)
	if got := k.View("route-1").Groups[0].Nodes[0].Worker; got == zombie.name {
		t.Error("the zombie was taken for the node's worker")
	}
	zombie.checkFence()
	w.run(5 * time.Second)
	if w.wantLaunches(1); w.launches[0].Handover || len(w.gone) > 0 || k.totals.Zombies != 1 {
		t.Errorf("orders %+v, Gone %v, totals %+v", w.launches[0], w.gone, k.totals)
	}
}

func TestKeeperInTroubleEvictsNobody(t *testing.T) {
	for name, trouble := range map[string]func(*world, *fakeKeeper){
		"restarted": func(w *world, k *fakeKeeper) { k.dead = true; w.start("keeper") },
		"paused": func(w *world, k *fakeKeeper) {
			k.paused, k.cutOff = true, true
			w.run(30 * time.Second)
			k.paused, k.cutOff = false, false
		},
		"cut off": func(w *world, k *fakeKeeper) {
			k.cutOff = true
			w.run(30 * time.Second)
			k.cutOff = false
		},
		"on the small side of a partition": func(w *world, k *fakeKeeper) {
			k.islanded = true
			w.run(30 * time.Second)
			k.islanded = false
		},
		"started while cut off": func(w *world, k *fakeKeeper) {
			k.dead, w.loss = true, 1
			w.start("keeper")
			w.run(30 * time.Second)
			w.loss = 0
		},
		"losing letters": func(w *world, k *fakeKeeper) { w.loss = 0.05 },
	} {
		t.Run(name, func(t *testing.T) {
			w := newWorld(t, 50, 1, 3)
			trouble(w, w.steady())
			w.run(20 * time.Second)
			w.wantLaunches(0)
			w.worker(9, 2).exit(false)
			w.until("back at work", 2*time.Second, w.staffed)
		})
	}
}

func TestKeeperIsSoonBackAfterAPartition(t *testing.T) {
	w := newWorld(t, 50, 1, 3)
	k := w.steady()
	k.islanded = true
	w.run(30 * time.Second)
	for n := range group.Node(3) {
		w.worker(9, n+1).exit(false)
	}
	w.run(time.Second)
	k.islanded = false
	w.until("the crew staffed", 3500*ms, w.staffed)
}

func TestRetirementsAreStaggered(t *testing.T) {
	if testing.Short() {
		t.Skip("it is slow")
	}
	for _, c := range []struct {
		lifetime       time.Duration
		nodesPerWorker int
	}{{5 * time.Second, 1}, {time.Minute, 1}, {10 * time.Minute, 1}, {time.Minute, 40}} {
		t.Run(fmt.Sprint(c), func(t *testing.T) {
			w := newWorld(t, 40, c.nodesPerWorker, 5)
			w.lifetime = c.lifetime
			w.start("keeper")
			w.until("all staffed", 2*time.Second, w.staffed)
			w.launches = nil
			for range 400 {
				w.run(c.lifetime / 100)
				for _, g := range w.groups {
					if w.running(g) < 5 {
						t.Fatalf("%s is short of a node at %v", g.Name, w.now())
					}
				}
			}
			if w.timeouts > 0 || len(w.gone) > 0 {
				t.Errorf("%d workers timed out; Gone went to %v", w.timeouts, w.gone)
			}
			last, crowd := map[group.Crew]time.Duration{}, map[time.Duration]int{}
			for _, l := range w.launches {
				if at, ok := last[l.Slot.Crew]; !l.Handover || ok && l.at-at < c.lifetime/12 {
					t.Fatalf("%v: launched at %v, after %v; relieve %t", l.Slot, l.at, at, l.Handover)
				}
				last[l.Slot.Crew] = l.at
				crowd[l.at/(c.lifetime/50)]++
			}
			for at, n := range crowd {
				if n > 20 {
					t.Errorf("%d of 41 crews handed over in the same fiftieth (%d) of a lifetime", n, at)
				}
			}
			if each := float64(len(w.launches)) / float64(len(last)*5) / 4; c.lifetime >= time.Minute && each > 1.25 {
				t.Errorf("%.2f launches a slot a lifetime", each)
			}
		})
	}
}

func TestSuccessorNeedNotWaitForTheDead(t *testing.T) {
	for _, after := range []time.Duration{0, 310 * ms} { // before it starts, and once it has
		w := newWorld(t, 50, 50, 1)
		w.lifetime = time.Minute
		w.steady()
		w.until("a retirement", time.Minute, func() bool { return len(w.launches) > 0 && w.launches[len(w.launches)-1].Slot.Crew == 1 })
		w.run(after)
		w.released = 0
		w.worker(1, w.launches[len(w.launches)-1].Slot.Node).exit(false)
		w.until("the successor told", 310*ms-after+20*ms, func() bool { return w.released > 0 })
	}
}

func TestRationedStormRestoresQuorumsFirst(t *testing.T) {
	w := newWorld(t, 200, 1, 1)
	w.steady()
	w.rationed, w.ration = true, 50
	var drip func()
	drip = func() { w.ration++; w.loop.After(100*ms, drip) }
	drip()
	w.each(func(f *fakeWorker) {
		if w.loop.Rand().Float64() < 0.3 {
			w.loop.After(time.Duration(w.loop.Rand().IntN(150))*ms, func() { f.exit(false) })
		}
	})
	w.run(160 * ms)
	if w.quorate() {
		t.Fatal("the storm took no quorum")
	}
	w.until("every quorum", 500*ms, w.quorate)

	// A quorum that is lost later goes ahead of the queue.
	w.run(time.Second)
	for n := range group.Node(5) {
		for _, f := range w.workers[group.Slot{Crew: 200, Node: n + 1}] {
			f.exit(false)
		}
	}
	w.until("that quorum", 800*ms, w.quorate)
	w.until("all staffed", 30*time.Second, w.staffed)
}

func TestNewGroupsAreMendedIntoASharedCrewThatDeclinesThem(t *testing.T) {
	w := newWorld(t, 30, 100, 5)
	w.declining = true
	k := w.steady()
	for range 5 {
		w.addGroups(1, 100)
		k.list()
		w.run(30 * ms)
	}
	w.until("the new groups", 3*time.Second, w.staffed)
	w.run(5 * time.Second)
	if w.wantLaunches(5); len(w.gone) > 0 {
		t.Errorf("Gone went to %v", w.gone)
	}

	w.worker(1, 3).lose(7)
	w.until("the fenced node", 2*time.Second, w.staffed)
	if w.wantLaunches(6); !w.launches[5].Handover {
		t.Error("the other nodes were not handed over")
	}
}

func TestDuplicatesCauseNoChurn(t *testing.T) {
	w := newWorld(t, 20, 1, 1)
	w.duplicates = true
	w.steady()
	w.worker(4, 4).exit(false)
	w.run(10 * time.Second)
	if w.wantLaunches(1); len(w.gone) != 4 || !w.staffed() {
		t.Errorf("Gone went to %v", w.gone)
	}
}

func TestWorkerOnADeadShardIsLeftAlone(t *testing.T) {
	w := newWorld(t, 5, 1, 1)
	w.steady()
	w.deadShard = 2
	w.worker(1, 3).exit(false)
	w.run(time.Minute)
	w.deadShard = -1
	w.until("claimed", 200*ms, w.staffed)
	w.wantLaunches(1)
}

func TestBlindBidThatLosesIsRaised(t *testing.T) {
	w := newWorld(t, 1, 1, 1)
	w.counters[w.groups[0].Partition(3)], w.deadShard = 41, 2
	w.start("keeper")
	w.run(5 * time.Second)
	w.deadShard = -1
	w.until("claimed", 2500*ms, w.staffed)
}

func TestCrashLoopBacksOff(t *testing.T) {
	w := newWorld(t, 1, 1, 1)
	w.steady()
	w.crashing = true
	w.worker(1, 1).exit(false)
	w.run(time.Minute)
	if len(w.launches) > 45 {
		t.Errorf("%d launches in a minute", len(w.launches))
	}
	w.crashing = false
	w.until("recovered", 2500*ms, w.staffed)
}

func TestLostLauncher(t *testing.T) {
	for _, staysDown := range []bool{false, true} {
		w := newWorld(t, 100, 1, 3)
		w.steady()
		// Spread the reports over the second, as time does.
		w.each(func(f *fakeWorker) { w.later(time.Duration(w.loop.Rand().IntN(4000))*ms, func() { f.exit(false) }) })
		w.run(10 * time.Second)
		w.down["launcher-1"] = staysDown
		w.each(func(f *fakeWorker) {
			if f.launcher == "launcher-1" {
				f.vanish()
			}
		})
		w.until("its workers replaced", 1400*ms, w.staffed)
	}
}

func TestMostLaunchersLost(t *testing.T) {
	w := newWorld(t, 100, 1, 5)
	w.steady()
	w.each(func(f *fakeWorker) {
		if f.launcher != "launcher-0" {
			w.down[f.launcher] = true
			f.vanish()
		}
	})
	w.until("their workers replaced", 2500*ms, w.staffed)
}

func TestAddedLauncherTakesLoad(t *testing.T) {
	w := newWorld(t, 20, 1, 5)
	w.lifetime = time.Minute
	k := w.steady()
	k.do(func() { k.AddLaunchers(Launcher{Name: "new", Host: "new"}) })
	w.run(2 * time.Minute)
	if n := k.fleet.byName["new"].load(); n < 14 || n > 21 {
		t.Errorf("the new launcher has %d workers of 105", n)
	}
}

func TestPlatformWithoutExits(t *testing.T) {
	w := newWorld(t, 10, 1, 1)
	w.noExits, w.lifetime = true, 30*time.Second
	w.steady()
	w.worker(3, 3).exit(false)
	w.until("replaced", 3200*ms, w.staffed)
	clear(w.gone)
	w.run(2 * time.Minute)
	if !w.staffed() || w.timeouts > 0 || len(w.gone) > 0 {
		t.Errorf("%d timeouts; Gone went to %v", w.timeouts, w.gone)
	}
}

func TestKeepersStandInForEachOther(t *testing.T) {
	w := newWorld(t, 300, 1, 5)
	keepers := []*fakeKeeper{w.start("a"), w.start("b"), w.start("c")}
	w.run(5 * time.Second)
	w.wantLaunches(301 * 5)
	beats := func() (n int) {
		for _, k := range keepers {
			n += k.Summary().Buckets
		}
		return n
	}
	if beats() != group.Buckets || keepers[0].Summary().Buckets < 60 {
		t.Fatalf("%d beats held", beats())
	}

	keepers[0].dead, keepers, w.launches = true, keepers[1:], nil
	w.until("its beats taken", 1300*ms, func() bool { return beats() == group.Buckets })
	keepers = append(keepers, w.start("a"))
	w.run(5 * time.Second)
	if w.wantLaunches(0); beats() != group.Buckets {
		t.Fatalf("%d beats held", beats())
	}
}

func TestRivalKeepersConverge(t *testing.T) {
	w := newWorld(t, 20, 1, 5)
	w.lifetime = time.Minute
	w.start("same")
	w.start("same") // so each believes that it is alone
	w.run(5 * time.Second)
	w.worker(1, 1).exit(false)
	w.until("replaced", time.Second, w.staffed)
	w.run(3 * time.Minute)
	for partition, claims := range w.counters {
		if claims > 6 {
			t.Errorf("%s was claimed %d times in three lifetimes", partition, claims)
		}
	}
	if !w.staffed() || w.timeouts > 0 {
		t.Errorf("%d timeouts", w.timeouts)
	}
}

// turmoil throws every fault at two keepers, heals, and expects full staff.
func turmoil(t *testing.T, seed int) []launchRecord {
	w := newWorld(t, 12, 1+seed%2*3, 3)
	dice := w.loop.Rand()
	for range seed {
		dice.Uint64()
	}
	w.lifetime = 20 * time.Second
	keepers := []*fakeKeeper{w.start("a"), w.start("b")}
	for range 60 {
		w.run(time.Duration(dice.IntN(1000)) * ms)
		w.loss, w.duplicates, w.deadShard = float64(dice.IntN(3))*0.2, dice.IntN(3) == 0, dice.IntN(15)
		w.rationed, w.ration = dice.IntN(4) == 0, dice.IntN(3)
		w.down[w.launchers[dice.IntN(3)].Name] = dice.IntN(3) == 0
		switch i := dice.IntN(2); dice.IntN(6) {
		case 0:
			keepers[i].dead = true
			keepers[i] = w.start(keepers[i].opt.Name)
		case 1:
			keepers[i].paused = !keepers[i].paused
			keepers[i].do(func() {})
		case 2:
			keepers[i].cutOff = !keepers[i].cutOff
		}
		w.each(func(f *fakeWorker) {
			switch dice.IntN(60) {
			case 0:
				f.exit(false)
			case 1:
				f.vanish()
			case 2:
				f.paused = true
			}
		})
	}
	w.loss, w.duplicates, w.deadShard, w.rationed = 0, false, -1, false
	clear(w.down)
	for _, k := range keepers {
		k.paused, k.cutOff = false, false
		k.do(func() {})
	}
	w.until(fmt.Sprint("quorums, seed ", seed), 4*time.Second, w.quorate)
	w.until(fmt.Sprint("all staffed, seed ", seed), 5*time.Second, w.staffed)
	w.run(time.Minute)
	for _, k := range keepers {
		k.dead = true
		for _, c := range k.crews {
			for i := range c.slots {
				k.transition(&c.slots[i], content, nothing)
			}
		}
		if q := &k.queue; q.reading != 0 || q.pressing != 0 || q.awaited > q.launching {
			t.Errorf("seed %d: the queue leaks: %d reading, %d pressing, %d awaited", seed, q.reading, q.pressing, q.awaited)
		}
	}
	return w.launches
}

func TestTurmoil(t *testing.T) {
	if testing.Short() {
		t.Skip("it is slow")
	}
	for seed := range 60 {
		turmoil(t, seed)
	}
}

func TestRunsReplay(t *testing.T) {
	if a, b := turmoil(t, 1), turmoil(t, 1); !slices.EqualFunc(a, b, func(x, y launchRecord) bool { return reflect.DeepEqual(x, y) }) {
		t.Error("two runs from one seed differ")
	}
}

// BenchmarkFleet has one keeper staff 100,000 nodes over 1,000 launchers. It
// reports the share of a core that the keeper's loop needs, in the steady state
// and over a storm, and how long a summary and a view hold the loop up.
func BenchmarkFleet(b *testing.B) {
	for b.Loop() {
		w := newWorld(b, 20_000, 1, 1000)
		k := w.start("keeper")
		w.run(5 * time.Second)
		w.wantLaunches(100_005)

		w.busy = 0
		w.run(10 * time.Second)
		b.ReportMetric(w.busy.Seconds()/10, "cores")

		w.busy = 0
		w.each(func(f *fakeWorker) {
			if w.loop.Rand().Float64() < 0.3 {
				f.exit(false)
			}
		})
		w.run(time.Second)
		if b.ReportMetric(w.busy.Seconds(), "storm-cpu-s"); !w.staffed() {
			b.Fatal("not staffed a second after the storm")
		}

		began := time.Now()
		k.Summary()
		b.ReportMetric(time.Since(began).Seconds()*1000, "summary-ms")
		began = time.Now()
		k.View("")
		b.ReportMetric(time.Since(began).Seconds()*1000, "view-ms")
	}
}

func TestAKeeperListensDuringItsHomecoming(t *testing.T) {
	w := newWorld(t, 100, 1, 5)
	k := w.steady()
	k.islanded = true
	w.run(30 * time.Second)
	k.islanded = false
	w.until("it knows of every worker", resumeDelay, func() bool {
		for slot := range w.workers {
			if s := k.slot(slot); s == nil || s.staff == 0 {
				return false
			}
		}
		return true
	})
	if k.active() {
		t.Error("it began to judge the workers before it knew of them")
	}
}
