package sim

import (
	"time"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/ferrybook/mayfly/internal/node/wal"
	"github.com/ferrybook/mayfly/internal/proto/group"
	"github.com/ferrybook/mayfly/store"
)

// In the stories in this file a paused leader outlives an accepted loss, and no term tells it from its successors.

// setEra rewrites the era of some records, and starts new workers. An older program sets it to 0.
func (s *stage) setEra(era wal.Era, nodes ...group.Node) {
	for _, n := range nodes {
		m := s.r.member(n)
		s.current[n].kill()
		fence := store.Fence{Incarnation: m.partition().fence.Incarnation + 1}
		_, values := m.items()
		mark, err := wal.MarkEra(store.Claim{Partition: m.name, Incarnation: fence.Incarnation}, values[len(values)-1], 0, era)
		if err != nil {
			s.t.Fatal(err)
		}
		m.shard.change(m.name, fence, store.Batch{Puts: []store.Item{mark}})
		m.rereadHead()
		s.start(n)
	}
	s.wait(100 * ms)
}

// turnsUp brings back an old disk of E's, which is found behind.
func (s *stage) turnsUp(disk map[group.Node]*version) {
	s.current[E].kill()
	s.failOver(disk)
	s.markLost(E)
	s.must("E rejoins", s.trusted(E))
}

// This is "forgotten leader is asked for a read", but an old disk has brought the route near its term.
func oldDiskAndAForgottenLeadersRead(s *stage) {
	s.raise(1e15-10, A, B, C, D, E)
	disk := s.disks(E)
	s.raise(1e15, A, B, C, D, E)
	old := s.openSailing()
	s.wait(time.Second)
	s.forget(old)
	s.turnsUp(disk)
	s.readsFrom(old)
}

// A late letter takes the route to the term before the forgotten leader's, so B wins that very term.
func forgottenLeadersVeryTerm(s *stage) {
	s.raise(1e15, A, B, C, D, E)
	old := s.openSailing()
	s.wait(time.Second)
	s.forget(old)
	delete(s.r.leaders, s.r.term) // a term is won once in an era
	s.raise(s.r.term-1, A, B, C, D, E)
	s.readsFrom(old)
}

// The forgotten leader was itself from after an acceptance, of which nothing is left.
func leaderFromBetweenTwoAcceptances(s *stage) {
	s.current[A].kill()
	s.forget(s.current[A])
	s.wait(100 * ms)
	oldDiskAndAForgottenLeadersRead(s)
}

// The disk that turns up is in the forgotten leader's era, which is higher than the route's.
func oldDiskOfAHigherEra(s *stage) {
	s.setEra(1<<60, A, B, C, D, E)
	s.raise(1e15-10, A, B, C, D, E)
	disk := s.disks(E)
	old := s.forgetLeader()
	s.turnsUp(disk)
	s.mustNotYieldTo(old)
}

// The forgotten leader hears of the new era and reads it, and must not take it for its own.
func forgottenLeaderReadsTheEra(s *stage) {
	old := s.forgetLeader()
	s.raise(1e15-10, A, B, C, D, E)
	s.mustNotYieldTo(old)
}

// D and E keep their disks, but missed the term in which A was paused. The route goes on without
// them, so no letter tells them of the acceptance. Then they come near that term, and A wakes.
func survivorsHearAForgottenLeader(s *stage) {
	s.bar(to(s.current[D], s.current[E]), peer)
	s.raise(1e15, A, B, C)
	appends := s.bar(from(s.current[A]), raft(raftpb.MsgApp))
	old := s.elect(A)
	old.pause(false)
	appends.drop()
	for _, n := range []group.Node{B, C, D, E} {
		s.current[n].kill()
	}
	s.failOver(map[group.Node]*version{A: nil, B: nil, C: nil})
	s.r.ruined, s.pastGivenUp = true, true
	s.goesOnAfterAcceptance()
	s.bar(to(s.current[D], s.current[E]), peer, not(from(old)))
	s.raise(1e15-10, D, E)
	s.bar(from(old), writes)
	old.resume()
	s.wait(2 * time.Second)
	s.mustLack(1e15+1, D, E)
}

// An older program has written most of the records since the acceptance, and left its era out.
func recordsWithoutTheEra(s *stage) {
	s.setEra(1<<41, A, B)
	s.candidates = []*instance{s.current[A]}
	s.must("a sailing opens", s.ask(0, "s1", open))
}

// The same, but those that have the era never stand, so no letter names it. C needs their votes.
func onlyRecordsNameTheEra(s *stage) {
	s.bar(from(s.current[D], s.current[E]), peer)
	s.setEra(1<<41, A, B)
	s.elect(C)
}

// The loss is accepted by an older program, so only the leap of the term gives the zombie away.
func acceptanceBeginsNoEra(s *stage) {
	old := s.forgetLeader()
	s.setEra(0, A, B, C, D, E)
	s.mustNotYieldTo(old)
	if s.term(B) > 1e15 { // a snapshot may have kept the saved write from harm
		s.t.Fatal("UNSAFE: B follows the old leader")
	}
}

func acceptanceBeginsNoEraBeforeARead(s *stage) {
	s.raise(1e15, A, B, C, D, E)
	old := s.openSailing()
	s.wait(time.Second)
	s.forget(old)
	s.setEra(0, A, B, C, D, E)
	s.readsFrom(old)
}

func (s *stage) mustNotYieldTo(old *instance) {
	if s.yieldsTo(old) {
		s.t.Fatal("UNSAFE: a saved write has given way to the old leader's entries")
	}
}

// mustLack demands that some records have no entry of a forgotten leader's term.
func (s *stage) mustLack(term uint64, nodes ...group.Node) {
	for _, n := range nodes {
		if s.r.member(n).head.LastTerm == term {
			s.t.Fatalf("UNSAFE: node %d has taken the old leader's entries", n)
		}
	}
}
