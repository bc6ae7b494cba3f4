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
	if c == nil || c.byID[g.ID] == nil {
		return
	}
	leave := &mail.HandoverRequest{Upto: map[group.ID]store.Incarnation{g.ID: store.LastIncarnation}}
	for _, n := range g.Nodes() {
		k.out.Send(g.Slot(n).Address(), leave)
	}
	c.remove(c.byID[g.ID])
	for i := range c.slots {
		s := &c.slots[i]
		if !s.launching() {
			k.setLaunchReason(s, nothing) // any counters that it is reading are for the old list
		}
		s.settle()
	}
	k.reconcile(c)
}

// remove undoes add.
func (c *crew) remove(g *crewGroup) {
	c.groups = slices.DeleteFunc(c.groups, func(other *crewGroup) bool { return other == g })
	delete(c.byID, g.ID)
	for i := range g.Size() {
		c.slots[i].size--
		if !g.nodes[i].proven {
			c.slots[i].unproven--
		}
	}
}
