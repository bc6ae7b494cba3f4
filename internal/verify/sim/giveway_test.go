package sim

import (
	"testing"
	"time"
)

// leaderships counts the routes that each worker was the last to lead.
func (s *service) leaderships() map[*instance]int {
	led := map[*instance]int{}
	for _, r := range s.routes {
		led[r.leader]++
	}
	return led
}

func TestASlowWorkerPassesOnItsRoutesAtTheOthersPace(t *testing.T) {
	if testing.Short() {
		t.Skip("it is slow")
	}
	fleet{routes: 300, nodesPerWorker: 300, lifetime: time.Hour, seeds: 1, moves: true}.serve(t, func(s *service) {
		slow := s.r.leader
		all, began := s.leaderships()[slow], s.now
		slow.stutter()
		for end := s.now + 3*recovery; s.leaderships()[slow] > all/10 && s.now < end; s.runFor(10*ms, nil) {
			s.begin(pick(s.dice, s.routes...).operation("s1", hold), s.gateways[0], func() {})
			if s.leaderships()[slow] == all {
				began = s.now
			}
		}
		if took := s.now - began; s.leaderships()[slow] > all/10 || took > time.Duration(all)*24*ms {
			t.Errorf("it led %d routes, and %v after the first had gone it leads %d", all, took.Round(ms), s.leaderships()[slow])
		}
	})
}
