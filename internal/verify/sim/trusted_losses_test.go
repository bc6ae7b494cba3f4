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
		symptom     string
	}{
		{witnesses.Alone, []group.Node{A}, []group.Node{B, E}, "is trusted, and lacks"},
		{witnesses.InPairs, []group.Node{A, B}, []group.Node{E}, "is committed, and only"},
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
		knownissue.Expect(t, "K108", c.symptom, play(true))
	}
}
