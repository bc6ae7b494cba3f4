package sim

import (
	"time"

	"github.com/ferrybook/mayfly/internal/node/record"
	"github.com/ferrybook/mayfly/internal/node/wal"
	"github.com/ferrybook/mayfly/internal/proto/group"
	"github.com/ferrybook/mayfly/internal/proto/mail"
	"github.com/ferrybook/mayfly/internal/proto/state"
	"github.com/ferrybook/mayfly/internal/records"
	"github.com/ferrybook/mayfly/store"
)

// In the stories in this file a paused leader outlives an accepted loss, and no term tells it from its successors.

// setEra gives some records an era, as an acceptance did before there were successions, and starts new workers.
func (s *stage) setEra(era wal.Era, nodes ...group.Node) {
	for _, n := range nodes {
		s.rewriteRecord(n, func(l *wal.Log) { l.SetEra(era) })
	}
	s.wait(100 * ms)
}

// rewriteRecord changes a node's record under a claim of its own, and starts a new worker.
func (s *stage) rewriteRecord(n group.Node, change func(*wal.Log)) {
	m := s.r.member(n)
	s.current[n].kill()
	s.withProvisioner(func(p records.Provisioner) {
		p.Shards.Claim(s.r.Shard(n), store.Bid{Partition: m.name, Incarnation: m.partition().fence.Incarnation + 1}, func(c store.Claim, _ error) {
			a := &record.Access{Loop: p.Loop, Shards: p.Shards, Group: s.r.Group, Self: n, Claim: c, Meter: &mail.Meter{}}
			wal.Load(a, n, func(r wal.Record, _ error) { change(wal.Open(a, r, func() {})) })
		})
	})
	s.start(n)
}

// turnsUp brings back an old disk of E's. A keeper that is behind with the news staffs the record on it.
func (s *stage) turnsUp(disk map[group.Node]*version) {
	s.current[E].kill()
	s.failOver(disk)
	s.staffPredecessor(E)
	s.start(E)
	s.must("E rejoins", s.trusted(E))
	s.raise(s.r.predecessor.member(E).head.Term, A, B, C, D, E)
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
	term := s.r.term
	s.forget(old)
	s.raise(term-1, A, B, C, D, E)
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

// The route comes near the forgotten leader's term by itself.
func routeComesNearAForgottenLeadersTerm(s *stage) {
	old := s.forgetLeader()
	s.raise(1e15-10, A, B, C, D, E)
	s.mustNotYieldTo(old)
}

// D and E keep their disks, but missed the term in which A was paused. The route goes on without
// them, so no letter tells them of the acceptance. Then they come near that term, and A wakes.
func survivorsHearAForgottenLeader(s *stage) {
	s.bar(to(s.current[D], s.current[E]), peer)
	s.raise(1e15, A, B, C)
	appends := s.bar(from(s.current[A]), raft(mail.MsgApp))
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

// Only two of the records have the era of an old acceptance.
func recordsWithoutTheEra(s *stage) {
	s.setEra(1<<41, A, B)
	s.candidates = []*instance{s.current[A]}
	s.must("a sailing opens", s.ask(0, "s1", open))
}

// The same, but those that have the era never stand. C needs their votes.
func onlyRecordsNameTheEra(s *stage) {
	s.bar(from(s.current[D], s.current[E]), peer)
	s.setEra(1<<41, A, B)
	s.elect(C)
}

// An old acceptance has made the time the records' term, and the route has had no write since.
func oldAcceptanceHasYetToLeap(s *stage) {
	s.openSailing()
	for _, n := range s.r.Nodes() {
		s.rewriteRecord(n, func(l *wal.Log) {
			l.SetEra(1 << 41)
			l.SetVote(genesis, 0)
		})
	}
	s.candidates = []*instance{s.current[A]}
	held := s.call(0, hold)
	s.must("a seat is held", func() bool { return held.answered })
	if held.outcome.Index <= state.Floor(genesis) {
		s.t.Fatalf("UNSAFE: index %d may have been given out before the loss", held.outcome.Index)
	}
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
