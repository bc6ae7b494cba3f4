package admin

import (
	"errors"
	"net/http"
	"net/http/httptest"
	"strings"
	"testing"

	"github.com/ferrybook/mayfly/internal/base/auth"
	"github.com/ferrybook/mayfly/internal/base/httpjson"
	"github.com/ferrybook/mayfly/internal/cluster/topology"
	"github.com/ferrybook/mayfly/internal/keeper"
	"github.com/ferrybook/mayfly/internal/proto/group"
	"github.com/ferrybook/mayfly/internal/proto/mail"
	"github.com/ferrybook/mayfly/internal/verify/golden"
	"github.com/ferrybook/mayfly/internal/verify/knownissue"
)

// The tests in this file show open bugs. Each also plays its story without the trigger, which must pass.

// Machines a, b and c have version 2 of the state machine. Nothing says that d has, and its launcher may start the next worker.
func TestAnUpgradeWaitsForAMachineThatRunsNoWorker(t *testing.T) {
	story := func(hosts string) (err error) {
		d := newDrainer(t, 4, 3)
		g := keeper.GroupView{Group: d.route(), Term: 1, Leader: 1, Serving: true}
		var view keeper.View
		for i, host := range strings.Split(hosts, "") {
			n := keeper.NodeView{Node: group.Node(i + 1), Incarnation: 1, Role: mail.Follower, Term: 1, Worker: "worker-" + host, Newest: 2}
			if host == "d" {
				n.Newest = 1
			}
			g.Nodes, view.Workers = append(g.Nodes, n), append(view.Workers, keeper.WorkerView{Name: n.Worker, Host: host, Nodes: 1})
		}
		view.Groups = append(view.Groups, g)
		port := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) { httpjson.Answer(w, view) }))
		defer port.Close()
		launcher := topology.Roles{Shards: 1, Launchers: 1}
		top := topology.New([]topology.Machine{
			{Host: "a", Roles: launcher}, {Host: "b", Roles: launcher}, {Host: "c", Roles: launcher}, {Host: "d", Roles: launcher},
			{Host: "k", Roles: topology.Roles{Keepers: 1}},
		})
		top.Locate(func(string, int) string { return port.Listener.Addr().String() })
		control := golden.Must(httpjson.NewClient(auth.Security{}))
		defer control.Close()
		s := New(Config{Control: control, Courier: d.Courier}, top)
		for range 10 { // on busy cores the keeper may be given up on
			s.routes.forget()
			switch possible := golden.Must(s.stateMachines(t.Context())).StateMachines[0].Possible; possible {
			case 1:
				return nil
			case 2:
				return errors.New("version 2 may be ordered")
			}
		}
		return errors.New("no worker is heard")
	}
	if err := story("abd"); err != nil {
		t.Fatal(err)
	}
	knownissue.Expect(t, "K150", "version 2 may be ordered", story("abc"))
}
