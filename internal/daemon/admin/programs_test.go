package admin

import (
	"net/http"
	"net/http/httptest"
	"testing"

	"github.com/ferrybook/mayfly/internal/base/auth"
	"github.com/ferrybook/mayfly/internal/base/httpjson"
	"github.com/ferrybook/mayfly/internal/catalog"
	"github.com/ferrybook/mayfly/internal/daemon/topology"
	"github.com/ferrybook/mayfly/internal/keeper"
	"github.com/ferrybook/mayfly/internal/platform"
	"github.com/ferrybook/mayfly/internal/proto/group"
	"github.com/ferrybook/mayfly/internal/proto/invocation"
	"github.com/ferrybook/mayfly/internal/proto/mail"
	"github.com/ferrybook/mayfly/internal/verify/golden"
)

// Bug K150. Machines a, b and c have version 2 of the state machine. That of d may start the next worker. With 0, it does not answer.
func TestAnUpgradeWaitsForAMachineThatRunsNoWorker(t *testing.T) {
	possible := func(hosts string, onD uint32) (version uint32) {
		d := newDrainer(t, 4, 3)
		g := keeper.GroupView{Group: d.route(), Term: 1, Leader: 1, Serving: true}
		var view keeper.View
		for i, host := range hosts {
			n := keeper.NodeView{Node: group.Node(i + 1), Incarnation: 1, Role: mail.Follower, Term: 1, Worker: "worker-" + string(host), Newest: 2}
			if host == 'd' {
				n.Newest = 1
			}
			g.Nodes, view.Workers = append(g.Nodes, n), append(view.Workers, keeper.WorkerView{Name: n.Worker, Host: string(host), Nodes: 1})
		}
		view.Groups = append(view.Groups, g)
		ports := map[bool]string{} // by whether it is d's
		for isD, newest := range map[bool]uint32{false: 2, true: onD} {
			port := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
				switch {
				case newest == 0:
					panic(http.ErrAbortHandler)
				case r.URL.Path == "/v1/program":
					httpjson.Answer(w, platform.Program{Releases: []invocation.Release{{Name: g.Machine, Oldest: 1, Newest: newest}}})
				default:
					httpjson.Answer(w, view)
				}
			}))
			defer port.Close()
			ports[isD] = port.Listener.Addr().String()
		}
		launcher := topology.Roles{Shards: 1, Launchers: 1}
		top := topology.New([]topology.Machine{
			{Host: "a", Roles: launcher}, {Host: "b", Roles: launcher}, {Host: "c", Roles: launcher}, {Host: "d", Roles: launcher},
			{Host: "k", Roles: topology.Roles{Keepers: 1}},
		})
		top.Locate(func(host string, _ int) string { return ports[host == "d"] })
		control := golden.Must(httpjson.NewClient(auth.Security{}))
		defer control.Close()
		s := New(Config{Control: control, GroupClient: d.GroupClient}, top)
		for tries := 0; version == 0 && tries < 10; tries++ { // on busy cores the keeper may be given up on
			version = golden.Must(s.stateMachines(t.Context())).StateMachines[0].Possible
		}
		return version
	}
	for _, test := range []struct {
		workers   string
		onD, want uint32
	}{{"abd", 2, 1}, {"abc", 1, 1}, {"abc", 0, 1}, {"abc", 2, 2}} {
		if version := possible(test.workers, test.onD); version != test.want {
			t.Errorf("%+v: version %d may be ordered", test, version)
		}
	}
}

// Bug TV3.
func TestASilentLauncherDoesNotSpeakForTheSleepers(t *testing.T) {
	top := topology.New([]topology.Machine{{Host: "m", Roles: topology.Roles{Launchers: 2}}})
	for n := range top.Servers[topology.Launcher] {
		port := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, _ *http.Request) {
			if n == 1 {
				panic(http.ErrAbortHandler)
			}
			httpjson.Answer(w, platform.Program{})
		}))
		t.Cleanup(port.Close)
		top.Servers[topology.Launcher][n].Address = port.Listener.Addr().String()
	}
	s := New(Config{Control: golden.Must(httpjson.NewClient(auth.Security{}))}, top)
	s.SetSleepy(true)
	var all programs
	for tries := 0; len(all) == 0 && tries < 100; tries++ { // the first launcher may be slow
		all = s.gatherMeans(t.Context()).programs
	}
	if all.mayRun(catalog.Deployment{Name: "bank", Version: 1}) {
		t.Error("the sleepers pass, and no launcher that answers can run them")
	}
}
