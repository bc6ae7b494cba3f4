package shard

import (
	"context"
	"errors"
	"fmt"
	"slices"

	"github.com/ferrybook/mayfly/internal/stamp"
	"github.com/ferrybook/mayfly/store"
)

// A copy of a shard has the right stamp, and may stand in for the original as an
// older disk would. But once it has run in a copy of the cluster, its logs have
// entries and terms that this cluster never had, and could win an election here.
//
// So a shard notes the instance that it serves, beside its records, and refuses
// records whose last instance its own machine was never in.

// ErrDiverged means that a shard's records have been used by a copy of the cluster.
var ErrDiverged = errors.New("it was last used by another copy of this cluster, whose history is not this one's")

// admitLast returns an error unless the shard may use records that were last used in
// an instance, or in none if that is empty.
func (cfg Config) admitLast(instance string) error {
	if instance == "" || cfg.Lineage == nil || slices.Contains(cfg.Lineage, instance) {
		return nil
	}
	return ErrDiverged
}

// CheckFolder returns ErrDiverged if a shard would refuse its folder for that.
func CheckFolder(cfg Config) error { return cfg.admitLast(stamp.LastInstance(cfg.Dir)) }

// prepareFolder readies a shard's folder for use, or refuses it.
func prepareFolder(cfg Config) error {
	if err := cfg.shardStamp().ApplyToFolder(cfg.Dir); err != nil {
		return err
	}
	if err := CheckFolder(cfg); err != nil {
		return err
	}
	return stamp.NoteInstance(cfg.Dir, cfg.Instance)
}

// checkLineage returns ErrDiverged if the lease in an outside store says so.
func checkLineage(ctx context.Context, st store.Store, cfg Config) error {
	last, err := newLease(st, cfg).lastInstance(ctx)
	if err == nil {
		err = cfg.admitLast(last)
	}
	if err != nil {
		return fmt.Errorf("its --store: %w", err)
	}
	return nil
}

// LastInstance returns the instance in which a shard's records were last used, or ""
// if there is none.
func LastInstance(ctx context.Context, cfg Config) (string, error) {
	if cfg.scheme() == "disk" {
		return stamp.LastInstance(cfg.Dir), nil
	}
	cfg.Lineage = nil
	st, err := Open(ctx, cfg)
	if err != nil {
		return "", err
	}
	defer st.Close()
	return newLease(st, cfg).lastInstance(ctx)
}
