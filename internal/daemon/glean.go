package daemon

import (
	"context"
	"errors"
	"log/slog"
	"time"

	"github.com/ferrybook/mayfly/internal/base/clock"
	"github.com/ferrybook/mayfly/internal/daemon/topology"
	"github.com/ferrybook/mayfly/internal/keeper/disks"
	"github.com/ferrybook/mayfly/internal/shard"
)

const gleanEvery = 10 * time.Second

// glean runs a [disks.Gleaner] whenever the machine is the first seed that is up, until ctx is done.
func (r *running) glean(ctx context.Context, self string) {
	g := disks.Gleaner{Catalog: r.api.Catalog(), Shards: r.shards, Partitions: r.partitionsOf}
	erased := map[int]time.Time{}
	for failures := 0; clock.Sleep(ctx, gleanEvery); {
		if !r.isFirstSeed(ctx, self) {
			continue
		}
		if err := errors.Join(g.Step(ctx), r.eraseGoneShards(ctx, erased)); err == nil || ctx.Err() != nil {
			failures = 0
		} else if failures++; failures%6 == 0 {
			slog.Warn("cannot search the shards for records that were deleted while their disks were away", "err", err)
		}
	}
}

// eraseGoneShards empties the shards in buckets whose machines have left the cluster, since no process of theirs
// will. It looks at each again after a while, for objects that have landed late.
func (r *running) eraseGoneShards(ctx context.Context, erased map[int]time.Time) (failure error) {
	const again = 10 * time.Minute
	stores := r.api.Stores
	for n, s := range r.api.Topology().List.Shards() {
		cfg := shard.Config{Cluster: r.api.Cluster, Number: n, URL: stores[n%len(stores)], Stores: len(stores)}
		if !s.Gone || !cfg.IsBucket() || time.Since(erased[n]) < again {
			continue
		}
		list, err := r.api.Catalog().Confirmed(ctx)
		if err == nil && list.Needed(r.api.Catalog().Own())[n] == 0 {
			if err = shard.EraseBucket(ctx, cfg); err == nil {
				erased[n] = time.Now()
			}
		}
		failure = errors.Join(failure, err)
	}
	return failure
}

func (r *running) isFirstSeed(ctx context.Context, self string) bool {
	for _, seed := range r.api.Topology().Seeds() {
		if seed.Host == self || r.member.Answers(ctx, seed.Host) {
			return seed.Host == self
		}
	}
	return false
}

func (r *running) partitionsOf(ctx context.Context, number int) (names []string, _ error) {
	ctx, cancel := context.WithTimeout(ctx, time.Minute)
	defer cancel()
	server, _ := r.api.Topology().Find(topology.ID(topology.Store, number))
	err := r.api.Control.Get(ctx, server.Control, shard.PartitionsPath, &names)
	return names, err
}
