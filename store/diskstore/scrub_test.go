package diskstore

import (
	"slices"
	"sync/atomic"
	"syscall"
	"testing"
	"testing/synctest"
	"time"

	"github.com/ferrybook/mayfly/store"
)

// scrubbed returns a store that has read its partitions through. Each has some pages of a scrub.
func scrubbed(t *testing.T, partitions ...string) (*disk, *Store) {
	d := newDisk()
	s := mustOpen(t, d)
	t.Cleanup(func() { s.Close() })
	for _, name := range partitions {
		claim := mustClaim(t, s, name)
		for _, prefix := range []string{"a", "b", "c", "d"} {
			check(t, s.Write(t.Context(), claim, table(prefix, 4, scrubBytes/8)))
		}
	}
	s.scrub(0)
	return d, s
}

// spoil flips a bit of a partition's first or last value, and tells nobody.
func spoil(d *disk, s *Store, partition string, last bool) {
	l := s.lookUp(store.Query{Partition: partition, Last: last})
	defer s.release(l.locations)
	at := l.locations[0]
	d.names[at.file.String()].cached[at.offset] ^= 1
}

func expectDoubts(t *testing.T, s *Store, when string, unchecked, damaged []string) {
	t.Helper()
	got := s.Doubts()
	slices.Sort(got.Unchecked)
	slices.Sort(got.Damaged)
	if !slices.Equal(got.Unchecked, unchecked) || !slices.Equal(got.Damaged, damaged) {
		t.Errorf("%s, the doubts are %+v", when, got)
	}
}

// Bug Z20.
func TestOneLossHasTheWholeDiskReadAgain(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		d, s := scrubbed(t, "p", "q", "r")
		s.working.Go(func() { s.scrubLoop(scrubEvery) })
		time.Sleep(time.Minute)
		synctest.Wait()
		spoil(d, s, "p", false)
		spoil(d, s, "q", false)
		_, err := s.Read(t.Context(), store.Query{Partition: "q"})
		check(t, err)
		expectDoubts(t, s, "after one read", []string{"p", "q", "r"}, []string{"q"})
		time.Sleep(10 * time.Second)
		expectDoubts(t, s, "a little later", nil, []string{"p", "q"})
	})
}

// Bug Z20. The damage comes while the scrub rests, both behind it and ahead of it.
func TestAScrubDoesNotVouchForWhatItReadBeforeALoss(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		d, s := scrubbed(t, "p")
		s.working.Go(func() { s.scrub(time.Second) })
		synctest.Wait()
		spoil(d, s, "p", false)
		spoil(d, s, "p", true)
		time.Sleep(time.Minute)
		if n := s.Usage().LostValues; n != 2 {
			t.Errorf("it knows of %d lost values of 2, and its doubts are %+v", n, s.Doubts())
		}
	})
}

// Bug Z22.
func TestAPartitionThatCannotBeReadHoldsUpNoOthersScrub(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		d, s := scrubbed(t, "p", "q")
		l := s.lookUp(store.Query{Partition: "p"})
		s.release(l.locations)
		d.before = func(call, name string) error {
			if call == "read" && name == l.locations[0].file.String() {
				return syscall.EACCES
			}
			return nil
		}
		s.doubtAll()
		s.working.Go(func() { s.scrubLoop(5 * time.Second) })
		time.Sleep(2 * time.Second)
		synctest.Wait()
		expectDoubts(t, s, "at first", []string{"p"}, nil)
		spoil(d, s, "q", true)
		time.Sleep(10 * time.Second)
		if s.Usage().LostValues != 1 {
			t.Error("the next scrub has not come")
		}
	})
}

// Bug Z24. A disk is destroyed on the others' word that they have no doubts.
func TestADiskDoesNotVouchForDamageThatNothingHasRead(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		d, s := scrubbed(t, "p")
		s.working.Go(func() { s.scrubLoop(scrubEvery) })
		time.Sleep(time.Minute)
		synctest.Wait()
		spoil(d, s, "p", false)
		time.Sleep(time.Hour)
		s.working.Go(s.cleanLoop)
		s.BeginScrub()
		for s.Doubts().Scrubbing {
			time.Sleep(time.Millisecond)
		}
		expectDoubts(t, s, "as soon as the scrub has ended", nil, []string{"p"})
	})
}

// The damage comes behind a scrub that is under way, and ahead of the second question.
func TestAScrubThatHasBegunAnswersNoLaterQuestion(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		d, s := scrubbed(t, "p")
		s.BeginScrub()
		s.working.Go(s.scrubIfAsked)
		synctest.Wait()
		spoil(d, s, "p", false)
		s.BeginScrub()
		time.Sleep(time.Minute)
		s.clean()
		if !s.Doubts().Scrubbing {
			t.Error("the first scrub has passed for the second")
		}
	})
}

// Only a restart reads the checkpoint.
func TestAScrubLeavesAStoreThatOpens(t *testing.T) {
	t.Parallel()
	d, s := scrubbed(t, "p")
	d.names[checkpointName].synced[headerSize] ^= 1
	s.BeginScrub()
	for s.scrubIfAsked(); s.Doubts().Scrubbing; {
		s.clean()
	}
	check(t, mustOpen(t, d.cut(nil)).Close())
}

// Bug Z72.
func TestDamageThatTakesTheCheckpointTooIsFound(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		d, s := scrubbed(t, "p", "q")
		spoil(d, s, "p", false)
		spoil(d, s, "q", false)
		d.names[checkpointName].cached = nil
		if _, err := s.Read(t.Context(), store.Query{Partition: "q"}); err == nil {
			t.Fatal("the read has not failed")
		}
		expectDoubts(t, s, "after one read", []string{"p", "q"}, nil)
		s.clean()
		s.scrub(0)
		expectDoubts(t, s, "after a tick and a scrub", nil, []string{"p", "q"})
	})
}

// Bug Z72. The disk fails while the scrub rests, and is back before it goes on.
func TestADiskThatWasAwayIsInDoubtUntilItIsReadAgain(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		d, s := scrubbed(t, "p")
		var away atomic.Bool
		d.before = func(string, string) error {
			if away.Load() {
				return syscall.EIO
			}
			return nil
		}
		s.working.Go(func() { s.scrubPartitions([]string{"p"}, time.Second) })
		synctest.Wait()
		away.Store(true)
		if _, err := s.Read(t.Context(), store.Query{Partition: "p"}); err == nil {
			t.Fatal("the read has not failed")
		}
		away.Store(false)
		time.Sleep(time.Minute)
		expectDoubts(t, s, "after the scrub that had begun", []string{"p"}, nil)
		s.scrub(0)
		expectDoubts(t, s, "after the next", nil, nil)
	})
}

// Bug Z72.
func TestAScrubThatFailsPutsItsPartitionInDoubt(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		d, s := scrubbed(t, "p")
		d.before = func(call, name string) error {
			if call == "read" && name != checkpointName {
				return syscall.EACCES
			}
			return nil
		}
		s.scrub(0)
		expectDoubts(t, s, "after a scrub that failed", []string{"p"}, nil)
		d.before = nil
		s.scrub(0)
		expectDoubts(t, s, "after the next", nil, nil)
	})
}
