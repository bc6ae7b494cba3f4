package sim

import (
	"bytes"
	"errors"
	"slices"
	"testing"
	"time"

	"github.com/ferrybook/mayfly/ferrybook/ledger"
	"github.com/ferrybook/mayfly/internal/base/delay"
	"github.com/ferrybook/mayfly/internal/groupclient"
	"github.com/ferrybook/mayfly/internal/health"
	"github.com/ferrybook/mayfly/internal/proto/group"
	"github.com/ferrybook/mayfly/internal/proto/state"
	"github.com/ferrybook/mayfly/internal/verify/knownissue"
	"github.com/ferrybook/mayfly/store"
)

// runLow has some nodes' shards say so, and waits until the leader knows.
func (s *stage) runLow(nodes ...group.Node) {
	for _, n := range nodes {
		s.r.member(n).shard.room = store.Low
	}
	s.wait(health.Silence)
}

func (s *stage) makeRoom() {
	for _, shard := range s.shards {
		shard.room = store.Ample
	}
}

func TestARouteThatNeedsLowDisksTakesOnlyReadsAndDeletions(t *testing.T) {
	t.Parallel()
	for name, more := range map[string][]group.Node{"a third is low": {C}, "the leader's is": {A}, "all are": {A, B, C}, "a third is dead": nil} {
		t.Run(name, func(t *testing.T) {
			play(t, func(s *stage) {
				s.rerun(ledger.Ledger{}, 1)
				s.openSailing()
				s.must("another sailing opens", s.ask(0, "s2", open))
				s.runLow(D, E)
				s.must("beside two low disks, a seat is held", s.ask(0, "s1", s.longHold()))
				if s.runLow(more...); more == nil {
					defer s.bar(callsTo(s.r.member(C))).drop()
					s.wait(recovery)
				}
				held := s.ask(0, "s1", s.longHold())
				for range 2 {
					if err := s.answersWithin(recovery, readSeats); err != nil {
						t.Fatal("a read has ", err)
					}
					if s.runFor(recovery, held) {
						t.Fatal("a seat is held")
					}
					s.rerun(ledger.Ledger{}, 1) // so there is an election, among new workers
				}
				if !s.runFor(recovery, s.ask(0, "s2", ledger.Command{Op: ledger.Retire})) {
					t.Error("no sailing can be retired")
				}
				s.makeRoom()
				if err := s.answersWithin(recovery, s.longHold()); err != nil {
					t.Error("with room again, a write has ", err)
				}
			})
		})
	}
}

// Bug BL1. The answers to one write bring the news.
func TestALeaderHearsOfLowDisksWithinOneWrite(t *testing.T) {
	t.Parallel()
	play(t, func(s *stage) {
		s.rerun(ledger.Ledger{}, 1)
		s.openSailing()
		for _, n := range []group.Node{C, D, E} {
			s.r.member(n).shard.room = store.Low
		}
		s.ask(0, "s1", s.longHold())
		s.wait(health.Tick / 10)
		if s.runFor(recovery, s.ask(0, "s1", s.longHold())) {
			t.Error("a second write is taken")
		}
		s.makeRoom()
	})
}

// Bug WB2.
func TestARefusalNamesLowDisksOnlyIfMostAre(t *testing.T) {
	t.Parallel()
	for name, want := range map[string]error{"a third is low": groupclient.ErrNoRoom, "a third is dead": groupclient.ErrBusy} {
		t.Run(name, func(t *testing.T) {
			play(t, func(s *stage) {
				s.rerun(ledger.Ledger{}, 1)
				s.openSailing()
				if s.runLow(D, E); want == groupclient.ErrNoRoom {
					s.runLow(C)
				} else {
					defer s.bar(callsTo(s.r.member(C))).drop()
					s.wait(recovery)
				}
				var got error
				g, op := s.gateways[0], s.r.operation("s1", hold)
				g.post(func() { g.groupClient.Do(s.r.Group, op.Request, func(_ state.Outcome, err error) { got = err }) })
				if s.wait(time.Second); got != want {
					t.Errorf("a hold got %v", got)
				}
				s.makeRoom()
			})
		})
	}
}

// Bug WG1. Retries and deletions need no room, so a gateway must go on repeating them.
func TestARefusalNamesLowDisksOnlyIfTheyAreItsCause(t *testing.T) {
	t.Parallel()
	play(t, func(s *stage) {
		s.plan.scale, s.plan.cache, s.plan.bandwidth = 1, 256<<10, 1e6
		s.rerun(ledger.Ledger{}, 1)
		s.openSailing()
		began := len(s.r.writes)
		s.sellAll(20, 50)
		saved := slices.Clone(s.r.writes[began:])
		s.rerun(ledger.Ledger{}, 1) // so that their answers must be fetched
		s.elect(A)
		s.runLow(A, B, C, D, E)
		got, g := map[error]int{}, s.gateways[0]
		g.post(func() {
			for _, op := range saved {
				g.groupClient.Do(s.r.Group, op.Request, func(_ state.Outcome, err error) { got[err]++ })
			}
		})
		if s.wait(recovery); got[groupclient.ErrBusy] == 0 || got[groupclient.ErrNoRoom] > 0 {
			t.Errorf("%d retries got %v", len(saved), got)
		}
		s.makeRoom()
		s.r.bookings, s.r.writes, s.r.opened = nil, nil, 0 // the audit need not read it all again
	})
}

// Bug WB1. With ample room, the same sailing is retired.
func TestASailingWhoseJourneyHasExpiredIsRetiredOnLowDisks(t *testing.T) {
	t.Parallel()
	retire := func(room store.Room) error {
		w := newWorld(newDice(0), plan{
			sizes: []int{3, 3}, nodesPerWorker: 1, keepers: 1, scale: 1, messages: true, journeys: true, raised: true, wary: true,
			retention: time.Hour, lifetime: time.Hour, coldStart: 200 * ms, storeDelay: delay.Latency{P50: 5 * ms, P99: 10 * ms}, mailDelay: ms,
		}, options())
		w.startKeeper(0, w.newHost("keeper"))
		d := idleGroups{&service{w, t, w.routes[0]}}
		d.runFor(recovery, nil)
		journey := ledger.Command{Op: ledger.HoldJourney, Customer: "c", TTL: 10_000, Trip: &ledger.Trip{Key: d.r.nextKey(), Route: d.r.Name}}
		for _, r := range w.routes {
			r.opened++
			d.askNow(r.operation("s1", open), 0)
			journey.Trip.Legs = append(journey.Trip.Legs, ledger.Wish{Place: ledger.Place{Route: r.Name, Sailing: "s1"}, Count: 1})
		}
		// With no calls that go on from it, as a seed's clients would make.
		g, held := d.gateways[0], d.r.operation("s1", journey)
		held.ID = "journey"
		g.post(func() { g.groupClient.Do(d.r.Group, held.Request, func(state.Outcome, error) {}) })
		d.runFor(time.Second, nil)
		if a, _ := d.r.latest().ask("s1", readSeats); a.Map.Free() != seats-1 {
			t.Fatalf("no journey is held: %+v", a)
		}
		for _, shard := range w.shards {
			shard.room = room
		}
		d.runFor(20*time.Second, nil)
		d.start(d.r.operation("s1", ledger.Command{Op: ledger.Retire}))
		retired := d.runFor(recovery, func() bool { return d.r.latest().scope("s1").retired })
		if f := w.result.Failure; f != nil {
			t.Fatal(verdict(f))
		} else if !retired {
			return errors.New("the sailing is not retired")
		}
		return nil
	}
	if err := retire(store.Ample); err != nil {
		t.Fatal("with ample room, ", err)
	}
	knownissue.Expect(t, "WB1", "not retired", retire(store.Low))
}

// As for bug TW1.
func TestNoTimerFiresWhileDisksAreLow(t *testing.T) {
	t.Parallel()
	play(t, func(s *stage) {
		s.r.latest().machine = errandLedger{}
		s.rerun(errandLedger{}, 1)
		s.openSailing()
		d, set := idleGroups{&service{world: s.world, r: s.r}}, false
		op := d.setTimer(15 * time.Second)
		op.Body = bytes.Replace(op.Body, []byte("fill"), []byte("clear"), 1) // as when a stream expires
		s.begin(op, s.gateways[0], func() { set = true })
		s.must("the timer is set", func() bool { return set })
		s.runLow(A, B, C)
		s.silence.drop()
		if s.runFor(30*time.Second, d.timerHasFired) {
			t.Fatal("a timer has fired while no client could write")
		}
		if s.makeRoom(); !s.runFor(recovery, d.timerHasFired) {
			t.Error("with room again, the timer does not fire")
		}
	})
}

// Bug TZ3. The route has been turning writes away.
func TestReadsGoOnAfterOneOfThreeFullShardsDies(t *testing.T) {
	t.Parallel()
	for name, replaced := range map[string]bool{"under the same workers": false, "under new ones": true} {
		t.Run(name, func(t *testing.T) {
			err := withAndWithout(t, func(s *stage, dies bool) error {
				s.rerun(ledger.Ledger{}, 1)
				s.openSailing()
				for _, n := range []group.Node{C, D, E} {
					defer s.refuse(refusedWhenFull(s.r.member(n).shard)).drop()
					s.r.member(n).shard.room = store.Full
					defer s.makeRoom()
				}
				readAfterAWrite := func() error {
					s.ask(0, "s1", s.longHold())
					s.wait(time.Second)
					return s.answersWithin(4*recovery, readSeats)
				}
				if err := readAfterAWrite(); err != nil {
					t.Fatal("before the death, a read has ", err)
				}
				if dies {
					defer s.bar(callsTo(s.r.member(C))).drop()
					s.current[C].kill()
					s.start(C)
				}
				if replaced {
					s.rerun(ledger.Ledger{}, 1)
				}
				s.wait(recovery)
				return readAfterAWrite()
			})
			if err != nil {
				t.Error("after the death, a read has ", err)
			}
		})
	}
}

// Disks that are only low would take it.
func TestALongDeletionHoldsUpNoReadBesideTwoFullShardsAndADeadOne(t *testing.T) {
	t.Parallel()
	play(t, func(s *stage) {
		s.r.latest().machine = errandLedger{}
		s.rerun(errandLedger{}, 1)
		s.openSailing()
		for _, n := range []group.Node{D, E} {
			defer s.refuse(refusedWhenFull(s.r.member(n).shard)).drop()
			s.r.member(n).shard.room = store.Full
		}
		defer s.makeRoom()
		defer s.bar(callsTo(s.r.member(C))).drop()
		s.current[C].kill()
		s.start(C)
		s.wait(recovery)
		op := idleGroups{&service{world: s.world, r: s.r}}.setTimer(0)
		op.Body = append([]byte("clear 0 1 0"), bytes.Repeat([]byte(" "), 300)...)
		s.begin(op, s.gateways[0], func() {})
		s.wait(time.Second)
		if err := s.answersWithin(recovery, readSeats); err != nil {
			t.Error("a read has ", err)
		}
	})
}

// Bug QL2. The launchers have room for two routes' workers. Only a lone machine's keeper is told so.
func TestSleepersAreReadInTurnWhileDisksAreLow(t *testing.T) {
	t.Parallel()
	for _, known := range []int{2, 0} {
		withSleepers(t, 4, func(p *plan) { p.nodesPerWorker, p.mostAwake, p.mostDynamicCrews = 1, known, known }, func(d idleGroups) {
			d.mostWorkers = 10
			for _, shard := range d.shards {
				shard.room = store.Low
			}
			for _, r := range slices.Concat(d.routes, d.routes) {
				op := r.operation("s1", readSeats)
				d.begin(op, d.gateways[0], func() {})
				d.demand("a sleeper is read", 2*recovery, func() bool { return op.answered })
			}
			for _, shard := range d.shards {
				shard.room = store.Ample
			}
			d.mostWorkers = 0
		})
	}
}
