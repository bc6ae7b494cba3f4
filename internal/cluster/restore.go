package cluster

import (
	"context"
	"fmt"

	"github.com/spf13/pflag"

	"github.com/ferrybook/mayfly/internal/cluster/backup"
	"github.com/ferrybook/mayfly/internal/cluster/topology"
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
