package sim

import (
	"time"

	"github.com/ferrybook/mayfly/internal/proto/group"
	"github.com/ferrybook/mayfly/internal/proto/mail"
)

// The stories in this file bring a disk back old or damaged. An old record is
// harder to tell from a good one than an empty record is: it says that it has
// rejoined, and only its shard's boot gives it away.

// B votes for A and is rolled back. A confirms its votes before B has written
// anything, so B's record still names the epoch of that vote.
func rolledBackVoter(s *stage) {
	backup := s.backup(B)
	a, lastVote := s.oneVoteShort()
	b := s.rollBack(B, backup)
	s.bar(from(b), either(s.reads(A), every(raises, to(a))))
	joining := s.bar(from(b), writes)
	s.wait(150 * ms)
	lastVote.lift()
	s.wait(20 * ms)
	joining.lift()
	s.must("B rejoins", s.trusted(B))
	s.electRival(a)
}

// B votes for A and is wiped, and the reads by which A would find out fail.
func epochCannotBeRead(s *stage) {
	a, lastVote := s.oneVoteShort()
	s.wipe(B)
	s.rejoin(B, A)
	confirming := s.bar(from(a), s.reads(B))
	lastVote.lift()
	s.must("A reads B's epoch", confirming.holds)
	for _, p := range confirming.kept {
		p.call.answer(p.call.failure(errRefused), 0)
	}
	confirming.drop()
	s.electRival(a)
}

// A is deposed, and C's record goes back to A's term. With A and B it makes a
// majority that shows no later one.
func rolledBackRecordConfirmsARead(s *stage) {
	old := s.openSailing()
	backup := s.backup(C)
	s.bar(from(old), s.reads(D, E))
	s.depose(old)
	s.bar(from(s.rollBack(C, backup)))
	s.try(s.ask(0, "s1", readSeats))
}

// A, B and C hold a booking, and A and B go back to before it. With D they are a
// majority that has never heard of it.
func rolledBackWitnesses(s *stage) {
	a, b := s.backup(A), s.backup(B)
	s.openOnBareMajority()
	s.bar(from(s.rollBack(A, a), s.rollBack(B, b)), s.reads(C))
	s.try(s.trusted(A, B))
}

// B is wiped, and chooses A's log. A is wiped before B has loaded it.
func bestWitnessWipedBeforeItsLoad(s *stage) {
	s.openOnBareMajority()
	b := s.wipe(B)
	s.bar(from(b), s.reads(C))
	loading := s.bar(from(b), s.reads(A), loads)
	s.must("B loads A's record", loading.holds)
	s.bar(from(s.wipe(A)), s.reads(B, C, D, E))
	s.wait(20 * ms)
	s.raise(s.term(D), A)
	loading.lift()
	s.try(s.trusted(B))
}

// A is left with a long tail that nobody else has. C leads and commits with B and
// D. Then B is wiped, and A is among its witnesses.
func longerLogOfAnOlderTerm(s *stage) {
	a := s.openSailing()
	s.bar(from(a), raft(mail.MsgApp, mail.MsgHeartbeat))
	for range 6 {
		s.ask(0, "s1", hold)
		s.wait(15 * ms)
	}
	s.bar(s.through(0))
	s.bar(peer, either(from(a), every(to(a), not(raises))))
	s.bar(to(s.current[E]), raft(mail.MsgApp, mail.MsgHeartbeat))
	held := s.ask(1, "s1", hold)
	s.elect(C)
	s.must("a seat is held", held)
	s.bar(from(s.wipe(B)), s.reads(D))
	s.try(s.trusted(B))
}

// As three rollbacks in turn, but the third loss is damage, which changes no boot.
func twoRollbacksAndThenDamage(s *stage) { s.threeLossesInTurn(s.damageHead) }

// All three records that hold a booking are damaged. That is more than the route
// can bear, so it must stay down, and not go on without the booking.
func majorityDamaged(s *stage) {
	s.openOnBareMajority()
	s.r.ruined = true
	holders := []group.Node{A, B, C}
	for _, n := range holders {
		s.damageHead(n)
	}
	for _, n := range holders {
		s.must("a damaged record is given up", func() bool { return s.r.member(n).head.Abandoned() })
	}
	s.wait(4 * time.Second)
}
