package disks

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"

	"github.com/ferrybook/mayfly/internal/catalog"
	"github.com/ferrybook/mayfly/internal/proto/group"
	"github.com/ferrybook/mayfly/internal/records"
	"github.com/ferrybook/mayfly/store"
)

// provision creates the records of the pending groups that are due.
func (s *Steward) provision(ctx context.Context) (err error) {
	const atOnce = 4096
	isNew := func(e catalog.Entry) bool { return e.Stage == catalog.Pending && !e.Succeeding() }
	for batch := range slices.Chunk(s.due(&s.provisioning, standInAfter, s.waiting(isNew)), atOnce) {
		batch = slices.DeleteFunc(batch, func(g group.Group) bool { return s.Catalog.Stage(g) != catalog.Pending })
		if len(batch) == 0 {
			continue
		}
		created, failure := provide(ctx, s.Catalog, s.Shards, withFloors(ctx, s.Catalog, s.Shards, s.Restored, batch))
		if err = cmp.Or(err, failure); created > 0 {
			s.Poke()
		}
	}
	return err
}

// initialize is [records.Create], and also gives each group's entry to the copies on most of its shards. So a catalog that
// is founded from the copies lists every group that has served, unless most of its disks are lost.
func initialize(ctx context.Context, c *catalog.Client, shards store.Shards, groups ...records.Inventory) ([]error, error) {
	errs, err := records.Create(ctx, shards, groups...)
	if err != nil {
		return nil, err
	}
	var created []group.Group
	for i, inv := range groups {
		if errs[i] == nil {
			created = append(created, inv.Group)
		}
	}
	snapshot, err := c.Snapshot(ctx)
	if err != nil {
		return nil, err
	}
	failed := catalog.SaveOn(ctx, shards, snapshot, shardsOf(created))
	for i, inv := range groups {
		errs[i] = cmp.Or(errs[i], checkCopied(inv.Group, failed, inv.Group.Quorum()))
	}
	return errs, nil
}

// checkCopied returns an error unless the copies on so many of a group's shards have been saved.
func checkCopied(g group.Group, failed map[int]error, needed int) error {
	lacking := slices.DeleteFunc(slices.Clone(g.Shards), func(shard int) bool { return failed[shard] == nil })
	//guard:entry-reaches-copies-before-it-is-staffed true
	if g.Size()-len(lacking) >= needed {
		return nil
	}
	return fmt.Errorf("save the list of routes on store-%d: %w", lacking[0], failed[lacking[0]])
}

// entriesOf returns those of the entries whose present groups are among some.
func entriesOf(entries []catalog.Entry, groups []group.Group) (found []catalog.Entry) {
	wanted := map[group.ID]bool{}
	for _, g := range groups {
		wanted[g.ID] = true
	}
	for _, e := range entries {
		if wanted[e.ID] {
			found = append(found, e)
		}
	}
	return found
}

// provide creates the records of pending groups, new ones and successors, and returns for how many
// groups it has. It can die at any step: a group stays pending until all its records are there,
// and nobody runs it before then. For the groups' floors, see [catalog.Client.Advance].
func provide(ctx context.Context, c *catalog.Client, shards store.Shards, pending []group.Group) (int, error) {
	inspected, err := records.Inspect(ctx, shards, pending...)
	if err != nil {
		return 0, err
	}

	// The catalog is asked again now that the disks have been inspected.
	list, err := c.Confirmed(ctx)
	if err != nil {
		return 0, err
	}
	listed := map[group.ID]catalog.Entry{}
	for _, e := range list.Of(pending) {
		listed[e.ID] = e
	}
	var inventories []records.Inventory
	for _, inv := range inspected {
		e := listed[inv.Group.ID]
		//guard:only-group-that-is-still-pending-is-provisioned e.Stage != catalog.Pending => false
		if e.Stage != catalog.Pending || e.Succeeding() && e.Source == nil {
			continue
		}
		if from, ok := e.Predecessor(e.From); ok {
			inv.From, inv.Earlier, inv.Source = from.Group, e.Earlier(from.Group), *e.Source
		}
		inventories = append(inventories, inv)
	}

	errs, err := initialize(ctx, c, shards, inventories...)
	if err != nil {
		return 0, err
	}
	var created []group.Group
	var failure error
	for i, inv := range inventories {
		if errors.Is(errs[i], records.ErrSourceGone) {
			errs[i] = errors.Join(errs[i], c.ChooseAgain(ctx, inv.Group))
		}
		if errs[i] != nil {
			failure = fmt.Errorf("%s: %w", inv.Group.Name, errs[i])
			continue
		}
		created = append(created, inv.Group)
	}
	return len(created), cmp.Or(c.Advance(ctx, catalog.Live, created...), failure)
}
