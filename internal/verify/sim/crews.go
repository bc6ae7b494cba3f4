package sim

import (
	"context"
	"reflect"
	"time"

	"github.com/ferrybook/mayfly/internal/catalog"
	"github.com/ferrybook/mayfly/internal/proto/group"
)

// In some runs the routes change crews while faults last. Running workers then take on and give up nodes, and for a
// moment keepers and group clients disagree on where a route is. Strikes revive its old crew too, as a keeper would that is behind.

const (
	regroupedSeeds = 5 // one in so many has moves

	routeMoved   = "route moved to another crew"
	routesPacked = "routes packed again by the catalog"
)

// withMoves gives a plan routes that can share running workers.
func (p *plan) withMoves(d dice) {
	p.moves = true
	for len(p.sizes) < 2 || len(p.sizes) < 3 && d.chance(0.5) {
		p.sizes = append(p.sizes, p.sizes[0])
	}
	p.nodesPerWorker = pick(d, 1, 2, 3)
}

// moveRoutes has routes move now and then. Everyone has had time to hear of the last move when the faults end.
func (w *world) moveRoutes() {
	for range 1 + w.IntN(6) {
		w.after(w.upto(w.plan.stormy-time.Second), func() {
			if w.catalog != nil {
				w.repack(pick(w.dice, 1, 2, 3))
				return
			}
			r, crew := pick(w.dice, w.routes...), pick(w.dice, w.routes...).Crew
			if crew == r.Crew {
				crew = group.Crew(1 + w.IntN(2*len(w.routes)))
			}
			if crew != r.Crew && w.stormy && !r.ended {
				w.moveRoute(r, crew)
			}
		})
	}
}

// moveRoute stands in for the catalog.
func (w *world) moveRoute(r *route, to group.Crew) {
	w.result.Faults[routeMoved]++
	w.moved(r, to, r.Moves+1)
	w.relist()
}

// moved has each gateway learn within a second where a route is.
func (w *world) moved(r *route, to group.Crew, moves uint32) {
	w.say("CATALOG", "%s moves from crew %d to %d", r.Name, r.Crew, to)
	r.Crew, r.Moves = to, moves
	listed := r.Group
	for _, g := range w.gateways {
		w.after(w.span(ms, time.Second), func() { g.post(func() { g.groupClient.Move(listed) }) })
	}
}

// repack has an operator change --nodes-per-worker.
func (w *world) repack(most int) {
	c := w.newCatalogClient(w.spawn("operator", w.gateways[0].host))
	w.catalog.creations++
	c.call(func(ctx context.Context) error {
		_, err := c.Repack(ctx, catalog.Packing{Most: most})
		return err
	}, func(error) { w.catalog.creations-- })
}

// agrees reports whether a client's description of a route is the world's, or one from before a move.
// The world follows the first client to hear of each move.
func (w *world) agrees(r *route, g group.Group) bool {
	if g.Moves > r.Moves {
		w.result.Faults[routesPacked]++
		w.moved(r, g.Crew, g.Moves)
	}
	if g.Moves < r.Moves {
		g.Crew, g.Moves = r.Crew, r.Moves
	}
	return reflect.DeepEqual(g.In(r.Placement()), r.Group)
}

func (w *world) hasMovedSince(g group.Group) bool { return g.Moves < w.byID[g.ID].Moves }
