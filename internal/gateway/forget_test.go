package gateway

import (
	"context"
	"fmt"
	"testing"
	"testing/synctest"
	"time"

	"github.com/ferrybook/mayfly/internal/proto/group"
)

type everyRoute struct{}

func (everyRoute) Cached(name string) (group.Group, bool) {
	return group.Group{ID: 1, Name: name, Machine: "m"}, true
}

func (c everyRoute) Lookup(_ context.Context, name string) (group.Group, error) {
	g, _ := c.Cached(name)
	return g, nil
}

func TestAGatewayKeepsOnlyTheRoutesThatAreInUse(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		g := &Gateway{backend: Backend{Catalog: everyRoute{}}, calls: newLimiter(10)}
		call := func(name string) *route {
			r, err := g.Route(t.Context(), name, "m")
			if err != nil {
				t.Fatal(err)
			}
			return r.route
		}
		called, watched := call("called"), call("watched")
		watched.watchers.inside.Add(1)
		for i := range 10 * forgetAfter {
			time.Sleep(forgetEvery / 1000)
			if call(fmt.Sprint(i)); i%1000 == 0 && call("called") != called {
				t.Fatal("a route in use has been forgotten")
			}
		}
		kept := 0
		for range g.routes.all() {
			kept++
		}
		if kept > 2*forgetAfter+2 || call("watched") != watched {
			t.Errorf("it keeps %d routes, and the watched one: %v", kept, call("watched") == watched)
		}
	})
}
