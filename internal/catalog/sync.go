package catalog

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"log/slog"
	"slices"
	"time"

	"github.com/ferrybook/mayfly/internal/base/codec"
	"github.com/ferrybook/mayfly/internal/proto/group"
	"github.com/ferrybook/mayfly/internal/proto/mail"
	"github.com/ferrybook/mayfly/internal/proto/state"
)

// This file keeps a Client's list and the catalog's the same. As a rule the client
// only has to add what is new. But after a restore or an accepted loss the catalog
// can be the one that is behind, and then the client gives it back what it lacks.

// ErrContradicted means that the catalog gives a name or a number to another group
// than the client once did. The client has corrected itself, but whoever has kept
// its answers must start afresh.
var ErrContradicted = errors.New("the catalog no longer lists the groups that it did")

// Err returns ErrContradicted or nil.
func (c *Client) Err() error {
	c.mu.Lock()
	defer c.mu.Unlock()
	if c.contradicted {
		return ErrContradicted
	}
	return nil
}

// Watch keeps the list up to date until ctx is done, or until Err is not nil.
func (c *Client) Watch(ctx context.Context) error {
	for c.Err() == nil {
		c.List(ctx) // a failure is for those who need an answer to report
		select {
		case <-ctx.Done():
			return nil
		case <-time.After(time.Second):
		}
	}
	return c.Err()
}

func (c *Client) catchUp(ctx context.Context) error {
	for from := c.firstUnsure(); ; {
		listed, err := c.readFrom(ctx, from)
		if err != nil {
			return err
		}
		switch forgotten, agrees := c.merge(from, listed); {
		case agrees && len(forgotten) == 0:
			return nil
		case from > 1:
			from = 1 // the lists differ, and may do so anywhere
		case !agrees:
			c.replace(listed)
			return nil
		default:
			slog.Warn("the catalog lacks groups that have existed, and is given them again", "groups", len(forgotten), "first", forgotten[0].Name)
			if err := c.writeEntries(ctx, opReinstate, forgotten); err != nil {
				return err
			}
		}
	}
}

// firstUnsure returns the number from which the catalog may have news. It includes
// the last confirmed entry, which shows whether this is still the same list.
func (c *Client) firstUnsure() group.Number {
	c.mu.Lock()
	defer c.mu.Unlock()
	from := max(c.confirmed, 1)
	for n := range c.pending {
		from = min(from, n)
	}
	return from
}

func (c *Client) readFrom(ctx context.Context, from group.Number) (listed []entry, _ error) {
	for {
		var query codec.Writer
		query.Uint(uint64(from))
		answer, err := c.call(ctx, mail.Read, state.Command{Scope: scope, Body: query})
		if err != nil {
			return nil, err
		}
		page, err := decodeEntries(answer, from)
		if err != nil {
			return nil, err
		}
		listed = append(listed, page...)
		if len(page) < pageSize {
			return listed, nil
		}
		from = page[len(page)-1].Number + 1
	}
}

// merge holds the client's list against the catalog's, from a number on. It returns
// the groups that lie beyond the catalog's end, and whether the two agree otherwise.
// If the catalog's list includes the client's, the client takes it.
func (c *Client) merge(from group.Number, listed []entry) (forgotten []group.Group, agrees bool) {
	c.mu.Lock()
	defer c.mu.Unlock()
	var last group.Number
	byName := make(map[string]group.Group, len(listed))
	for _, e := range listed {
		byName[e.Name], last = e.Group, e.Number
	}
	own := onwards(c.groups, from)
	for _, g := range own {
		switch other, named := byName[g.Name]; {
		case !named && g.Number > last:
			forgotten = append(forgotten, g)
		case !sameGroup(g, other):
			return nil, false
		}
	}
	if len(forgotten) > 0 {
		return forgotten, true
	}
	if len(listed) > len(own) {
		// Callers hold the old list, so it is not written to.
		c.groups = slices.Clip(c.groups[:len(c.groups)-len(own)])
		for _, e := range listed {
			c.add(e.Group)
		}
	}
	c.confirm(listed)
	return nil, true
}

// replace takes the catalog's whole list in place of one that it contradicts.
func (c *Client) replace(listed []entry) {
	slog.Error("the catalog contradicts what this process knew of the groups: restart the cluster and its library clients")
	c.mu.Lock()
	defer c.mu.Unlock()
	c.groups, c.confirmed, c.contradicted = nil, 0, true
	c.byName.Clear()
	for _, e := range listed {
		c.add(e.Group)
	}
	c.confirm(listed)
}

// confirm notes what the catalog has said of entries that include every pending one.
func (c *Client) confirm(listed []entry) {
	clear(c.pending)
	for _, e := range listed {
		c.confirmed = e.Number
		if e.pending {
			c.pending[e.Number] = true
		}
	}
}

func (c *Client) add(g group.Group) {
	g.Crew = group.CrewOf(g.Number, c.cfg.NodesPerWorker)
	c.groups = append(c.groups, g)
	c.byName.Store(g.Name, g)
}

// Recall adds to the client's list what the fallback knows beyond its end. The next
// List holds that against the catalog.
func (c *Client) Recall(ctx context.Context) error {
	if c.cfg.Fallback == nil {
		return nil
	}
	groups, err := c.cfg.Fallback.Load(ctx, lastNumber(c.known())+1)
	if err != nil {
		return fmt.Errorf("read the copies of the catalog: %w", err)
	}
	c.mu.Lock()
	defer c.mu.Unlock()
	for _, g := range onwards(groups, lastNumber(c.groups)+1) {
		if _, taken := c.byName.Load(g.Name); !taken {
			c.add(g)
		}
	}
	close(c.grown)
	c.grown = make(chan struct{})
	return nil
}

// recallWhileSlow asks the fallback again and again until ctx is done.
func (c *Client) recallWhileSlow(ctx context.Context) {
	for {
		select {
		case <-ctx.Done():
			return
		case <-time.After(fallbackAfter):
			c.Recall(ctx) // those who wait are told that the catalog is silent
		}
	}
}

func lastNumber(groups []group.Group) group.Number {
	if len(groups) == 0 {
		return 0
	}
	return groups[len(groups)-1].Number
}

// onwards returns the part of a list from a number on.
func onwards(groups []group.Group, from group.Number) []group.Group {
	i, _ := slices.BinarySearchFunc(groups, from, func(g group.Group, n group.Number) int { return cmp.Compare(g.Number, n) })
	return groups[i:]
}
