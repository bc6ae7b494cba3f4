package cluster

import (
	"context"
	"log/slog"
	"slices"
	"sync/atomic"
	"time"

	"github.com/ferrybook/mayfly/internal/catalog"
	"github.com/ferrybook/mayfly/internal/cluster/progress"
	"github.com/ferrybook/mayfly/internal/keeper/provision"
	"github.com/ferrybook/mayfly/internal/proto/group"
	"github.com/ferrybook/mayfly/store"
	"github.com/ferrybook/mayfly/store/remote"
)

// found creates the catalog's records, on the machine that drew the cluster's ID. Its card says
// so until they exist, so a founding that is cut short goes on, and no other is ever begun.
func (r *running) found(ctx context.Context, mirror *progress.Mirror) error {
	// The first routes are placed on the shards that are up, so the others get a while to come.
	const latecomers, complainEvery = 10 * time.Second, 10 * time.Second
	copies := catalog.NewCopies(&r.shards)
	for began := time.Now(); time.Since(began) < latecomers && ctx.Err() == nil; {
		if len(copies.Down(ctx)) == 0 {
			break
		}
	}
	// A shard cannot list a DynamoDB table, and so counts as used from its first second.
	onDynamoDB := func(n int) bool { return storeKind(r.storeURL(n)) == "dynamodb" }
	telling := slices.DeleteFunc(slices.Clone(group.Catalog.Shards), onDynamoDB)
	var complained time.Time
	for {
		// The card may be an old one. Records that have existed and are gone are a loss.
		var err error
		if mirror.CountUsed(ctx, telling) < group.Catalog.Quorum() {
			err = provision.Found(ctx, &r.shards)
		}
		if err == nil {
			r.founding = false
			return r.apply()
		}
		if ctx.Err() != nil {
			return nil
		}
		if time.Since(complained) > complainEvery {
			slog.Warn("the new cluster has no catalog yet", "cause", err)
			complained = time.Now()
		}
		time.Sleep(200 * time.Millisecond)
	}
}

// latestShards is a [store.Shards] that follows changes to the cluster file.
type latestShards struct{ client atomic.Pointer[remote.Client] }

func (s *latestShards) set(cfg remote.Config) error {
	client, err := remote.Dial(cfg)
	if err != nil {
		return err
	}
	if old := s.client.Swap(client); old != nil {
		time.AfterFunc(2*store.Timeout, func() { old.Close() }) // once its calls have ended
	}
	return nil
}

func (s *latestShards) close() { s.client.Load().Close() }

func (s *latestShards) Claim(shard int, b store.Bid, done func(store.Claim, error)) {
	s.client.Load().Claim(shard, b, done)
}

func (s *latestShards) Write(shard int, c store.Claim, b store.Batch, done func(error)) {
	s.client.Load().Write(shard, c, b, done)
}

func (s *latestShards) Read(shard int, q store.Query, done func(store.Page, error)) {
	s.client.Load().Read(shard, q, done)
}

func (s *latestShards) Count() int { return s.client.Load().Count() }
