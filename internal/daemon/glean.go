package daemon

import (
	"context"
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
	for failures := 0; clock.Sleep(ctx, gleanEvery); {
		if !r.isFirstSeed(ctx, self) {
			continue
		}
		if err := g.Step(ctx); err == nil || ctx.Err() != nil {
			failures = 0
		} else if failures++; failures%6 == 0 {
			slog.Warn("cannot search the shards for records that were deleted while their disks were away", "err", err)
		}
	}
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
