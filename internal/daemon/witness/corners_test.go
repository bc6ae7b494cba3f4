package witness

import (
	"errors"
	"maps"
	"slices"
	"testing"
	"time"

	"github.com/ferrybook/mayfly/internal/daemon/circle"
	"github.com/ferrybook/mayfly/internal/daemon/topology"
	"github.com/ferrybook/mayfly/store"
)

// This file has the corners of the circle and of its datagrams.

// Just above twelve machines a circle may have them all. A glance still asks only three.
func TestACriticalCallWaitsForEveryMachineOfACircleThatHasThemAll(t *testing.T) {
	t.Parallel()
	some := func(r topology.Roles, n int) []topology.Roles { return slices.Repeat([]topology.Roles{r}, n) }
	served := true
	for try := 0; try < 3 && served; try++ { // a busy machine may use up canvassPatience
		all := newSite(t, slices.Concat(some(withShard, 6), some(withKeeper, 4), some(withLauncher, 3))...)
		s := &large{all: all, own: all[5]}
		c := circle.Of(s.own.cfg.Topology(), s.own.cfg.Self)
		if len(c.Seats) == 0 || len(c.Rest) > 0 {
			t.Fatalf("the circle has the seats %v, and leaves out %v", c.Seats, c.Rest)
		}
		knows := all[slices.IndexFunc(all, func(m *machine) bool { return m.cfg.Self == c.Seats[0][2] })]
		served = s.goBackUnseen(s.but(knows)...).answersCritical()
	}
	if served {
		t.Error("an old disk serves")
	}
}

// Bug N4.
func TestACriticalCallWaitsForAMachineThatGetsNoDatagrams(t *testing.T) {
	t.Parallel()
	s := newLarge(t)
	r := s.goBackUnseen(s.but(s.bystander())...)
	s.bystander().deaf.Store(true)
	if r.answersCritical() {
		t.Error("an old disk serves")
	}
}

// Bug N4. By the time that the one machine which knows better is heard, the shard has counted as far again.
func TestAShardDoesNotCountPastAMachineThatKnowsLittleMore(t *testing.T) {
	t.Parallel()
	for _, isLarge := range []bool{false, true} {
		for _, unheardFor := range []int{3, 4, 3 + 2*trailLength} {
			for _, goesBack := range []bool{true, false} {
				var s *large
				if isLarge {
					s = newLargeOf(t, 8)
				} else {
					all := newSite(t, fiveAnd(withLauncher)...)
					s = &large{all: all, own: all[1], rest: all[5:]}
				}
				disk, knows := newVolume(t), s.bystander()
				r := s.own.run(disk)
				resume, remembered := s.own.snapshotMemory(r, disk), report{r.cfg.Number: r.history}
				if s.mustPass(r, 3); goesBack {
					for _, m := range s.but(knows) {
						m.mirror.Store(NewMirror(m.cfg, maps.Clone(remembered)))
					}
					r = resume()
				}
				cutOff(true, knows)
				s.mustPass(r, unheardFor-1)
				cutOff(false, knows)
				s.pass(r, 1)
				knows.mirror.Load().closeGap(t.Context())
				switch err := s.pass(r, 2); {
				case !goesBack && err != nil:
					t.Fatal("a machine that was only cut off stops the shard:", err)
				case goesBack && !errors.Is(err, store.ErrRestarted):
					t.Fatalf("an old disk serves, on %d machines and after %d counts: %v", len(s.all), unheardFor, err)
				case goesBack:
					r = s.own.run(disk.copy())
					r.mustBeLost()
					s.mustPass(r, 2)
				}
			}
		}
	}
}

// No datagram reaches the machine that knows better: a firewall drops them, or its name has another address by now.
// It was silent at the snapshot, so no call had got through either.
func TestASmallClustersShardCallsAMachineThatHasBeenSilent(t *testing.T) {
	watch(t, 8, func(t *testing.T, w *watched) {
		knows := &w.peers[7]
		knows.deaf.Store(true)
		knows.takes(time.Hour)
		w.keepsClearing(t, 2*lookPatience)
		knows.takes(slowPatience - time.Millisecond)
		knows.knowsBetter.Store(true)
		if w.clears(askTimeout) {
			t.Error("an old disk serves")
		}
	})
}

// A shard that is resumed from a snapshot numbers its questions as it did the first time.
// The machine that knows better was held up, and still owes the answer to the first of those.
func TestAnAnswerFromBeforeAShardWentBackClearsNoCall(t *testing.T) {
	watch(t, 1, func(t *testing.T, w *watched) {
		w.clears(CountEvery)
		w.peers[0].knowsBetter.Store(true)
		w.peers[0].takes(2 * lookEvery)
		l := w.lookout
		l.mu.Lock()
		later, own := l.own(), l.told.Load().Advance(nil, true)
		later.Count++
		mirror := NewMirror(Config{}, report{0: own})
		stale, err := decodeResponse(mirror.respond(query{l.asked + 1, 0, later}.encode()))
		l.mu.Unlock()
		if err != nil {
			t.Fatal(err)
		}
		call := w.Admit()
		time.Sleep(lookEvery)
		l.post.(fakePost).answers <- stale
		if time.Sleep(CountEvery); w.IsClear(call) {
			t.Error("an old disk serves")
		}
	})
}

// Any chief has the counts, so those that are dead or hang must not age a bystander's memory, nor hold up its objection.
func TestABystanderDoesWithoutSomeChiefs(t *testing.T) {
	t.Parallel()
	s := newLarge(t)
	r, bystander := s.own.run(newVolume(t)), s.bystander().mirror.Load()
	powerOff(s.all[:2]...)
	s.all[2].freeze()
	s.all[2].messages.Store(0)
	for turn := range 2 * 9 {
		r.history = r.history.Advance(nil, true)
		for _, m := range s.but(append(s.all[:3:3], s.bystander())...) {
			m.mirror.Load().hear(report{r.cfg.Number: r.history})
		}
		bystander.listen(t.Context(), turn)
		if got := bystander.recall(r.cfg.Number).History.Count(); got != r.history.Count() {
			t.Fatalf("after turn %d it is at %d, and the chiefs at %d", turn, got, r.history.Count())
		}
	}
	if asked := s.all[2].messages.Load(); asked > 1 {
		t.Errorf("the chief that hangs had %d calls", asked)
	}
}
