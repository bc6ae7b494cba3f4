package cluster

import (
	"context"
	"errors"
	"fmt"

	"github.com/ferrybook/mayfly/internal/cluster/progress"
	"github.com/ferrybook/mayfly/internal/shard"
)

// checkNoTableIsBehind refuses a table that could never serve beside what this machine has witnessed.
// Other stores have their records marked as lost instead, but a table's cannot be listed.
func (m *machine) checkNoTableIsBehind(ctx context.Context, stores []shard.Config) error {
	remembered := progress.Recall(m.Data)
	err := eachStore(ctx, stores, func(ctx context.Context, cfg shard.Config) error {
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
