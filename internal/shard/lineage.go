package shard

import (
	"context"
	"errors"
	"fmt"
	"slices"

	"github.com/ferrybook/mayfly/internal/shard/stamp"
	"github.com/ferrybook/mayfly/store"
)

// A copy of a shard has the right stamp, and may stand in for the original as an
// older disk would. But once it has run in a copy of the cluster, its logs have
// entries and terms that this cluster never had, and could win an election here.
//
// So a shard notes the instance that it serves, and until when, beside its records. It
// refuses records whose last instance its own machine was never in, or had left by then.
// The second is how the original's disks look to a copy that was taken while it ran.

// ErrDiverged means that a shard's records have been used by a copy of the cluster.
var ErrDiverged = errors.New("it was last used by another copy of this cluster, whose history is not this one's")

// admitLast returns an error unless the shard may use records with that last use.
func (cfg Config) admitLast(last stamp.Use) error {
	if last.Instance == "" || cfg.Lineage == nil {
		return nil
	}
	leftAt, left := cfg.Left[last.Instance]
	if !slices.Contains(cfg.Lineage, last.Instance) || left && last.Latest > leftAt {
		return ErrDiverged
	}
	return nil
}

// CheckFolder returns ErrDiverged if a shard would refuse its folder for that.
func CheckFolder(cfg Config) error { return cfg.admitLast(stamp.LastUse(cfg.Dir)) }

// prepareFolder readies a shard's folder for use, or refuses it.
func prepareFolder(cfg Config) error {
	if err := cfg.shardStamp().ApplyToFolder(cfg.Dir); err != nil {
		return err
	}
	if err := CheckFolder(cfg); err != nil {
		return err
	}
	return stamp.BeginUse(cfg.Dir, cfg.Instance)
}

// checkLineage returns ErrDiverged if the lease in an outside store says so.
func checkLineage(ctx context.Context, st store.Store, cfg Config) error {
	last, err := newLease(st, cfg).lastUse(ctx)
	if err == nil {
		err = cfg.admitLast(last)
	}
	if err != nil {
		return fmt.Errorf("its --store: %w", err)
	}
	return nil
}

// LastUse returns the last use of a shard's records.
func LastUse(ctx context.Context, cfg Config) (stamp.Use, error) {
	if cfg.scheme() == "disk" {
		return stamp.LastUse(cfg.Dir), nil
	}
	cfg.Lineage = nil
	st, err := Open(ctx, cfg)
	if err != nil {
		return stamp.Use{}, err
	}
	defer st.Close()
	return newLease(st, cfg).lastUse(ctx)
}
