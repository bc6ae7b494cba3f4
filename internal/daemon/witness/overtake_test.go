package witness

import (
	"errors"
	"testing"
	"time"

	"github.com/ferrybook/mayfly/internal/rollback"
	"github.com/ferrybook/mayfly/internal/verify/golden"
	"github.com/ferrybook/mayfly/internal/verify/knownissue"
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

func TestADatabaseThatIsFoundBehindDoesNotOvertakeItsWitnesses(t *testing.T) {
	t.Parallel()
	site, db := newSite(t, fiveAnd()...), &marked{volume: newVolume(t)}
	s := site[0].run(db).stepping()
	s.confirmsTransaction()
	s.isFoundBehind(site[1:])
	s.transacts()
	s.turns(200*time.Millisecond, func() bool { return false })
	s.steps.close()
	var err error
	if golden.Must(site[0].judge(&marked{volume: db.copy()})).history[0].Ended {
		err = errors.New("a database that lacks a confirmed write is let in")
	}
	knownissue.Expect(t, "YF4", "is let in", err)
}
