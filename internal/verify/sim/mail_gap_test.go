package sim

import (
	"testing"
)

// Bug A442. The workers' machine loses every shard. Just before the keeper would blame those links, a packet is lost again
// and again, and holds up the machine's mail. That looks like a partition, but the links were silent before it.
func TestACrewIsMovedInTimeAcrossAGapInItsMail(t *testing.T) {
	t.Parallel()
	play := func(loss float64) error {
		return oneRoute.play(t, func(s *service) {
			sick := s.launchers[0]
			s.gatherOn(sick)
			leader, _ := s.roles()
			s.unlink(leader, s.r.members...)
			s.after(1400*ms, func() { s.slowDown(slowness{lag: ms, loss: loss}, sick.host) })
			s.after(2500*ms, func() { s.slowDown(slowness{lag: ms}, sick.host) }) // with no lag, new mail would overtake
			s.call(hold, recovery)
		})
	}
	if err := play(0); err != nil {
		t.Fatalf("with no gap: %v", err)
	}
	if err := play(1); err != nil {
		t.Fatal(err)
	}
}
