package sim

import (
	"testing"
	"time"
)

// A record that refills ends its group's term. No write may wait a second for that,
// whether its node led or followed. With -v this shows the longest wait of each seed.
func TestARefillCostsOneShortPause(t *testing.T) {
	for name, victim := range map[string]func(leader *member, followers []*member) *member{
		"of a follower": func(_ *member, followers []*member) *member { return followers[0] },
		"of the leader": func(leader *member, _ []*member) *member { return leader },
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			serve(t, 10*time.Minute, func(s *service) {
				m := victim(s.roles())
				s.replaceDisk(m.shard, nil)
				m.shard.down = 0 // only the rejoin is timed, and not the restart
				after := s.measure(100, 3*time.Second)
				t.Log(after)
				if after.elections == 0 || after.longest >= time.Second {
					t.Errorf("want an election, and no wait of a second: %v", after)
				}
			})
		})
	}
}
