// Package e2e tests the built programs from outside, as an operator and a client
// would: through flags, files, ports and signals.
package e2e

import (
	"cmp"
	"context"
	"fmt"
	"io"
	"net/http"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/ferrybook/mayfly/ferrybook/client"
	"github.com/ferrybook/mayfly/internal/base/auth"
	"github.com/ferrybook/mayfly/internal/base/httpjson"
	"github.com/ferrybook/mayfly/internal/daemon/admin"
	"github.com/ferrybook/mayfly/internal/verify/spawn"
)

// patience is how long anything may take. It is generous, because the machine
// may be busy: how fast things happen is for `mayfly bench` to say.
const patience = time.Minute

var bin string // the folder of the built programs

func TestMain(m *testing.M) { os.Exit(run(m)) }

func run(m *testing.M) int {
	os.Unsetenv("MAYFLY_TOKEN")
	os.Unsetenv("MAYFLY_ADMIN_TOKEN")
	os.Setenv("MAYFLY_VMCLOCK", os.DevNull)
	var err error
	if bin, err = os.MkdirTemp("", "mayfly-bin"); err == nil {
		defer os.RemoveAll(bin)
		os.Setenv("XDG_STATE_HOME", stateHome())
		_, err = spawn.Build(context.Background(), bin, "../examples/...", "./testdata/bank1", "./testdata/bank2", "./testdata/careless", "./testdata/noextend")
	}
	if err != nil {
		fmt.Fprintln(os.Stderr, err)
		return 1
	}
	return m.Run()
}

// stateHome is where commands look for landmarks, and where a machine that is given it as its StateHome keeps them.
func stateHome() string { return filepath.Join(bin, "state") }

func program(name string) string { return filepath.Join(bin, name) }

// command runs a command of mayfly that is expected to end.
func command(t *testing.T, env []string, args ...string) (output string, err error) {
	cmd := exec.CommandContext(deadline(t), program("mayfly"), args...)
	cmd.Env = append(os.Environ(), env...)
	out, err := cmd.CombinedOutput()
	return string(out), err
}

func deadline(t *testing.T) context.Context {
	ctx, cancel := context.WithTimeout(t.Context(), patience)
	t.Cleanup(cancel)
	return ctx
}

func check(t *testing.T, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

// eventually waits until ok, and fails the test if that takes too long.
func eventually(t *testing.T, what string, ok func() bool) {
	t.Helper()
	for limit := time.Now().Add(patience); !ok(); time.Sleep(100 * time.Millisecond) {
		if time.Now().After(limit) {
			t.Fatalf("gave up waiting until %s", what)
		}
	}
}

func alive(pid int) bool {
	stat, err := os.ReadFile(fmt.Sprintf("/proc/%d/stat", pid))
	return err == nil && !strings.Contains(string(stat), ") Z ")
}

// A cluster is one `up`, seen through its ports.
type cluster struct {
	*spawn.Cluster
	t *testing.T
}

// start starts a small cluster that lasts as long as the test.
func start(t *testing.T, flags ...string) cluster {
	return startWith(t, spawn.Options{Flags: flags})
}

func startWith(t *testing.T, o spawn.Options) cluster {
	t.Helper()
	o.Flags = append([]string{"--routes", "2", "--shards", "5", "--random-kills", "0"}, o.Flags...)
	c := begin(t, o)
	check(t, c.WaitReady(deadline(t)))
	return c
}

func begin(t *testing.T, o spawn.Options) cluster {
	t.Helper()
	return beginIn(t, filepath.Join(t.TempDir(), "data"), o)
}

func beginIn(t *testing.T, dir string, o spawn.Options) cluster {
	t.Helper()
	o.Program, o.Dir = cmp.Or(o.Program, program("mayfly")), dir
	if used, _ := os.ReadDir(dir); len(used) == 0 && !slices.Contains(o.Flags, "--cluster") {
		o.Flags = append([]string{"--nodes-per-worker", packing(t)}, o.Flags...)
	}
	if o.Program == program("mayfly") && !choosesMoves(o.Flags) {
		o.Flags = append([]string{"--move-after", "0"}, o.Flags...)
	}
	c, err := spawn.Begin(o)
	check(t, err)
	t.Cleanup(func() {
		state := c.State()
		if err := c.Stop(); err != nil {
			t.Errorf("stop: %v", err)
		}
		if t.Failed() || strings.Contains(c.Output(), "panic") {
			t.Errorf("the cluster, whose `up` was last %s, printed:\n%s", state, c.Output())
		}
	})
	return cluster{c, t}
}

func (c cluster) env(name string) string {
	for _, v := range c.Env {
		if value, ok := strings.CutPrefix(v, name+"="); ok {
			return value
		}
	}
	return ""
}

// admin calls the admin API.
func (c cluster) admin(method, path string, in, out any) error {
	api, err := httpjson.NewClient(auth.Security{Token: c.env("MAYFLY_ADMIN_TOKEN"), CA: c.CA()})
	if err != nil {
		return err
	}
	defer api.Close()
	return api.Do(deadline(c.t), method, c.Admin, path, in, out)
}

func get[T any](c cluster, path string) (view T) {
	c.t.Helper()
	check(c.t, c.admin("GET", path, nil, &view))
	return view
}

func (c cluster) route(name string) admin.Route { return get[admin.Route](c, "/v1/routes/"+name) }
func (c cluster) totals() admin.Totals          { return get[admin.Totals](c, "/v1/totals") }

// processes lists the processes of some kinds, or of all.
func (c cluster) processes(kinds ...string) []admin.Process {
	return slices.DeleteFunc(get[admin.Processes](c, "/v1/processes").Processes, func(p admin.Process) bool {
		return len(kinds) > 0 && !slices.Contains(kinds, p.Kind)
	})
}

// process returns the zero Process if there is none with the id.
func (c cluster) process(id string) admin.Process {
	for _, p := range c.processes() {
		if p.ID == id {
			return p
		}
	}
	return admin.Process{}
}

func (c cluster) signal(p admin.Process, sig syscall.Signal) {
	c.t.Helper()
	if p.PID <= 0 {
		c.t.Fatalf("no process to signal: %+v", p)
	}
	check(c.t, syscall.Kill(p.PID, sig))
}

// keepDead kills a server, which stays dead until revive.
func (c cluster) keepDead(id string) (revive func()) {
	path := "/v1/processes/" + id + "/signal"
	check(c.t, c.admin("POST", path, admin.Signal{Signal: "KILL", DownMS: time.Hour.Milliseconds()}, nil))
	return func() { check(c.t, c.admin("POST", path, admin.Signal{Signal: "CONT"}, nil)) }
}

// settled waits until a route has a leader and all its other nodes follow.
func (c cluster) settled(name string) (r admin.Route) {
	c.t.Helper()
	eventually(c.t, name+" has settled", func() bool {
		r = c.route(name)
		return r.Serving && !slices.ContainsFunc(r.Nodes, func(n admin.Node) bool {
			return n.Term != r.Term || n.Role != "follower" && n.Role != "leader"
		})
	})
	return r
}

// refilled waits until a route's node on a shard has been claimed again since
// was, and has rejoined, which always takes a new term.
func (c cluster) refilled(name string, was admin.Route, shard string) {
	c.t.Helper()
	i := slices.IndexFunc(was.Nodes, func(n admin.Node) bool { return n.StoreShard == shard })
	eventually(c.t, name+" has refilled "+shard, func() bool {
		now := c.settled(name)
		return now.Term > was.Term && (now.Nodes[i].Incarnation != was.Nodes[i].Incarnation || now.Nodes[i].Worker != was.Nodes[i].Worker)
	})
}

// rejoined is refilled for a route that cannot settle, since another of its shards is dead.
func (c cluster) rejoined(was admin.Route, shard string) {
	c.t.Helper()
	i := slices.Index(shardsOf(was), shard)
	eventually(c.t, was.Route+" has rejoined on "+shard, func() bool {
		now := c.route(was.Route)
		n := now.Nodes[i]
		return now.Serving && n.Term == now.Term && n.Incarnation > was.Nodes[i].Incarnation && (n.Role == "follower" || n.Role == "leader")
	})
}

func (c cluster) http() *http.Client {
	tls, err := auth.Security{CA: c.CA()}.ClientTLS()
	check(c.t, err)
	h := &http.Client{Transport: &http.Transport{TLSClientConfig: tls}, Timeout: patience}
	c.t.Cleanup(h.CloseIdleConnections)
	return h
}

// client returns a client of the given gateways, or of the first.
func (c cluster) client(gateways ...string) *client.Client {
	if gateways == nil {
		gateways = []string{c.URL()}
	}
	api, err := client.New(client.Config{Gateways: gateways, Token: c.env("MAYFLY_TOKEN"), HTTP: c.http(), Patience: patience})
	check(c.t, err)
	return api
}

// request makes one request. headers are names and values.
func (c cluster) request(method, url, body string, headers ...string) (status int, answer string) {
	c.t.Helper()
	req, err := http.NewRequest(method, url, strings.NewReader(body))
	check(c.t, err)
	for h := range slices.Chunk(headers, 2) {
		req.Header.Set(h[0], h[1])
	}
	resp, err := c.http().Do(req)
	check(c.t, err)
	defer resp.Body.Close()
	data, err := io.ReadAll(resp.Body)
	check(c.t, err)
	return resp.StatusCode, string(data)
}
