package gateway

import (
	"maps"
	"slices"
	"sync"
)

// A routeTable is the routes that have been looked up, by name. Every call finds its route here with
// cold caches, and a sync.Map has three times as many pointers to follow.
type routeTable struct {
	mu     sync.RWMutex
	byName map[string]*route
}

func (t *routeTable) get(name string) *route {
	t.mu.RLock()
	defer t.mu.RUnlock()
	return t.byName[name]
}

// add returns the route that has the name of r, which is r unless there was one.
func (t *routeTable) add(r *route) *route {
	t.mu.Lock()
	defer t.mu.Unlock()
	if t.byName == nil {
		t.byName = map[string]*route{}
	}
	if t.byName[r.Name] == nil {
		t.byName[r.Name] = r
	}
	return t.byName[r.Name]
}

func (t *routeTable) drop(r *route) {
	t.mu.Lock()
	defer t.mu.Unlock()
	if t.byName[r.Name] == r {
		delete(t.byName, r.Name)
	}
}

func (t *routeTable) all() []*route {
	t.mu.RLock()
	defer t.mu.RUnlock()
	return slices.Collect(maps.Values(t.byName))
}

// known returns a state machine's route that has been looked up, or nil. The catalog has the last word,
// since the name may have been deleted, or have passed to another group.
func (g *Gateway) known(name, machine string) *route {
	r := g.routes.get(name)
	if r == nil {
		return nil
	}
	if !g.stillListed(r) {
		g.routes.drop(r)
		return nil
	}
	if g.checkMachine(r.Machine, machine) != nil {
		return nil
	}
	r.use()
	return r
}

// stillListed asks the catalog about a route, unless its list has not changed since the last time.
func (g *Gateway) stillListed(r *route) bool {
	var edition uint64
	if g.backend.Edition != nil {
		if edition = g.backend.Edition(); edition == r.edition.Load() {
			return true
		}
	}
	listed, ok := g.backend.Catalog.Cached(r.Name)
	if !ok || listed.ID != r.ID || listed.Moves != r.Moves {
		return false
	}
	r.edition.Store(edition)
	return true
}
