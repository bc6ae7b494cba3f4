package sim

import (
	"time"

	"github.com/ferrybook/mayfly/internal/proto/group"
	"github.com/ferrybook/mayfly/internal/proto/mail"
	"github.com/ferrybook/mayfly/internal/records"
)

// In the stories in this file only A, B and C have a booking. Two of their disks are wiped, and the
// third goes back unseen and loses its worker. That is too few lost records to stop the route.

// The leader's worker is the one that dies, so nobody is left who knows that the booking was committed.
func onlyFollowersRemember(s *stage) {
	old := s.backup(A)
	s.openOnBareMajority()
	s.current[A].kill()
	s.failOver(map[group.Node]*version{A: old, B: nil, C: nil})
	s.start(A)
	s.must("all rejoin", s.trusted(A, B, C, D, E))
}

// Only A, B and C know of A's term, which has no entry but on A. That worker is cut off, so B's alone remembers the term.
func onlyAWorkerRemembersTheTerm(s *stage) {
	old := s.backup(C)
	unaware := s.bar(to(s.current[D], s.current[E]), peer)
	s.raise(100, A, B, C)
	s.bar(from(s.current[A]), raft(mail.MsgApp))
	zombie := s.elect(A)
	s.bar(either(from(zombie), to(zombie)))
	s.current[C].kill()
	s.failOver(map[group.Node]*version{A: nil, B: nil, C: old})
	s.wait(2 * time.Second)
	unaware.drop()
	s.start(A)
	s.start(C)
	s.must("all rejoin", s.trusted(A, B, C, D, E))
	if term := s.term(D); term <= s.r.term && s.result.Failure == nil {
		s.t.Fatalf("UNSAFE: the route goes on in term %d, and a zombie leads term %d", term, s.r.term)
	}
}

// The workers of A and B die as soon as they have written anything, and their successors write more.
func savedTailOutlivesItsWorker(s *stage) {
	old := s.backup(C)
	copying := s.bar(from(s.current[B]), s.reads(A)) // with the first snapshot, B's saved tail would show a gap
	s.openOnBareMajority()
	copying.drop()
	s.current[C].kill()
	reading := s.bar(s.reads(C))
	s.failOver(map[group.Node]*version{A: nil, B: nil, C: old})
	s.must("A and B store their terms", func() bool { return s.term(A) > 0 && s.term(B) > 0 })
	s.current[A].kill()
	s.current[B].kill()
	reading.drop()
	s.start(A)
	s.start(B)
	s.start(C)
	s.must("all rejoin", s.trusted(A, B, C, D, E))
}

// The empty shards restart once more before the workers have stored anything.
func shardsRestartAgainBeforeTheSavedTail(s *stage) {
	old := s.backup(C)
	s.openOnBareMajority()
	s.current[C].kill()
	s.failOver(map[group.Node]*version{A: nil, B: nil, C: old})
	var savedTails []*barrier
	for _, n := range []group.Node{A, B} {
		savedTails = append(savedTails, s.bar(from(s.current[n]), puts, func(p *packet) bool { return p.call.claim.Boot == s.r.member(n).shard.boot }))
	}
	s.must("both have read their records", func() bool { return savedTails[0].holds() && savedTails[1].holds() })
	s.failOver(s.disks(A, B))
	savedTails[0].drop()
	savedTails[1].drop()
	s.start(C)
	s.must("all rejoin", s.trusted(A, B, C, D, E))
}

// stopForAGap is such a loss, after the workers have forgotten the booking's entry for a snapshot. The route
// must stop, and stay so when those workers have gone. It returns the disks that have the booking.
func (s *stage) stopForAGap() map[group.Node]*version {
	old := s.backup(C)
	s.openOnBareMajority()
	for range 10 {
		s.must("a seat is held", s.ask(0, "s1", hold))
		s.wait(300 * ms)
	}
	real := s.disks(A, B, C)
	s.current[C].kill()
	s.failOver(map[group.Node]*version{A: nil, B: nil, C: old})
	s.start(C)
	s.wait(2 * time.Second)
	for _, n := range s.r.Nodes() {
		s.current[n].kill()
		s.start(n)
	}
	s.staysDown()
	s.saysWhatToDo(A)
	s.saysWhatToDo(C)
	return real
}

func savedTailShowsAGap(s *stage) {
	s.failOver(s.stopForAGap())
	s.must("all rejoin", s.trusted(A, B, C, D, E))
	s.wait(2 * time.Second)
	if s.trouble[A] != "" || s.trouble[C] != "" {
		s.t.Errorf("the nodes still say %q", s.trouble)
	}
}

func gapIsAccepted(s *stage) {
	s.stopForAGap()
	s.r.ruined, s.pastGivenUp = true, true
	s.goesOnAfterAcceptance()
	s.candidates = []*instance{s.current[D]}
	s.must("a sailing opens", s.ask(0, "s2", open))
}

// The acceptance is cut short when only three of the new records are there, and is taken up
// again. The lost bookings' indexes must not be given out again: see checkIndexIsNew.
func gapsAcceptanceIsCutShort(s *stage) {
	s.stopForAGap()
	s.r.ruined, s.pastGivenUp = true, true
	succession, keeper := s.beginSuccession()
	stalled := s.bar(by(keeper), writes, s.on(A, B))
	s.must("the keeper copies the log", stalled.holds)
	s.wait(100 * ms)
	keeper.kill()
	succession.finishAtOnce()
	stalled.lift()
	s.staff()
	s.candidates = []*instance{s.current[D]}
	s.must("a sailing opens", s.ask(0, "s2", open))
}

// After that acceptance A's disk is back, with its saved tail, and every shard restarts. The route has
// never reached the saved tail's root again, and must go on all the same.
func savedTailFromBeforeAnAcceptance(s *stage) {
	s.stopForAGap()
	disk := s.disks(A)
	s.r.ruined, s.pastGivenUp = true, true
	s.goesOnAfterAcceptance()
	s.current[A].kill()
	s.failOver(s.disks(B, C, D, E))
	s.failOver(disk)
	s.start(A)
	if !s.try(s.trusted(A, B, C, D, E)) {
		s.t.Fatal("the route waits for a loss that has been accepted")
	}
}

// Only a minority lose anything: every shard restarts, and the leader's comes back empty. Its saved tail has an
// entry that nobody else has, and the snapshot that it had is on no disk. No operator is needed.
func savedTailOfAnOrdinaryLoss(s *stage) {
	s.bar(not(from(s.current[A])), tables)
	a := s.openSailing()
	for range 10 {
		s.must("a seat is held", s.ask(0, "s1", hold))
		s.wait(300 * ms)
	}
	appends := s.bar(from(a), raft(mail.MsgApp))
	s.ask(0, "s1", hold)
	s.wait(50 * ms)
	reading := s.bar(s.reads(E))
	for _, n := range []group.Node{B, C, D, E} {
		s.reboot(s.r.member(n).shard)
	}
	s.failOver(map[group.Node]*version{A: nil})
	s.must("A stores its saved tail", func() bool { return s.term(A) > 0 })
	s.withProvisioner(func(p records.Provisioner) {
		p.Inspect(s.r.Group, func(inv records.Inventory) {
			if inv.Stopped() {
				s.t.Error("an operator is offered a loss")
			}
		})
	})
	appends.drop()
	reading.lift()
	s.must("all rejoin", s.trusted(A, B, C, D, E))
}

// Bug V10. The third disk is wiped too, so the route stops. The workers' saved tails have the booking, and the acceptance must keep it.
func acceptanceDrawsOnSavedTails(s *stage) {
	s.openOnBareMajority()
	s.failOver(map[group.Node]*version{A: nil, B: nil, C: nil})
	s.staysDown()
	s.goesOnAfterAcceptance()
}
