package e2e

import (
	"encoding/json"
	"fmt"
	"net"
	"net/http"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"syscall"
	"testing"

	"github.com/ferrybook/mayfly/internal/daemon/admin"
	"github.com/ferrybook/mayfly/internal/verify/spawn"
	"github.com/ferrybook/mayfly/mailbox/mailserver"
)

// tellsOutage waits until `mayfly status` fails with a remedy and some words. It must then go on doing so.
func (c cluster) tellsOutage(words ...string) {
	c.t.Helper()
	var out string
	tells := func() bool {
		var err error
		out, err = c.mayfly("status")
		_, verdict, _ := strings.Cut(out, "mayfly: ")
		return err != nil && !slices.ContainsFunc(words, func(word string) bool { return !strings.Contains(verdict, word) })
	}
	defer func() { c.t.Log(out) }()
	eventually(c.t, fmt.Sprintf("the status fails with %q", words), tells)
	for range 3 {
		if !tells() {
			c.t.Fatal("a later status does not say so")
		}
	}
}

// pages checks that the shipped alerts page, if the metrics stay for three minutes as they are now.
func (c cluster) pages() {
	c.t.Helper()
	if err := c.testAlerts(`group(` + page + `)`); err != nil {
		c.t.Errorf("nobody is paged: %v", err)
	}
}

const page = `ALERTS{severity="page", alertstate="firing"}`

// testAlerts returns an error unless an expression is then 1. Prometheus has some other series too, at 1.
func (c cluster) testAlerts(expr string, others ...string) error {
	if _, err := exec.LookPath("promtool"); err != nil && os.Getenv("CI") == "" {
		c.t.Skip("the alerts are tested with promtool, from Debian's package prometheus")
	}
	type object = map[string]any
	series := []object{{"series": `up{job="mayfly"}`, "values": "0x3"}}
	if resp, err := c.http().Get(c.AdminURL() + "/metrics"); err == nil && resp.Body.Close() == nil && resp.StatusCode == http.StatusOK {
		series[0]["values"] = "1x3"
		_, metrics := c.request("GET", c.AdminURL()+"/metrics", "")
		for line := range strings.Lines(metrics) {
			if fields := strings.Fields(line); len(fields) == 2 {
				name, labels, _ := strings.Cut(strings.TrimSuffix(fields[0], "}"), "{")
				series = append(series, object{"series": name + `{job="mayfly",` + labels + "}", "values": strings.Repeat(fields[1]+" ", 4)})
			}
		}
	}
	for _, name := range others {
		series = append(series, object{"series": name, "values": "1x3"})
	}
	path := filepath.Join(c.t.TempDir(), "test.yml")
	check(c.t, os.WriteFile(path, must(json.Marshal(object{
		"rule_files": []string{must(filepath.Abs("../deploy/alerts.yml"))},
		"tests": []object{{"interval": "1m", "input_series": series, "promql_expr_test": []object{{
			"expr": expr, "eval_time": "3m", "exp_samples": []object{{"labels": "{}", "value": 1}},
		}}}},
	})), 0o600))
	if out, err := exec.Command("promtool", "test", "rules", path).CombinedOutput(); err != nil {
		return fmt.Errorf("%w\n%s", err, out)
	}
	return nil
}

func (c cluster) keepAllDead(kind string) {
	for _, p := range c.processes(kind) {
		c.keepDead(p.ID)
	}
}

// installWorker replaces the worker program with a script, and ends the workers.
func (c cluster) installWorker(path, script string) {
	check(c.t, os.WriteFile(path+".new", []byte("#!/bin/sh\n"+script+"\n"), 0o700))
	check(c.t, os.Rename(path+".new", path))
	for _, p := range c.processes(admin.KindLauncher) {
		c.signal(p, syscall.SIGKILL)
	}
}

// No client calls in any of these.
func TestEveryKindOfOutageIsToldAndPages(t *testing.T) {
	t.Parallel()
	for name, test := range map[string]struct {
		harm  func(c cluster, worker string)
		words []string
	}{
		"dead shards": {func(c cluster, _ string) { c.keepDead("store-0"); c.keepDead("store-2"); c.keepDead("store-4") },
			[]string{"2 of 2 routes cannot be served", "no answer from store-0", "remedy: bring the shards back"}},
		"lost records": {func(c cluster, _ string) {
			c.Kill()
			for _, shard := range []string{"store-0", "store-1", "store-2"} {
				c.vitals(shard)
				check(c.t, os.RemoveAll(filepath.Join(c.Dir, shard)))
			}
			check(c.t, c.BeginAgain())
		}, []string{"the catalog of routes cannot be served", "empty or damaged", "mount missing disks"}},
		"no keeper": {func(c cluster, _ string) { c.keepAllDead(admin.KindKeeper) },
			[]string{"no keeper works", "on a machine with a keeper"}},
		"no gateway": {func(c cluster, _ string) { c.keepAllDead(admin.KindGateway) },
			[]string{"no gateway works", "on a machine with a gateway"}},
		"no mailbox": {func(c cluster, _ string) { c.keepAllDead(admin.KindMailbox) },
			[]string{"no mailbox works", "on a machine with a mailbox"}},
		"no launcher": {func(c cluster, _ string) { c.keepAllDead(admin.KindLauncher) },
			[]string{"no launcher answers", "on the machines with launchers"}},
		"a program that crashes": {func(c cluster, worker string) {
			c.installWorker(worker, "echo 'fatal error: no timetable' >&2; echo 'main.go:1' >&2; exit 2")
		}, []string{"exit status 2: fatal error: no timetable", "remedy: install a --worker program"}},
		"a program of another protocol": {func(c cluster, worker string) {
			c.installWorker(worker, `sed 's/"version":[0-9]*/"version":999/g' | `+program("mayfly-worker"))
		}, []string{"protocol 999", "from the same release"}},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			worker := filepath.Join(t.TempDir(), "worker")
			check(t, os.Symlink(program("mayfly-worker"), worker))
			c := start(t, "--worker", worker)
			eventually(t, "the status passes", func() bool { _, err := c.mayfly("status"); return err == nil })
			test.harm(c, worker)
			c.tellsOutage(test.words...)
			c.pages()
		})
	}
}

func TestAClusterThatServesPagesNobodyUntilItHasGone(t *testing.T) {
	t.Parallel()
	c := start(t, "--gateways", "2", "--keepers", "2")
	for _, id := range []string{"store-0", "store-1", "gateway-1", "keeper-1", "mailbox-1"} {
		c.keepDead(id)
	}
	c.seatIsFree("route-1")
	eventually(t, "the status passes, and nobody is paged", func() bool {
		_, err := c.mayfly("status")
		return err == nil && c.testAlerts(`group(absent(`+page+`))`) == nil
	})
	c.Kill()
	check(t, c.testAlerts(`group(`+page+`)`, `up{job="mayfly-staging"}`, `mayfly_routes{job="mayfly-staging"}`))
}

func TestAnOutageOfNATSIsTold(t *testing.T) {
	t.Parallel()
	nats := must(mailserver.Start(mailserver.Config{Listen: "127.0.0.1:0"}))
	t.Cleanup(nats.Close)
	c := startWith(t, spawn.Options{Flags: []string{"--nats", "nats://" + nats.Addr()}})
	nats.Close()
	c.tellsOutage("cannot be served", "the NATS servers of --nats")
	c.pages()
}

func TestLaunchersWithNoRoomAreTold(t *testing.T) {
	t.Parallel()
	c := newSite(t, fiveMachines(t, "routes = 6\nmax-workers = 1", "mailboxes = 1")).foundAll()[0]
	c.tellsOutage("of 6 routes cannot be served", "no room for more than 2 workers", "remedy: raise --nodes-per-worker")
	c.pages()
}

// The keepers know of no route, and so of none that is down.
func TestAPowerCutBesideADeadMachineIsTold(t *testing.T) {
	t.Parallel()
	s := newSite(t, fiveMachines(t, "routes = 2", "mailboxes = 1"))
	machines := s.foundAll()
	c := machines[0]
	check(t, c.WaitReady(deadline(t)))
	c.seatIsFree("route-1")
	killAll(machines)
	c.tellsOutage("Start `mayfly up` there")
	c.pages()

	// The dead machine's port refuses nothing, so each shard's every question waits for it.
	silent := must(net.Listen("tcp", net.JoinHostPort(s.host(3), "12000")))
	defer silent.Close()
	words := []string{"no answer from store-3 on " + s.host(3), "remedy: give a shard that stays down"}
	for _, i := range []int{0, 1, 2, 4} {
		check(t, machines[i].BeginAgain())
		words = append(words, fmt.Sprintf("store-%d stays down: it waits to hear from", i))
	}
	c.tellsOutage(words...)
	c.pages()
}
