package admin

import (
	"context"
	"encoding/json"
	"fmt"
	"net/http"
	"net/http/httptest"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/ferrybook/mayfly/internal/base/auth"
	"github.com/ferrybook/mayfly/internal/base/httpjson"
	"github.com/ferrybook/mayfly/internal/daemon/topology"
	"github.com/ferrybook/mayfly/internal/groupclient"
	"github.com/ferrybook/mayfly/internal/keeper"
	"github.com/ferrybook/mayfly/internal/proto/group"
	"github.com/ferrybook/mayfly/internal/proto/mail"
	"github.com/ferrybook/mayfly/internal/proto/state"
)

// A mockup is a cluster whose machines and keepers give canned answers, each on
// a port of its own, and whose catalog is down.
type mockup struct {
	*Server
	handler http.Handler
	ports   map[string]*httptest.Server // by host and offset
}

// newMockup gives each machine 100 workers, and so 20 routes.
func newMockup(t testing.TB, machines, keepers int) *mockup {
	list := make([]topology.Machine, machines)
	for i := range list {
		list[i].Host = fmt.Sprint("m", i)
	}
	views := make([]keeper.View, keepers)
	for i := range views {
		list[i].Keepers = 1
	}
	processes := map[string]*Processes{}
	for _, m := range list {
		processes[m.Host] = new(Processes)
	}
	for n := range 20 * machines {
		v := &views[n%keepers]
		g := keeper.GroupView{Group: group.Group{Name: fmt.Sprint("route-", n+1), Number: group.Number(n + 1)}, Term: 7, Leader: 1, Serving: true}
		for node := range 5 {
			host := list[(5*n+node)%machines].Host
			name := fmt.Sprint("worker-", host, "-0123abcd-", 5*n+node)
			g.Nodes = append(g.Nodes, keeper.NodeView{
				Node: group.Node(node + 1), Incarnation: 12, Role: mail.Follower, Term: 7, Commit: 123456,
				Worker: name, Age: time.Minute, Life: time.Minute, BytesWritten: 1 << 20, BytesLogged: 1 << 18, BytesToVote: 1 << 14,
			})
			v.Workers = append(v.Workers, keeper.WorkerView{Name: name, Host: host, Age: time.Minute, Life: time.Minute, Nodes: 1})
			p := processes[host]
			p.Processes = append(p.Processes, Process{ID: name, Kind: KindWorker, Host: host, PID: 12345, StartedAt: 1 << 40, Deadline: 1 << 40})
		}
		v.Groups = append(v.Groups, g)
	}

	m := &mockup{ports: map[string]*httptest.Server{}}
	top := topology.New(list)
	top.Locate(func(host string, offset int) string {
		answers := map[string]any{"/v1/processes": processes[host], "/v1/totals": Totals{Counters: Counters{WorkersStarted: 100}}}
		if k := slices.Index(top.Hosts(topology.Keeper), host); offset != 0 {
			answers = map[string]any{"/v1/view": views[k], "/v1/summary": views[k].Summary}
		}
		canned := map[string][]byte{}
		for path, v := range answers {
			canned[path], _ = json.Marshal(v)
		}
		port := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) { w.Write(canned[r.URL.Path]) }))
		t.Cleanup(port.Close)
		m.ports[fmt.Sprint(host, "+", offset)] = port
		return port.Listener.Addr().String()
	})
	control, _ := httpjson.NewClient(auth.Security{})
	m.Server = New(Config{Control: control, GroupClient: m}, top)
	m.handler = m.Handler(auth.Security{})
	return m
}

func (*mockup) Do(context.Context, group.Group, mail.Request) (state.Outcome, error) {
	return state.Outcome{}, groupclient.ErrTimeout
}

// get returns a view that is gathered afresh.
func (m *mockup) get(path string) *httptest.ResponseRecorder {
	m.routes.forget()
	m.processes.forget()
	m.totals.forget()
	m.summaries.forget()
	w := httptest.NewRecorder()
	m.handler.ServeHTTP(w, httptest.NewRequest("GET", "http://localhost"+path, nil))
	return w
}

func decode[T any](t testing.TB, w *httptest.ResponseRecorder) (v T) {
	if err := json.Unmarshal(w.Body.Bytes(), &v); err != nil {
		t.Fatal(err)
	}
	return v
}

func TestADeadMachineIsNamedAndItsCountsAreKept(t *testing.T) {
	m := newMockup(t, 5, 2)
	m.get("/v1/totals")
	m.ports["m3+0"].Close()
	if v := decode[Processes](t, m.get("/v1/processes")); len(v.Processes) != 400 || !slices.Equal(v.Unreachable, []string{"m3"}) {
		t.Errorf("%d processes, and %v unreachable", len(v.Processes), v.Unreachable)
	}
	if v := decode[Totals](t, m.get("/v1/totals")); v.Counters[WorkersStarted] != 500 {
		t.Errorf("a counter fell: %+v", v)
	}
	if text := m.get("/metrics").Body.String(); !strings.Contains(text, "mayfly_machines_unreachable 1") {
		t.Error(text)
	}
}

func TestRoutesAreListedInOrderWithoutTheCatalog(t *testing.T) {
	m := newMockup(t, 5, 2)
	if v := decode[Routes](t, m.get("/v1/routes")); len(v.Routes) != 100 || v.Routes[99].Route != "route-100" || v.Routes[0].Nodes[1].Host != "m1" {
		t.Errorf("%+v", v)
	}
	if w := m.get("/readyz"); w.Code != http.StatusServiceUnavailable {
		t.Errorf("ready without the catalog: %d", w.Code)
	}
}

func TestAViewIsSharedOnlyWhileItIsFresh(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var gatherings atomic.Int32
		v := view[time.Time]{gather: func(ctx context.Context) time.Time {
			gatherings.Add(1)
			began := time.Now()
			<-ctx.Done() // a paused machine
			return began
		}}
		var callers sync.WaitGroup
		for range 100 {
			callers.Go(func() {
				asked := time.Now()
				if began, _ := v.get(t.Context()); asked.Sub(began) > freshFor {
					t.Errorf("the view was %v old", asked.Sub(began))
				}
			})
			time.Sleep(freshFor / 10)
		}
		if callers.Wait(); gatherings.Load() > 10 {
			t.Errorf("%d gatherings", gatherings.Load())
		}
	})
}

// BenchmarkViews gathers views of 1,000 machines, 10 keepers and 100,000 nodes.
func BenchmarkViews(b *testing.B) {
	m := newMockup(b, 1000, 10)
	for _, path := range []string{"/v1/routes", "/v1/processes", "/v1/totals", "/metrics"} {
		b.Run(strings.TrimPrefix(path[1:], "v1/"), func(b *testing.B) {
			for b.Loop() {
				body := m.get(path).Body.String()
				if strings.Contains(body, `"unreachable"`) {
					b.Fatal("someone was given up on")
				}
				b.ReportMetric(float64(len(body))/1e3, "kB")
			}
		})
	}
}
