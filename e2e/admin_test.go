package e2e

import (
	"encoding/json"
	"errors"
	"fmt"
	"net/http"
	"os/exec"
	"regexp"
	"strings"
	"testing"

	"github.com/prometheus/client_golang/prometheus/testutil/promlint"

	"github.com/ferrybook/mayfly"
	"github.com/ferrybook/mayfly/internal/daemon/admin"
)

func TestARouteIsCreatedWhileTheClusterRuns(t *testing.T) {
	t.Parallel()
	c := start(t, "--gateways", "2", "--keepers", "2", "--replicas", "3")
	for range 2 {
		check(t, c.admin("PUT", "/v1/routes/dover-calais", nil, nil))
	}
	if routes := get[admin.Routes](c, "/v1/routes").Routes; len(routes) != 3 || routes[2].Route != "dover-calais" || len(routes[2].Nodes) != 3 {
		t.Errorf("routes: %+v", routes)
	}
	second := c.process("gateway-1").Address
	if second == "" || second == c.Listen {
		t.Fatalf("the second gateway is at %q", second)
	}
	_, err := c.client(second).Route("dover-calais").Sailing("evening").Open(deadline(t), 10)
	check(t, err)
	crowd := gather(t, c.client(), "dover-calais")

	// The catalog, not the flags, says what there is.
	c.Kill()
	c.Flags = append(c.Flags, "--routes", "0", "--replicas", "5", "--gateways", "1")
	check(t, c.Restart(deadline(t)))
	crowd.audit()
	if r := c.route("dover-calais"); len(r.Nodes) != 3 {
		t.Errorf("after a restart: %+v", r)
	}
}

func TestViews(t *testing.T) {
	t.Parallel()
	c := start(t, "--demo")

	t.Run("the demo's curl line books a seat", func(t *testing.T) {
		curl := regexp.MustCompile(`curl -s -H '(.*): (.*)' -d '(.*)' (.*)`)
		eventually(t, "the demo has printed", func() bool { return curl.MatchString(c.Output()) })
		m := curl.FindStringSubmatch(c.Output())
		if status, answer := c.request("POST", m[4], m[3], m[1], m[2]); status != 201 || !strings.Contains(answer, `"seats":[2]`) {
			t.Errorf("%d %s", status, answer)
		}
	})

	t.Run("nodes name their processes", func(t *testing.T) {
		shards := map[string]bool{}
		for _, n := range c.settled("route-1").Nodes {
			worker, shard := c.process(n.Worker), c.process(n.StoreShard)
			if shards[shard.DataDir] = true; worker.Kind != "worker" || !alive(worker.PID) || shard.Kind != "store" {
				t.Errorf("node %+v has the worker %+v and the shard %+v", n, worker, shard)
			}
		}
		if len(shards) != 5 {
			t.Errorf("five records are in %v", shards)
		}
	})

	t.Run("status", func(t *testing.T) {
		for args, want := range map[string]string{"": "2 of 2 routes are serving", "route-2": "follower", "nowhere": "no_such_route"} {
			if out, _ := command(t, nil, strings.Fields("status --admin "+c.Admin+" "+args)...); !strings.Contains(out, want) {
				t.Errorf("status %s does not say %q:\n%s", args, want, out)
			}
		}
		out, err := command(t, nil, "status", "--json", "--admin", c.Admin)
		check(t, err)
		var view admin.Routes
		if err := json.Unmarshal([]byte(out), &view); err != nil || len(view.Routes) != 2 {
			t.Errorf("%v:\n%s", err, out)
		}
	})

	t.Run("metrics", func(t *testing.T) {
		_, text := c.request("GET", c.AdminURL()+"/metrics", "")
		if problems, err := promlint.New(strings.NewReader(text)).Lint(); err != nil || len(problems) > 0 {
			t.Errorf("%v: %v", err, problems)
		}
		for _, want := range []string{"mayfly_routes 2", `mayfly_cpu_seconds_total{kind="worker",machine="`, `process="store-4"`, "mayfly_gateway_request_duration_seconds_bucket"} {
			if !strings.Contains(text, want) {
				t.Errorf("there is no %s", want)
			}
		}
		if strings.Contains(text, "route-1") {
			t.Error("a route has a series of its own")
		}
	})

	t.Run("totals", func(t *testing.T) {
		eventually(t, "all that has been done is counted", func() bool {
			n := c.totals().Counters
			return n[admin.StoreWrites] > 0 && n[admin.MailLetters] > 0 && n[admin.LoggedBytes] > 0 && n[admin.WorkersStarted] >= 15
		})
		for _, kind := range []string{"worker", "store", "mailbox", "gateway", "launcher", "keeper", "up"} {
			if u := c.totals().Kinds[kind]; u.Processes == 0 || u.MemoryBytes == 0 {
				t.Errorf("%s: %+v", kind, u)
			}
		}
	})

	t.Run("knobs", func(t *testing.T) {
		for _, tc := range []struct {
			method, path, body string
			status             int
			want               string
		}{
			{"PUT", "/v1/processes/store-1/slowdown", `{"factor":10}`, 200, "10"},
			{"GET", "/metrics", "", 200, "mayfly_store_slowdown_ratio"},
			{"PUT", "/v1/weather", `{"burst":7,"rate":2}`, 200, ""},
			{"GET", "/v1/weather", "", 200, `"burst":7`},
			{"GET", "/v1/processes/keeper-0/debug/pprof/goroutine?debug=1", "", 200, "goroutine profile"},
			{"POST", "/v1/processes/" + c.route("route-2").Nodes[0].Worker + "/signal", `{"signal":"KILL"}`, 200, "worker"},
			{"PUT", "/v1/processes/store-1/slowdown", `{"factor":-1}`, 400, "bad_request"},
			{"PUT", "/v1/processes/keeper-0/slowdown", `{"factor":2}`, 404, "no_such_process"},
			{"PUT", "/v1/weather", `{"random_kills":2}`, 400, "bad_request"},
			{"POST", "/v1/processes/store-9/signal", `{"signal":"KILL"}`, 404, "no_such_process"},
			{"POST", "/v1/signals", `{"ids":["store-1"],"signal":"HUP"}`, 400, "bad_request"},
		} {
			if status, answer := c.request(tc.method, c.AdminURL()+tc.path, tc.body); status != tc.status || !strings.Contains(answer, tc.want) {
				t.Errorf("%s %s %s: %d %.200s", tc.method, tc.path, tc.body, status, answer)
			}
		}
	})
}

func TestTheLockServiceExample(t *testing.T) {
	t.Parallel()
	c := start(t, "--worker", program("locks"), "--routes", "0", "--gateways", "0")
	out, err := exec.CommandContext(deadline(t), program("try"), c.Dir).CombinedOutput()
	// The first index is 1. The others rise, and skip one for each repeat: the late retry's, and
	// any that the client makes of a call that is slow. A token is its command's index.
	const want = `a1 acquire ada 600000 -> acquired with token 1
g1 acquire grace 1000 -> held by ada
a2 release ada        -> released
a1 acquire ada 600000 -> acquired with token 1
g2 acquire grace 1000 -> acquired with token %d
after the lease: free
history 1: acquire ada 600000
history %d: acquire grace 1000
history %d: release ada
history %d: acquire grace 1000
`
	var token, g1, a2, g2 int
	fmt.Sscanf(string(out), want, &token, &g1, &a2, &g2)
	if err != nil || string(out) != fmt.Sprintf(want, g2, g1, a2, g2) || g1 <= 1 || a2 <= g1 || g2 <= a2 {
		t.Errorf("%v:\n%s", err, out)
	}

	api, err := mayfly.Dial(c.Dir)
	check(t, err)
	defer api.Close()
	for _, tc := range []struct {
		group, scope, id string
		want             error
	}{
		{"office", "printer", "a1", mayfly.ErrIDReused},
		{"garage", "printer", "x", mayfly.ErrNoGroup},
		{"office", "printer", strings.Repeat("x", mayfly.MaxID+1), mayfly.ErrInvalid},
		{"office", "printer", "until-1000000000000-x", mayfly.ErrExpired},
		{"office", "printer", "", nil},
		{"office", strings.Repeat("x", mayfly.MaxScope+1), "x", mayfly.ErrInvalid},
	} {
		if _, err := api.Write(deadline(t), tc.group, tc.scope, tc.id, []byte("release ada")); !errors.Is(err, tc.want) {
			t.Errorf("%+v: %v", tc, err)
		}
	}
}

func TestAMachinesGatewaysShareItsPort(t *testing.T) {
	t.Parallel()
	c := start(t, "--gateways", "2", "--replicas", "1")
	ready := func(addr string) bool {
		resp, err := (&http.Client{Transport: &http.Transport{DisableKeepAlives: true}}).Get("http://" + addr + "/readyz")
		if err != nil {
			return false
		}
		resp.Body.Close()
		return resp.StatusCode == http.StatusOK
	}
	for _, ids := range [][2]string{{"gateway-0", "gateway-1"}, {"gateway-1", "gateway-0"}} {
		dead, living := c.process(ids[0]), c.process(ids[1])
		eventually(t, "both gateways answer at their own addresses", func() bool { return ready(dead.Address) && ready(living.Address) })
		revive := c.keepDead(dead.ID)
		for range 20 {
			if !ready(c.Listen) || !ready(living.Address) || ready(dead.Address) {
				t.Fatalf("with %s dead, %s does not answer at just its own address and the shared one", dead.ID, living.ID)
			}
		}
		revive()
		eventually(t, "it is back", func() bool { return len(c.processes(admin.KindGateway)) == 2 && ready(dead.Address) })
	}
}
