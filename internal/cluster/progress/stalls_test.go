package progress

import (
	"context"
	"fmt"
	"os"
	"testing"
	"testing/synctest"
	"time"

	"github.com/ferrybook/mayfly/internal/verify/golden"
	"github.com/ferrybook/mayfly/internal/verify/knownissue"
	"github.com/ferrybook/mayfly/store"
	"github.com/ferrybook/mayfly/store/diskstore"
)

// This file shows the shards that stop because their answers wait for steps.

// callerPatience is the longest that a worker waits for a shard's answer to a read or a write.
const callerPatience = store.Timeout + store.Grace

// inFakeTime has a shard take steps by a clock that busy cores do not move. Its machine must be the only one.
func (r *running) inFakeTime(story func(*testing.T, stepping)) {
	synctest.Test(r.t, func(t *testing.T) { story(t, (&running{disk: r.disk, t: t}).stepping()) })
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

// A shard on PostgreSQL also reads before each bid. That is left out here, since the promise is broken even without it.
func TestAWriteToASlowDatabaseIsAnsweredWhileItsCallerWaits(t *testing.T) {
	t.Parallel()
	write := func(trip time.Duration) (err error) {
		r := newSite(t, withAll)[0].run(newVolume(t))
		r.Store = distant{r.Store, trip}
		r.inFakeTime(func(_ *testing.T, s stepping) {
			began := time.Now()
			s.steps.tally.Begin()
			s.turns(trip, func() bool { return false })
			step := s.steps.tally.End(true)
			if !s.turns(time.Minute, func() bool { return s.steps.tally.IsClear(step) }) {
				s.t.Fatalf("the write is never confirmed: %v", s.steps.trouble)
			}
			if took := time.Since(began); took > callerPatience {
				err = fmt.Errorf("with round trips of %v the answer takes %v, and its caller has gone", trip, took)
			}
		})
		return err
	}
	if err := write(300 * time.Millisecond); err != nil {
		t.Fatal(err)
	}
	knownissue.Expect(t, "S19", "its caller has gone", write(1200*time.Millisecond))
}

func TestAShardAnswersReadsWhileItsDataFolderCannotBeWritten(t *testing.T) {
	t.Parallel()
	m := newSite(t, withAll)[0]
	m.run(newVolume(t)).inFakeTime(func(t *testing.T, s stepping) {
		s.confirms()
		golden.Must(0, os.Remove(m.stepsFile()))
		golden.Must(0, os.Mkdir(m.stepsFile(), 0o700))
		s.confirmsNothing()
		var err error
		if !s.answersARead() {
			err = fmt.Errorf("no read is answered: %w", s.steps.trouble)
		}
		golden.Must(0, os.Remove(m.stepsFile()))
		if !s.answersARead() {
			t.Fatalf("no read is answered once the folder is mended: %v", s.steps.trouble)
		}
		knownissue.Expect(t, "S20", "no read is answered: its machine's data folder cannot be written", err)
	})
}

func TestAShardThatRestartsWithNoRoomForACountAnswersReads(t *testing.T) {
	t.Parallel()
	m, disk := newSite(t, withAll)[0], newVolume(t)
	m.run(disk).inFakeTime(func(_ *testing.T, s stepping) { s.confirms() })
	disk = disk.copy()
	disk.before = func(store.Claim, store.Batch) error { return diskstore.ErrFull }
	r := m.run(disk) // which checks that its lease holds
	var err error
	r.inFakeTime(func(_ *testing.T, s stepping) {
		if !s.answersARead() {
			err = fmt.Errorf("no read is answered in a run whose count is %d", s.lookout.own().Count)
		}
	})
	disk.before = nil
	r.counts(1)
	r.inFakeTime(func(t *testing.T, s stepping) {
		if !s.answersARead() {
			t.Fatalf("no read is answered once there is room: %v", s.steps.trouble)
		}
	})
	knownissue.Expect(t, "S20", "no read is answered in a run whose count is 0", err)
}
