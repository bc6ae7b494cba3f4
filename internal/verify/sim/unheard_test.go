package sim

import (
	"slices"
	"testing"
	"time"

	"github.com/ferrybook/mayfly/internal/health"
)

// A's newest value is damaged under its worker, which gets no mail from its peers. Two other
// shards restart. Their rejoins need A's record, and their letters that say so do not arrive.
func TestARejoinNeedsADamagedRecordWhoseWorkerHearsNoPeer(t *testing.T) {
	play(t, func(s *stage) {
		m := s.r.member(A)
		_, values := m.items()
		head := &values[len(values)-1]
		head.Value = slices.Clone(head.Value)
		head.Value[0] ^= 1
		s.spoil(m, head.Key)
		s.bar(to(s.current[A]), peer)
		s.restart(B)
		s.restart(C)
		if !s.runFor(2*recovery, s.trusted(B)) {
			t.Error("the rejoins still wait")
		}
	})
}

// B rejoins, and its letters that ask for a newer term are held up for a while. Its peers
// do not say when they have stored that term, so B must keep reading their records.
func TestARejoinSoonSeesATermThatWasStoredLate(t *testing.T) {
	for _, held := range []time.Duration{time.Second, 1300 * ms, 1600 * ms} {
		play(t, func(s *stage) {
			s.elect(A)
			late := s.bar(raises)
			s.restart(B)
			s.must("B asks for a term", late.holds)
			s.wait(held)
			late.lift()
			if !s.runFor(health.Doubt+health.Call, s.trusted(B)) {
				t.Errorf("after letters that took %v, B is slow to see the term", held)
			}
		})
	}
}
