package sim

import "github.com/ferrybook/mayfly/internal/proto/mail"

// The steps in this file are shared by several stories.

// openSailing has A lead and open a sailing, which every node stores.
func (s *stage) openSailing() (leader *instance) {
	s.t.Helper()
	leader = s.elect(A)
	s.must("a sailing opens", s.ask(0, "s1", open))
	s.wait(100 * ms)
	return leader
}

// openOnBareMajority has A lead and open a sailing, which only A, B and C store.
func (s *stage) openOnBareMajority() {
	s.t.Helper()
	s.bar(from(s.current[A]), to(s.current[D], s.current[E]), raft(mail.MsgApp, mail.MsgHeartbeat))
	s.elect(A)
	s.must("a sailing opens", s.ask(0, "s1", open))
}

// splitOff leaves some workers with only each other and gateway 0. The rest have
// gateway 1. All still reach the store.
func (s *stage) splitOff(past ...*instance) {
	s.bar(either(peer, relayed), either(every(from(past...), not(to(past...))), every(not(from(past...)), to(past...))))
	s.bar(s.through(0), not(either(from(past...), to(past...))))
	s.bar(s.through(1), either(from(past...), to(past...)))
}

// depose splits off A's worker and B's, while D leads the rest and holds a seat.
func (s *stage) depose(old *instance) {
	s.t.Helper()
	s.splitOff(old, s.current[B])
	held := s.ask(1, "s1", hold) // its nudges spare the followers their wait
	s.elect(D)
	s.must("a seat is held", held)
}

// oneVoteShort has A stand in term 12 and get the vote of B, whose worker then dies.
// The barrier keeps the request for C's vote, which would complete A's majority.
func (s *stage) oneVoteShort() (a *instance, lastVote *barrier) {
	s.t.Helper()
	a = s.current[A]
	s.raise(11, A)
	s.bar(from(a), raft(mail.MsgVote), to(s.current[D], s.current[E]))
	s.bar(from(a), raft(mail.MsgApp, mail.MsgHeartbeat))
	lastVote = s.bar(from(a), raft(mail.MsgVote), to(s.current[C]))
	s.stand(A)
	s.bar(from(a, s.current[C]), to(s.current[D], s.current[E]))
	s.bar(from(a), raft(mail.MsgPreVoteResp))
	s.must("B votes for A", func() bool { return s.r.member(B).head.Vote == A })
	s.wait(10 * ms)
	s.current[B].kill()
	return a, lastVote
}

// electRival has E win term 12 with the votes of B and D, unheard by A's worker.
func (s *stage) electRival(a *instance) {
	s.t.Helper()
	s.wait(20 * ms)
	s.bar(from(s.current[E]), to(a, s.current[C]))
	s.elect(E)
	s.must("the term is A's", func() bool { return s.r.term == 12 })
}
