package admin

import (
	"context"
	"encoding/json"
	"fmt"
	"net/http"
	"net/http/httptest"
	"slices"
	"strings"
	"testing"

	"github.com/ferrybook/mayfly/internal/base/auth"
	"github.com/ferrybook/mayfly/internal/catalog"
	"github.com/ferrybook/mayfly/internal/daemon/topology"
	"github.com/ferrybook/mayfly/internal/proto/group"
)

// idleGroups returns what makes a view of so many routes. Of the first five, 2 serves, 3 has a
// trouble, 4 is down, and no keeper knows of 5. The others sleep if they may, and are otherwise like 5.
func idleGroups(routes group.Number, sleep bool) func() Routes {
	var entries []catalog.Entry
	var asleep group.Numbers
	for n := group.Number(1); n <= routes; n++ {
		g := group.Group{ID: group.ID(n), Name: fmt.Sprint("r", n), Number: n, Shards: []int{0, 1, 2}, Crew: 1, Machine: "m", Version: 1}
		if entries = append(entries, catalog.Entry{Group: g, Stage: catalog.Live, Revision: 1}); sleep && (n < 3 || n > 5) {
			asleep.Add(n) // one keeper has yet to hear that 2 is awake
		}
	}
	list := catalog.ListOf(entries...)
	return func() Routes {
		awake := map[group.Number]Route{}
		for _, n := range []group.Number{2, 3, 4} {
			r := unstaffed(list.Get(n).Group)
			r.Serving = n != 4
			awake[n] = r
		}
		awake[3].Nodes[0].Trouble = "it is unwell"
		v := Routes{leftOut: leftOut{list: list, asleep: asleep}}
		v.addAll(awake)
		return v
	}
}

func TestSleepersAreListedOnlyForThoseWhoAskForAll(t *testing.T) {
	s := New(Config{}, topology.New([]topology.Machine{{Host: "m", Roles: topology.Roles{Shards: 5}}}))
	s.routes.gather = func(context.Context) Routes { return idleGroups(7, true)() }
	for query, want := range map[string]string{
		"": "r1:asleep r2:absent r3:absent r4:absent r5:absent r6:asleep r7:asleep", "?limit=9": "r2:absent r3:absent r4:absent r5:absent",
		"?limit=3": "r3:absent r4:absent r5:absent", "?limit=1": "r4:absent", "?limit=0": "", "?limit=-1": "refused", "?limit=x": "refused",
	} {
		w := httptest.NewRecorder()
		s.Handler(auth.Security{}).ServeHTTP(w, httptest.NewRequest("GET", "http://localhost/v1/routes"+query, nil))
		if want == "refused" && w.Code == http.StatusBadRequest {
			continue
		}
		var v Routes
		err := json.Unmarshal(w.Body.Bytes(), &v)
		var got []string
		for _, r := range v.Routes {
			got = append(got, r.Route+":"+r.Nodes[2].Role)
		}
		if err != nil || v.Routes == nil || strings.Join(got, " ") != want || v.Counts != (Counts{Routes: 7, Serving: 5, Asleep: 3, Troubled: 1}) {
			t.Errorf("%q: %v, %+v (%v)", query, got, v.Counts, err)
		}
	}
	var text strings.Builder
	if idleGroups(7, true)().WriteTable(&text); !strings.Contains(text.String(), "5 of 7 routes are serving.\n3 of them are asleep") {
		t.Error(&text)
	}
}

func TestAnOutageCountsTheRoutesThatAViewLeavesOut(t *testing.T) {
	const routes = shownByStatus + 100
	shards := func(working int) serverStates {
		states := slices.Repeat([]serverState{{answered: true}}, 3)
		for i := range working {
			states[i].working = true
		}
		return serverStates{topology.Store: states}
	}
	for _, c := range []struct {
		sleep         bool
		working, down int
	}{{true, 2, 2}, {true, 1, routes}, {false, 3, routes - 2}} {
		v := idleGroups(routes, c.sleep)()
		o := diagnose(append(v.groups(), v.leftOut.standIns()...), shards(c.working))
		if want := fmt.Sprintf("%d of %d routes cannot be served", c.down, routes); o.Down != want {
			t.Errorf("%+v: %s", c, o.Down)
		}
	}
}

func TestAViewDoesNotDecodeTheSleepers(t *testing.T) {
	allocations := func(routes group.Number) float64 {
		view := idleGroups(routes, true)
		return testing.AllocsPerRun(3, func() { view() })
	}
	if few, many := allocations(100), allocations(20_000); many > few+2000 {
		t.Errorf("a view takes %v allocations with 100 routes, and %v with 20,000", few, many)
	}
}
