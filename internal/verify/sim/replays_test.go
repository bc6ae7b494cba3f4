package sim

import (
	"testing"
	"time"
)

// In these stories a new leader is lost while it replays, and the next begins again. Soaks found them:
// see journal/bugs/z75-late-seeds-with-no-known-cause.md.

// The route can do without that follower.
func TestAReplayOutlastsTheDeathOfAFollowersShard(t *testing.T) {
	t.Parallel()
	err := interruptReplay(t, 2*time.Second, func(s *service, _ *member, followers []*member) { s.stopShards(followers[0]) })
	if err != nil {
		t.Fatal(err)
	}
}

// Bug Z75. The follower's rejoin raises the term, and so deposes the leader.
func TestAReplayOutlastsARestartOfAFollowersShard(t *testing.T) {
	t.Parallel()
	err := interruptReplay(t, 2*time.Second, func(s *service, _ *member, followers []*member) { s.reboot(followers[0].shard) })
	if err != nil {
		t.Fatal(err)
	}
}

func TestAReplayWhoseLeaderIsKilledIsInTime(t *testing.T) {
	t.Parallel()
	err := interruptReplay(t, 2*time.Second, func(s *service, _ *member, _ []*member) { s.r.leader.kill() })
	if err != nil {
		t.Fatal(err)
	}
}

// The leader can flush no table, and three followers' machines lose a shard.
func TestAReplayWhoseDiskFillsIsInTime(t *testing.T) {
	t.Parallel()
	err := interruptReplay(t, 2*time.Second, func(s *service, leader *member, followers []*member) {
		leader.shard.full = forever
		for _, m := range followers[:3] {
			s.unlink(m, followers[0])
		}
	})
	if err != nil {
		t.Fatal(err)
	}
}

// interruptReplay kills every worker on a slow network, and demands a write in time. The fault comes so long
// after that, while the next leader replays into tiny tables. It returns the first failure.
// With some dice the replay is over by then, and another seed takes that one's place.
func interruptReplay(t *testing.T, after time.Duration, fault func(s *service, leader *member, followers []*member)) error {
	spare, staged := oneRoute, uint64(0)
	spare.seeds *= 2
	err := spare.play(t, func(s *service) {
		if staged == oneRoute.seeds {
			return
		}
		s.leaveLongReplay(75)
		s.slowDown(lagging, s.hosts...)
		term := s.r.term
		s.after(after, func() {
			if s.r.term == term || s.r.answeredIn > term {
				return
			}
			staged++
			leader, followers := s.roles()
			fault(s, leader, followers)
		})
		s.call(hold, recovery)
	})
	if err == nil && staged < oneRoute.seeds {
		t.Errorf("in only %d seeds is a leader replaying when the fault comes", staged)
	}
	return err
}
