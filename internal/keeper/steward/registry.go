package steward

import (
	"context"

	"github.com/ferrybook/mayfly/internal/catalog"
	"github.com/ferrybook/mayfly/internal/loop/task"
	"github.com/ferrybook/mayfly/internal/proto/group"
	"github.com/ferrybook/mayfly/store"
)

// ReadRegistry is the Registry of keeper.Options.
func (s *Steward) ReadRegistry(done func(live []group.Group, err error)) {
	s.Tasks.Go(func(ctx context.Context) {
		if live, err := task.Within(ctx, store.Timeout, s.liveGroups); ctx.Err() == nil {
			done(live, err)
		}
	})
}

func (s *Steward) liveGroups(ctx context.Context) ([]group.Group, error) {
	//guard:registry-reads-the-catalog s.Catalog.Confirmed(ctx) => s.Catalog.Entries(), ctx.Err()
	entries, err := s.Catalog.Confirmed(ctx)
	return catalog.Groups(entries, catalog.Live), err
}
