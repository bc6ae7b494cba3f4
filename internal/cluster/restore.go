package cluster

import (
	"cmp"
	"context"
	"fmt"
	"log/slog"
	"slices"
	"time"

	"github.com/spf13/pflag"

	"github.com/ferrybook/mayfly/internal/catalog"
	"github.com/ferrybook/mayfly/internal/cluster/backup"
	"github.com/ferrybook/mayfly/internal/cluster/topology"
	"github.com/ferrybook/mayfly/internal/node/provision"
	"github.com/ferrybook/mayfly/internal/proto/group"
	"github.com/ferrybook/mayfly/internal/proto/state"
	"github.com/ferrybook/mayfly/internal/shard"
	"github.com/ferrybook/mayfly/internal/shard/stamp"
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
// count, so other machines' shards are read too, as far as they can be from here.
func (m *machine) dateRestore(ctx context.Context) error {
	ctx, cancel := context.WithTimeout(ctx, 2*time.Minute)
	defer cancel()
	if err := m.dateAfter(ctx, m.ownShards()); err != nil {
		return err
	}
	ctx, cancel = context.WithTimeout(ctx, 20*time.Second)
	defer cancel()
	own := func(s topology.Server) bool { return slices.Contains(m.ownShards(), s) }
	if err := m.dateAfter(ctx, slices.DeleteFunc(slices.Clone(m.topology.Servers[topology.Store]), own)); err != nil {
		slog.Warn("the restore is dated without another machine's records", "cause", err)
	}
	return nil
}

func (m *machine) dateAfter(ctx context.Context, shards []topology.Server) (failure error) {
	for _, s := range shards {
		cfg := m.configureShard(s)
		if cfg.Dir != "" {
			continue
		}
		reached, err := outsideReached(ctx, cfg)
		if err != nil {
			failure = cmp.Or(failure, fmt.Errorf("the --store of %s: %w", topology.ID(topology.Store, cfg.Number), err))
		}
		if reached != 0 {
			m.restored = max(m.restored, int64(state.Date(time.Now().UnixMilli(), reached)))
		}
	}
	return failure
}

// outsideReached is [provision.StoreReached] for the groups that a shard's copy of the catalog lists.
func outsideReached(ctx context.Context, cfg shard.Config) (uint64, error) {
	if found, _, err := shard.Inspect(ctx, cfg); err != nil || found.Stamp == (stamp.Stamp{}) {
		return 0, err
	}
	st, err := shard.Open(ctx, cfg)
	if err != nil {
		return 0, err
	}
	defer st.Close()
	entries, err := catalog.ReadCopy(ctx, st)
	if err != nil {
		return 0, err
	}
	groups := []group.Group{group.Catalog}
	for _, e := range entries {
		groups = append(groups, e.Group)
	}
	return provision.StoreReached(ctx, st, cfg.Number, groups...)
}
