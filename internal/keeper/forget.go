package keeper

import (
	"slices"

	"github.com/ferrybook/mayfly/internal/proto/group"
	"github.com/ferrybook/mayfly/internal/proto/mail"
	"github.com/ferrybook/mayfly/store"
)

// forget stops staffing a group that may no longer run. Erasing its records fences its
// nodes, but an idle one would not find out, so they are also asked to leave.
func (k *Keeper) forget(g group.Group) {
	c := k.crews[g.Crew]
	if c == nil || c.byNumber[g.Number] == nil {
		return
	}
	leave := &mail.HandoverRequest{Upto: map[group.ID]store.Incarnation{g.ID: store.LastIncarnation}}
	for _, n := range g.Nodes() {
		k.out.Send(g.Slot(n).Address(), leave)
	}
	c.remove(c.byNumber[g.Number])
	for i := range c.slots {
		k.setLaunchReason(&c.slots[i], nothing) // its counters were being read for other groups
		c.slots[i].settle()
	}
	k.reconcile(c)
}

// remove undoes add.
func (c *crew) remove(g *crewGroup) {
	c.groups = slices.DeleteFunc(c.groups, func(other *crewGroup) bool { return other == g })
	delete(c.byNumber, g.Number)
	c.sizes[g.Size()] = slices.ContainsFunc(c.groups, func(other *crewGroup) bool { return other.Size() == g.Size() })
	for i := range g.Size() {
		c.slots[i].size--
		if !g.nodes[i].proven {
			c.slots[i].unproven--
		}
	}
}
