package cluster

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"math/rand/v2"
	"strconv"
	"strings"
	"sync"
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

// ErrPartial means that a restore has been carried out, but will not bring back every route.
var ErrPartial = errors.New("the restore is PARTIAL")

// partial returns the error for some routes that lack a majority of whole records, or nil for none.
func partial(routes []string) error {
	const most = 10
	if len(routes) == 0 {
		return nil
	}
	names := strings.Join(routes[:min(len(routes), most)], ", ")
	if len(routes) > most {
		names += fmt.Sprintf(" and %d more", len(routes)-most)
	}
	return fmt.Errorf("%w: the table has no majority of whole records of %s", ErrPartial, names)
}

// mendTable gives each record in a restored table its longest whole prefix. DynamoDB's backups
// are no snapshots, and a route's records are written at the same moments, so all may lack the same.
// It returns the routes that have too few whole records left. shards are all those in the table.
func mendTable(ctx context.Context, cfg shard.Config, shards map[int]bool) (lost []string, _ error) {
	table, err := dynamo.Open(ctx, cfg.URL)
	if err != nil {
		return nil, err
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
		err = catalog.CheckWhole(entries, func() (partitions []string, err error) {
			err = insist(ctx, func() (err error) {
				if partitions, err = table.Unerased(ctx); err != nil {
					return err
				}
				return untaken(ctx)
			})
			return partitions, err
		})
	}
	var whole sync.Map // by partition
	if err == nil {
		mending, ctx := errgroup.WithContext(ctx)
		mending.SetLimit(16)
		for partition := range partitionsOf(entries) {
			mending.Go(func() error {
				return insist(ctx, func() error {
					ok, err := mendRecord(ctx, table, partition, untaken)
					whole.Store(partition, ok)
					return err
				})
			})
		}
		err = mending.Wait()
	}
	switch {
	case errors.Is(err, errTaken):
		return nil, nil
	case errors.Is(err, catalog.ErrLacksPage):
		return nil, fmt.Errorf("%w. The table was copied while a route was changing: restore it as of another moment", err)
	case err != nil:
		return nil, err
	}
	for _, g := range catalog.Groups(entries, catalog.Live) {
		broken := 0
		for _, n := range g.Nodes() {
			if ok, _ := whole.Load(g.Partition(n)); ok == false && shards[g.Shard(n)] {
				broken++
			}
		}
		if 2*broken >= g.Size() {
			lost = append(lost, g.Name)
		}
	}
	return lost, nil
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

// mendRecord reports whether a record is left with a log that reads back.
func mendRecord(ctx context.Context, table *dynamo.Store, partition string, untaken func(context.Context) error) (whole bool, _ error) {
	cut, err := provision.CutBack(ctx, table, partition, rand.Uint64(), func(c store.Claim) error {
		if err := untaken(ctx); err != nil {
			return err
		}
		return table.Undelete(ctx, c)
	})
	switch {
	case errors.Is(err, provision.ErrNeverWhole), dynamo.LacksObject(err):
		slog.Error("a record does not read back, and its route needs a majority of others that do", "record", partition, "cause", err)
		return false, nil
	case cut > 0:
		slog.Warn("the backup caught a record amid writes, so its last values are given up", "record", partition, "values", cut)
	}
	if err != nil {
		return false, err
	}
	return provision.HasLog(ctx, table, partition)
}

// insist repeats a step that may have met another machine's, or a passing fault.
func insist(ctx context.Context, step func() error) error {
	for tries := 1; ; tries++ {
		if err := step(); err == nil || errors.Is(err, errTaken) || tries == 8 || !clock.Sleep(ctx, rand.N(50*time.Millisecond<<tries)) {
			return err
		}
	}
}
