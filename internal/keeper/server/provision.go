package server

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"

	"github.com/ferrybook/mayfly/internal/catalog"
	"github.com/ferrybook/mayfly/internal/keeper/provision"
	"github.com/ferrybook/mayfly/internal/proto/group"
	"github.com/ferrybook/mayfly/store"
)

// Disks runs a provisioner for many groups at once, and gives one result for each.
type Disks interface {
	// Inspect is [provision.Inspect].
	Inspect(ctx context.Context, groups ...group.Group) ([]provision.Inventory, error)
	// Initialize is [provision.Create].
	Initialize(ctx context.Context, groups ...provision.Inventory) ([]error, error)
}

type shardDisks struct {
	shards  store.Shards
	catalog *catalog.Client
}

func (d shardDisks) Inspect(ctx context.Context, groups ...group.Group) ([]provision.Inventory, error) {
	return provision.Inspect(ctx, d.shards, groups...)
}

// Initialize also gives each group's entry to the copies on most of its shards. So a catalog that
// is founded from the copies lists every group that has served, unless most of its disks are lost.
func (d shardDisks) Initialize(ctx context.Context, groups ...provision.Inventory) ([]error, error) {
	errs, err := provision.Create(ctx, d.shards, groups...)
	if err != nil {
		return nil, err
	}
	var created []group.Group
	for i, inv := range groups {
		if errs[i] == nil {
			created = append(created, inv.Group)
		}
	}
	snapshot, err := d.catalog.Snapshot(ctx)
	if err != nil {
		return nil, err
	}
	failed := catalog.SaveOn(ctx, d.shards, snapshot, shardsOf(created))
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

// Provision creates the records of pending groups, new ones and successors, and returns for how many
// groups it has. It can die at any step: a group stays pending until all its records are there,
// and nobody runs it before then. For the groups' floors, see [catalog.Client.Advance].
func Provision(ctx context.Context, c *catalog.Client, disks Disks, pending []group.Group) (int, error) {
	inspected, err := disks.Inspect(ctx, pending...)
	if err != nil {
		return 0, err
	}

	// The catalog is asked again now that the disks have been inspected.
	entries, err := c.Confirmed(ctx)
	if err != nil {
		return 0, err
	}
	listed := map[group.ID]catalog.Entry{}
	for _, e := range entriesOf(entries, pending) {
		listed[e.ID] = e
	}
	var inventories []provision.Inventory
	for _, inv := range inspected {
		e := listed[inv.Group.ID]
		//guard:only-group-that-is-still-pending-is-provisioned e.Stage != catalog.Pending => false
		if e.Stage != catalog.Pending || e.Succeeding() && e.Source == nil {
			continue
		}
		if from, ok := e.Predecessor(e.From); ok {
			inv.From, inv.Source = from.Group, *e.Source
		}
		inventories = append(inventories, inv)
	}

	errs, err := disks.Initialize(ctx, inventories...)
	if err != nil {
		return 0, err
	}
	var created []group.Group
	var failure error
	for i, inv := range inventories {
		if errors.Is(errs[i], provision.ErrSourceGone) {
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
