package sim

import (
	"testing"
	"time"

	"github.com/ferrybook/mayfly/internal/health"
	"github.com/ferrybook/mayfly/internal/proto/group"
	"github.com/ferrybook/mayfly/internal/proto/mail"
	"github.com/ferrybook/mayfly/store"
)

// retireCandidate has A stand, and tells its worker to hand over while the barrier keeps its votes.
func (s *stage) retireCandidate() (a *instance, votes *barrier) {
	a = s.current[A]
	votes = s.bar(to(a), raft(mail.MsgVoteResp))
	s.stand(A)
	bid := s.r.member(A).partition().fence.Incarnation + 1
	ask := &mail.HandoverRequest{Invocation: "successor", Upto: map[group.ID]store.Incarnation{s.r.ID: bid}}
	a.receive(letter{s.launchers[0], s.r.Slot(A).Address(), mail.Encode(ask)})
	s.wait(50 * ms)
	return a, votes
}

// letsGo matches a worker's word to its successor that a node has stopped.
func letsGo(p *packet) bool { _, ok := p.message.(*mail.HandoverDone); return ok }

// Nobody else may ask for a pre-vote, so only a handover gives the group its next leader.
func TestACandidateThatIsRetiredWinsAndHandsOver(t *testing.T) {
	play(t, func(s *stage) {
		a, votes := s.retireCandidate()
		done := s.bar(from(a), letsGo)
		votes.lift()
		s.must("A leads", s.leads(a))
		s.must("another leads", func() bool { return s.r.leader != a })
		s.must("A lets go", done.holds)
		s.start(A)
	})
}

func TestACandidateThatIsRetiredDoesNotWaitForEver(t *testing.T) {
	play(t, func(s *stage) {
		a, _ := s.retireCandidate()
		if done := s.bar(from(a), letsGo); !s.runFor(health.Handover(ms), done.holds) {
			t.Error("the successor has waited longer than for a leader")
		}
		s.start(A)
	})
}

// The first restart was under an earlier worker. The second then makes a crash loop, and costs no election yet.
func TestANewWorkerCountsTheRestartOfItsShard(t *testing.T) {
	play(t, func(s *stage) {
		s.current[B].kill()
		s.restart(B)
		s.must("B rejoins", s.trusted(B))
		s.openSailing()
		b, term := s.r.member(B), s.term(A)
		was := b.partition().fence.Incarnation
		s.reboot(b.shard)
		s.must("a seat is held", s.ask(0, "s1", hold))
		s.must("B claims again", func() bool { return b.partition().fence.Incarnation > was })
		if s.wait(health.Absence - time.Second); s.term(A) != term {
			t.Errorf("the term has gone from %d to %d", term, s.term(A))
		}
		s.must("B rejoins", s.trusted(B))
	})
}

// Bug A470. B's rejoin waits for its shard to stay up. The shard restarts again, and B's tests of its claim are late.
func TestARestartWhileARejoinWaitsCostsNoElection(t *testing.T) {
	play(t, func(s *stage) {
		s.current[B].kill()
		s.restart(B)
		s.must("B rejoins", s.trusted(B))
		s.openSailing()
		s.wait(time.Second) // or B would have a snapshot to copy, which tests its claim too
		b, term := s.r.member(B), s.term(A)
		was := b.partition().fence.Incarnation
		s.reboot(b.shard)
		s.must("B claims again", func() bool { return b.partition().fence.Incarnation > was })
		tests := s.bar(from(s.current[B]), probes)
		s.wait(health.Absence / 2)
		s.reboot(b.shard)
		if s.wait(health.Absence); s.term(A) != term {
			t.Errorf("the term has gone from %d to %d", term, s.term(A))
		}
		tests.lift()
		s.must("B rejoins", s.trusted(B))
	})
}

// A new group's records rejoin too, though no shard has restarted. The first restart is then no crash loop.
func TestAGroupsFirstRejoinIsNoRestart(t *testing.T) {
	play(t, func(s *stage) {
		s.openSailing()
		b := s.r.member(B)
		was := b.partition().fence.Incarnation
		s.reboot(b.shard)
		s.must("a seat is held", s.ask(0, "s1", hold))
		s.must("B claims again", func() bool { return b.partition().fence.Incarnation > was })
		if !s.runFor(time.Second, s.trusted(B)) {
			t.Error("B puts off its rejoin")
		}
	})
}

// A has long stood in vain, so it seldom stands. The worker that completes its majority
// starts just too late for one round of pre-votes, and must not have to wait for the next.
func TestANewcomerThatJustMissedACampaignGetsAnother(t *testing.T) {
	play(t, func(s *stage) {
		for _, n := range []group.Node{C, D, E} {
			s.current[n].kill()
		}
		a := s.current[A]
		s.candidates = append(s.candidates, a)
		s.wait(5 * time.Second)
		round := s.bar(from(a), raft(mail.MsgPreVote))
		s.must("A stands", round.holds)
		round.lift()
		s.start(C)
		if !s.runFor(health.Doubt, s.leads(a)) {
			t.Error("A does not stand again for the newcomer")
		}
		s.start(D)
		s.start(E)
	})
}
