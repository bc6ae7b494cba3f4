package keeper

import (
	"slices"

	"github.com/ferrybook/mayfly/internal/proto/group"
	"github.com/ferrybook/mayfly/internal/proto/mail"
	"github.com/ferrybook/mayfly/store"
)

// forget stops staffing groups that may no longer run, or have moved.
func (k *Keeper) forget(groups []group.Group) {
	var shrunk []*crew
	for _, g := range groups {
		c := k.crews[g.Crew]
		if c == nil || c.byID[g.ID] == nil {
			continue
		}
		if _, moved := k.byID[g.ID]; !moved { // see recall for the rest
			k.disband(g)
		}
		k.unstaff(c, c.byID[g.ID])
		shrunk = append(shrunk, c)
	}
	k.resettle(shrunk)
}

// unstaff takes a group out of its crew, which must then be settled again.
func (k *Keeper) unstaff(c *crew, g *crewGroup) {
	if c.remove(g); k.idleGroups != nil {
		delete(k.idleGroups.awake, g.ID)
	}
	for i := range c.slots {
		if s := &c.slots[i]; !s.launching() {
			k.setLaunchReason(s, nothing) // any counters that it is reading are for the old list
		}
	}
}

// disband asks the nodes of a group that has ended to leave. Erasing its records fences them, but an idle one would not soon find out.
func (k *Keeper) disband(g group.Group) {
	leave := &mail.HandoverRequest{Upto: map[group.ID]store.Incarnation{g.ID: store.LastIncarnation}}
	for _, n := range g.Nodes() {
		k.out.Send(g.Slot(n).Address(), leave)
	}
}

// forgetEmptyCrews drops the crews that have no group, and no trace of a worker. Only a dynamic crew's number is used again.
func (k *Keeper) forgetEmptyCrews() {
	for i := range k.membership.buckets {
		b := &k.membership.buckets[i]
		b.crews = slices.DeleteFunc(b.crews, func(c *crew) bool {
			empty := len(c.groups) == 0 && c.count(func(s *slot) bool { return len(s.workers) > 0 || s.state != content }) == 0
			if empty {
				c.timer.Stop()
				delete(k.crews, c.id)
			}
			return empty
		})
	}
}

// remove undoes add.
func (c *crew) remove(g *crewGroup) {
	c.groups = slices.DeleteFunc(c.groups, func(other *crewGroup) bool { return other == g })
	delete(c.byID, g.ID)
	for i := range g.Size() {
		c.slots[i].admit(&g.nodes[i])
		c.slots[i].size--
		if !g.nodes[i].proven {
			c.slots[i].unproven--
		}
	}
}
