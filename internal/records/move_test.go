package records

import (
	"errors"
	"testing"

	"github.com/ferrybook/mayfly/internal/proto/group"
	"github.com/ferrybook/mayfly/store"
	"github.com/ferrybook/mayfly/store/memstore"
)

var coming = group.Record{Node: 1, Shard: 3, Born: 1}

// newMovingBed returns a group of three that has run, and the boot of a fourth shard.
func newMovingBed(t *testing.T) (bed, store.Boot) {
	b := newBed(t, 3)
	b.shards = memstore.NewShards(4)
	page, err := b.shards[coming.Shard].Load().Read(t.Context(), store.Counter("any"))
	if err := errors.Join(err, b.create(b.inspect())); err != nil {
		t.Fatal(err)
	}
	b.run()
	return b, page.Boot
}

func (b bed) prepare(boot store.Boot, want error) {
	b.Helper()
	errs, _ := each(b.Context(), b.shards, []group.Group{b.group}, func(p Provisioner, g group.Group, done func(error)) {
		p.Prepare(g, coming, boot, func(_ int64, err error) { done(err) })
	})
	if !errors.Is(errs[0], want) {
		b.Fatalf("the preparation ends with %v, and not %v", errs[0], want)
	}
}

func TestANewRecordIsNoLossUntilItsDiskIsBehind(t *testing.T) {
	b, boot := newMovingBed(t)
	b.prepare(boot, nil)
	b.prepare(boot, nil)
	moved := b
	moved.group = b.group.With(coming)
	if moved.wipe(2); moved.inspect().Stopped() {
		t.Fatal("a move and one loss are taken for two losses")
	}
	if _, err := MarkLost(t.Context(), b.shards[coming.Shard].Load(), moved.group.Partition(1)); err != nil || !moved.inspect().Stopped() {
		t.Fatal("a record that may have rejoined on another disk passes for new:", err)
	}
	b.prepare(boot, ErrSpoilt)
}

func TestALatePreparationLeavesAnEmptiedDiskAlone(t *testing.T) {
	b, boot := newMovingBed(t)
	b.shards[coming.Shard].Store(memstore.New())
	b.prepare(boot, store.ErrRestarted)
}
