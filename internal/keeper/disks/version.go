package disks

import (
	"cmp"
	"context"
	"fmt"

	"github.com/ferrybook/mayfly/internal/catalog"
	"github.com/ferrybook/mayfly/internal/loop/task"
	"github.com/ferrybook/mayfly/internal/proto/group"
	"github.com/ferrybook/mayfly/internal/proto/mail"
	"github.com/ferrybook/mayfly/internal/proto/state"
)

// A raiser takes successors to the version that the catalog has for their machine, in case that was raised
// after their logs were chosen. The order is harmless to repeat, so each keeper gives it once to each successor that it staffs.
type raiser struct {
	catalog     *catalog.Client
	groupClient catalog.GroupClient
	raised      map[group.ID]bool
}

func (r *raiser) mayBeBehind(e catalog.Entry) bool {
	return e.Stage == catalog.Live && e.From != 0 && !r.raised[e.ID]
}

func (r *raiser) raise(ctx context.Context, successors []group.Group) error {
	if len(successors) == 0 {
		return nil
	}
	machines, err := r.catalog.Deployments(ctx)
	if err != nil {
		return err
	}
	versions := map[string]uint32{}
	for _, d := range machines {
		versions[d.Name] = d.Version
	}
	return cmp.Or(task.Each(ctx, 64, successors, func(ctx context.Context, _ int, g group.Group) error {
		err := r.order(ctx, g, versions[g.Machine])
		r.raised[g.ID] = err == nil
		return err
	})...)
}

func (r *raiser) order(ctx context.Context, g group.Group, version uint32) error {
	if g.Version >= version {
		return nil
	}
	o, err := r.groupClient.Do(ctx, g, mail.Request{Verb: mail.Upgrade, From: uint64(version)})
	switch {
	case err != nil:
		return fmt.Errorf("%s: %w", g.Name, err)
	case o.Status != state.Decided:
		return fmt.Errorf("%s: %s", g.Name, o.Answer)
	}
	return nil
}
