package sim

import (
	"testing"

	"github.com/ferrybook/mayfly/internal/proto/group"
	witnesses "github.com/ferrybook/mayfly/internal/quorum"
	"github.com/ferrybook/mayfly/internal/verify/knownissue"
)

// Of the three disks that have a booking, each is silent or has gone back unseen.
func TestTrustedDisksThatHaveGoneBackLoseNoWrite(t *testing.T) {
	for _, c := range []struct {
		trust       witnesses.Trust
		old, silent []group.Node
	}{
		{witnesses.Alone, []group.Node{A}, []group.Node{B, E}},
		{witnesses.InPairs, []group.Node{A, B}, []group.Node{E}},
	} {
		play := func(trusted bool) error {
			if f := perform(t, func(s *stage) {
				old := s.holdWithout(C, D)
				s.killWorkersOf(A, B, E)
				dead := s.silent(c.silent...)
				s.restartAll(C, D)
				for _, n := range c.old {
					s.rollBack(n, old[n])
				}
				if trusted {
					s.trustWithout(c.trust, c.silent...)
				}
				s.mayHold()
				dead.drop()
				s.restartAll(c.silent...)
			}); f != nil {
				return f
			}
			return nil
		}
		if err := play(false); err != nil {
			t.Error(err)
		}
		// Either of two checks sees the loss first, by the order in which the records rejoin.
		lost, symptom := play(true), "is trusted, and lacks"
		if f, ok := lost.(*Failure); ok && f.Check == Survival {
			symptom = "is committed, and only"
		}
		knownissue.Expect(t, "K108", symptom, lost)
	}
}
