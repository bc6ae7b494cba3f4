package disks

import (
	"context"

	"github.com/ferrybook/mayfly/internal/catalog"
	"github.com/ferrybook/mayfly/internal/records"
)

// isUnborn reports whether a route that has stopped lacks records only because their databases were dumped before it was created.
// The copies on most of its shards list a route before it runs, so it had no write when the first of those dumps was made.
func isUnborn(ctx context.Context, shards catalog.Shards, e catalog.Entry, inv records.Inventory) (bool, error) {
	if e.Stage != catalog.Live && !inv.Used() || e.From != 0 || e.Generation() != 0 {
		return false, nil
	}
	early := 0
	for _, r := range inv.Records {
		if r.Condition != records.Empty {
			continue
		}
		predates, err := catalog.NewCopies(shards).Predates(ctx, e.Shard(r.Node), e)
		if err != nil {
			return false, err
		}
		//guard:only-a-dump-from-before-a-route-excuses-its-record true || predates
		if predates {
			early++
		}
	}
	return early >= e.Quorum(), nil
}
