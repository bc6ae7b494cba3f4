package catalog

import (
	"context"
	"fmt"
	"log/slog"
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

// yieldToDisks keeps a mere memory of another history from displacing a live group that the catalog or the copies
// have stored. Whoever accepted the catalog's loss may not have shared that memory, and so saw nothing to decide.
// The client forgets such an entry if the stored group has a record and its own has none, so no record is orphaned.
// No revision is made up: the stored entries keep theirs until the catalog reaffirms them.
//
// It returns what is remembered then. The catalog must have been read after remembered was, so that
// whatever is newer in remembered is something that the catalog has lost.
func (c *Client) yieldToDisks(ctx context.Context, remembered, stored []Entry) ([]Entry, error) {
	if c.cfg.HaveRecords == nil {
		return remembered, nil
	}
	memory, disks := listOf(remembered), listOf(stored).entries()
	rivals := map[group.ID][]Entry{}
	var contested []group.Group
	for _, e := range disks {
		if e.Stage != Live || memory.byNumber[e.Number].ID == e.ID {
			continue
		}
		for _, rival := range []Entry{memory.byNumber[e.Number], memory.byName[e.Name]} {
			if rival.Revision > e.Revision {
				rivals[e.ID] = append(rivals[e.ID], rival)
				contested = append(contested, e.Group, rival.Group)
			}
		}
	}
	if len(contested) == 0 {
		return remembered, nil
	}
	hasRecord, err := c.cfg.HaveRecords(ctx, c.cfg.Shards, contested...)
	if err != nil {
		return nil, fmt.Errorf("decide between two histories: %w", err)
	}
	var void []Entry
	for id, others := range rivals {
		//guard:no-remembered-group-that-has-record-is-forgotten hasRecord[e.ID] => false
		if hasRecord[id] && !slices.ContainsFunc(others, func(e Entry) bool { return hasRecord[e.ID] }) {
			void = append(void, others...)
		}
	}
	if len(void) == 0 {
		return remembered, nil
	}
	slog.Warn("groups that are only remembered give way to those whose records are on the disks", "first", void[0].Name)
	//guard:memory-displaces-no-group-that-is-on-disks skip
	c.replace(void, disks)
	return c.Entries(), nil
}

// replace takes entries out of the client's list, unless they have changed, and merges others in the same step.
func (c *Client) replace(void, stored []Entry) {
	c.mu.Lock()
	defer c.mu.Unlock()
	for _, e := range void {
		if c.list.byNumber[e.Number].Revision != e.Revision {
			continue
		}
		delete(c.list.byNumber, e.Number)
		if e.holdsName() {
			delete(c.list.byName, e.Name)
		}
	}
	for _, e := range stored {
		e.Crew = group.CrewOf(e.Number, c.cfg.NodesPerWorker)
		c.list.merge(e)
	}
	close(c.changed)
	c.sorted, c.changed = nil, make(chan struct{})
}
