package disks

import (
	"context"
	"log/slog"
	"testing"
	"time"

	"github.com/ferrybook/mayfly/internal/catalog"
	"github.com/ferrybook/mayfly/internal/loop"
	"github.com/ferrybook/mayfly/internal/node/record"
	"github.com/ferrybook/mayfly/internal/node/wal"
	"github.com/ferrybook/mayfly/internal/proto/group"
	"github.com/ferrybook/mayfly/internal/proto/mail"
	"github.com/ferrybook/mayfly/internal/records"
	"github.com/ferrybook/mayfly/store"
	"github.com/ferrybook/mayfly/store/memstore"
)

// enter has a record rejoin in its group's placement.
func (b birth) enter(g group.Group, n group.Node) {
	ctx, stop := context.WithCancel(b.Context())
	defer stop()
	claim, err := store.Await(ctx, func(done func(store.Claim, error)) {
		b.shards.Claim(g.Shard(n), store.Bid{Partition: g.Partition(n), Incarnation: 9}, done)
	})
	b.check(err)
	runner := loop.NewRunner(time.Millisecond)
	runner.Post(func() {
		a := &record.Access{Loop: runner.Loop, Shards: runner.Shards(b.shards), Logger: slog.Default(), Group: g, Self: n, Claim: claim, Meter: &mail.Meter{}}
		log := wal.Open(a, wal.Record{}, stop)
		log.Place(g.Placement())
		log.Join(wal.Epoch(claim.Boot), 5)
	})
	runner.Run(ctx)
}

// Only the first move's new record knows of the second.
func TestAFoundingFollowsTheMovesThatTheCopiesLack(t *testing.T) {
	b := newBirth(t)
	b.shards = memstore.NewShards(7)
	first := b.pending[0]
	b.check(records.Found(t.Context(), b.shards, first))
	b.check(b.client.Advance(t.Context(), catalog.Live, first))
	b.saveCopies()
	second := first.With(group.Record{Node: 1, Shard: 5, Born: 1})
	third := second.With(group.Record{Node: 2, Shard: 6, Born: 2})
	b.enter(second, 3)
	b.enter(third, 1)

	next, _ := b.refound()
	if e := next.entry("route"); *e.Placement() != *third.Placement() || e.Joining != 2 || len(e.Leftovers) != 2 {
		t.Errorf("the catalog is behind the records: %+v", e)
	}
}
