package admin

import (
	"context"
	"net/http"
	"net/http/httptest"
	"slices"
	"strings"
	"testing"

	"github.com/ferrybook/mayfly/internal/base/auth"
	"github.com/ferrybook/mayfly/internal/base/httpjson"
	"github.com/ferrybook/mayfly/internal/daemon/topology"
	"github.com/ferrybook/mayfly/internal/keeper"
	"github.com/ferrybook/mayfly/internal/proto/group"
	"github.com/ferrybook/mayfly/internal/proto/mail"
	"github.com/ferrybook/mayfly/internal/proto/state"
	"github.com/ferrybook/mayfly/internal/shard"
)

// A full disk answers polls and reads, so the keeper of an idle route says that it serves.
func TestFullDisksAreAnOutageWithNoTraffic(t *testing.T) {
	t.Parallel()
	top := topology.New([]topology.Machine{{Host: "m", Roles: topology.Roles{Shards: 5}}})
	for n := range top.Servers[topology.Store] {
		var counters shard.Counters
		if n < 3 {
			counters = shard.Counters{Trouble: "disk full", Unwritable: true}
		}
		port := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, _ *http.Request) { httpjson.Answer(w, counters) }))
		t.Cleanup(port.Close)
		top.Servers[topology.Store][n].Control = port.Listener.Addr().String()
	}
	control, _ := httpjson.NewClient(auth.Security{})
	s := New(Config{Control: control, GroupClient: &slowCatalog{lateCatalog: lateCatalog{values: map[string][]byte{}, reads: -1}}, Replicas: 5}, top)
	if err := s.Create(t.Context(), "", "r"); err != nil {
		t.Fatal(err)
	}
	s.summaries.gather = func(context.Context) []reply[keeper.Summary] {
		return []reply[keeper.Summary]{{value: keeper.Summary{Listed: 1, Groups: 1, Serving: 1}}}
	}
	s.routes.gather = func(context.Context) Routes {
		serving := func(name string) Route { return Route{Route: name, Serving: true, shards: group.Catalog.Shards} }
		return Routes{Routes: []Route{serving("r")}, catalog: serving(group.Catalog.Name)}
	}

	m := mockup{Server: s, handler: s.Handler(auth.Security{})}
	told := decode[Outage](t, m.get(OutagePath)).String() + m.get("/metrics").Body.String()
	for _, want := range []string{"1 of 1 routes cannot be served", "store-2: disk full", "make room", "\nmayfly_routes_serving 0\n", "\nmayfly_catalog_serving 0\n"} {
		if !strings.Contains(told, want) {
			t.Errorf("nothing says %q", want)
		}
	}
}

// Bug VA3.
func TestAProgramThatLacksAVersionIsNotTakenForLostDisks(t *testing.T) {
	_, noMachine := state.Program{{Name: "bank"}}.Find("ledger")
	down := func(name, trouble string) Route {
		return Route{Route: name, Trouble: trouble, Nodes: []Node{{Trouble: trouble}}, cause: keeper.Trouble, shards: []int{0}}
	}
	servers := serverStates{topology.Store: {{answered: true, working: true}}}
	for _, lack := range []error{state.Release{Name: "ledger", Oldest: 1, Newest: 1}.Supports(2), noMachine} {
		for _, name := range []string{"route-1", group.Catalog.Name} {
			if o := diagnose([]Route{down(name, lack.Error())}, servers); !slices.Equal(o.Remedies, []string{mendProgram}) {
				t.Errorf("%v", o)
			}
		}
		o := diagnose([]Route{down("route-1", lack.Error()), down("route-2", mail.SnapshotLost)}, servers)
		if len(o.Causes) != 2 || len(o.Remedies) != 2 {
			t.Errorf("one trouble hides the other: %v", o)
		}
	}
}
