package chaos

import (
	"cmp"
	"context"
	"fmt"
	"maps"
	"sync"
	"sync/atomic"
	"time"

	"github.com/ferrybook/mayfly/internal/daemon/admin"
	"github.com/ferrybook/mayfly/internal/proto/group"
	"github.com/ferrybook/mayfly/internal/verify/bench"
	"github.com/ferrybook/mayfly/internal/verify/check/history"
)

// A watcher adds each leader that the admin port shows to the history.
type watcher struct {
	stop    func()
	resting atomic.Bool // while the cost of an idle cluster is measured

	mu   sync.Mutex
	seen map[reign]string  // the worker
	ids  map[string]string // the first that each route was seen with
}

// A reign is one incarnation's lead of one term.
type reign struct {
	route string
	history.Sighting
}

func watch(ctx context.Context, t *bench.Target, load *bench.Load) *watcher {
	ctx, cancel := context.WithCancel(ctx)
	var done sync.WaitGroup
	w := &watcher{seen: map[reign]string{}, ids: map[string]string{}, stop: func() { cancel(); done.Wait() }}
	done.Go(func() {
		for every := max(200*time.Millisecond, time.Duration(t.Routes)*time.Millisecond); bench.Sleep(ctx, every) == nil; {
			if !w.resting.Load() {
				view, _ := t.View(ctx) // the admin port may be the victim
				w.note(view, load)
			}
		}
	})
	return w
}

func (w *watcher) note(view []admin.Route, load *bench.Load) {
	w.mu.Lock()
	defer w.mu.Unlock()
	for _, route := range view {
		name := w.name(route)
		for _, n := range route.Nodes {
			r := reign{name, history.Sighting{Term: n.Term, Incarnation: n.Incarnation, Node: uint8(n.Node)}}
			if _, ok := w.seen[r]; !ok && n.Role == "leader" {
				w.seen[r] = n.Worker
				load.Sighted(r.route, r.Sighting)
			}
		}
	}
}

// name returns a route's name in the history. One that has been made again, or whose loss was accepted,
// is another group, with terms of its own.
func (w *watcher) name(route admin.Route) string {
	first := cmp.Or(w.ids[route.Route], route.ID)
	w.ids[route.Route] = first
	if route.ID == first {
		return route.Route
	}
	return route.Route + "." + route.ID
}

func (w *watcher) reigns() map[reign]string {
	w.mu.Lock()
	defer w.mu.Unlock()
	return maps.Clone(w.seen)
}

const (
	// viewLag is how far behind the admin port may be, and a little more.
	viewLag = 1500 * time.Millisecond
	// rebuild is how long nodes get to catch up, perhaps from an empty disk.
	rebuild = 3 * time.Minute
)

// whole waits until every node, the catalog's too, has been seen caught up under
// a leader. Workers come and go all the time, so they need not all be at once.
func (r *run) whole(ctx context.Context) error {
	type node struct {
		route  string
		number int
	}
	caughtUp := map[node]bool{}
	for deadline := time.Now().Add(rebuild); ; {
		view, lacking := r.viewWithCatalog(ctx)
		for _, route := range view {
			for _, n := range route.Nodes {
				if id := (node{route.Route, n.Node}); route.Asleep || route.Leader != 0 && !n.Overdue && (n.Role == "leader" || n.Role == "follower") {
					caughtUp[id] = true
				} else if !caughtUp[id] {
					lacking = fmt.Errorf("%s has leader %d, and node %d is %s", route.Route, route.Leader, n.Node, n.Role)
				}
			}
		}
		switch {
		case lacking == nil:
			return nil
		case time.Now().After(deadline):
			return fmt.Errorf("%w in %v: %v", errBroken, rebuild, lacking)
		case bench.Sleep(ctx, 250*time.Millisecond) != nil:
			return ctx.Err()
		}
	}
}

func (r *run) viewWithCatalog(ctx context.Context) ([]admin.Route, error) {
	var catalog admin.Route
	if err := r.target.Ask(ctx, "GET", "/v1/routes/"+group.Catalog.Name, nil, &catalog); err != nil {
		return nil, err
	}
	view, err := r.target.View(ctx)
	if err == nil && len(view) < r.target.Routes {
		err = fmt.Errorf("only %d routes are listed", len(view))
	}
	return append(view, catalog), err
}
