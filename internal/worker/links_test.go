package worker

import (
	"testing"
	"time"

	"github.com/ferrybook/mayfly/store"
)

type holdingShards struct {
	store.Shards
	holds bool
}

func (s *holdingShards) IsHolding(int) bool { return s.holds }

// Bug S19. An election's timers go by this.
func TestAShardThatHoldsItsAnswersIsMeasuredByThose(t *testing.T) {
	shards := new(holdingShards)
	l := &link{links: &links{shards: shards}}
	for _, s := range []struct {
		holds         bool
		took, typical time.Duration
	}{
		{false, 4 * time.Second, store.Timeout},
		{true, 4 * time.Second, 4 * time.Second},
		{true, time.Millisecond, 4 * time.Second},
		{false, time.Millisecond, time.Millisecond},
	} {
		shards.holds = s.holds
		for range 4 {
			l.measure(s.took)
		}
		if got := l.writes.Typical(); got != s.typical {
			t.Errorf("%+v: a call seems to take %v", s, got)
		}
	}
}
