package shard

import (
	"context"
	"errors"
	"fmt"
	"io"

	"github.com/ferrybook/mayfly/internal/shard/dump"
	"github.com/ferrybook/mayfly/internal/shard/stamp"
	"github.com/ferrybook/mayfly/store"
	"github.com/ferrybook/mayfly/store/bucket"
	"github.com/ferrybook/mayfly/store/postgres"
)

// This file fills a PostgreSQL database, or a bucket, from the dumps of the backup that cfg.Origin names.

// A snapshotter makes a schema a [store.Walker], under one boot.
type snapshotter struct {
	ctx  context.Context
	db   *postgres.Store
	boot store.Boot
}

func (s snapshotter) Walk(v store.Visitor) error { return s.db.WalkUnder(s.ctx, s.boot, v) }

// TakesDumps reports whether the shard's database is empty, or was when a restore of this backup began to fill it.
func TakesDumps(ctx context.Context, cfg Config) (bool, error) {
	if cfg.scheme() != "postgres" && !cfg.IsBucket() {
		return false, nil
	}
	shared, err := cfg.view(ctx, clusterSchema)
	if err != nil {
		return false, err
	}
	defer shared.Close()
	now, err := stamp.Read(ctx, shared)
	if err != nil {
		return false, err
	}
	first, err := stamp.First(ctx, shared)
	switch own := cfg.storeStamp().From(cfg.Origin); {
	case err != nil:
		return false, err
	case first == stamp.Stamp{}, first == own:
		return true, nil
	// It would pass for a copy, and the operator would have another backup than the one named.
	//guard:database-with-another-backup-is-no-copy false
	case first == now.Stamp && first.Cluster == "":
		return false, fmt.Errorf("%w. Give an empty database or prefix", own.Admit(first))
	}
	return false, nil
}

// Load puts a dump into the shard's schema, in a database that [TakesDumps], unless that has been done. The schema gets
// its name only when it is whole and has been read back. read passes the dump to a function, and checks what that found.
func Load(ctx context.Context, cfg Config, read func(func(io.Reader) (dump.Summary, error)) error) error {
	own := cfg.shardStamp().From(cfg.Origin)
	if found, err := cfg.readStamp(ctx, cfg.schema()); err != nil || found != (stamp.Stamp{}) {
		return err
	}
	if found, err := cfg.readStamp(ctx, clusterSchema); err != nil {
		return err
	} else if found == (stamp.Stamp{}) {
		err := cfg.withStore(ctx, clusterSchema, func(shared store.Store) error {
			_, err := cfg.storeStamp().From(cfg.Origin).Apply(ctx, shared)
			return err
		})
		if err != nil {
			return err
		}
	}

	fill := func(st store.Store, walker func(store.Boot) store.Walker) error {
		var loaded dump.Summary
		err := read(func(r io.Reader) (_ dump.Summary, err error) {
			loaded, err = dump.Load(ctx, r, st)
			return loaded, err
		})
		if err != nil {
			return err
		}
		old, err := stamp.Read(ctx, st)
		if err != nil {
			return err
		}
		found, err := dump.Write(io.Discard, walker(old.Boot), func(store.Boot) error { return nil })
		if err != nil {
			return err
		} else if found != loaded {
			return errors.New("it does not read back as it was written")
		}
		_, err = own.Apply(ctx, st, own.Of(cfg.Origin.Cluster))
		return err
	}
	if cfg.IsBucket() {
		return bucket.Create(ctx, cfg.URL, cfg.bucketName(), func(draft *bucket.Store) error {
			return fill(draft, func(store.Boot) store.Walker { return draft })
		})
	}

	loading := cfg.schema() + "_loading"
	if err := postgres.Drop(ctx, cfg.URL, loading); err != nil {
		return err
	}
	err := cfg.withStore(ctx, loading, func(st store.Store) error {
		return fill(st, func(boot store.Boot) store.Walker { return snapshotter{ctx, st.(*postgres.Store), boot} })
	})
	if err != nil {
		return err
	}
	return postgres.Install(ctx, cfg.URL, loading, cfg.schema())
}

func (cfg Config) readStamp(ctx context.Context, schema string) (stamp.Stamp, error) {
	st, err := cfg.view(ctx, schema)
	if err != nil {
		return stamp.Stamp{}, err
	}
	defer st.Close()
	found, err := stamp.Read(ctx, st)
	return found.Stamp, err
}

func (cfg Config) withStore(ctx context.Context, schema string, use func(store.Store) error) error {
	st, err := cfg.open(ctx, schema)
	if err != nil {
		return err
	}
	return errors.Join(use(st), st.Close())
}
