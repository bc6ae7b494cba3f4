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
		t.Fatalf("a run's first read is not answered: %v", s.steps.trouble)
	}
	first := disk.marks.Load()
	disk.full.Store(true)
	for n := range store.Incarnation(5) {
		if !s.bids(n + 1) {
			t.Fatalf("a write is not confirmed: %v", s.steps.trouble)
		}
	}
	if step := s.steps.tally.Read(); !s.steps.tally.IsClear(step) || disk.marks.Load() != first {
		t.Error("no read is answered without a further commit")
	}
	if saved, stored := recalled(m.dir)[0].last().Step, s.steps.commits.step(); saved != stored {
		t.Errorf("the disk is at step %d, and its folder has %d", stored, saved)
	}
}
