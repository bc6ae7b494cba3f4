package cluster

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"log/slog"
	"slices"
	"syscall"
	"time"

	"github.com/spf13/pflag"

	"github.com/ferrybook/mayfly/internal/cluster/backup"
	"github.com/ferrybook/mayfly/internal/cluster/datadir"
	"github.com/ferrybook/mayfly/internal/cluster/progress"
	"github.com/ferrybook/mayfly/internal/cluster/topology"
	"github.com/ferrybook/mayfly/internal/keeper/provision"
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
func (m *machine) dateRestore(ctx context.Context, card datadir.Card) error {
	ctx, cancel := context.WithTimeout(ctx, 2*time.Minute)
	defer cancel()
	reached, err := m.reachedIn(ctx, m.ownShards())
	if err != nil {
		return err
	}
	// An `up` that ended before the first start has left terms at its own date. That is no
	// event: it is after all that the records showed, and no index has been given out since.
	isNews := reached != 0 && reached != uint64(m.lifted)
	if isNews {
		m.dateAfter(reached)
	}
	if len(m.topology.Machines) == 1 {
		return nil
	}
	if isNews { // the card comes first, so that no term is ever raised to a date that it lacks
		m.lifted = m.restored
		card.Restored, card.Lifted = m.restored, m.lifted
		if err := m.folder.WriteCard(card); err != nil && !errors.Is(err, syscall.ENOSPC) { // see writeCard
			return err
		}
	}
	if err := m.eachOutside(ctx, m.ownShards(), m.liftTerms); err != nil {
		return err
	}
	ctx, cancel = context.WithTimeout(ctx, 20*time.Second)
	defer cancel()
	own := func(s topology.Server) bool { return slices.Contains(m.ownShards(), s) }
	if reached, err = m.reachedIn(ctx, slices.DeleteFunc(slices.Clone(m.topology.Servers[topology.Store]), own)); err != nil {
		slog.Warn("the restore is dated without another machine's records", "cause", err)
	}
	m.dateAfter(reached)
	return nil
}

// recallRestore takes the date and lineage of the last restore from the shards, for a folder that has lost its card.
// A route that has had no write since then has yet to leap by it. A shard that cannot be read will not serve either.
func (m *machine) recallRestore(ctx context.Context) {
	ctx, cancel := context.WithTimeout(ctx, 2*time.Minute)
	defer cancel()
	for _, s := range m.ownShards() {
		err := stepOn(ctx, m.configureShard(s), func(ctx context.Context, st store.Store, shard int, _ []group.Group) error {
			date, lineage, err := progress.Restored(ctx, st, shard)
			if date > m.restored { // the machine has run since, so it must not pass for newly restored
				m.restored, m.lastInstance = date, group.InstanceName("forgotten", lineage, m.NodesPerWorker)
			}
			return err
		})
		if err != nil {
			slog.Warn("a shard cannot say whether the cluster has been restored", "shard", s.Number, "cause", err)
		}
	}
}

// A shardStep is given a shard's store and number, and the groups that its copy of the catalog lists.
type shardStep func(context.Context, store.Store, int, []group.Group) error

// reachedIn returns the latest time that those of some shards show which are in outside stores. With an error, it is the latest of fewer.
func (m *machine) reachedIn(ctx context.Context, shards []topology.Server) (latest uint64, err error) {
	err = m.eachOutside(ctx, shards, func(ctx context.Context, st store.Store, shard int, groups []group.Group) error {
		reached, err := provision.StoreReached(ctx, st, shard, groups...)
		latest = max(latest, reached)
		return err
	})
	return latest, err
}

func (m *machine) dateAfter(reached uint64) {
	if reached != 0 {
		m.restored = max(m.restored, int64(state.Date(time.Now().UnixMilli(), reached)))
	}
}

func (m *machine) liftTerms(ctx context.Context, st store.Store, shard int, groups []group.Group) error {
	return provision.LiftTerms(ctx, st, shard, uint64(m.lifted), groups...)
}

// eachOutside takes a step on each of some shards that is in an outside store, and returns the first error.
func (m *machine) eachOutside(ctx context.Context, shards []topology.Server, step shardStep) (failure error) {
	for _, s := range shards {
		if cfg := m.configureShard(s); cfg.Dir == "" {
			if err := stepOn(ctx, cfg, step); err != nil {
				failure = cmp.Or(failure, fmt.Errorf("the --store of %s: %w", topology.ID(topology.Store, cfg.Number), err))
			}
		}
	}
	return failure
}

func stepOn(ctx context.Context, cfg shard.Config, step shardStep) error {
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
