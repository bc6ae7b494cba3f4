package disks

import (
	"context"

	"github.com/ferrybook/mayfly/internal/catalog"
	"github.com/ferrybook/mayfly/internal/loop/task"
	"github.com/ferrybook/mayfly/internal/proto/group"
	"github.com/ferrybook/mayfly/store"
)

// ReadRegistry is the Registry of keeper.Options.
func (s *Steward) ReadRegistry(asked []group.ID, done func(live []group.Group, err error)) {
	s.Tasks.Go(func(ctx context.Context) {
		read := func(ctx context.Context) ([]group.Group, error) { return s.liveGroups(ctx, asked...) }
		if live, err := task.Within(ctx, store.Timeout, read); ctx.Err() == nil {
			done(live, err)
		}
	})
}

func (s *Steward) liveGroups(ctx context.Context, asked ...group.ID) ([]group.Group, error) {
	// After a restart a long list takes seconds to read. The copies say where in it to look.
	if copied := s.Catalog.Unread(); copied != nil {
		if live := s.numbers.live(copied, asked); len(live) == len(asked) {
			same, err := s.Catalog.Unchanged(ctx, copied.Of(live))
			if err != nil {
				return nil, err
			}
			//guard:registry-checks-what-copies-say same => same || true
			if same {
				return live, nil
			}
		}
	}
	//guard:registry-reads-the-catalog s.Catalog.Confirmed(ctx) => s.Catalog.Listed(), ctx.Err()
	list, err := s.Catalog.Confirmed(ctx)
	if err != nil {
		return nil, err
	}
	return s.numbers.live(list, asked), nil
}

// numbers finds the live groups of a list by their IDs.
type numbers struct {
	list *catalog.List
	byID map[group.ID]group.Number
}

// live returns those of some groups that are live in a list.
func (x *numbers) live(list *catalog.List, asked []group.ID) (live []group.Group) {
	if x.list == nil {
		*x = numbers{new(catalog.List), map[group.ID]group.Number{}}
	}
	for was, e := range list.Changes(x.list) {
		if delete(x.byID, was.ID); e.Stage == catalog.Live {
			x.byID[e.ID] = e.Number
		}
	}
	x.list = list
	for _, id := range asked {
		if n, ok := x.byID[id]; ok {
			live = append(live, list.Get(n).Group)
		}
	}
	return live
}
