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
// It also says which groups any copy has as live. It fails unless every shard answers.
func (c *Client) Displaced(ctx context.Context) (_ []group.Group, copied map[group.ID]bool, _ error) {
	if err := c.recallEvery(ctx); err != nil {
		return nil, nil, err
	}
	displaced, copied := map[group.ID]group.Group{}, map[group.ID]bool{}
	results := NewCopies(c.cfg.Shards).readAll(ctx, 0)
	for range cap(results) {
		r := <-results
		if r.err != nil {
			return nil, nil, r.err
		}
		for _, g := range Groups(newest(r.items), Live) {
			copied[g.ID] = true
			if c.Stage(g) == 0 {
				displaced[g.ID] = g
			}
		}
	}
	return slices.Collect(maps.Values(displaced)), copied, nil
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
