package sim

import (
	"testing"

	"go.etcd.io/raft/v3/raftpb"
)

// Raft asks for a vote only once, and this worker starts after that.
func TestACandidateAsksANewcomerForItsVote(t *testing.T) {
	play(t, func(s *stage) {
		a := s.current[A]
		s.bar(from(a), raft(raftpb.MsgVote), to(s.current[C], s.current[D], s.current[E]))
		s.stand(A)
		term := s.term(A)
		s.replace(s.current[C])
		s.must("A leads", s.leads(a))
		if s.r.term != term {
			t.Errorf("it stood in term %d, and won term %d", term, s.r.term)
		}
	})
}
