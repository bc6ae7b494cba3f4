package catalog

import (
	"context"
	"slices"

	"github.com/ferrybook/mayfly/store"
)

// Predates reports whether a shard has an undamaged copy of the list from before an entry's route was created.
func (c *Copies) Predates(ctx context.Context, shard int, e Entry) (bool, error) {
	found := readCopy(ctx, c.shards, shard, store.Query{})
	return len(found.items) > 0 && !slices.ContainsFunc(found.items, func(it store.Item) bool {
		part, err := openCopyItem(it)
		return err != nil || slices.ContainsFunc(part.Entries, func(o Entry) bool { return o.Number == e.Number || o.Revision >= e.Revision })
	}), found.err
}
