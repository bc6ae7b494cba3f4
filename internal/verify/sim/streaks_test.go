package sim

import (
	"slices"
	"testing"
	"time"

	"github.com/ferrybook/mayfly/internal/proto/group"
	"github.com/ferrybook/mayfly/internal/quorum"
	"github.com/ferrybook/mayfly/store"
)

// crashAll restarts some nodes' shards on machines that run on, and replaces their workers.
func (s *stage) crashAll(nodes ...group.Node) {
	for _, n := range nodes {
		s.current[n].kill()
		s.crash(s.r.member(n).shard)
		s.start(n)
	}
}

// Bug L3. Only A, B and E have a booking, and E is dead.
func TestShardsCrashBesideADeadOne(t *testing.T) {
	t.Parallel()
	for name, crashed := range map[string][]group.Node{"two": {A, B}, "all four": {A, B, C, D}, "again and again": {A, B, A, B, A}} {
		t.Run(name, func(t *testing.T) {
			playBothWays(t, func(s *stage) {
				s.holdWithout(C, D)
				s.killWorkersOf(E)
				s.silent(E)
				s.start(C)
				s.start(D)
				s.crashAll(crashed...)
				if !s.mayHold()() {
					t.Error("no answer in 5 s")
				}
				s.restart(E)
			})
		})
	}
}

// The leader is only cut off, and goes on as it was.
func TestShardsCrashBesideALeaderThatIsCutOff(t *testing.T) {
	t.Parallel()
	playBothWays(t, func(s *stage) {
		s.holdWithout(D, E)
		past := s.current[A]
		s.splitOff(past)
		s.bar(from(past), s.reads(B, C, D, E))
		s.bar(not(from(past)), s.reads(A))
		s.crashAll(B, C, D, E)
		s.ask(0, "s1", hold)
		s.must("four rejoin", s.trusted(B, C, D, E))
		s.elect(D)
		s.must("another seat is held", s.ask(1, "s1", hold))
		s.try(s.ask(0, "s1", readSeats))
	})
}

// Only A, B and E have a booking. E is dead, and the other two go back unseen. Their streaks must not hide that.
func TestAStreakHidesNoLoss(t *testing.T) {
	t.Parallel()
	for name, crashesAfter := range map[string]bool{"the old disks have streaks": false, "new ones begin after the loss": true} {
		t.Run(name, func(t *testing.T) {
			play(t, func(s *stage) {
				s.crashAll(A, B)
				s.must("both rejoin", s.trusted(A, B))
				old := s.holdWithout(C, D)
				s.killWorkersOf(A, B, E)
				s.silent(E)
				s.start(C)
				s.start(D)
				s.rollBack(A, old[A])
				if s.rollBack(B, old[B]); crashesAfter {
					s.crashAll(A, B)
				}
				s.mayHold()
				s.restart(E)
			})
		})
	}
}

// Only A, D and E have a booking, and E is dead. D's disk goes back, and A's loses it in some way that its step does not show.
func TestOneStreakThatIsWrongLosesNothing(t *testing.T) {
	t.Parallel()
	play(t, func(s *stage) {
		old := s.holdWithout(B, C)
		s.killWorkersOf(A, D, E)
		s.silent(E)
		s.start(B)
		s.start(C)
		s.rollBack(D, old[D])
		wrong := s.r.member(A).shard.streak
		s.rollBack(A, old[A])
		s.keepStreak(s.r.member(A).shard, wrong)
		s.mayHold()
		s.restart(E)
	})
}

// Bug K120.
func TestShardsCrashWhileTheCatalogIsDown(t *testing.T) {
	t.Parallel()
	play(t, func(s *stage) {
		s.openSailing()
		s.catalogDown = forever
		s.crashAll(A, B, C)
		s.restartAll(D)
		if !s.mayHold()() {
			t.Error("no answer in 5 s")
		}
		if s.try(s.trusted(D)) {
			t.Error("a disk that may have missed a deletion has rejoined")
		}
		s.catalogDown = 0
	})
}

// Bug VS3. Only A, B and E have a booking. E is dead, and A is being moved.
func TestShardsCrashInAMoveBesideADeadOne(t *testing.T) {
	t.Parallel()
	for name, heirCrashes := range map[string]bool{"the old shard and another": false, "the new one too": true} {
		t.Run(name, func(t *testing.T) {
			playBothWays(t, func(s *stage) {
				s.holdWithout(C, D)
				s.killWorkersOf(A, E)
				s.silent(E)
				s.crash(s.move(A).shard)
				s.crashAll(B)
				s.start(A)
				s.start(C)
				s.start(D)
				if heirCrashes {
					s.must("the new record inherits", func() bool { return !s.r.member(A).head.Lost() })
					s.crashAll(A)
				}
				if !s.mayHold()() {
					t.Error("no answer in 5 s")
				}
				s.restart(E)
			})
		})
	}
}

// A's old record or its new one goes back, so that it lacks the booking, and B's loses that in some way that its step does not show.
func TestAnHeirThatMayHaveLostSomethingIsNotWhole(t *testing.T) {
	t.Parallel()
	loseTheRest := func(s *stage, ofB *version) {
		s.silent(E)
		wrong := s.r.member(B).shard.streak
		s.rollBack(B, ofB)
		s.keepStreak(s.r.member(B).shard, wrong)
		s.start(C)
		s.start(D)
		s.mayHold()
		s.restart(E)
	}
	t.Run("the old record", func(t *testing.T) {
		play(t, func(s *stage) {
			old := s.holdWithout(C, D)
			s.killWorkersOf(A, B, E)
			s.putBack(s.move(A), old[A])
			s.start(A)
			loseTheRest(s, old[B])
		})
	})
	t.Run("the new one", func(t *testing.T) {
		play(t, func(s *stage) {
			s.openSailing().kill()
			s.move(A)
			heir := s.start(A)
			apart := s.bar(from(heir), either(peer, s.reads(B, C, D, E)))
			s.must("the new record inherits", func() bool { return !s.r.member(A).head.Lost() })
			ofA := s.backup(A)
			apart.lift()
			s.must("it rejoins", s.trusted(A))
			s.reelect(A)
			ofB := s.backup(B)
			s.killWorkersOf(C, D)
			s.must("a seat is held", s.ask(0, "s1", hold))
			s.killWorkersOf(A, B, E)
			s.rollBack(A, ofA)
			loseTheRest(s, ofB)
		})
	})
}

// Bug L3, on eight machines. Only A, D and E have a booking, and the last two die in a power cut.
func TestDisksThatAreProvedWholeGoOnWithoutTwo(t *testing.T) {
	t.Parallel()
	playBothWays(t, func(s *stage) {
		s.holdWithout(B, C)
		s.killWorkersOf(A, D, E)
		s.silent(D, E)
		for _, n := range []group.Node{A, B, C} {
			s.rebootProved(s.r.member(n).shard)
			s.start(n)
		}
		if !s.mayHold()() {
			t.Error("no answer in 5 s")
		}
		s.restartAll(D, E)
	})
}

// The same, but A's machine has been resumed from a snapshot, and has only ended its boot.
func TestAStreakThatIsNotSureDoesNotGoOnWithoutTwo(t *testing.T) {
	t.Parallel()
	play(t, func(s *stage) {
		old := s.holdWithout(B, C)
		s.killWorkersOf(A, D, E)
		s.silent(D, E)
		wrong := s.r.member(A).shard.streak
		s.rollBack(A, old[A])
		s.keepStreak(s.r.member(A).shard, wrong)
		for _, n := range []group.Node{B, C} {
			s.rebootProved(s.r.member(n).shard)
			s.start(n)
		}
		s.mayHold()
		s.restartAll(D, E)
	})
}

// seekProof has a shard store a streak of one boot, as one does that starts before its disk is proved whole.
func (w *world) seekProof(s *shard) {
	s.change(quorum.StreakQuery(slices.Index(w.shards, s)).Partition, store.Fence{}, store.Batch{Puts: quorum.Streaks{Whole: quorum.Streak{s.boot}}.Items()})
}

// Bug L3. Some machines are slow to boot, so the shards serve before their disks are proved whole.
func TestDisksThatAreProvedWholeLateGoOn(t *testing.T) {
	t.Parallel()
	playBothWays(t, func(s *stage) {
		s.holdWithout(C, D)
		s.killWorkersOf(A, B, E)
		s.silent(E)
		before := map[group.Node]quorum.Streak{}
		for _, n := range []group.Node{A, B, C, D} {
			before[n] = s.r.member(n).shard.streak
			s.reboot(s.r.member(n).shard)
			s.seekProof(s.r.member(n).shard)
			s.start(n)
		}
		s.wait(10 * time.Second)
		for _, n := range []group.Node{A, B, C, D} {
			s.keepStreak(s.r.member(n).shard, before[n])
		}
		if !s.mayHold()() {
			t.Error("no answer in 5 s")
		}
		s.restart(E)
	})
}
