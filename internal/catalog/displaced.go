package catalog

import (
	"context"
	"maps"
	"slices"
	"time"

	"github.com/ferrybook/mayfly/internal/proto/group"
)

// Displaced returns the groups that some shard's copy has as live, and that the client knows nothing of, not even a
// deletion. It has recalled the copies, so a newer group from another history has the number or the name of each.
// It fails unless every shard answers.
func (c *Client) Displaced(ctx context.Context) ([]group.Group, error) {
	if err := c.recallEvery(ctx); err != nil {
		return nil, err
	}
	displaced := map[group.ID]group.Group{}
	results := NewCopies(c.cfg.Shards).readAll(ctx, 0)
	for range cap(results) {
		r := <-results
		if r.err != nil {
			return nil, r.err
		}
		for _, g := range Groups(newest(r.items), Live) {
			if c.Stage(g) == 0 {
				displaced[g.ID] = g
			}
		}
	}
	return slices.Collect(maps.Values(displaced)), nil
}

// Prefer has some displaced groups overrule all that the client knows. Spread passes that on. It is only for
// the time when the catalog has stopped and its loss is being accepted, since nobody else gives out revisions then.
func (c *Client) Prefer(groups ...group.Group) {
	revision := max(highestRevision(c.Entries()), Revision(time.Now().UnixMicro()))
	entries := make([]Entry, len(groups))
	for i, g := range groups {
		revision++
		entries[i] = Entry{Group: g, Stage: Live, Revision: revision}
	}
	c.merge(entries, new(Revision))
}
