package sim

import (
	"slices"

	"github.com/ferrybook/mayfly/internal/catalog"
	"github.com/ferrybook/mayfly/internal/proto/group"
)

// A route that waits for its first records may be placed again, as a group with a new ID. Clients hear of its
// groups in any order. The checks in this file demand that none but the last is ever live.

const pathPlacedAgain = "catalog: a new route is placed again"

// agreesOnGroup is agrees for an entry that may be of any of a route's groups.
func (w *world) agreesOnGroup(p *process, r *route, e catalog.Entry) bool {
	if e.RouteID() != r.RouteID() || w.byID[e.ID] == nil && !w.addGroup(r, e) {
		return false
	}
	listed, g := w.byID[e.ID], e.Group
	if !e.Unborn() {
		w.noteLive(p, listed)
	}
	if listed.givenUp && g.First == listed.First && slices.Equal(g.Shards, listed.Shards) {
		g.ID, g.First, g.Shards = r.ID, r.First, r.Shards
	}
	return w.agrees(r, g)
}

// addGroup takes in a group that a client is the first to hear of, and reports whether the route may have it.
// Each placing moves one record, and counts as one planned move.
func (w *world) addGroup(r *route, e catalog.Entry) bool {
	if !e.Unborn() || e.Size() != r.Size() || r.placings[e.Planned] != 0 {
		return false
	}
	isLast := true
	for planned, id := range r.placings {
		apart := int(max(planned, e.Planned) - min(planned, e.Planned))
		if w.byID[id].count(0, func(m *member) bool { return m.shard != w.shards[e.Shard(m.node)] }) > apart {
			return false
		}
		isLast = isLast && e.Planned > planned
	}
	if isLast && r.live {
		return false
	}
	r.placings[e.Planned] = e.ID
	g := r.Group
	g.ID, g.First, g.Shards, g.Born = e.ID, e.First, e.Shards, [group.MaxNodes]group.Generation{}
	other := w.newRoute(g, nil)
	other.givenUp = true
	if isLast { // the route keeps its clients' calls
		w.say("CATALOG", "%s is placed again, as %v", r.Name, e.ID)
		w.reach(pathPlacedAgain)
		r.Group, r.members, other.Group, other.members = other.Group, other.members, r.Group, r.members
		for _, owner := range []*route{r, other} {
			w.byID[owner.ID] = owner
			for _, m := range owner.members {
				m.route = owner
			}
		}
	}
	return true
}

// noteLive is told that a client lists a group as live, or that a worker has written one of its records.
func (w *world) noteLive(p *process, r *route) {
	if r.live = true; r.givenUp {
		w.fail(OneList, "%s takes group %v of %s for live, and the route has been placed again", p, r.ID, r.Name)
	}
}

// ownerOf returns the group that a route's leftover is a record of. No client need have shown that one.
func ownerOf(r *route, l catalog.Leftover) *route {
	if l.Group == r.ID {
		return r
	}
	owner := &route{Group: r.Group, givenUp: true}
	owner.ID = l.Group
	return owner
}
