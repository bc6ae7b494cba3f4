package sim

import (
	"errors"
	"testing"
	"time"

	"github.com/ferrybook/mayfly/internal/proto/group"
	"github.com/ferrybook/mayfly/internal/verify/knownissue"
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

// Two nodes have missed three megabytes, and then two of the others lose their disks. The third has all
// that was saved, and leads. The workers' bandwidth is cut to make that as if a gigabyte were missing.
func TestARouteWritesWhileItsMajorityIsCopied(t *testing.T) {
	var err error
	play(t, func(s *stage) {
		s.plan.scale = 1
		s.replace(s.current[A:]...)
		away := s.bar(peer, to(s.current[D], s.current[E]))
		s.elect(C)
		s.sellAll(60, 50)
		s.must("a new sailing opens", s.ask(0, "new", open))
		s.plan.bandwidth = 75e6 * 3 / 1000
		for _, n := range []group.Node{A, B} {
			s.current[n].kill()
			s.wipe(n)
		}
		away.drop()
		s.replace(s.current[D], s.current[E])
		s.silence.lift()
		began, held := s.now, s.ask(0, "new", hold)
		if !s.runFor(recovery, held) {
			err = errors.New("a write waits over five seconds")
		}
		if !s.runFor(2*time.Minute, held) {
			t.Error("the route does not come back")
		}
		t.Logf("the write waited %v", s.now-began)
		s.runFor(time.Minute, s.trusted(A, B))
		s.r.bookings, s.r.writes, s.r.opened = nil, nil, 0 // the audit need not read it all again
	})
	knownissue.Expect(t, "M8", "a write waits over five seconds", err)
}
