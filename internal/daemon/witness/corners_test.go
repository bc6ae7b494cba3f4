package witness

import (
	"errors"
	"maps"
	"testing"

	"github.com/ferrybook/mayfly/store"
)

// This file has the corners of the circle.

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
