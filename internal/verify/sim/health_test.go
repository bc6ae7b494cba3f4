package sim

import (
	"maps"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/ferrybook/mayfly/internal/proto/mail"
)

// overhear returns the latest report of each of the route's nodes, as a keeper
// would have it.
func (s *stage) overhear() map[*process]mail.NodeReport {
	reports := map[*process]mail.NodeReport{}
	listener := s.spawn("keeper", s.launchers[A].host)
	listener.deliver = func([]byte) {}
	listener.listen(s.r.Crew.Keeper())
	s.bar(func(p *packet) bool {
		if r, ok := p.message.(*mail.Report); ok && len(r.Nodes) > 0 {
			reports[p.from] = r.Nodes[0]
		}
		return false
	})
	return reports
}

// No leader can read the snapshot. Each resigns in its turn, and none may pass for serving.
func TestLeadersThatAnswerNothingSaySo(t *testing.T) {
	play(t, func(s *stage) {
		reports := s.overhear()
		s.elect(A)
		s.must("a sailing opens", s.ask(0, "s1", open))
		for range 20 { // enough for a snapshot, which the next leader must read
			s.must("a hold is decided", s.ask(0, "s1", hold))
		}
		s.current[A].kill()
		delete(reports, s.current[A].process)
		fetches := s.bar(s.reads(A, B, C, D, E), func(p *packet) bool { return !p.call.query.Last && len(p.call.query.From) > 0 })
		s.elect(B)
		s.silence.lift()
		answered := s.ask(1, "s1", readSeats)
		some := func(f func(mail.NodeReport) bool) bool {
			return slices.ContainsFunc(slices.Collect(maps.Values(reports)), f)
		}
		stuck := func(r mail.NodeReport) bool { return strings.Contains(r.Trouble, "answers none") }
		serves := func(r mail.NodeReport) bool { return r.Serving && r.Trouble == "" }
		if !s.runFor(8*time.Second, func() bool { return some(stuck) }) {
			t.Fatalf("they report %+v", reports)
		}
		if s.runFor(4*time.Second, func() bool { return some(serves) || answered() }) {
			t.Fatalf("at %v they report %+v", s.now, reports)
		}
		fetches.lift()
		s.must("the read is answered", answered)
		s.must("the trouble is over", func() bool { return some(serves) && !some(stuck) })
		s.start(A)
	})
}

func TestAnIdleNodeSaysThatItsShardIsSilent(t *testing.T) {
	play(t, func(s *stage) {
		reports := s.overhear()
		s.elect(A)
		s.wait(time.Second)
		node := s.current[C]
		silence := s.bar(from(node), writes)
		s.wait(3*time.Second + 10*ms) // a tick that follows a write makes no poll
		if !reports[node.process].ShardSilent || reports[s.current[B].process].ShardSilent {
			t.Fatalf("the reports are %+v", reports)
		}
		silence.lift()
		s.must("it says that the shard is back", func() bool { return !reports[node.process].ShardSilent })
	})
}
