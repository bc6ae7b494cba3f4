package groupclient

import (
	"github.com/ferrybook/mayfly/internal/proto/group"
	"github.com/ferrybook/mayfly/internal/proto/mail"
)

// Move is told where a group is now. If that is another crew, the calls that wait follow it.
func (c *Core) Move(g group.Group) {
	if d := c.groups[g.ID]; d != nil {
		c.move(d, &g)
	}
}

func (c *Core) move(d *destination, g *group.Group) {
	//guard:group-client-follows-only-later-move g.Moves == d.Moves
	if g.Moves <= d.Moves {
		return
	}
	d.Moves = g.Moves
	other := d.Crew
	if d.moving && !d.behind { // that crew has never been heard
		other = d.other
	}
	d.unsettled = unsettled{moving: other != g.Crew, other: other, since: c.serial}
	c.unpark(d) // sleep may be over, and no keeper says so to a caller that names a crew of the catalog's
	c.moveTo(d, g.Crew)
}

// unsettled is a move of a group whose new crew has yet to be heard. If the catalog has stopped, its
// keeper may not know of the move for hours. So the group client goes to whichever of the two crews has a leader.
type unsettled struct {
	moving bool
	behind bool       // its calls go to the old crew
	other  group.Crew // to which they do not go
	since  uint64     // the group client's latest serial when that was chosen
	probe  uint64     // the serial under which the other is asked, or 0
}

// askOtherCrew is part of each search.
func (c *Core) askOtherCrew(d *destination) {
	if !d.moving {
		return
	}
	if d.probe == 0 {
		c.serial++
		d.probe = c.serial
	}
	for _, n := range d.Nodes() {
		c.out.Send(group.Slot{Crew: d.other, Node: n}.Address(), c.whoLeads(d, d.probe))
	}
}

// findCrew is told of each reply.
func (c *Core) findCrew(d *destination, r *mail.Reply) {
	switch {
	case !d.moving || r.Serial <= d.since || r.From == mail.ViaKeeper:
	case r.Serial != d.probe:
		d.moving = d.behind
	case d.behind || d.Has(r.Leader):
		to := d.other
		d.unsettled = unsettled{moving: true, behind: !d.behind, other: d.Crew, since: c.serial}
		c.moveTo(d, to)
	}
}

func (c *Core) moveTo(d *destination, crew group.Crew) {
	c.crews[d.Crew]--
	d.Crew, d.relay = crew, 0
	c.address(d)
	c.askAll(d)
	c.askWhoLeads(d, d.slots...)
}

// address aims a group's calls at its crew.
func (c *Core) address(d *destination) {
	d.slots = d.room[:0]
	for _, n := range d.Nodes() {
		d.slots = append(d.slots, d.Slot(n).Address())
	}
	c.aim(d)
	if c.crews[d.Crew]++; c.Crowded != nil && group.Crowded(c.crews[d.Crew]) {
		c.Crowded()
	}
}
