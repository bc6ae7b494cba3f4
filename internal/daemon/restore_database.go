package daemon

import (
	"cmp"
	"context"
	"errors"
	"io"
	"sync"

	"github.com/ferrybook/mayfly/internal/daemon/backup"
	"github.com/ferrybook/mayfly/internal/daemon/witness"
	"github.com/ferrybook/mayfly/internal/shard"
	"github.com/ferrybook/mayfly/internal/shard/dump"
	"github.com/ferrybook/mayfly/internal/shard/stamp"
)

// An outside store is restored in one of two ways. An empty PostgreSQL database, or prefix of a bucket, is filled from the backup's
// dumps, which began together. Any other store is a copy that its own tools have made, at a time of their own.

// emptyDatabases returns the URLs of this machine's databases that are to be filled from a backup.
func (m *machine) emptyDatabases(ctx context.Context, b backup.Manifest) (map[string]bool, error) {
	empty, own := map[string]bool{}, []shard.Config(nil)
	for _, s := range m.ownShards() {
		if b.HasDatabases() {
			own = append(own, m.configureShard(s))
		}
	}
	var mu sync.Mutex
	err := eachStore(ctx, own, func(ctx context.Context, cfg shard.Config) error {
		takes, err := shard.TakesDumps(ctx, cfg)
		mu.Lock()
		defer mu.Unlock()
		if takes {
			empty[cfg.URL] = true
		}
		return err
	})
	return empty, err
}

// loader returns a [backup.Target.Load] that fills some databases.
func (m *machine) loader(databases map[string]bool) func(context.Context, int, func(func(io.Reader) (dump.Summary, error)) error) error {
	configs := map[int]shard.Config{}
	for _, s := range m.ownShards() {
		configs[s.Number] = m.configureShard(s)
	}
	return func(ctx context.Context, n int, read func(func(io.Reader) (dump.Summary, error)) error) error {
		if cfg := configs[n]; databases[cfg.URL] {
			if err := shard.Load(ctx, cfg, read); err != nil {
				return inStore(cfg, err)
			}
		}
		return nil
	}
}

var errSeveralCopies = errors.New("it is a copy that another tool has made, and the cluster has several stores. " +
	"A record that moved between the moments of two copies is in neither. Give `mayfly restore` empty PostgreSQL databases or s3:// prefixes, which it fills from the backup. " +
	"If every store is a copy as of one instant, or of the stopped cluster, give it --one-instant")

// checkCopies is checkRestore for a restore from a backup. With noCopies it also refuses a copy
// among several stores. The originals are of one instant, and --cluster-id takes them over.
func (m *machine) checkCopies(ctx context.Context, stores []shard.Config, noCopies bool) error {
	if err := m.checkRestore(ctx, stores, true); err != nil {
		return err
	}
	//guard:several-copies-need-the-operators-word true
	if !noCopies || len(m.Stores) < 2 {
		return nil
	}
	return eachStore(ctx, stores, func(ctx context.Context, cfg shard.Config) error {
		found, err := shard.CheckRestore(ctx, cfg)
		if err != nil || found == (stamp.Stamp{}) || found.Origin == m.origin {
			return err
		}
		if err := checkUnused(ctx, cfg, true); !errors.Is(err, witness.ErrOriginal) {
			return cmp.Or(err, errSeveralCopies)
		}
		return nil
	})
}
