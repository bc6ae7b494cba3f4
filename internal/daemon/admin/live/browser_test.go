package live_test

import (
	"context"
	"flag"
	"fmt"
	"net/http"
	"net/http/httptest"
	"os"
	"os/exec"
	"path/filepath"
	"sync/atomic"
	"testing"
	"time"

	"github.com/chromedp/chromedp"

	"github.com/ferrybook/mayfly/internal/base/httpjson"
	"github.com/ferrybook/mayfly/internal/daemon/admin"
	"github.com/ferrybook/mayfly/internal/daemon/admin/live"
	"github.com/ferrybook/mayfly/internal/verify/spawn"
)

// -screenshots is for looking at a change to the page, and is off because it leaves files. It has no gain to
// measure, and no journal entry.
var screenshots = flag.String("screenshots", "", "a folder to save pictures of the page in")

// A tab is a headless Chromium. An uncaught exception in it fails the test.
type tab struct {
	*testing.T
	ctx context.Context
}

func openTab(t *testing.T) tab {
	program, err := exec.LookPath("chromium")
	if err != nil {
		if os.Getenv("CI") == "true" {
			t.Fatal(err)
		}
		t.Skip(err)
	}
	options := append(chromedp.DefaultExecAllocatorOptions[:], chromedp.ExecPath(program), chromedp.DisableGPU,
		chromedp.Flag("disable-quic", true), chromedp.Flag("disable-component-update", true), chromedp.WSURLReadTimeout(time.Minute))
	if os.Geteuid() == 0 {
		options = append(options, chromedp.NoSandbox) // Chromium has none for root
	}
	ctx, cancel := context.WithTimeout(context.Background(), 3*time.Minute)
	t.Cleanup(cancel)
	ctx, cancel = chromedp.NewExecAllocator(ctx, options...)
	t.Cleanup(cancel)
	ctx, cancel = chromedp.NewContext(ctx)
	b := tab{t, ctx}
	b.do(chromedp.EmulateViewport(1440, 900))
	console, done := chromedp.Console(ctx), make(chan struct{})
	go func() {
		defer close(done)
		for m, err := range console {
			if err != nil {
				return
			}
			if m.Type == chromedp.ConsoleException {
				t.Errorf("the page threw: %s", m.Text)
			}
		}
	}()
	t.Cleanup(func() { cancel(); <-done })
	return b
}

func (b tab) do(steps ...chromedp.Action[chromedp.Void]) {
	b.Helper()
	if err := chromedp.Do(b.ctx, steps...); err != nil {
		b.Fatal(err)
	}
}

// await waits for a JavaScript condition, in which $ and $$ select elements.
func (b tab) await(condition string) {
	b.Helper()
	script := `(($, $$) => !!(` + condition + `))((s) => document.querySelector(s), (s) => [...document.querySelectorAll(s)])`
	for deadline := time.Now().Add(40 * time.Second); ; time.Sleep(50 * time.Millisecond) {
		ok, err := chromedp.Run(b.ctx, chromedp.Evaluate[bool](script))
		if ok {
			return
		}
		if time.Now().After(deadline) {
			text, _ := chromedp.Run(b.ctx, chromedp.Evaluate[string](`document.body.innerText`))
			b.Fatalf("never true: %s (%v). The page says:\n%s", condition, err, text)
		}
	}
}

func (b tab) awaitText(selector, text string) {
	b.Helper()
	b.await(fmt.Sprintf(`$(%q).textContent.includes(%q)`, selector, text))
}

// play presses a button, and waits for its story to end well.
func (b tab) play(button, ending string) {
	b.Helper()
	b.do(chromedp.Click(button))
	b.awaitText("#story", ending)
	b.await(`!$("#kill").disabled && !$("#story .trouble")`)
}

// linger lets the charts fill, if a picture is to be taken.
func linger(d time.Duration) {
	if *screenshots != "" {
		time.Sleep(d)
	}
}

func (b tab) shoot(name string) {
	if *screenshots == "" {
		return
	}
	png, err := chromedp.Run(b.ctx, chromedp.FullScreenshot(100))
	if err == nil {
		err = os.WriteFile(filepath.Join(*screenshots, name+".png"), png, 0o644)
	}
	if err != nil {
		b.Fatal(err)
	}
}

// start starts a cluster that lasts as long as the test.
func start(t *testing.T, o spawn.Options) *spawn.Cluster {
	program, err := spawn.Build(t.Context(), t.TempDir())
	if err != nil {
		t.Fatal(err)
	}
	o.Program, o.Dir = program, t.TempDir()
	cluster, err := spawn.Start(t.Context(), o)
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { cluster.Stop() })
	return cluster
}

func TestANewcomersFirstMinute(t *testing.T) {
	b := openTab(t)
	cluster := start(t, spawn.Options{
		Flags: []string{"--routes", "20", "--random-kills", "0", "--demo"},
		Env:   []string{"MAYFLY_TOKEN=booking", "MAYFLY_ADMIN_TOKEN=admin"},
	})

	b.do(chromedp.Navigate(cluster.AdminURL()), chromedp.SendKeys("#token", "booking\r"))
	b.awaitText("#login[open]", "refused")
	b.do(chromedp.SendKeys("#token", "admin\r"))
	b.awaitText("#status", "All 20 routes serving")

	b.do(chromedp.Click(`#routes [value="route-7"]`))
	b.awaitText("#route-name", "route-7")
	b.await(`$$(".node").length == 5 && $$(".node.leader").length == 1`)
	b.awaitText("#seats-note", "no sailing")
	b.do(chromedp.Click("#book"))
	b.await(`$$("#seats i").length == 300 && $("#seats .key-sold") && parseInt($("#p99").textContent) > 0`)

	linger(14 * time.Second)
	b.play("#kill", "A new worker claimed")
	linger(12 * time.Second)
	b.do(chromedp.Click("#storm"))
	// Bug QF2. A line of trouble comes or goes, and moves the button from under the pointer.
	b.await(`($("#mischief").style.marginTop = "60px", !$("#storm").matches(":hover"))`)
	b.awaitText("#storm", "Click again")
	b.play("#storm", "Every node has a worker again")
	linger(12 * time.Second)
	b.play("#zombie", "fence rejected")
	b.await(`parseInt($("#rejected").textContent) > 0`)
	linger(7 * time.Second)
	b.shoot("live")

	cluster.Stop()
	b.awaitText("#status", "does not answer")
}

// TestManyRoutes shows the page invented clusters that are too large to run here.
func TestManyRoutes(t *testing.T) {
	b := openTab(t)
	for _, routes := range []int{200, 2000, 20000} {
		var pulses atomic.Uint64
		mux := http.NewServeMux()
		live.AddPage(mux)
		mux.HandleFunc("/v1/live/pulse", func(w http.ResponseWriter, r *http.Request) {
			httpjson.Answer(w, invent(routes, pulses.Add(1)))
		})
		mux.HandleFunc("/v1/routes/{route}", func(w http.ResponseWriter, r *http.Request) {
			route := admin.Route{Route: r.PathValue("route"), Term: 9, Leader: 1, Serving: true}
			for i, role := range []string{"leader", "follower", "recovering", "follower", "candidate"} {
				route.Nodes = append(route.Nodes, admin.Node{
					Node: i + 1, Role: role, Incarnation: 1204, Term: 9, Worker: "w", StoreShard: "store-17", AgeMS: 120_000 * int64(i), LifeMS: 120_000 * int64(5-i),
				})
			}
			httpjson.Answer(w, route)
		})
		mux.HandleFunc("/v1/live/routes/{route}/sailings", func(w http.ResponseWriter, r *http.Request) {
			fmt.Fprint(w, `{"sailings":[]}`)
		})
		server := httptest.NewServer(mux)
		defer server.Close()

		b.do(chromedp.Navigate(server.URL))
		b.awaitText("#status", fmt.Sprintf("%d of", routes/100))
		b.await(fmt.Sprintf(`$$("#routes button").length == %d && $$("#routes .key-down").length == %d`, routes, routes/100))
		b.await(`$("#routes .key-busy") && $("#p99").textContent == "40 ms" && $("#mischief").hidden`)
		b.awaitText("#status", "<b>m77 is dead")
		b.await(`$$("#hosts article").length == 1 && $$("#hosts i").length >= 100 && !$("#hosts b")`)
		if routes <= 2000 {
			b.await(`$("#latency").getBoundingClientRect().bottom <= innerHeight`) // all at a glance
		}
		linger(5 * time.Second)
		b.shoot(fmt.Sprint("routes-", routes))
		b.do(chromedp.SendKeys("#find", "route-173"))
		b.awaitText("#route-name", "route-173")
	}
}

// invent returns a cluster's nth pulse, in which one route in a hundred is down.
func invent(routes int, n uint64) live.Pulse {
	calls := []live.Bucket{{MS: 20, Calls: 30_000 * n}, {MS: 40, Calls: 39_600 * n}, {MS: 100, Calls: 40_000 * n}}
	p := live.Pulse{At: int64(n) * 1000, Total: routes, Down: routes / 100, Workers: 5 * routes, Gateways: map[string]map[string][]live.Bucket{"gateway-0": {"write": calls}}}
	for i := range min(routes/2, 1000) {
		p.Machines = append(p.Machines, live.Machine{Host: fmt.Sprint("m", i), State: admin.MachineUp})
	}
	p.Machines[77] = live.Machine{Host: "<b>m77", State: admin.MachineDead, Disks: []live.Disk{{ID: "store-3", Records: 12, Silent: true}}}
	for i := 1; i <= routes; i++ {
		r := live.Route{Name: fmt.Sprint("route-", i), Roles: "lffff", Serving: i*37%100 != 0}
		if i%71 == 0 {
			r.Roles = "lfaff"
		}
		if i*i%1009 < 100*routes/i/2 {
			r.Commit = n
		}
		p.Routes = append(p.Routes, r)
	}
	return p
}
