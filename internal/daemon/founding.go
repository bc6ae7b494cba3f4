package daemon

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"slices"
	"time"

	"github.com/ferrybook/mayfly/internal/base/clock"
	"github.com/ferrybook/mayfly/internal/catalog"
	"github.com/ferrybook/mayfly/internal/daemon/topology"
	"github.com/ferrybook/mayfly/internal/daemon/witness"
	"github.com/ferrybook/mayfly/internal/keeper/disks"
	"github.com/ferrybook/mayfly/internal/proto/group"
	"github.com/ferrybook/mayfly/internal/records"
	"github.com/ferrybook/mayfly/internal/shard"
	"github.com/ferrybook/mayfly/store/remote"
)

// found is a machine's part in a founding. The one that drew the cluster's ID makes the catalog. Its card says
// so until that is done, so a founding that is cut short goes on, and no other is ever begun. The
// others only keep their keepers back until the catalog has records.
func (r *running) found(ctx context.Context, mirror *witness.Mirror) error {
	records := r.awaitCatalog
	if !r.runs(topology.Keeper) {
		records = r.overhearCatalog
	}
	if r.founding {
		listed := r.topology.List.Shards()
		awaitShards(ctx, func(ctx context.Context) []int {
			return slices.DeleteFunc(catalog.NewCopies(r.shards).Down(ctx), func(n int) bool { return listed[n].Gone || listed[n].Dead })
		})
		records = func(ctx context.Context) error { return r.createCatalog(ctx, mirror) }
	}
	if !untilFounded(ctx, records) {
		return nil
	}
	r.noCatalog = false
	if err := r.apply(); err != nil {
		return err
	}
	if r.founding && !untilFounded(ctx, r.openCatalog) {
		return nil
	}
	r.founding = false
	r.member.EndFounding()
	return r.writeCard()
}

// endRestore notes on the card when the catalog has opened. Every shard has then taken the new ID, so
// another restore in place would give them all one origin. Until then it could give them two, which nothing joins.
func (r *running) endRestore(ctx context.Context) error {
	isOpen := func(ctx context.Context) error {
		_, err := r.api.Entries(ctx)
		return err
	}
	if !untilFounded(ctx, isOpen) {
		return nil
	}
	r.awaitsCatalog = false
	return r.writeCard()
}

// untilFounded repeats a step of the founding, and reports whether it succeeded before ctx was done.
func untilFounded(ctx context.Context, step func(context.Context) error) bool {
	const complainAfter, complainEvery = 5 * time.Second, 30 * time.Second
	for complain := time.Now().Add(complainAfter); ; {
		err := step(ctx)
		if err == nil || !clock.Sleep(ctx, 100*time.Millisecond) {
			return err == nil
		}
		if time.Now().After(complain) {
			slog.Warn("the new cluster has no catalog yet", "cause", err)
			complain = time.Now().Add(complainEvery)
		}
	}
}

const (
	// latecomers is how long a founding waits for one more shard.
	latecomers = 10 * time.Second
	// overhearEach, times the machines, is how long one without a keeper leaves the catalog's shards alone.
	overhearEach = 100 * time.Millisecond
)

// awaitShards waits for as long as shards keep coming, since the first routes are placed on those that are up.
func awaitShards(ctx context.Context, findDown func(context.Context) []int) {
	down := findDown(ctx)
	for fewest, since := len(down), time.Now(); len(down) > 0 && ctx.Err() == nil; down = findDown(ctx) {
		if len(down) < fewest {
			fewest, since = len(down), time.Now()
		}
		if time.Since(since) >= latecomers {
			slog.Warn("the founding goes on without some shards, which will get only routes that are created once they are up", "shards", down)
			return
		}
	}
}

func (r *running) createCatalog(ctx context.Context, mirror *witness.Mirror) error {
	// A shard on a table or a bucket lists no records for its witnesses, and so counts as used from its first second.
	listsNone := func(n int) bool { return shard.Config{URL: r.storeURL(n)}.NeverGoesBack() }
	telling := slices.DeleteFunc(slices.Clone(r.catalog().Shards), listsNone)
	// The card may be an old one. Records that have existed and are gone are a loss. Restored
	// shards are in use from the start, and there the copies of the list show whether it is over.
	if r.origin.Cluster == "" && mirror.CountUsed(ctx, telling) >= group.Catalog.Quorum() {
		found, err := r.inspectCatalog(ctx)
		if err == nil && found.Stopped() {
			r.founding = false
			return nil
		}
		return r.awaitCatalog(ctx)
	}
	return records.Found(ctx, r.shards, r.catalog())
}

func (r *running) awaitCatalog(ctx context.Context) error {
	found, err := r.inspectCatalog(ctx)
	if err == nil && found.Count(records.Intact) < found.Group.Quorum() {
		err = fmt.Errorf("%s has yet to create it", r.topology.Seeds()[0].Host)
	}
	return err
}

// overhearCatalog is awaitCatalog for a machine that is in no hurry. A thousand such would swamp the catalog's shards. But as a
// rule a list of machines comes first which the catalog has held, and so shows that it exists.
func (r *running) overhearCatalog(ctx context.Context) error {
	patience := time.Duration(len(r.topology.Machines)) * overhearEach
	for began := time.Now(); time.Since(began) < patience && clock.Sleep(ctx, min(patience, time.Second)); {
		if l := r.member.List(); l.Cluster == r.cluster && l.Revision > 0 {
			return nil
		}
	}
	return r.awaitCatalog(ctx)
}

func (r *running) inspectCatalog(ctx context.Context) (records.Inventory, error) {
	found, err := records.Inspect(ctx, r.shards, r.catalog())
	if err != nil {
		return records.Inventory{}, err
	}
	return found[0], nil
}

// openCatalog gives the catalog the routes of the cluster's origin, if it has one, and lets it serve.
func (r *running) openCatalog(ctx context.Context) error {
	founding := disks.Founding{Cluster: r.cluster, From: r.origin.Cluster, After: uint64(r.restored), Placement: &r.topology.List.Catalog}
	founding.Dumps = r.origin.Backup != "" && len(r.Stores) > 1
	// A machine that had long been dead has no copy that the others lack, and is not waited for.
	cfg := r.store(0)
	for n, s := range r.topology.List.Shards() {
		if s.Dead && !r.member.Answers(ctx, s.Host) {
			cfg.Shards[n] = ""
		}
	}
	shards, err := remote.Dial(cfg)
	if err != nil {
		return err
	}
	defer shards.Close()
	stopped, err := disks.Found(ctx, shards, r.groupClient, founding)
	if errors.Is(err, catalog.ErrNoCopy) {
		return fmt.Errorf("%w: if its volumes were not mounted, stop `up`, mount them, and run `mayfly restore --in-place --cluster-id %s`", err, r.origin.Cluster)
	}
	if err == nil && len(stopped) > 0 {
		slog.Error("some routes were restored without most of their records: see `mayfly accept-loss`", "routes", stopped)
	}
	return err
}

// catalog returns the catalog's group, where the list of machines has it.
func (m *machine) catalog() group.Group {
	return group.CatalogOf(m.cluster).In(&m.topology.List.Catalog)
}
