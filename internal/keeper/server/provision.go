package server

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"

	"github.com/ferrybook/mayfly/internal/catalog"
	"github.com/ferrybook/mayfly/internal/node/provision"
	"github.com/ferrybook/mayfly/internal/proto/group"
	"github.com/ferrybook/mayfly/store"
)

// Disks runs a provisioner for many groups at once, and gives one result for each.
type Disks interface {
	// Inspect is [provision.Inspect].
	Inspect(ctx context.Context, groups ...group.Group) ([]provision.Inventory, error)
	// Initialize is [provision.Create].
	Initialize(ctx context.Context, term uint64, groups ...provision.Inventory) ([]error, error)
}

type shardDisks struct{ shards store.Shards }

func (d shardDisks) Inspect(ctx context.Context, groups ...group.Group) ([]provision.Inventory, error) {
	return provision.Inspect(ctx, d.shards, groups...)
}

func (d shardDisks) Initialize(ctx context.Context, term uint64, groups ...provision.Inventory) ([]error, error) {
	return provision.Create(ctx, d.shards, term, groups...)
}

// Provision creates the records of pending groups, and returns for how many groups it
// has. It can die at any step: a group stays pending until all its records are there,
// and nobody runs it before then.
func Provision(ctx context.Context, c *catalog.Client, disks Disks, pending []group.Group) (int, error) {
	inventories, err := disks.Inspect(ctx, append(slices.Clip(pending), group.Catalog)...)
	if err != nil {
		return 0, err
	}
	// A group starts at the catalog's term. If it takes the name of one that was
	// lost with an earlier catalog, its log then buckets any that is left of that.
	list, inventories := inventories[len(pending)], inventories[:len(pending)]
	if list.Count(provision.Intact) < group.Catalog.Quorum() {
		return 0, errors.New("too few of the catalog's records can be read")
	}

	// The catalog is asked again now that the disks have been inspected.
	if _, err := c.List(ctx); err != nil {
		return 0, err
	}
	_, pending = c.Known()
	stillPending := map[group.Number]bool{}
	for _, g := range pending {
		stillPending[g.Number] = true
	}
	inventories = slices.DeleteFunc(inventories, func(inv provision.Inventory) bool { return !stillPending[inv.Group.Number] })

	errs, err := disks.Initialize(ctx, list.Term(), inventories...)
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
	return len(created), cmp.Or(c.MarkProvisioned(ctx, created), failure)
}
