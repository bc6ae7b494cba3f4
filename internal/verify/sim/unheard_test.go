package sim

import (
	"errors"
	"slices"
	"testing"

	"github.com/ferrybook/mayfly/internal/verify/knownissue"
)

// A's newest value is damaged under its worker, which gets no mail from its peers. Two other
// shards restart. Their rejoins need A's record, and only a letter would have A write it again.
func TestARejoinNeedsADamagedRecordWhoseWorkerHearsNoPeer(t *testing.T) {
	var err error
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
			err = errors.New("the rejoins still wait")
		}
	})
	knownissue.Expect(t, "A49", "still wait", err)
}
