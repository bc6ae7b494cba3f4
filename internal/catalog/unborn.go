package catalog

import (
	"context"
	"slices"

	"github.com/ferrybook/mayfly/internal/proto/group"
)

// Unborn reports whether a route waits for its first records. One with a floor has come from a
// backup's copies, which may not have heard that it went live.
//
//guard:restored-route-is-not-placed-again e.Floor == 0 => true
func (e Entry) Unborn() bool { return e.Stage == Pending && e.From == 0 && e.Floor == 0 }

// PlaceAgain is the whole move of a route that is Unborn, and so has nothing to copy. Its group gets a new ID, so a keeper that
// has just made the old records cannot make it live. It fails with ErrChanged if that keeper came first.
func (c *Client) PlaceAgain(ctx context.Context, m Move) error {
	g := m.Entry.Group
	return c.take(ctx, step{op: opPlaceAgain, number: g.Number, id: g.ID, successor: newID(c.cfg.Random(), g.Number), record: group.Record{Node: m.Node, Shard: m.Shard}})
}

func (c change) placeAgain(listed Entry, s step) error {
	e := listed
	switch {
	//guard:live-route-is-not-placed-again !e.Unborn() => false
	case e.ID != s.id || !e.Unborn() || !e.Has(s.record.Node):
		return ErrChanged
	case slices.Contains(e.Shards, s.record.Shard):
		return ErrSameShard
	case slices.Contains(closedShards(c.tx), s.record.Shard):
		return ErrClosed
	}
	for _, n := range e.Nodes() {
		e.leave(e.Record(n))
	}
	e.Group = e.With(s.record)
	e.First, e.ID, e.Planned = listed.RouteID(), s.successor, e.Planned+1
	c.followMove(e)
	c.replace(listed, e)
	return nil
}
