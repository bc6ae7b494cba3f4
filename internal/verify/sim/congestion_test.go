package sim

import (
	"cmp"
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/ferrybook/mayfly/ferrybook/ledger"
	"github.com/ferrybook/mayfly/internal/base/delay"
	"github.com/ferrybook/mayfly/internal/proto/group"
	"github.com/ferrybook/mayfly/internal/verify/knownissue"
)

// A shop is a service under an open load: the routes take turns at a write, and each write
// comes with a read.
type shop struct {
	*service
	rate     float64
	answered map[*route]time.Duration // when each last decided a write
	waits    []time.Duration          // of this second's writes
}

func (s *shop) sell(turn int) {
	if s.rate == 0 {
		return
	}
	r := s.routes[turn%len(s.routes)]
	op := r.operation("s1", hold)
	s.begin(op, pick(s.dice, s.gateways...), func() {
		s.answered[r], s.waits = s.now, append(s.waits, s.now-op.beganAt)
	})
	s.begin(pick(s.dice, s.routes...).operation("s1", readSeats), pick(s.dice, s.gateways...), func() {})
	s.after(time.Duration(float64(time.Second)/s.rate), func() { s.sell(turn + 1) })
}

// second lets one pass. It returns the median wait of its writes, and the longest that any route has been silent.
func (s *shop) second() (median, silence time.Duration) {
	letters, elections, launches := s.postOffice.jobs, s.elections(), s.started
	s.waits = nil
	s.runFor(time.Second, nil)
	median = forever
	if slices.Sort(s.waits); len(s.waits) > 0 {
		median = s.waits[len(s.waits)/2]
	}
	for _, r := range s.routes {
		silence = max(silence, s.now-s.answered[r])
	}
	s.t.Logf("%3d writes, median %v; %d letters, queues %v and %v; %d elections, %d launches", len(s.waits), median.Round(ms),
		s.postOffice.jobs-letters, s.postOffice.behind(s.now).Round(ms), s.processor.behind(s.now).Round(ms), s.elections()-elections, s.started-launches)
	return median, silence
}

// The mailbox servers can pass on two and a half times the mail that the load needs. So whatever
// disturbs the cluster for a moment, it has the means to come back. With -v this shows each second.
func TestAClusterWithRoomToSpareComesBack(t *testing.T) {
	const routes, rate, room = 20, 40, 2.5
	for name, disturb := range map[string]func(*shop){
		"nothing":                     func(*shop) {},
		"the mail stops for a second": func(s *shop) { s.postOffice.busyUntil = s.now + time.Second; s.second() },
		"four times the load for two seconds": func(s *shop) {
			s.rate *= 4
			s.second()
			s.second()
			s.rate /= 4
		},
		"three workers in ten are killed": func(s *shop) {
			for _, k := range slices.Clone(s.workers) {
				if s.chance(0.3) {
					k.kill()
				}
			}
		},
		"every shard restarts": func(s *shop) {
			for _, shard := range s.shards {
				s.reboot(shard)
			}
		},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			fleet{routes: routes, nodesPerWorker: 1, lifetime: time.Hour, seeds: 3}.serve(t, func(service *service) {
				s := &shop{service: service, rate: rate, answered: map[*route]time.Duration{}}
				s.sell(0)
				s.runFor(3*time.Second, nil)
				s.limitCapacity(room, 0, 5*time.Second)
				s.second()

				disturb(s)
				var median, longest time.Duration
				for ended := s.now; s.now < ended+15*time.Second; {
					var silence time.Duration
					median, silence = s.second()
					longest = max(longest, min(silence, s.now-ended))
				}
				if longest > recovery || median > 100*ms {
					t.Errorf("a route was silent for %v, and 15 s later the mail is %v behind", longest.Round(ms), s.postOffice.behind(s.now).Round(ms))
				}
				s.rate, s.capacity = 0, capacity{}
				s.runFor(time.Second, nil)
			})
		})
	}
}

// The same with the processor as the limit, which store calls, timers and new workers need too.
func TestAClusterWithCoresToSpareComesBack(t *testing.T) {
	for _, j := range jolts {
		t.Run(j.name, func(t *testing.T) {
			t.Parallel()
			if longest := max(silenceAfter(t, apart, 2.5, j.hit), silenceAfter(t, lone, 2.5, j.hit)); longest > recovery {
				t.Errorf("a route was silent for %v", longest.Round(ms))
			}
		})
	}
}

// Bug O7. The load takes 70% of the processor, as it does with nearly the most workers that `up` allows.
func TestABusyMachineRestartsInTime(t *testing.T) {
	var err error
	if longest := silenceAfter(t, apart, 1.4, restartAll); longest > recovery {
		err = fmt.Errorf("a route was silent for %v", longest.Round(ms))
	}
	knownissue.Expect(t, "O7", "a route was silent", err)
}

// Bug O12. The old workers and their successors must then run at once.
func TestABusyMachineComesBackInTimeFromAPauseOfItsWorkers(t *testing.T) {
	if longest := silenceAfter(t, lone, 1.2, pauseWorkers); longest > recovery {
		t.Errorf("a route was silent for %v", longest.Round(ms))
	}
}

// Bug O7. The same on several machines, where asking the time takes all the room that was left.
func TestBusyMachinesComeBackInTimeFromAPauseOfTheirWorkers(t *testing.T) {
	t.Parallel()
	if longest := silenceInSeeds(t, 32, apart, 1.2, pauseWorkers); longest > recovery {
		t.Errorf("a route was silent for %v", longest.Round(ms))
	}
}

func pauseWorkers(w *world) {
	paused := slices.Clone(w.workers)
	for _, k := range paused {
		k.pause(false)
	}
	w.runFor(5*time.Second, nil)
	for _, k := range paused {
		k.resume()
	}
}

func restartAll(w *world) {
	w.killWorkers()
	for _, s := range w.shards {
		w.reboot(s)
	}
}

// Values of plan.machines. Workers that are apart ask each other the time, so they have less room to spare.
const apart, lone = 0, 1

// silenceAfter disturbs a shop whose processor has so much room, and returns the longest silence
// of a route after that. The shop must come back to its usual waits.
func silenceAfter(t *testing.T, machines int, room float64, disturb func(*world)) time.Duration {
	return silenceInSeeds(t, 2, machines, room, disturb)
}

func silenceInSeeds(t *testing.T, seeds uint64, machines int, room float64, disturb func(*world)) (longest time.Duration) {
	fleet{routes: 20, nodesPerWorker: 1, lifetime: time.Hour, seeds: seeds, machines: machines}.serve(t, func(service *service) {
		s := &shop{service: service, rate: 30, answered: map[*route]time.Duration{}}
		s.sell(0)
		s.runFor(3*time.Second, nil)
		s.limitCapacity(0, room, 3*time.Second)
		disturb(s.world)
		var median, silence time.Duration
		for ended := s.now; s.now < ended+20*time.Second; {
			median, silence = s.second()
			longest = max(longest, min(silence, s.now-ended))
		}
		if median > 100*ms {
			t.Errorf("20 s later a write takes %v, and the processor is %v behind", median.Round(ms), s.processor.behind(s.now).Round(ms))
		}
		s.rate, s.capacity = 0, capacity{}
		s.runFor(time.Second, nil)
	})
	return longest
}

// Bug O6. The crews' surveys took a third of the mail just when the elections needed it.
func TestARestartOfTheShardsStartsNoSurvey(t *testing.T) {
	fleet{routes: 20, nodesPerWorker: 1, lifetime: time.Hour, seeds: 3}.serve(t, func(service *service) {
		s := &shop{service: service, rate: 40, answered: map[*route]time.Duration{}}
		s.sell(0)
		s.runFor(3*time.Second, nil)
		s.limitCapacity(2.5, 0, 3*time.Second)
		for _, shard := range s.shards {
			s.reboot(shard)
		}
		var trace strings.Builder
		s.trace = &trace
		s.runFor(3*time.Second, nil)
		s.trace = nil
		if pulses := strings.Count(trace.String(), ": pulse"); pulses > 400 {
			t.Errorf("%d letters carried nothing but a pulse", pulses)
		}
		s.rate, s.capacity = 0, capacity{}
		s.runFor(time.Second, nil)
	})
}

// Bug O9. Nodes that wait for a campaign send no mail, so they do not see that it is quick again.
func TestAnElectionFollowsSoonAfterTheMailIsQuickAgain(t *testing.T) {
	fleet{routes: 1, nodesPerWorker: 1, lifetime: time.Hour, seeds: 100}.serve(t, func(s *service) {
		s.plan.storeDelay = delay.Latency{P50: ms, P99: 5 * ms}
		over := false
		s.trade(s.r, &over)
		s.runFor(time.Second, nil)
		s.limitCapacity(3, 3, 2*time.Second)
		s.postOffice.busyUntil = s.now + 2*time.Second
		s.runFor(patience, func() bool { return s.postOffice.behind(s.now) == 0 })
		s.capacity = capacity{}
		s.call(hold, 2*time.Second)
		over = true
	})
}

// Bug O10. All that was sent meanwhile is passed on first, and answered, though nobody waits for it any more.
func TestABusyClusterComesBackInTimeFromALongStopOfItsMail(t *testing.T) {
	if err := stopTheMail(t, 5*time.Second); err != nil {
		t.Error(err)
	}
}

// Bug O10. Each worker still sends a report and an echo a second, and these servers keep them all.
func TestABusyClusterComesBackInTimeFromAVeryLongStopOfItsMail(t *testing.T) {
	knownissue.Expect(t, "O10", "still silent", stopTheMail(t, 30*time.Second))
}

func stopTheMail(t *testing.T, length time.Duration) (err error) {
	fleet{routes: 10, nodesPerWorker: 1, lifetime: time.Hour, seeds: 1}.serve(t, func(service *service) {
		s := &shop{service: service, rate: 20, answered: map[*route]time.Duration{}}
		s.sell(0)
		s.runFor(3*time.Second, nil)
		s.limitCapacity(2.5, 0, 3*time.Second)
		s.postOffice.busyUntil = s.now + length
		s.runFor(length+recovery-time.Second, nil)
		if _, silence := s.second(); silence > recovery {
			err = fmt.Errorf("a route is still silent, and the mail is %v behind", s.postOffice.behind(s.now).Round(ms))
		}
		s.rate = 0
		if !s.runFor(patience, func() bool { return s.postOffice.behind(s.now) == 0 }) {
			t.Error("the mail never catches up")
		}
		s.capacity = capacity{}
		s.runFor(time.Second, nil)
	})
	return err
}

// Bug O11. Six routes would fit. But the keeper starts three workers of each first, and a new record needs all five.
func TestSomeRoutesServeWhenTheLaunchersHaveNoRoomForAll(t *testing.T) {
	w := newWorld(newDice(1), plan{
		sizes: slices.Repeat([]int{5}, 10), nodesPerWorker: 1, keepers: 1, scale: 1,
		retention: time.Hour, lifetime: time.Hour, mailDelay: ms,
	}, options())
	w.mostWorkers = 30
	w.startKeeper(0, w.newHost("keeper1"))
	var calls []*operation
	for _, r := range w.routes {
		r.opened++
		op := r.operation("s1", open)
		w.begin(op, w.gateways[0], func() {})
		calls = append(calls, op)
	}
	var err error
	if !w.runFor(3*recovery, func() bool { return slices.ContainsFunc(calls, func(op *operation) bool { return op.answered }) }) {
		err = fmt.Errorf("no route serves, with %d workers", len(w.workers))
	}
	w.mostWorkers = 0
	w.recover()
	if f := w.finish().Failure; f != nil {
		t.Fatal(verdict(f))
	}
	if err != nil {
		t.Error(err)
	}
}

// Bug O11. Of twenty routes, ten fit. Each keeper may be left with a crew that it cannot complete.
func TestTheRoutesThatFitServeAndGoOnServing(t *testing.T) {
	for _, keepers := range []int{1, 3} {
		w := newWorld(newDice(1), plan{
			sizes: slices.Repeat([]int{5}, 20), nodesPerWorker: 1, keepers: keepers, scale: 1, retention: time.Hour, lifetime: 40 * time.Second,
			coldStart: 200 * ms, storeDelay: delay.Latency{P50: 10 * ms, P99: 80 * ms}, mailDelay: ms,
		}, options())
		w.mostWorkers = 50
		for i := range keepers {
			w.startKeeper(i, w.newHost("keeper%d", i+1))
		}
		check := func(when string, c ledger.Command) {
			var calls []*operation
			for _, r := range w.routes {
				calls = append(calls, r.operation("s1", c))
				w.begin(calls[len(calls)-1], w.gateways[0], func() {})
			}
			w.runFor(3*recovery, nil)
			if calls = slices.DeleteFunc(calls, func(op *operation) bool { return !op.answered }); len(calls) < 10-keepers {
				t.Errorf("with %d keepers, %d routes serve %s", keepers, len(calls), when)
			}
		}
		for _, r := range w.routes {
			r.opened++
		}
		check("at first", open)
		w.runFor(w.plan.lifetime, nil)
		check("once their workers have ended", hold)
		for _, sh := range w.shards {
			w.reboot(sh)
		}
		check("after a restart of the shards", hold)

		w.mostWorkers = 0
		w.recover()
		if f := w.finish().Failure; f != nil {
			t.Fatal(verdict(f))
		}
	}
}

// Bug L25. The launchers have room for four workers a route, as after the loss of a machine, and every route serves.
// A fault that passes makes none of them need its fifth.
func TestRoutesThatFitWithFewerWorkersKeepThem(t *testing.T) {
	for name, strike := range map[string]func(*world){
		"the shards are away": func(w *world) {
			for _, sh := range w.shards {
				w.cuts = append(w.cuts, &cut{sh.host.place, ^places(0)})
			}
			for _, r := range w.routes {
				w.begin(r.operation("s1", hold), w.gateways[0], func() {})
			}
			w.runFor(3*recovery, nil)
			w.cuts = nil
		},
		"the workers are paused, and wake one by one": func(w *world) { // bug L30
			for _, k := range w.workers {
				k.pause(true)
				w.after(w.span(9*time.Second, 14*time.Second), k.resume)
			}
			w.runFor(14*time.Second, nil)
		},
		"half of the workers die": func(w *world) {
			most := w.mostWorkers
			w.mostWorkers = 1 // and their places are slow to come free
			for _, k := range slices.Clone(w.workers) {
				if k.node <= B {
					k.kill()
				}
			}
			w.runFor(3*time.Second, nil)
			w.mostWorkers = most
		},
	} {
		t.Run(name, func(t *testing.T) {
			w := newWorld(newDice(1), plan{
				sizes: slices.Repeat([]int{5}, 10), nodesPerWorker: 1, keepers: 1, scale: 1, retention: time.Hour, lifetime: time.Hour, mailDelay: ms,
			}, options())
			w.startKeeper(0, w.newHost("keeper1"))
			for _, r := range w.routes {
				r.opened++
				(&service{w, t, r}).call(open, 2*recovery)
			}
			w.runFor(recovery, nil)
			w.mostWorkers = 40
			for _, k := range slices.Clone(w.workers) {
				if k.node == E {
					k.kill()
				}
			}
			w.runFor(2*recovery, nil)
			before := slices.Clone(w.workers)
			strike(w)
			for _, r := range w.routes {
				(&service{w, t, r}).call(hold, recovery)
			}
			if sent := slices.DeleteFunc(before, func(k *instance) bool { return !k.clean }); len(sent) > 0 {
				t.Errorf("%d workers were sent away", len(sent))
			}
			w.mostWorkers = 0
			if f := w.finish().Failure; f != nil {
				t.Fatal(verdict(f))
			}
		})
	}
}

// Bugs L26 and L27. Machines are lost, and after twelve seconds some are back, with room for a majority of each route.
func TestEveryRouteGetsItsMajorityBeforeAnyGetsMore(t *testing.T) {
	for _, keepers := range []int{1, 3} {
		for _, left := range []int{1, 17} {
			w := newWorld(newDice(1), plan{
				sizes: slices.Repeat([]int{5}, 10), nodesPerWorker: 1, keepers: keepers, scale: 1, retention: time.Hour, lifetime: time.Hour,
				coldStart: 200 * ms, storeDelay: delay.Latency{P50: 10 * ms, P99: 80 * ms}, mailDelay: ms,
			}, options())
			for i := range keepers {
				w.startKeeper(i, w.newHost("keeper%d", i+1))
			}
			for _, r := range w.routes {
				r.opened++
				(&service{w, t, r}).call(open, 2*recovery)
			}
			w.runFor(recovery, nil)
			w.mostWorkers = left
			byNode := slices.SortedStableFunc(slices.Values(w.workers), func(a, b *instance) int { return cmp.Compare(a.node, b.node) })
			for _, k := range byNode[left:] {
				k.kill()
			}
			w.runFor(12*time.Second, nil)

			w.mostWorkers = 30
			var calls []*operation
			for _, r := range w.routes {
				calls = append(calls, r.operation("s1", hold))
				w.begin(calls[len(calls)-1], w.gateways[0], func() {})
			}
			w.runFor(recovery, nil)
			if calls = slices.DeleteFunc(calls, func(op *operation) bool { return op.answered }); len(calls) > 0 {
				t.Errorf("with %d keepers, and %d workers left, %d routes stay down", keepers, left, len(calls))
			}
			w.mostWorkers = 0
			w.recover()
			if f := w.finish().Failure; f != nil {
				t.Fatal(verdict(f))
			}
		}
	}
}

// Bug L31. A shard is dead, and the launchers have room for three workers a route, which would do.
func TestTheRoutesFitBesideADeadShard(t *testing.T) {
	w := newWorld(newDice(1), plan{
		sizes: slices.Repeat([]int{5}, 10), nodesPerWorker: 1, keepers: 1, scale: 1, retention: time.Hour, lifetime: time.Hour, mailDelay: ms,
	}, options())
	w.startKeeper(0, w.newHost("keeper1"))
	for _, r := range w.routes {
		r.opened++
		(&service{w, t, r}).call(open, 2*recovery)
	}
	w.runFor(recovery, nil)
	w.mostWorkers, w.shards[0].down = 30, forever
	for _, k := range slices.Clone(w.workers) {
		k.kill()
	}
	var calls []*operation
	for _, r := range w.routes {
		calls = append(calls, r.operation("s1", hold))
		w.begin(calls[len(calls)-1], w.gateways[0], func() {})
	}
	w.runFor(3*recovery, nil)
	if calls = slices.DeleteFunc(calls, func(op *operation) bool { return op.answered }); len(calls) > 0 {
		t.Errorf("%d routes stay down", len(calls))
	}

	w.mostWorkers = 0
	for _, r := range w.routes {
		(&service{w, t, r}).call(hold, recovery)
	}
	if f := w.finish().Failure; f != nil {
		t.Fatal(verdict(f))
	}
}

// Bug L31. A machine takes a shard with it, and the workers of the last crews. No place is free, and the
// other crews hold five each. A crew of two routes needs the right three, since the shard has a different node of each.
func TestRoutesThatServeMakeRoomForThoseThatDoNot(t *testing.T) {
	for _, c := range []struct{ keepers, nodesPerWorker, room int }{{1, 1, 30}, {3, 1, 30}, {3, 2, 40}, {1, 2, 30}} {
		w := newWorld(newDice(1), plan{
			sizes: slices.Repeat([]int{5}, 10*c.nodesPerWorker), nodesPerWorker: c.nodesPerWorker, keepers: c.keepers, scale: 1,
			retention: time.Hour, lifetime: time.Hour, mailDelay: ms,
		}, options())
		for i := range c.keepers {
			w.startKeeper(i, w.newHost("keeper%d", i+1))
		}
		callAll := func(command ledger.Command) {
			var calls []*operation
			for _, r := range w.routes {
				calls = append(calls, r.operation("s1", command))
				w.begin(calls[len(calls)-1], w.gateways[0], func() {})
			}
			w.await(recovery, calls)
		}
		for _, r := range w.routes {
			r.opened++
		}
		callAll(open)
		w.runFor(time.Second, nil)

		w.mostWorkers, w.shards[0].down = c.room, forever
		byCrew := slices.SortedStableFunc(slices.Values(w.workers), func(a, b *instance) int { return cmp.Compare(a.Slot.Crew, b.Slot.Crew) })
		for _, k := range byCrew[c.room:] {
			k.kill()
		}
		callAll(hold)
		w.runFor(time.Second, nil)
		started := w.started
		callAll(hold)
		if w.runFor(recovery, nil); w.started > started {
			t.Errorf("%+v: the places keep changing hands", c)
		}
		w.mostWorkers = 0
		if f := w.finish().Failure; f != nil {
			t.Fatalf("%+v: %s", c, verdict(f))
		}
	}
}

// Bug O6. After a restart every node waits so, on the cores that the last ones need.
func TestNodesThatWaitToRejoinReadSeldom(t *testing.T) {
	play(t, func(s *stage) {
		s.current[E].kill()
		dead := s.bar(s.reads(E))
		for _, n := range []group.Node{A, B, C, D} {
			s.current[n].kill()
			s.restart(n)
		}
		s.wait(2 * time.Second)
		var trace strings.Builder
		s.trace = &trace
		s.wait(9 * time.Second)
		s.trace = nil
		if reads := strings.Count(trace.String(), " reads "); reads > 240 {
			t.Errorf("four nodes made %d reads in 9 s", reads)
		}
		dead.drop()
		s.start(E)
	})
}
