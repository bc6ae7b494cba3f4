package courier

import "github.com/ferrybook/mayfly/internal/proto/group"

// Move is told where a group is now. If that is another crew, the calls that wait follow it.
func (c *Courier) Move(g group.Group) {
	if d := c.groups[g.ID]; d != nil {
		c.move(d, &g)
	}
}

func (c *Courier) move(d *destination, g *group.Group) {
	//guard:courier-follows-only-later-move g.Moves == d.Moves
	if g.Moves <= d.Moves {
		return
	}
	d.Moves = g.Moves
	c.moveTo(d, g.Crew)
}

func (c *Courier) moveTo(d *destination, crew group.Crew) {
	c.crews[d.Crew]--
	d.Crew, d.relay = crew, 0
	c.address(d)
	c.askAll(d)
	c.askWhoLeads(d, d.slots...)
}

// address aims a group's calls at its crew.
func (c *Courier) address(d *destination) {
	d.slots = d.room[:0]
	for _, n := range d.Nodes() {
		d.slots = append(d.slots, d.Slot(n).Address())
	}
	c.aim(d)
	if c.crews[d.Crew]++; c.Crowded != nil && group.Crowded(c.crews[d.Crew]) {
		c.Crowded()
	}
}
