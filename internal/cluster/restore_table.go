package cluster

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"math/rand/v2"
	"strconv"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/ferrybook/mayfly/internal/base/clock"
	"github.com/ferrybook/mayfly/internal/catalog"
	"github.com/ferrybook/mayfly/internal/cluster/progress"
	"github.com/ferrybook/mayfly/internal/keeper/provision"
	"github.com/ferrybook/mayfly/internal/shard"
	"github.com/ferrybook/mayfly/internal/shard/stamp"
	"github.com/ferrybook/mayfly/store"
	"github.com/ferrybook/mayfly/store/dynamo"
)

// checkNoTableIsBehind refuses a table that could never serve beside what this machine has witnessed.
// Other stores have their records marked as lost instead, but a table's cannot be listed.
func (m *machine) checkNoTableIsBehind(ctx context.Context, stores []shard.Config) error {
	remembered, err := progress.Recall(m.Data)
	if err != nil {
		return err
	}
	err = eachStore(ctx, stores, func(ctx context.Context, cfg shard.Config) error {
		if !cfg.IsTable() {
			return nil
		}
		st, err := shard.View(ctx, cfg)
		if err != nil {
			return err
		}
		defer st.Close()
		return progress.CheckNotBehind(ctx, st, cfg.Number, remembered[cfg.Number])
	})
	if errors.Is(err, progress.ErrStoreBehind) {
		return fmt.Errorf("%w. Copy the table as of a time after the cluster stopped. To give up what this copy lacks, give every machine an empty data folder, and add --cluster-id %s", err, m.origin.Cluster)
	}
	return err
}

// errTaken means that another machine has mended a table, and its new cluster may be running.
var errTaken = errors.New("the table has been restored meanwhile")

// mendTable gives each record in a restored table its longest whole prefix. DynamoDB's backups
// are no snapshots, and a route's records are written at the same moments, so all may lack the same.
func mendTable(ctx context.Context, cfg shard.Config) error {
	table, err := dynamo.Open(ctx, cfg.URL)
	if err != nil {
		return err
	}
	defer table.Close()
	untaken := func(ctx context.Context) error {
		found, err := stamp.Read(ctx, table)
		if err == nil && found.Cluster != cfg.Origin.Cluster {
			return errTaken
		}
		return err
	}
	var entries []catalog.Entry
	err = insist(ctx, func() (err error) {
		if err = untaken(ctx); err == nil {
			err = table.NoteOrigin(ctx, store.CountPrefix+strconv.Itoa(cfg.Number))
		}
		if err == nil {
			entries, err = catalog.ReadCopy(ctx, table)
		}
		return err
	})
	if err == nil {
		mending, ctx := errgroup.WithContext(ctx)
		mending.SetLimit(16)
		for partition := range partitionsOf(entries) {
			mending.Go(func() error { return insist(ctx, func() error { return mendRecord(ctx, table, partition, untaken) }) })
		}
		err = mending.Wait()
	}
	if errors.Is(err, errTaken) {
		return nil
	}
	return err
}

// partitionsOf returns all that may hold a record of some entries.
func partitionsOf(entries []catalog.Entry) map[string]bool {
	partitions := map[string]bool{}
	for _, g := range catalog.WithRecords(entries) {
		for _, n := range g.Nodes() {
			partitions[g.Partition(n)] = true
		}
	}
	for _, e := range entries {
		for _, l := range e.Leftovers {
			partitions[e.PartitionOf(l)] = true
		}
		if e.Coming.Node != 0 {
			partitions[e.With(e.Coming).Partition(e.Coming.Node)] = true
		}
	}
	return partitions
}

func mendRecord(ctx context.Context, table *dynamo.Store, partition string, untaken func(context.Context) error) error {
	cut, err := provision.CutBack(ctx, table, partition, rand.Uint64(), func(c store.Claim) error {
		if err := untaken(ctx); err != nil {
			return err
		}
		return table.Undelete(ctx, c)
	})
	switch {
	case errors.Is(err, provision.ErrNeverWhole), dynamo.LacksObject(err):
		slog.Error("a record does not read back, and its route needs a majority of others that do", "record", partition, "cause", err)
		return nil
	case cut > 0:
		slog.Warn("the backup caught a record amid writes, so its last values are given up", "record", partition, "values", cut)
	}
	return err
}

// insist repeats a step that may have met another machine's, or a passing fault.
func insist(ctx context.Context, step func() error) error {
	for tries := 1; ; tries++ {
		if err := step(); err == nil || errors.Is(err, errTaken) || tries == 8 || !clock.Sleep(ctx, rand.N(50*time.Millisecond<<tries)) {
			return err
		}
	}
}
