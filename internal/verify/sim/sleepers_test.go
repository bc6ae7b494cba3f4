package sim

import (
	"bytes"
	"flag"
	"fmt"
	"maps"
	"os"
	"slices"
	"testing"
	"time"

	"github.com/ferrybook/mayfly/ferrybook/ledger"
	"github.com/ferrybook/mayfly/internal/base/delay"
	"github.com/ferrybook/mayfly/internal/proto/group"
	"github.com/ferrybook/mayfly/internal/proto/mail"
	"github.com/ferrybook/mayfly/internal/proto/state"
	"github.com/ferrybook/mayfly/store"
)

var storySeeds = flag.Uint64("sim.sleepers", 0, "the least number of seeds for each story of sleepers")

// A idle groups is a cluster whose routes sleep.
type idleGroups struct{ *service }

// withSleepers runs a test on routes that have each had a sailing opened, and are all asleep.
func withSleepers(t *testing.T, routes int, change func(*plan), test func(idleGroups)) {
	t.Helper()
	withSleepersInSeeds(t, 2, routes, change, test)
}

func withSleepersInSeeds(t *testing.T, seeds uint64, routes int, change func(*plan), test func(idleGroups)) {
	t.Helper()
	for seed := range max(seeds, *storySeeds) {
		opt := options()
		if *traced {
			opt.Trace = os.Stdout
		}
		p := plan{
			sizes: slices.Repeat([]int{5}, routes), nodesPerWorker: 10, keepers: 1, scale: 1, idleAfter: 2 * time.Second, crewCalls: 10_000, moves: true,
			retention: time.Hour, lifetime: time.Hour, coldStart: 200 * ms, storeDelay: delay.Latency{P50: 10 * ms, P99: 80 * ms}, mailDelay: ms, wary: true,
		}
		if change != nil {
			change(&p)
		}
		w := newWorld(newDice(seed), p, opt)
		for i := range w.keepers {
			w.startKeeper(i, w.newHost("keeper%d", i+1))
		}
		if p.catalog {
			w.useCatalog()
			w.recoverCatalog()
		}
		d := idleGroups{&service{w, t, w.routes[0]}}
		d.runFor(recovery, nil)
		for _, r := range w.routes {
			r.opened++
			w.begin(r.operation("s1", ledger.Command{Op: ledger.Open, Capacity: 1000}), w.gateways[0], func() {})
		}
		d.runFor(time.Second, nil)
		d.fallAsleep()
		if w.result.Failure == nil {
			test(d)
		}
		w.recover()
		w.readBack()
		if f := w.finish().Failure; f != nil {
			t.Fatalf("seed %d: %s", seed, verdict(f))
		}
	}
}

func (d idleGroups) demand(what string, limit time.Duration, done func() bool) {
	if !d.runFor(limit, done) {
		d.fail(Liveness, "not within %v: %s", limit, what)
	}
}

func (d idleGroups) fallAsleep() { d.demand("every worker ends", patience, d.allAsleep) }

// stayAsleep demands that no worker starts.
func (d idleGroups) stayAsleep(what string, long time.Duration) {
	if started := d.started; d.runFor(long, func() bool { return d.started > started }) {
		d.fail(Liveness, "a worker is started for %s", what)
	}
}

func (d idleGroups) askNow(op *operation, gateway int) *operation {
	d.begin(op, d.gateways[gateway], func() {})
	d.await(op.Wait+recovery, []*operation{op})
	return op
}

func (d idleGroups) end() uint64 { return d.r.writes[len(d.r.writes)-1].outcome.Index + 1 }

func (d idleGroups) setTimer(wait time.Duration) *operation {
	op := &operation{route: d.r}
	op.Verb, op.Scope, op.ID, op.Body = mail.Write, errandScope, d.r.nextKey(), fmt.Appendln(nil, "fill-later", 0, 1, wait.Milliseconds())
	return op
}

func (d idleGroups) timerHasFired() bool { return d.r.latest().fired != nil }

func withErrands(p *plan) { p.errands = true }

func TestSleepersWakeOntoFewWorkers(t *testing.T) {
	withSleepers(t, 20, nil, func(d idleGroups) {
		d.stayAsleep("nothing", time.Minute)
		started := d.started
		d.holdEverywhere(1500 * ms)
		if d.runFor(time.Second, nil); d.started != started+10 {
			t.Errorf("%d workers were started for two crews", d.started-started)
		}
	})
}

// Another route keeps the workers, which are offered the nodes that they have just been told to give up.
func TestACallThatRacesWithSleepCostsNoWorker(t *testing.T) {
	withSleepers(t, 2, nil, func(d idleGroups) {
		var keepBusy func()
		busy := true
		keepBusy = func() {
			if busy {
				d.begin(d.routes[1].operation("s1", readOfSeats), d.gateways[1], func() { d.after(500*ms, keepBusy) })
			}
		}
		keepBusy()
		d.call(hold, recovery)
		d.runFor(time.Second, nil)
		started := d.started
		for i := range 20 {
			slept := d.result.Paths[pathFallsAsleep]
			d.demand("a node falls asleep", patience, func() bool { return d.result.Paths[pathFallsAsleep] > slept })
			d.runFor(time.Duration(i)*3*ms, nil)
			d.call(hold, 1500*ms)
			d.runFor(500*ms, nil)
		}
		if busy = false; d.started != started {
			t.Errorf("%d workers were replaced", d.started-started)
		}
	})
}

func TestFollowersLetARouteSleepAndSeeItsNextEntry(t *testing.T) {
	for _, verb := range []mail.Verb{mail.Follow, mail.Tail} {
		withSleepers(t, 1, nil, func(d idleGroups) {
			var last *operation
			var poll func()
			from := d.end()
			poll = func() {
				if last == nil || last.outcome.Status == state.Decided && state.IsEmptyPage(last.outcome.Answer) {
					last = d.r.follow(from, 4*time.Second)
					last.Verb = verb
					d.begin(last, d.gateways[1], poll)
				}
			}
			poll()
			d.runFor(time.Second, nil) // this gateway has yet to hear where the log ends
			d.fallAsleep()
			d.stayAsleep("a follower", time.Minute)
			d.keepers[0].kill()
			d.stayAsleep("a follower, by a new keeper", time.Minute)
			d.call(hold, recovery)
			d.demand("the follower has the entry", time.Second, func() bool { return last.answered && last.outcome.Status == state.Decided && last.nextFrom() > from })
		})
	}
}

// wakeUnseen has so many nodes commit a write where the keeper hears nothing of it, as if another keeper had woken them. They then die.
func (d idleGroups) wakeUnseen(nodes group.Node, write *operation) {
	launcher := d.launchers[0]
	d.mailCuts = []*cut{{launcher.host.place, d.keepers[0].host.place}}
	for n := range nodes {
		d.startIn(d.r.Group, n+1, launcher)
	}
	stranger := d.startGroupClient("stranger", d.gateways[0].host)
	stranger.groupClient.Wakes = false
	d.begin(write, stranger, func() {})
	d.await(recovery, []*operation{write})
	d.killWorkers()
	d.runFor(100*ms, nil)
	d.mailCuts = nil
}

func TestAKeepersBeliefDoesNotEndASleepersLog(t *testing.T) {
	withSleepers(t, 1, nil, func(d idleGroups) {
		from := d.end()
		d.askNow(d.r.follow(from, 9*time.Second), 1)
		d.fallAsleep()
		d.wakeUnseen(3, d.r.operation("s1", hold))
		d.askNow(d.r.follow(from, 3*time.Second), 1)
	})
}

// Bug WB3. In about one seed of eight, the route wakes on too few machines to know the time.
func TestATimerWakesItsRoute(t *testing.T) {
	for _, restart := range []bool{false, true} {
		withSleepersInSeeds(t, 30, 1, withErrands, func(d idleGroups) {
			d.askNow(d.setTimer(time.Minute), 0)
			due := d.now + time.Minute
			if d.fallAsleep(); restart {
				d.keepers[0].kill()
			}
			d.stayAsleep("a timer that is not yet due", due-d.now-3*time.Second)
			d.demand("the timer fires", 3500*ms, d.timerHasFired)
		})
	}
}

func TestATimerThatRacesWithSleepFires(t *testing.T) {
	for _, nodes := range []group.Node{3, 5} {
		withSleepers(t, 1, withErrands, func(d idleGroups) {
			d.wakeUnseen(nodes, d.setTimer(20*time.Second))
			d.demand("the timer fires", 21*time.Second, d.timerHasFired)
		})
	}
}

func TestANewKeeperWakesNobodyAndEvictsNobody(t *testing.T) {
	withSleepers(t, 20, func(p *plan) { p.idleAfter, p.keepers = 20*time.Second, 2 }, func(d idleGroups) {
		// The first keepers hold the absent catalog's launches against most hosts. They might crowd the crew on the rest, and a new one would rightly part it.
		for _, k := range slices.Clone(d.keepers) {
			k.kill()
		}
		d.stayAsleep("new keepers", 2*time.Second)
		d.call(hold, recovery)
		d.runFor(time.Second, nil)
		elections := d.result.Paths["an election is won"]
		for i := range d.keepers {
			d.keepers[i].kill()
			d.stayAsleep("a new keeper", 8*time.Second)
			d.call(hold, 300*ms)
		}
		if more := d.result.Paths["an election is won"] - elections; more > 0 {
			t.Errorf("%d elections", more)
		}
		d.fallAsleep()
	})
}

func TestSleepersRejoinAFewAtATime(t *testing.T) {
	withSleepers(t, 50, func(p *plan) { p.nodesPerWorker = 1 }, func(d idleGroups) {
		d.runFor(recovery, nil)
		d.restore(d.shards[2], nil)
		most := 0
		d.demand("every record has rejoined", time.Minute, func() bool {
			most = max(most, len(d.workers))
			return !slices.ContainsFunc(d.routes, func(r *route) bool { return !r.member(3).trusted() })
		})
		if most > 5*len(d.routes)/2 {
			t.Errorf("%d workers ran at once", most)
		}
		d.fallAsleep()
	})
}

func TestARouteStaysAwakeUntilItsRecordHasRejoined(t *testing.T) {
	withSleepers(t, 1, nil, func(d idleGroups) {
		d.catalogDown = d.now + time.Minute
		d.reboot(d.shards[2])
		d.call(hold, 1500*ms)
		if d.runFor(50*time.Second, d.allAsleep) {
			t.Error("the route sleeps with a suspect record")
		}
		d.demand("the record has rejoined", patience, d.r.member(3).trusted)
	})
}

func TestRoutesSleepAndWakeBesideADeadShard(t *testing.T) {
	withSleepers(t, 8, nil, func(d idleGroups) {
		d.shards[1].down = d.now + forever
		started := d.started
		var first []*instance
		for _, r := range d.routes {
			d.askNow(r.operation("s1", hold), 0)
			if d.runFor(time.Second, nil); first == nil {
				first = slices.Clone(d.workers)
			}
		}
		// The dead shard's worker ends with the routes that it was started for, and two at least are awake at a time. The others stay.
		if d.started > started+4+len(d.routes)/2 || slices.ContainsFunc(first, func(k *instance) bool { return k.Slot.Node != 2 && k.dead }) {
			t.Errorf("%d workers were started for one crew", d.started-started)
		}
		d.fallAsleep()
		d.stayAsleep("a dead shard", patience)
		d.shards[1].down = 0
		d.reboot(d.shards[1])
		d.demand("the record has rejoined", patience, d.r.member(2).trusted)
	})
}

func TestASleepersRecordIsMoved(t *testing.T) {
	withSleepers(t, 1, func(p *plan) { p.spareShards = 1 }, func(d idleGroups) {
		d.runFor(recovery, nil)
		d.moveAtOnce(d.r, 2, 5)
		d.demand("the new record has joined", patience, func() bool { return d.r.member(2).shard == d.shards[5] && d.r.member(2).trusted() })
		d.fallAsleep()
	})
}

func TestASleeperGivesUpItsHistoryInTime(t *testing.T) {
	withSleepers(t, 1, func(p *plan) { p.retention = 2 * time.Minute }, func(d idleGroups) {
		const secret = "a name that must be erased"
		d.call(ledger.Command{Op: ledger.Hold, Count: 1, Customer: secret, TTL: 100}, recovery)
		d.runFor(time.Second, nil)
		d.call(ledger.Command{Op: ledger.Retire}, recovery)
		stored := func() bool {
			return slices.ContainsFunc(d.r.members, func(m *member) bool {
				return slices.ContainsFunc(m.partition().items, func(it store.Item) bool { return bytes.Contains(it.Value, []byte(secret)) })
			})
		}
		d.fallAsleep()
		if d.stayAsleep("history that is not yet old", time.Minute); !stored() {
			t.Fatal("the name was never stored")
		}
		if d.runFor(2*time.Minute, nil); stored() {
			t.Error("the name is still stored")
		}
		d.fallAsleep()
	})
}

func TestDynamicCrewsSplitUnderLoadAndMergeAfterIt(t *testing.T) {
	withSleepers(t, 6, func(p *plan) { p.crewCalls, p.idleAfter = 10, 8*time.Second }, func(d idleGroups) {
		gap := 400 * ms
		for _, r := range d.routes {
			var next func()
			next = func() {
				if gap != 0 {
					d.begin(r.operation("s1", hold), d.gateways[0], func() { d.after(gap, next) })
				}
			}
			next()
		}
		dynamicCrews := func(want ...int) func() bool {
			return func() bool {
				sizes := map[group.Crew]int{}
				for _, r := range d.routes {
					sizes[r.dynamicCrew]++
				}
				return len(d.workers) == 5*len(want) && slices.Equal(slices.Sorted(maps.Values(sizes)), want)
			}
		}
		d.demand("two dynamic crews share the routes", patience, dynamicCrews(3, 3))
		gap = 4 * time.Second
		d.demand("one dynamic crew has them all", time.Minute, dynamicCrews(6))
		gap = 0
		for _, r := range d.routes {
			for _, op := range r.operations {
				if took := op.endedAt - op.beganAt; took > 1500*ms {
					t.Errorf("%v took %v", op, took)
				}
			}
		}
	})
}

func TestRoutesSleepOnlyIfAllKeepersWouldHaveThem(t *testing.T) {
	withSleepers(t, 3, func(p *plan) { p.keepers, p.nodesPerWorker = 2, 1 }, func(d idleGroups) {
		restartWith := func(idleAfter time.Duration) {
			d.plan.idleAfter = idleAfter
			d.keepers[1].kill()
		}
		d.holdEverywhere(recovery)
		restartWith(0)
		d.demand("the routes run in their own crews", 2*recovery, func() bool {
			return len(d.workers) == 15 && !slices.ContainsFunc(d.workers, func(k *instance) bool { return k.Slot.Crew.IsDynamicCrew() })
		})
		d.holdEverywhere(recovery)
		d.stayAsleep("a keeper that disagrees", time.Minute)
		restartWith(2 * time.Second)
		d.runFor(patience, nil)
		d.fallAsleep()
	})
}

// Both keepers have the dynamic crews for as long as one covers for the other.
func TestAKeeperThatStartsNoWorkerLetsAnotherWakeRoutes(t *testing.T) {
	withSleepers(t, 4, func(p *plan) { p.keepers = 2 }, func(d idleGroups) {
		sick := d.listeners[group.DynamicCrews.Keeper().Name][0]
		for _, l := range d.launchers {
			d.launchCuts = append(d.launchCuts, &cut{sick.host.place, l.host.place})
		}
		for range 3 {
			d.holdEverywhere(recovery)
			d.fallAsleep()
		}
	})
}

// After a power cut one shard stays dead, and more routes wait for it than the rounds wake at once.
func TestRoutesThatAreDownDoNotHoldUpTheRounds(t *testing.T) {
	if testing.Short() {
		t.Skip("it is slow")
	}
	withSleepers(t, 30, func(p *plan) { p.nodesPerWorker, p.spareShards, p.moves = 1, 1, false }, func(d idleGroups) {
		d.runFor(recovery, nil)
		for _, s := range d.shards {
			d.reboot(s)
		}
		d.shards[4].down = d.now + forever
		d.demand("the routes that do without it have rejoined", 2*time.Minute, func() bool {
			return !slices.ContainsFunc(d.routes, func(r *route) bool { return !slices.Contains(r.Shards, 4) && !r.member(1).trusted() })
		})
	})
}
