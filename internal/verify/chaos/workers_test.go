package chaos

import (
	"math/rand/v2"
	"net/http"
	"net/http/httptest"
	"slices"
	"sync/atomic"
	"testing"

	"github.com/ferrybook/mayfly/internal/base/httpjson"
	"github.com/ferrybook/mayfly/internal/daemon/admin"
	"github.com/ferrybook/mayfly/internal/verify/bench"
)

func TestAFaultFindsALeaderThoughItsFirstLookFallsInAnElection(t *testing.T) {
	var looks atomic.Int32
	port := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, _ *http.Request) {
		route := admin.Route{Route: "route-1", Nodes: []admin.Node{{Node: 1, Worker: "first"}, {Node: 2, Worker: "second"}}}
		if looks.Add(1) > 1 {
			route.Leader = 2
		}
		httpjson.Answer(w, admin.Routes{Routes: []admin.Route{route}})
	}))
	defer port.Close()
	target := &bench.Target{Admin: port.Listener.Addr().String(), Routes: 1, Gateways: []string{"unused"}}
	if err := target.Connect(t.Context()); err != nil {
		t.Fatal(err)
	}
	trial := &trial{run: &run{target: target, rng: rand.New(rand.NewPCG(1, 1))}, ctx: t.Context()}
	if got := trial.leaders(); !slices.Equal(got, []string{"second"}) || trial.err != nil {
		t.Errorf("the fault would strike %q: %v", got, trial.err)
	}
}
