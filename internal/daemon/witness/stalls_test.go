package witness

import (
	"context"
	"errors"
	"os"
	"path/filepath"
	"testing"
	"testing/synctest"
	"time"

	"github.com/ferrybook/mayfly/internal/daemon/datadir"
	"github.com/ferrybook/mayfly/internal/verify/golden"
	"github.com/ferrybook/mayfly/store"
	"github.com/ferrybook/mayfly/store/diskstore"
)

// This file has the faults that hold steps up, and must stop no shard.

// callerPatience is the longest that a worker waits for a shard's answer to a read or a write.
const callerPatience = store.Timeout + store.Grace

// inFakeTime has a shard take steps by a clock that busy cores do not move. Its machine must be the only one.
func (r *running) inFakeTime(story func(*testing.T, stepping)) {
	synctest.Test(r.t, func(t *testing.T) {
		given := *r.lookout.given.Load()
		r.lookout = newLookout(r.disk)
		t.Cleanup(r.lookout.close)
		r.lookout.announce(r.history)
		r.lookout.follow(time.Now(), given)
		story(t, (&running{disk: r.disk, t: t}).stepping())
	})
}

// answersARead reports whether a read is answered while its caller waits.
func (s stepping) answersARead() bool {
	step := s.steps.tally.Read()
	return s.turns(callerPatience, func() bool { return s.steps.tally.IsClear(step) })
}

// A distant store takes a round trip for each bid.
type distant struct {
	store.Store
	trip time.Duration
}

func (d distant) Claim(ctx context.Context, b store.Bid) (store.Claim, error) {
	time.Sleep(d.trip)
	return d.Store.Claim(ctx, b)
}

// Bug S19. The step takes a call of its own, and that is slow. Callers are told to wait for as long as the shard has not stalled.
func TestAWriteToASlowDatabaseIsAnsweredWhileItsCallerWaits(t *testing.T) {
	t.Parallel()
	r := newSite(t, withAll)[0].run(newVolume(t))
	r.Store = distant{r.Store, 2 * store.Timeout}
	r.inFakeTime(func(t *testing.T, s stepping) {
		s.steps.tally.Begin()
		s.turns(store.Timeout, func() bool { return false })
		step := s.steps.tally.End(true)
		s.turns(store.Longest-store.Timeout, func() bool { return s.steps.tally.IsClear(step) || s.lease.Trouble() != nil })
		if !s.steps.tally.IsClear(step) {
			t.Errorf("its caller has gone: %v", s.lease.Trouble())
		}
	})
}

// makeReadOnly has a machine's data folder refuse steps and counts, until mend is called.
func (m *machine) makeReadOnly() (mend func()) {
	spare := filepath.Join(m.dir, datadir.ProgressFile+".new")
	golden.Must(0, errors.Join(os.RemoveAll(m.stepsFile()), os.Mkdir(m.stepsFile(), 0o700), os.Mkdir(spare, 0o700)))
	return func() { os.Remove(m.stepsFile()); os.Remove(spare) }
}

// Bug S20.
func TestAShardAnswersWhileItsDataFolderTakesNoStep(t *testing.T) {
	t.Parallel()
	for name, then := range map[string]func([]*machine){
		"its `up` stays, and those who stood in have forgotten": func(site []*machine) { emptyFolders(site[1:3]...); powerOn(site[1:]...) },
		"the power is cut, and one of those has forgotten":      func(site []*machine) { emptyFolders(site[1]); cutPower(site...) },
	} {
		t.Run(name, func(t *testing.T) {
			site, disk := newSite(t, fiveAnd()...), newVolume(t)
			s, old := site[0].run(disk).stepping(), disk.copy()
			powerOff(site[3:]...)
			mend := site[0].makeReadOnly()
			s.confirms()
			mend()
			then(site)
			site[0].isFoundOut(old, disk.copy())
		})
	}
	t.Run("a single machine", func(t *testing.T) {
		m, disk := newSite(t, withAll)[0], newVolume(t)
		s, old := m.run(disk).stepping(), disk.copy()
		golden.Must(0, os.Mkdir(m.stepsFile(), 0o700))
		s.confirms()
		golden.Must(0, os.Remove(m.stepsFile()))
		cutPower(m)
		m.isFoundOut(old, disk.copy())
	})
}

// Bug S20.
func TestAShardThatRestartsWithNoRoomForACountAnswersReads(t *testing.T) {
	t.Parallel()
	m, disk := newSite(t, withAll)[0], newVolume(t)
	m.run(disk).inFakeTime(func(_ *testing.T, s stepping) { s.confirms() })
	disk = disk.copy()
	var taken int
	disk.before = func(_ store.Claim, b store.Batch) error {
		if !b.Critical {
			return diskstore.ErrFull
		}
		taken++
		return nil
	}
	r := m.run(disk)
	if r.counts(3); taken > 2 {
		t.Errorf("%d counts have taken the room that deletes need", taken)
	}
	r.inFakeTime(func(t *testing.T, s stepping) {
		if !s.answersARead() {
			t.Errorf("no read is answered in a run whose count is %d", s.history.last().Count)
		}
	})
}
