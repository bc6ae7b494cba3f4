package sim

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/ferrybook/mayfly/ferrybook/ledger"
	"github.com/ferrybook/mayfly/internal/catalog"
	"github.com/ferrybook/mayfly/internal/groupclient"
	"github.com/ferrybook/mayfly/internal/proto/group"
	"github.com/ferrybook/mayfly/internal/proto/mail"
	"github.com/ferrybook/mayfly/internal/proto/state"
)

// Most runs hand the keepers a list of routes. A run with a catalog starts with no route.
// The catalog is then a real group, under all the faults and checks that a route is.
// Operators create routes in the storm, others look them up, and the keepers learn of
// them and create their records, all through the real client and the real steward.

// A directory is the catalog's group, and what its clients have been told.
type directory struct {
	*route
	names     []string        // that operators mean to create
	known     map[string]bool // that some client has been told exist
	creations int             // that are under way
	staffed   [][]group.Group // the routes that each keeper's core has been told of
}

func (w *world) foundCatalog() {
	w.catalog = &directory{
		route: w.newRoute(group.Catalog, catalog.Machine{Carried: w.program}),
		known: map[string]bool{}, staffed: make([][]group.Group, len(w.keepers)),
	}
	w.provision(w.catalog.route)
	for i := range w.plan.sizes {
		w.catalog.names = append(w.catalog.names, fmt.Sprintf("route%c", 'A'+i))
	}
}

// A catalogClient is the real client, in one process. It makes one call at a time.
type catalogClient struct {
	*catalog.Client
	*lockstep
}

func (w *world) newCatalogClient(p *process) *catalogClient {
	c := &catalogClient{lockstep: newLockstep(p)}
	cfg := catalog.Config{Random: newDice(w.Uint64()).Uint64}
	for _, s := range w.shards {
		cfg.ShardHosts = append(cfg.ShardHosts, s.host.name)
	}
	c.Client = catalog.NewClient(c, cfg)
	return c
}

// Do makes a client its own catalog.GroupClient. A call that times out may still take effect.
func (c *catalogClient) Do(_ context.Context, _ group.Group, request mail.Request) (state.Outcome, error) {
	return await(c.lockstep, func(done func(state.Outcome, error)) {
		c.p.w.askCatalog(pick(c.p.w.dice, c.p.w.gateways...), request, done)
	})
}

func (w *world) askCatalog(via *gateway, request mail.Request, done func(state.Outcome, error)) {
	op := &operation{route: w.catalog.route, Request: request}
	told := false
	tell := func(err error) {
		if !told {
			told = true
			done(op.outcome, err)
		}
	}
	w.begin(op, via, func() { tell(nil) })
	w.after(groupclient.Deadline, func() { tell(groupclient.ErrTimeout) })
}

// call runs a method of the client, and then checks all that the client believes.
func (c *catalogClient) call(method func(context.Context) error, then func(error)) {
	var err error
	c.run(func() { err = method(context.Background()) }, func() {
		c.p.w.checkList(c.p, c.Client)
		then(err)
	})
}

// checkList demands that all clients know one list, and adds to the world the routes that
// this client is the first to hear of.
func (w *world) checkList(p *process, c *catalog.Client) {
	w.followMoves(c)
	w.checkEntries(p, slices.DeleteFunc(c.Entries(), func(e catalog.Entry) bool { return e.Stage != catalog.Pending && e.Stage != catalog.Live }))
}

func (w *world) checkEntries(p *process, entries []catalog.Entry) {
	for i, e := range entries {
		g := e.Group
		if i == len(w.routes) && int(g.Number) == i+1 && !w.catalog.known[g.Name] {
			r := w.newRoute(g, w.ledger())
			r.ruined = w.catalog.ruined // no keeper may ever hear of it
			r.placings = map[group.Generation]group.ID{e.Planned: e.ID}
			w.routes = append(w.routes, r)
			w.catalog.known[g.Name] = true
			w.reach("catalog: a route is created")
		}
		w.count(routeListed, true)
		if i >= len(w.routes) || !w.agreesOnGroup(p, w.routes[i], e) {
			w.fail(OneList, "%s lists %+v in place %d, and another client has been told otherwise", p, g, i+1)
			return
		}
	}
}

// useCatalog has operators create each route, some of them twice at once, and has
// others look the names up meanwhile.
func (w *world) useCatalog() {
	for i, name := range w.catalog.names {
		at := w.upto(w.plan.stormy / 2)
		for range pick(w.dice, 1, 1, 2) {
			w.catalog.creations++
			c := w.newCatalogClient(w.spawn("operator", w.gateways[0].host))
			w.after(at+w.upto(20*ms), func() { w.create(c, name, w.plan.sizes[i]) })
		}
	}
	for range 2 {
		w.lookUp(w.newCatalogClient(w.spawn("visitor", w.gateways[0].host)))
	}
}

// create tries until it succeeds, as the admin API tells its callers to.
func (w *world) create(c *catalogClient, name string, replicas int) {
	w.say(c.p.name, "creates %s", name)
	create := func(ctx context.Context) error {
		if _, err := c.Repack(ctx, catalog.Packing{Most: w.plan.nodesPerWorker}); err != nil {
			return err
		}
		return c.Create(ctx, ledger.Name, []string{name}, replicas)
	}
	c.call(create, func(err error) {
		if err != nil {
			w.reach("catalog: a creation is tried again")
			w.after(100*ms, func() { w.create(c, name, replicas) })
			return
		}
		w.find(c, name, true, func() { w.catalog.creations-- })
	})
}

func (w *world) lookUp(c *catalogClient) {
	w.after(w.span(10*ms, 2*time.Second), func() {
		if w.stormy {
			name := pick(w.dice, w.catalog.names...)
			w.find(c, name, w.catalog.known[name], func() { w.lookUp(c) })
		}
	})
}

// find looks a name up until the catalog answers, which must not deny a route that exists.
func (w *world) find(c *catalogClient, name string, exists bool, then func()) {
	var found group.Group
	lookup := func(ctx context.Context) (err error) {
		found, err = c.Lookup(ctx, name)
		return err
	}
	c.call(lookup, func(err error) {
		denied := errors.Is(err, catalog.ErrNotFound)
		w.count(routeLookedUp, exists && (denied || err == nil))
		switch {
		case denied && exists:
			w.fail(OneList, "%s is told that %s does not exist, after its creation", c.p, name)
		case denied:
			w.reach("catalog: a lookup finds nothing")
		case err != nil:
			w.find(c, name, exists, then)
			return
		case found.Name != name:
			w.fail(OneList, "%s looks up %s, and is given %s", c.p, name, found.Name)
		}
		then()
	})
}

// recoverCatalog demands that the catalog answers in time, and that every creation then
// ends with a route that the keepers know.
func (w *world) recoverCatalog() {
	d := w.catalog
	if d == nil || d.ruined {
		return
	}
	probe := &operation{route: d.route, Request: mail.Request{Verb: mail.History, Limit: 1}}
	w.begin(probe, w.gateways[0], func() {})
	w.await(recovery, []*operation{probe})
	lacksRoutes := func(known []group.Group) bool { return len(known) != len(d.names) }
	if !w.runFor(patience, func() bool { return d.creations == 0 && !slices.ContainsFunc(d.staffed, lacksRoutes) }) {
		w.fail(Liveness, "%d routes were to be created, and after %v without faults the keepers know of %v", len(d.names), patience, d.staffed)
		return
	}
	lacksMoves := func(known []group.Group) bool {
		return lacksRoutes(known) || slices.ContainsFunc(known, w.hasMovedSince)
	}
	if !w.runFor(recovery, func() bool { return !slices.ContainsFunc(d.staffed, lacksMoves) }) {
		w.fail(Liveness, "after %v without faults, a keeper has not heard that a route has moved", recovery)
	}
}
