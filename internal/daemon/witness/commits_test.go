package witness

import (
	"context"
	"sync/atomic"
	"testing"
	"time"

	"github.com/ferrybook/mayfly/internal/verify/golden"
	"github.com/ferrybook/mayfly/store"
	"github.com/ferrybook/mayfly/store/diskstore"
)

// A brimmingDisk has no room for another frame while it is full.
type brimmingDisk struct {
	*diskstore.Store
	full  atomic.Bool
	marks atomic.Int32 // that have needed a commit of their own
}

func (b *brimmingDisk) Mark(ctx context.Context) error {
	if b.marks.Add(1); b.full.Load() {
		return diskstore.ErrFull
	}
	return b.Store.Mark(ctx)
}

func openDisk(t *testing.T, dir string) *brimmingDisk {
	st := golden.Must(diskstore.Open(dir))
	t.Cleanup(func() { st.Close() })
	return &brimmingDisk{Store: st}
}

// bids reports whether a bid that really reaches the store is answered.
func (s stepping) bids(n store.Incarnation) bool {
	s.steps.tally.BeginBid()
	golden.Must(s.Claim(s.t.Context(), store.Bid{Partition: "p", Incarnation: n}))
	step := s.steps.tally.EndBid(true)
	return s.turns(20*time.Second, func() bool { return s.steps.tally.IsClear(step) })
}

// Bug S20. Another program takes the disk's last room just after a write has landed.
func TestAWriteThatHasLandedOnADiskHasItsStep(t *testing.T) {
	t.Parallel()
	m, disk := newSite(t, fiveAnd()...)[0], openDisk(t, t.TempDir())
	s := m.run(disk).stepping()
	if step := s.steps.tally.Read(); !s.turns(20*time.Second, func() bool { return s.steps.tally.IsClear(step) }) {
		t.Fatalf("a run's first read is not answered: %v", s.trouble())
	}
	first := disk.marks.Load()
	disk.full.Store(true)
	for n := range store.Incarnation(5) {
		if !s.bids(n + 1) {
			t.Fatalf("a write is not confirmed: %v", s.trouble())
		}
	}
	if step := s.steps.tally.Read(); !s.steps.tally.IsClear(step) || disk.marks.Load() != first {
		t.Error("no read is answered without a further commit")
	}
	if saved, stored := recalled(m.dir)[0].last().Step, s.steps.commits.progress().last.Step; saved != stored {
		t.Errorf("the disk is at step %d, and its folder has %d", stored, saved)
	}
}

// Bug N4. The shard goes back with its memory, takes as many steps again, and restarts before the one machine that knows is heard.
func TestADiskIsJudgedByItsTags(t *testing.T) {
	t.Parallel()
	for _, goesBack := range []bool{false, true} {
		site, dir := newSite(t, fiveAnd()...), t.TempDir()
		disk := openDisk(t, dir)
		s := site[0].run(disk).stepping()
		s.bids(1)
		seen := s.steps.commits.progress().last
		if goesBack {
			seen.Tag = seen.Tag%100 + 101
			if seen == s.steps.commits.progress().last {
				seen.Tag++
			}
		}
		powerOff(site[4])
		s.bids(2)
		disk.Close()
		known := s.history.at(seen.Step)
		known[len(known)-1].Tag = seen.Tag
		site[4].mirror.Store(NewMirror(site[4].cfg, report{0: known}))
		next := golden.Must(site[0].judge(openDisk(t, dir)))
		if found := next.history.index(s.history.last().lostBranch().Boot) >= 0; found != goesBack {
			t.Errorf("that the disk is found behind is %v", found)
		}
	}
}
