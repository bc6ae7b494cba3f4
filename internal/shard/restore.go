package shard

import (
	"context"
	"errors"

	"github.com/ferrybook/mayfly/internal/shard/stamp"
	"github.com/ferrybook/mayfly/store"
	"github.com/ferrybook/mayfly/store/diskstore"
	"github.com/ferrybook/mayfly/store/postgres"
)

// This file takes a store away from the cluster that cfg.Origin names, for a restore.

// formerStamps returns those that a restore may replace in a place, given the one that it has: the
// old cluster's, or that of another restore of it, on which nothing has been founded.
func (cfg Config) formerStamps(place, found stamp.Stamp) []stamp.Stamp {
	former := []stamp.Stamp{place.Of(cfg.Origin.Cluster)}
	if found.Origin.Cluster == cfg.Origin.Cluster && cfg.scheme() != "disk" { // a disk holds what its own restore put there
		former = append(former, place.From(found.Origin))
	}
	return former
}

// CheckRestore returns the stamp of the shard's own part of its store, and an error
// unless Restore would take that. It changes nothing.
func CheckRestore(ctx context.Context, cfg Config) (own stamp.Stamp, err error) {
	check := func(_ store.Store, place, found stamp.Stamp) error {
		own = found
		return place.Of(cfg.Origin.Cluster).Admit(found, append(cfg.formerStamps(place, found), place.From(cfg.Origin))...)
	}
	if cfg.scheme() != "disk" {
		err = cfg.eachPlace(ctx, cfg.view, check)
	} else if own, err = stamp.ReadFolder(cfg.Dir); err == nil {
		err = check(nil, cfg.shardStamp(), own)
	}
	return own, err
}

// Restore stamps the shard's store with cfg.Origin, unless it is empty. It may be repeated.
//
// A stamp fences nobody who has the store open, so a PostgreSQL schema's boot is ended too, and a bucket's shard is taken over. The caller
// has seen to the rest: it holds a disk's data folder, and a table is a copy, which nobody has opened.
func Restore(ctx context.Context, cfg Config) error {
	if cfg.scheme() == "disk" {
		found, err := stamp.ReadFolder(cfg.Dir)
		if err != nil || found == (stamp.Stamp{}) {
			return err
		}
		return cfg.shardStamp().From(cfg.Origin).ApplyToFolder(cfg.Dir, cfg.formerStamps(cfg.shardStamp(), found)...)
	}
	take := func(st store.Store, place, found stamp.Stamp) error {
		if found == (stamp.Stamp{}) {
			return nil
		}
		boot, err := place.From(cfg.Origin).Apply(ctx, st, cfg.formerStamps(place, found)...)
		if db, ok := st.(*postgres.Store); ok && err == nil {
			//guard:restore-ends-schemas-boot (ctx, boot) => (ctx, boot+1)
			return db.EndBoot(ctx, boot)
		}
		return err
	}
	if cfg.IsBucket() { // the machines that share it all do this, and would take its shards from each other
		if own, err := cfg.readStamp(ctx, cfg.schema()); err != nil {
			return err
		} else if own == (stamp.Stamp{}) || own == cfg.shardStamp().From(cfg.Origin) {
			return visit(ctx, cfg.open, clusterSchema, cfg.storeStamp(), take)
		}
	}
	return cfg.eachPlace(ctx, cfg.open, take)
}

// An opener is Config.open or Config.view, and a step is what is done to a place that it has opened.
type (
	opener func(ctx context.Context, schema string) (store.Store, error)
	step   func(st store.Store, place, found stamp.Stamp) error
)

// eachPlace takes a step on the shard's database, bucket or table, and then on its own part of that if it has one.
func (cfg Config) eachPlace(ctx context.Context, open opener, do step) error {
	if err := visit(ctx, open, clusterSchema, cfg.storeStamp(), do); err != nil || cfg.IsTable() {
		return err
	}
	return visit(ctx, open, cfg.schema(), cfg.shardStamp(), do)
}

func visit(ctx context.Context, open opener, schema string, place stamp.Stamp, do step) error {
	st, err := open(ctx, schema)
	if err != nil {
		return err
	}
	defer st.Close()
	found, err := stamp.Read(ctx, st)
	if err != nil {
		return err
	}
	return do(st, place, found.Stamp)
}

// Amend opens the shard's own part of a store that [Restore] has taken, and passes it to a function. It passes over any other.
func Amend(ctx context.Context, cfg Config, amend func(context.Context, store.Store) error) error {
	if found, err := CheckRestore(ctx, cfg); err != nil || found.Origin != cfg.Origin {
		return err
	}
	if cfg.scheme() != "disk" {
		return cfg.withStore(ctx, cfg.schema(), func(st store.Store) error { return amend(ctx, st) })
	}
	st, err := diskstore.Open(cfg.Dir)
	if err != nil {
		return err
	}
	return errors.Join(amend(ctx, st), st.Close())
}
