package daemon

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"math/rand/v2"
	"slices"
	"strconv"
	"strings"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/ferrybook/mayfly/internal/base/clock"
	"github.com/ferrybook/mayfly/internal/catalog"
	"github.com/ferrybook/mayfly/internal/daemon/topology"
	"github.com/ferrybook/mayfly/internal/daemon/witness"
	"github.com/ferrybook/mayfly/internal/proto/group"
	"github.com/ferrybook/mayfly/internal/records"
	"github.com/ferrybook/mayfly/internal/shard"
	"github.com/ferrybook/mayfly/internal/shard/stamp"
	"github.com/ferrybook/mayfly/store"
	"github.com/ferrybook/mayfly/store/dynamo"
)

// checkNoTableIsBehind refuses a table or a bucket that could never serve beside what this machine has witnessed.
// Other stores have their records marked as lost instead, but those list none for the witnesses.
func (m *machine) checkNoTableIsBehind(ctx context.Context, stores []shard.Config) error {
	remembered, err := witness.Recall(m.Data)
	if err != nil {
		return err
	}
	err = eachStore(ctx, stores, func(ctx context.Context, cfg shard.Config) error {
		if !cfg.NeverGoesBack() || cfg.Host == "" { // a shard that is gone never serves again, and its objects are erased
			return nil
		}
		st, err := shard.View(ctx, cfg)
		if err != nil {
			return err
		}
		defer st.Close()
		return witness.CheckNotBehind(ctx, st, cfg.Number, remembered[cfg.Number])
	})
	if errors.Is(err, witness.ErrStoreBehind) {
		return fmt.Errorf("%w. Copy it as of a time after the cluster stopped. To give up what this copy lacks, give every machine an empty data folder, and add --cluster-id %s", err, m.origin.Cluster)
	}
	return err
}

// checkTablesDoWithout refuses a table in which a route still has a record on a shard that the restore leaves out.
func (m *machine) checkTablesDoWithout(ctx context.Context, gone []int) error {
	return eachStore(ctx, m.outsideStores(), func(ctx context.Context, cfg shard.Config) error {
		if !cfg.IsTable() {
			return nil
		}
		table, err := dynamo.Open(ctx, cfg.URL)
		if err != nil {
			return err
		}
		defer table.Close()
		entries, err := catalog.ReadCopy(ctx, table)
		if err != nil {
			return err
		}
		needed := catalog.Needed(entries)
		//guard:restore-leaves-out-no-shard-that-its-table-needs i >= 0 => i >= len(gone)
		if i := slices.IndexFunc(gone, func(n int) bool { return needed[n] > 0 }); i >= 0 {
			return fmt.Errorf("the table is from before the dead %s was healed: list a spare machine in place of each that was dead, or restore the table as of a later time",
				topology.ID(topology.Store, gone[i]))
		}
		return nil
	})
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
// It notes the records that are left broken. shards are all those in the table.
func mendTable(ctx context.Context, cfg shard.Config, shards map[int]bool, broken brokenRecords) error {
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
	counts := store.CountPrefix + strconv.Itoa(cfg.Number)
	var entries []catalog.Entry
	err = insist(ctx, func() (err error) {
		if err = untaken(ctx); err == nil {
			err = table.NoteOrigin(ctx, counts)
		}
		if err == nil { // an old page does no harm beside a newer
			err = exhumeIf(ctx, table, counts, catalog.CopyPartition, untaken, dynamo.Buried.Any, func() ([]byte, error) { return nil, nil })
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
					ok, err := mendRecord(ctx, table, counts, partition, untaken)
					whole.Store(partition, ok)
					return err
				})
			})
		}
		err = mending.Wait()
	}
	switch {
	case errors.Is(err, errTaken):
		return nil
	case errors.Is(err, catalog.ErrLacksPage):
		return fmt.Errorf("%w. The table was copied while a route was changing: restore it as of another moment", err)
	case err != nil:
		return err
	}
	for _, g := range catalog.Groups(entries, catalog.Live) {
		for _, n := range g.Nodes() {
			if ok, _ := whole.Load(g.Partition(n)); ok == false && shards[g.Shard(n)] {
				broken[g.ID] = append(broken[g.ID], g)
			}
		}
	}
	return nil
}

// brokenRecords has each group once for each of its records that does not read back, in whichever table.
type brokenRecords map[group.ID][]group.Group

// lost returns the routes that have too few whole records left.
func (b brokenRecords) lost() (routes []string) {
	for _, records := range b {
		if g := records[0]; 2*len(records) >= g.Size() {
			routes = append(routes, g.Name)
		}
	}
	slices.Sort(routes)
	return routes
}

// isBeyondMending reports whether a record is seen to be broken, in a table that another machine is to restore. It only reads.
func isBeyondMending(ctx context.Context, url string, g group.Group, n group.Node) bool {
	var whole bool
	var buried dynamo.Buried
	table, err := dynamo.Open(ctx, url)
	if err == nil {
		defer table.Close()
		buried, err = table.FindBuried(ctx, store.CountPrefix+strconv.Itoa(g.Shard(n)), g.Partition(n))
	}
	if err == nil {
		whole, err = records.HasWholePrefix(ctx, table, g.Partition(n))
	}
	if err != nil && !dynamo.LacksObject(err) {
		slog.Warn("cannot tell whether a record in another machine's table is whole", "record", g.Partition(n), "err", err)
		return false
	}
	return err != nil || !whole && !buried.Any()
}

// exhumeIf brings back the rows that a partition lost about the time of the backup, if they are needed.
func exhumeIf(ctx context.Context, table *dynamo.Store, counts, partition string, untaken func(context.Context) error,
	needed func(dynamo.Buried) bool, wholeUpTo func() ([]byte, error),
) error {
	buried, err := table.FindBuried(ctx, counts, partition)
	if err != nil || !needed(buried) {
		return err
	}
	page, err := table.Read(ctx, store.Counter(partition))
	if err != nil {
		return err
	}
	c, err := table.Claim(ctx, store.Bid{Partition: partition, Incarnation: page.Incarnation + 1, Token: rand.Uint64()})
	if err == nil {
		err = untaken(ctx)
	}
	if err != nil {
		return err
	}
	return table.Exhume(ctx, counts, c, wholeUpTo)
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
func mendRecord(ctx context.Context, table *dynamo.Store, counts, partition string, untaken func(context.Context) error) (whole bool, _ error) {
	wholeUpTo := func() ([]byte, error) { return records.WholeUpTo(ctx, table, partition) }
	if err := exhumeIf(ctx, table, counts, partition, untaken, func(b dynamo.Buried) bool { return b.AtEnd }, wholeUpTo); err != nil {
		return false, err
	}
	cut, err := records.CutBack(ctx, table, partition, rand.Uint64(), func(c store.Claim) error {
		if err := untaken(ctx); err != nil {
			return err
		}
		if err := table.Exhume(ctx, counts, c, wholeUpTo); err != nil {
			return err
		}
		return table.Undelete(ctx, c)
	})
	switch {
	case errors.Is(err, records.ErrNeverWhole), dynamo.LacksObject(err):
		slog.Error("a record does not read back, and its route needs a majority of others that do", "record", partition, "cause", err)
		return false, nil
	case cut > 0:
		slog.Warn("the backup caught a record amid writes, so its last values are given up", "record", partition, "values", cut)
	}
	if err != nil {
		return false, err
	}
	return records.HasLog(ctx, table, partition)
}

// insist repeats a step that may have met another machine's, or a passing fault.
func insist(ctx context.Context, step func() error) error {
	for tries := 1; ; tries++ {
		if err := step(); err == nil || errors.Is(err, errTaken) || tries == 8 || !clock.Sleep(ctx, rand.N(50*time.Millisecond<<tries)) {
			return err
		}
	}
}
