package cluster

import (
	"cmp"
	"context"
	"fmt"
	"log/slog"
	"slices"
	"time"

	"github.com/spf13/pflag"

	"github.com/ferrybook/mayfly/internal/cluster/backup"
	"github.com/ferrybook/mayfly/internal/cluster/topology"
	"github.com/ferrybook/mayfly/internal/node/provision"
	"github.com/ferrybook/mayfly/internal/proto/group"
	"github.com/ferrybook/mayfly/internal/proto/state"
	"github.com/ferrybook/mayfly/internal/shard"
	"github.com/ferrybook/mayfly/internal/shard/stamp"
	"github.com/ferrybook/mayfly/store"
)

// Restore makes this machine's data folder from the backup in dir, and returns the
// ID of the restored cluster. f holds the flags that s was completed from.
func Restore(ctx context.Context, s Settings, f *pflag.FlagSet, dir string) (m backup.Manifest, id string, err error) {
	m, err = backup.ReadManifest(dir)
	if err != nil {
		return m, "", err
	}
	if f.Changed("nodes-per-worker") && s.NodesPerWorker != m.NodesPerWorker {
		return m, "", fmt.Errorf("the backup has nodes-per-worker = %d, and %s has %d", m.NodesPerWorker, s.File, s.NodesPerWorker)
	}
	t, self, err := s.survey()
	if err != nil {
		return m, "", err
	}
	target := backup.Target{Data: s.Data, Self: self}
	if len(t.Machines) > 1 {
		target.ShardHosts = t.Hosts(topology.Store)
	}
	card, err := backup.Restore(ctx, dir, m, target)
	return m, card.Cluster, err
}

// dateRestore moves the date of a restore past all that the outside stores show. Restore has not seen those,
// so it is done as the restored cluster first starts, before the seeds agree on the date. Only their dates
// count, so other machines' shards are read too, as far as they can be from here. In case no seed
// reaches this machine's, their records are given the date as well.
func (m *machine) dateRestore(ctx context.Context) error {
	ctx, cancel := context.WithTimeout(ctx, 2*time.Minute)
	defer cancel()
	if err := m.eachOutside(ctx, m.ownShards(), m.dateAfter); err != nil || len(m.topology.Machines) == 1 {
		return err
	}
	if err := m.eachOutside(ctx, m.ownShards(), m.liftTerms); err != nil {
		return err
	}
	ctx, cancel = context.WithTimeout(ctx, 20*time.Second)
	defer cancel()
	own := func(s topology.Server) bool { return slices.Contains(m.ownShards(), s) }
	if err := m.eachOutside(ctx, slices.DeleteFunc(slices.Clone(m.topology.Servers[topology.Store]), own), m.dateAfter); err != nil {
		slog.Warn("the restore is dated without another machine's records", "cause", err)
	}
	return nil
}

// A shardStep is given a shard's store and number, and the groups that its copy of the catalog lists.
type shardStep func(context.Context, store.Store, int, []group.Group) error

func (m *machine) dateAfter(ctx context.Context, st store.Store, shard int, groups []group.Group) error {
	reached, err := provision.StoreReached(ctx, st, shard, groups...)
	if reached != 0 {
		m.restored = max(m.restored, int64(state.Date(time.Now().UnixMilli(), reached)))
	}
	return err
}

func (m *machine) liftTerms(ctx context.Context, st store.Store, shard int, groups []group.Group) error {
	return provision.LiftTerms(ctx, st, shard, uint64(m.restored), groups...)
}

// eachOutside takes a step on each of some shards that is in an outside store, and returns the first error.
func (m *machine) eachOutside(ctx context.Context, shards []topology.Server, step shardStep) (failure error) {
	for _, s := range shards {
		if cfg := m.configureShard(s); cfg.Dir == "" {
			if err := stepOutside(ctx, cfg, step); err != nil {
				failure = cmp.Or(failure, fmt.Errorf("the --store of %s: %w", topology.ID(topology.Store, cfg.Number), err))
			}
		}
	}
	return failure
}

func stepOutside(ctx context.Context, cfg shard.Config, step shardStep) error {
	if found, _, err := shard.Inspect(ctx, cfg); err != nil || found.Stamp == (stamp.Stamp{}) {
		return err
	}
	st, err := shard.Open(ctx, cfg)
	if err != nil {
		return err
	}
	defer st.Close()
	groups, err := backup.ListedIn(ctx, st)
	if err != nil {
		return err
	}
	return step(ctx, st, cfg.Number, groups)
}
