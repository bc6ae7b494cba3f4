package keeper

import (
	"errors"
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/ferrybook/mayfly/internal/health"
	"github.com/ferrybook/mayfly/internal/platform"
	"github.com/ferrybook/mayfly/internal/proto/group"
	"github.com/ferrybook/mayfly/internal/proto/invocation"
	"github.com/ferrybook/mayfly/internal/proto/mail"
)

// A walledOff platform is one that its keeper cannot reach, though others can.
type walledOff struct{ *fakeKeeper }

func (p walledOff) Launch(_ string, _ invocation.Orders, done func(error)) {
	p.world.later(ms, func() { p.do(func() { done(errDown) }) })
}

func (p walledOff) ListWorkers(_ string, done func([]platform.Process, error)) {
	p.world.later(ms, func() { p.do(func() { done(nil, errDown) }) })
}

func TestAKeeperThatReachesNoLauncherLeavesItsCrewsToTheOthers(t *testing.T) {
	w := newWorld(t, 30, 1, 5)
	w.lifetime = time.Minute
	a, _, _ := w.start("a"), w.start("b"), w.start("c")
	w.until("all staffed", 3*time.Second, w.staffed)
	w.run(4 * time.Second)

	a.opt.Platform = walledOff{a}
	w.run(3 * w.lifetime)
	w.until("all staffed", 5*time.Second, w.staffed)

	a.opt.Platform = a
	w.until("it has buckets again", 5*time.Second, func() bool { return a.Summary().Buckets > 0 })
}

// A platform like Lambda is one launcher, which cannot list its workers.
type withoutCredentials struct{ walledOff }

func (p withoutCredentials) ListWorkers(_ string, done func([]platform.Process, error)) {
	p.world.later(ms, func() { p.do(func() { done(nil, errors.ErrUnsupported) }) })
}

func (w *world) startKeepers(names ...string) (keepers []*fakeKeeper) {
	for _, name := range names {
		keepers = append(keepers, w.start(name))
	}
	w.until("all staffed", 3*time.Second, w.staffed)
	w.run(4 * time.Second)
	return keepers
}

func (w *world) killWorkers() { w.each(func(f *fakeWorker) { f.exit(false) }) }

func TestAKeeperThatCannotInvokeTheFunctionLeavesItsCrewsToTheOthers(t *testing.T) {
	w := newWorld(t, 30, 1, 1)
	w.lifetime, w.noExits = time.Minute, true
	a := w.startKeepers("a", "b", "c")[0]
	a.opt.Platform = withoutCredentials{walledOff{a}}
	w.run(3 * w.lifetime)
	if w.timeouts > 0 {
		t.Errorf("%d workers were not relieved in time", w.timeouts)
	}
	w.killWorkers()
	w.until("all staffed", 5*time.Second, w.staffed)
}

// Neither keeper has had a report from these nodes or can read their counters, so their bids lose.
// The groups are up meanwhile, but have no node to spare.
func TestKeepersThatCannotReadACounterLeaveTheBidToOneThatCan(t *testing.T) {
	w := newWorld(t, 30, 1, 5)
	for _, g := range w.groups {
		w.counters[g.Partition(4)], w.counters[g.Partition(5)] = 1000, 1000
	}
	a, b, _ := w.start("a"), w.start("b"), w.start("c")
	a.lostShards, b.lostShards = []int{3, 4}, []int{3, 4}
	w.until("all staffed", 5*time.Second, w.staffed)
}

func TestPartsThatAreDeadMakeNoKeeperCoverForAnother(t *testing.T) {
	for name, strike := range map[string]func(*world){
		"a shard that every group needs": func(w *world) { w.deadShard = 0 },
		"most launchers": func(w *world) {
			for _, l := range w.launchers[:3] {
				w.down[l.Name] = true
			}
		},
	} {
		t.Run(name, func(t *testing.T) {
			w := newWorld(t, 30, 1, 5)
			keepers := w.startKeepers("a", "b", "c")
			strike(w)
			w.killWorkers()
			for range 200 {
				w.run(100 * ms)
				held := 0
				for _, k := range keepers {
					held += k.Summary().Buckets
				}
				if held != group.Buckets {
					t.Fatalf("at %v the keepers hold %d buckets, of %d", w.now(), held, group.Buckets)
				}
			}
		})
	}
}

// The crews have been down for a while, through no fault of their keeper's. When their shard
// comes back, that keeper does not reach it, and the counters there have moved on.
func TestAKeeperIsCoveredForHoweverLongItsCrewsHaveBeenDown(t *testing.T) {
	w := newWorld(t, 30, 1, 5)
	a := w.startKeepers("a", "b", "c")[0]
	w.deadShard = 0
	w.killWorkers()
	w.run(30 * time.Second)
	for _, g := range w.groups {
		w.counters[g.Partition(1)] += 1000
	}
	w.deadShard, a.lostShards = -1, []int{0}
	w.until("all staffed", 5*time.Second, w.staffed)
}

func TestOtherKeepersTakeOverFromOneWithDeadLinks(t *testing.T) {
	for name, strike := range map[string]func(*fakeKeeper){
		"to the launchers": func(k *fakeKeeper) { k.opt.Platform = walledOff{k} },
		"to a shard": func(k *fakeKeeper) {
			k.lostShards = []int{0}
			for _, g := range k.world.groups {
				k.world.counters[g.Partition(1)] += 1000
			}
		},
		"from the mail": func(k *fakeKeeper) {
			for name, listeners := range k.world.listeners {
				k.world.listeners[name] = deleted(slices.Clone(listeners), k)
			}
		},
	} {
		t.Run(name, func(t *testing.T) {
			w := newWorld(t, 30, 1, 5)
			keepers := w.startKeepers("a", "b", "c")
			w.run(time.Second)
			strike(keepers[2])
			w.killWorkers()
			w.until("all staffed", 5*time.Second, w.staffed)
		})
	}
}

// A machine is down at each step of an upgrade, and the routes do without it.
func TestKeepersShareTheCrewsWhileAShardIsDown(t *testing.T) {
	w := newWorld(t, 30, 1, 5)
	keepers := w.startKeepers("a", "b", "c")
	w.deadShard, w.down[w.launchers[4].Name] = 4, true
	w.each(func(f *fakeWorker) {
		if f.Slot.Node == 5 {
			f.exit(false)
		}
	})
	w.run(10 * time.Second)
	held := 0
	for _, k := range keepers {
		held += k.Summary().Buckets
	}
	if held != group.Buckets {
		t.Errorf("the keepers hold %d buckets, of %d", held, group.Buckets)
	}
}

// Bug L42. A keeper asks for help before its calls have timed out. To cover for it would double the launches.
func TestALauncherThatHangsForEveryKeeperHasNoneCoveredFor(t *testing.T) {
	w := newWorld(t, 20, 1, 1)
	keepers := []*fakeKeeper{w.steady(), w.start("second"), w.start("third")}
	w.run(2 * health.Absence)
	for _, k := range keepers {
		k.do(k.tryLaunchers)
	}
	w.run(health.Doubt + 50*ms)
	w.hung = map[string]bool{w.launchers[0].Name: true}
	w.each(func(f *fakeWorker) { f.exit(false) })
	for range 100 {
		w.run(20 * ms)
		for _, k := range keepers {
			if len(k.cover.keepers) > 0 {
				t.Fatalf("%s covers for another", k.opt.Name)
			}
		}
	}
}

// A blackHole platform is one whose answers are lost if they are large, as two launchers' lists are.
type blackHole struct{ *fakeKeeper }

func (p blackHole) ListWorkers(launcher string, done func([]platform.Process, error)) {
	if launcher == "launcher-1" || launcher == "launcher-2" {
		p.timeOut(func() { done(nil, errDown) })
		return
	}
	p.fakeKeeper.ListWorkers(launcher, done)
}

// Bug Z14. The keeper's machine loses large packets, so each connection to it works for a
// moment, hangs, and is made again. It hears the other keepers, and small calls are answered.
func TestAKeeperThatLosesLargePacketsLeavesEveryRouteAMajority(t *testing.T) {
	t.Parallel()
	w := newWorld(t, 30, 1, 5)
	a := w.startKeepers("a", "b", "c")[0]
	a.opt.Host, a.opt.Platform = "host-0", blackHole{a}
	a.loses = func(letter []mail.Message) bool {
		r, ok := letter[0].(*mail.Report)
		return ok && r.Host != a.opt.Host && w.now()%(4*time.Second) >= time.Second
	}
	// Workers on that machine cannot read their records.
	usable := func(g group.Group) (count int) {
		for _, n := range g.Nodes() {
			if slices.ContainsFunc(w.workers[g.Slot(n)], func(f *fakeWorker) bool { return f.launcher != "launcher-0" }) {
				count++
			}
		}
		return count
	}
	var err error
	served := map[group.ID]time.Duration{}
	for began := w.now(); err == nil && w.now() < began+30*time.Second; w.run(100 * ms) {
		for _, g := range w.groups {
			if usable(g) >= g.Quorum() {
				served[g.ID] = w.now()
			} else if w.now()-max(served[g.ID], began) > 5*time.Second {
				err = fmt.Errorf("for five seconds most workers of %s have been on the keeper's own machine", g.Name)
			}
		}
	}
	if err != nil {
		t.Error(err)
	}
}

// Bug ZL3. One keeper's launches to one of two launchers are lost, though its listings are answered. The other launcher is full.
func TestAKeeperWhoseLaunchesAreLostIsCoveredFor(t *testing.T) {
	t.Parallel()
	for narrow := range 3 {
		w := newWorld(t, 30, 1, 2)
		keepers := []*fakeKeeper{w.start("a"), w.start("b"), w.start("c")}
		w.until("all staffed", 30*time.Second, w.staffed)
		w.run(5 * time.Second)
		keepers[narrow].narrow, w.full = true, map[string]bool{w.launchers[0].Name: true}
		w.each(func(f *fakeWorker) {
			if f.Slot.Node > 2 && f.Slot.Crew%4 != 3 {
				f.exit(false)
			}
		})
		w.until("every group has a majority", 5*time.Second, w.quorate)
	}
}
