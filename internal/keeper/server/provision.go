package server

import (
	"cmp"
	"context"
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
	shards   store.Shards
	restored int64 // see Config
}

func (d shardDisks) Inspect(ctx context.Context, groups ...group.Group) ([]provision.Inventory, error) {
	return provision.Inspect(ctx, d.shards, groups...)
}

func (d shardDisks) Initialize(ctx context.Context, groups ...provision.Inventory) ([]error, error) {
	for i := range groups {
		groups[i].Restored = d.restored
	}
	return provision.Create(ctx, d.shards, groups...)
}

// Provision creates the records of pending groups, and returns for how many groups it
// has. It can die at any step: a group stays pending until all its records are there,
// and nobody runs it before then.
func Provision(ctx context.Context, c *catalog.Client, disks Disks, pending []group.Group) (int, error) {
	inventories, err := disks.Inspect(ctx, pending...)
	if err != nil {
		return 0, err
	}

	// The catalog is asked again now that the disks have been inspected.
	if err := c.Refresh(ctx); err != nil {
		return 0, err
	}
	//guard:only-group-that-is-still-pending-is-provisioned skip
	pending = c.Known(catalog.Pending)
	stillPending := map[group.ID]bool{}
	for _, g := range pending {
		stillPending[g.ID] = true
	}
	inventories = slices.DeleteFunc(inventories, func(inv provision.Inventory) bool { return !stillPending[inv.Group.ID] })
	reborn, namesakes := c.Reborn(), c.Namesakes()
	for i := range inventories {
		inventories[i].Reborn, inventories[i].Namesakes = reborn(inventories[i].Group), namesakes(inventories[i].Group)
		inventories[i].ShardCount = c.ShardCount()
	}

	errs, err := disks.Initialize(ctx, inventories...)
	if err != nil {
		return 0, err
	}
	var created []group.Group
	var failure error
	for i, inv := range inventories {
		if errs[i] != nil {
			failure = fmt.Errorf("%s: %w", inv.Group.Name, errs[i])
			continue
		}
		created = append(created, inv.Group)
	}
	return len(created), cmp.Or(c.Advance(ctx, catalog.Live, created...), failure)
}
