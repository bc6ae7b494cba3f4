package sim

import (
	"testing"
	"time"

	"github.com/ferrybook/mayfly/internal/health"
	"github.com/ferrybook/mayfly/internal/proto/mail"
)

// Raft asks for a vote only once, and this worker starts after that.
func TestACandidateAsksANewcomerForItsVote(t *testing.T) {
	play(t, func(s *stage) {
		a := s.current[A]
		s.bar(from(a), raft(mail.MsgVote), to(s.current[C], s.current[D], s.current[E]))
		s.stand(A)
		term := s.term(A)
		s.replace(s.current[C])
		s.must("A leads", s.leads(a))
		if s.r.term != term {
			t.Errorf("it stood in term %d, and won term %d", term, s.r.term)
		}
	})
}

// A rejoin raises the term while B and C ask for pre-votes in it. Both have given up by the time that
// they are granted those, so nobody may stand back for them.
func TestPreVotesThatARejoinOvertakesHoldUpNobody(t *testing.T) {
	play(t, func(s *stage) {
		s.candidates = []*instance{s.current[B], s.current[C]}
		late := s.bar(raft(mail.MsgPreVote))
		s.wait(2 * time.Second)
		s.raise(11, A, B, C, D, E)
		late.lift()
		began := s.now
		s.must("one of them leads", func() bool { return s.r.leader != nil })
		if took := s.now - began; took > health.ElectionCalls*health.Call {
			t.Errorf("the election took %v", took)
		}
	})
}

// A is first in the ring, but it is A's rejoin that has raised the term. A node that has seen A stop
// leading passes it over, and one that has just started must too, or the two stand at the same moment.
func TestNobodyWaitsForARejoiningNodeToStand(t *testing.T) {
	play(t, func(s *stage) {
		raised := s.bar(raises, to(s.current[B]))
		a := s.restart(A)
		s.bar(from(a), puts)
		s.must("A asks for a term", raised.holds)
		s.bar(from(a), s.reads(A, B, C, D, E))
		asks := s.bar(from(s.current[B]), raft(mail.MsgPreVote), func(p *packet) bool { return p.message.(*mail.Peer).Raft.Term == 12 })
		s.candidates = []*instance{s.current[B]}
		raised.lift()
		s.wait(10 * ms)
		if !asks.holds() {
			t.Error("B leaves the first turn to A")
		}
	})
}

// The leader hears no peer, and three shards restart, so their rejoins need it to store a term. It
// must find that out from their records before it resigns, which a stray letter can put off.
func TestALeaderThatHearsNoPeerSoonStoresARejoinsTerm(t *testing.T) {
	play(t, func(s *stage) {
		a := s.openSailing()
		beats := s.bar(from(a), raft(mail.MsgHeartbeat))
		s.must("A sends heartbeats", beats.holds)
		beats.lift()
		s.wait(10 * ms)
		s.bar(to(a), peer)
		term := s.term(A)
		s.restart(B)
		s.restart(C)
		s.restart(D)
		if !s.runFor(health.Silence+health.Tick, func() bool { return s.term(A) > term }) {
			t.Error("the rejoins still wait for A")
		}
	})
}
