package witness

import (
	"errors"
	"fmt"
	"testing"
	"time"

	"github.com/ferrybook/mayfly/internal/rollback"
	"github.com/ferrybook/mayfly/internal/verify/golden"
	"github.com/ferrybook/mayfly/store"
)

// isFoundBehind has the other machines hold a later step than the shard's, as if it had been resumed from just before that.
func (s stepping) isFoundBehind(others []*machine) {
	s.t.Helper()
	last := s.steps.commits.progress().last
	later := rollback.Standing{Run: s.history.last().Boot, Count: s.history.last().Count, Mark: rollback.Mark{Step: last.Step + 1, Tag: 7}, Follows: []rollback.Mark{last}}
	for _, m := range others {
		if a := golden.Must(m.mirror.Load().answerCall(s.t.Context(), rollback.Question{Duty: rollback.ToSave, Standings: []rollback.Standing{later}})); a.Saved != later.Mark {
			s.t.Fatalf("a machine holds %v", a.Saved)
		}
	}
	if s.answers() || s.lookout.asker.Fate() != rollback.Behind {
		s.t.Fatal("an old store answers")
	}
}

// Bug YF4. Calls still land until the shard restarts, and each raises its step.
func TestAShardThatIsFoundBehindDoesNotOvertakeItsWitnesses(t *testing.T) {
	t.Parallel()
	site, dir := newSite(t, fiveAnd()...), t.TempDir()
	disk := openDisk(t, dir)
	s := site[0].run(disk).stepping()
	if !s.bids(1) {
		t.Fatal("the first write is not confirmed")
	}
	s.isFoundBehind(site[1:])
	golden.Must(s.Claim(t.Context(), store.Bid{Partition: "p", Incarnation: 2}))
	s.turns(200*time.Millisecond, func() bool { return false })
	s.steps.close()
	disk.Close()
	if golden.Must(site[0].judge(openDisk(t, dir))).history[0].Ended {
		t.Error("a disk that lacks a confirmed write is let in as one that has missed nothing")
	}
}

// Bug YF4. A transaction that was under way in the snapshot may well fail.
func TestADatabaseThatIsFoundBehindDoesNotOvertakeItsWitnesses(t *testing.T) {
	t.Parallel()
	for _, fails := range []bool{false, true} {
		for _, more := range []int{1, keptLaps*rollback.RingSize - 1} {
			site, db := newSite(t, fiveAnd()...), &marked{volume: newVolume(t)}
			s := site[0].run(db).stepping()
			s.confirmsTransaction()
			s.isFoundBehind(site[1:])
			db.full.Store(fails)
			s.transacts()
			db.full.Store(false)
			s.transacts()
			for range more - 1 {
				golden.Must(0, s.steps.commits.store(t.Context()))
			}
			if _, hasHole := s.steps.commits.(*transactions).ring.Fill(); hasHole {
				golden.Must(0, s.steps.commits.store(t.Context()))
			}
			s.steps.close()
			if golden.Must(site[0].judge(&marked{volume: db.copy()})).history[0].Ended {
				t.Errorf("a database that lacks a confirmed write is let in, after %d more transactions (that the first fails is %v)", more, fails)
			}
		}
	}
}

// Each of the other machines was last told of another mark: one that made up for a failure, and one whose tag has been dropped among them.
func TestAWholeDatabaseOwnsEveryMarkThatItHasTold(t *testing.T) {
	t.Parallel()
	site, db := newSite(t, fiveAnd()...), &marked{volume: newVolume(t)}
	s := site[0].run(db).stepping()
	s.confirmsTransaction()
	powerOff(site[1])
	for range keptLaps * rollback.RingSize {
		golden.Must(s.transacts())
	}
	db.full.Store(true)
	step, _ := s.transacts()
	if db.full.Store(false); !s.turns(20*time.Second, func() bool { return s.steps.tally.IsClear(step) }) {
		t.Fatal("a failure is not made up for:", s.trouble())
	}
	powerOff(site[2])
	s.confirmsTransaction()
	s.steps.close()
	powerOn(site[1:3]...)
	site[0].run(&marked{volume: db.copy()}).mustBeIntact()
}

// Bug N4. The one machine that knows is heard only once the store has dropped that step's tag.
func TestAShardThatIsShownAnothersMarkLateIsJudgedBehind(t *testing.T) {
	t.Parallel()
	site, db := newSite(t, fiveAnd()...), &marked{volume: newVolume(t)}
	s := site[0].run(db).stepping()
	cutOff(true, site[4]) // before any question, since a late answer to one would show the mark too soon
	s.confirmsTransaction()
	golden.Must(site[4].tells(s.history.last().Boot, s.steps.commits.progress().last.Step+1))
	for range keptLaps*rollback.RingSize + 1 {
		golden.Must(s.transacts())
	}
	s.confirmsTransaction()
	if cutOff(false, site[4]); s.answers() {
		t.Fatal("an old store answers")
	}
	if err := s.keepCounting(t.Context(), &s.lease); !errors.Is(err, store.ErrRestarted) {
		t.Fatalf("the shard goes on, with %v", err)
	}
	next := db.copy()
	site[0].run(&marked{volume: next}).mustBeLost()
	if found, _, _ := readEntry(t.Context(), next, 0); found.Forked {
		t.Error("its next run would be found behind too")
	}
}

// Bug ZI1. The shard goes back with its memory, takes that step again, and is let in before the one machine that knows is heard.
func TestAShardIsJudgedByTheTagsOfAMachineThatComesLate(t *testing.T) {
	t.Parallel()
	for name, c := range map[string]struct{ machines, silent int }{"with no panel": {5, 1}, "with a proof": {6, 1}, "before its proof": {7, 2}} {
		for _, goesBack := range []bool{false, true} {
			t.Run(fmt.Sprint(name, " ", goesBack), func(t *testing.T) {
				t.Parallel()
				site, db := siteOf(t, c.machines), &marked{volume: newVolume(t)}
				late := site[c.machines-1]
				s := site[0].run(db).stepping()
				s.whole.Store(true)
				s.counts(1)
				s.confirmsTransaction()
				seen := s.steps.commits.progress().last
				if goesBack {
					seen.Tag = seen.Tag%100 + 1
				}
				known := s.history.at(seen.Step)
				known[len(known)-1].Tag = seen.Tag
				s.steps.close()
				powerOff(site[c.machines-c.silent:]...)

				next := &marked{volume: db.copy()}
				r := site[0].run(next)
				late.mirror.Store(NewMirror(late.cfg, report{0: known}))
				r.counts(1)
				r.tryToProve(t.Context(), r.unproved, r.history)
				if err := r.step(); errors.Is(err, store.ErrRestarted) != goesBack {
					t.Fatalf("its next count gets %v", err)
				}
				if intact := site[0].run(&marked{volume: next.copy()}).isIntact(); intact == goesBack {
					t.Errorf("that its record is intact is %v", intact)
				}
			})
		}
	}
}

// Bug ZI3. It restarts before its first count, so the last run that it knows of is the real disk's. Its own steps have the same numbers.
func TestAStandInIsNotJudgedByTheRealDisksTags(t *testing.T) {
	t.Parallel()
	site, dir := newSite(t, fiveAnd()...), t.TempDir()
	s := site[0].serves(openDisk(t, t.TempDir()))
	s.steps.close()

	standIn := openDisk(t, dir)
	r := golden.Must(site[0].judge(standIn))
	golden.Must(0, r.publish(t.Context(), &r.lease))
	r.lookout.takeSteps(&r.lease)
	for range s.steps.commits.progress().last.Step {
		golden.Must(0, standIn.Mark(t.Context()))
	}
	standIn.Close()
	if h := site[0].run(openDisk(t, dir)).history; h.index(s.history.last().lostBranch().Boot) >= 0 {
		t.Error("the real disk would lose every record, to a branch that never was")
	}
}
