package e2e

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"math/rand/v2"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/ferrybook/mayfly"
	"github.com/ferrybook/mayfly/ferrybook/client"
	"github.com/ferrybook/mayfly/internal/daemon/admin"
	"github.com/ferrybook/mayfly/internal/daemon/datadir"
	"github.com/ferrybook/mayfly/internal/verify/awstest"
	"github.com/ferrybook/mayfly/internal/verify/pgtest"
	"github.com/ferrybook/mayfly/internal/verify/spawn"
)

// A rehearsal runs the manual's commands as they are written.
type rehearsal struct {
	t   *testing.T
	dir string   // where they run
	env []string // the runbook's variables
}

// block returns the nth block of commands, from 0, under a heading.
func (r rehearsal) block(heading string, n int) string {
	r.t.Helper()
	var manual string
	for _, page := range []string{"operate/backup.md", "operate/upgrade.md", "runbook.md", "operate/erase.md"} {
		manual += string(must(os.ReadFile("../docs/" + page)))
	}
	_, section, _ := strings.Cut(manual, "\n## "+heading+"\n")
	section, _, _ = strings.Cut(section, "\n#")
	blocks := regexp.MustCompile(`\n(\n    .*)+`).FindAllString(section, -1)
	if n >= len(blocks) {
		r.t.Fatalf("the runbook has %d blocks of commands under %q", len(blocks), heading)
	}
	return blocks[n]
}

func (r rehearsal) environ() []string {
	return slices.Concat(os.Environ(), r.env, []string{"PATH=" + bin + ":" + os.Getenv("PATH")})
}

// run runs that block.
func (r rehearsal) run(heading string, n int) (output string) {
	r.t.Helper()
	block := r.block(heading, n)
	cmd := exec.CommandContext(deadline(r.t), "bash", "-euc", `sudo() { "$@"; }`+block)
	cmd.Dir, cmd.Env = r.dir, r.environ()
	out, err := cmd.CombinedOutput()
	if err != nil {
		r.t.Fatalf("%s\n%v: %s", block, err, out)
	}
	return string(out)
}

// saved returns the holds that have been acknowledged so far.
func (c *crowd) saved() map[string]client.Booking {
	c.mu.Lock()
	defer c.mu.Unlock()
	return maps.Clone(c.held)
}

// has checks that a cluster remembers some of a crowd's holds on a route, and takes more.
func (c cluster) has(route string, saved map[string]client.Booking) {
	c.t.Helper()
	again := &crowd{t: c.t, sailing: c.client().Route(route).Sailing("morning")}
	m, err := again.sailing.Seats(deadline(c.t))
	check(c.t, err)
	var retries sync.WaitGroup
	for keys := range slices.Chunk(slices.Collect(maps.Keys(saved)), len(saved)/16+1) {
		retries.Go(func() {
			for _, key := range keys {
				was := saved[key]
				now, err := again.hold(key)
				if err != nil || now.Place != was.Place || m.Map[was.Seats[0]-1] != 'H' {
					c.t.Errorf("%s was answered %+v, and after the restore %+v (%v)", key, was, now, err)
				}
			}
		})
	}
	retries.Wait()
	_, err = again.sailing.Hold(deadline(c.t), client.Hold{Count: 1, Customer: "later"})
	check(c.t, err)
}

// placement returns the shards of each route's nodes.
func (c cluster) placement() map[string][]string {
	shards := map[string][]string{}
	for _, r := range get[admin.Routes](c, "/v1/routes").Routes {
		for _, n := range c.settled(r.Route).Nodes {
			shards[r.Route] = append(shards[r.Route], n.StoreShard)
		}
	}
	return shards
}

// No flag says the shape again, neither after the restart nor after the restores.
func TestABackupHasTheShapeAndAllThatWasSavedBeforeItBegan(t *testing.T) {
	t.Parallel()
	c := start(t, "--routes", "4", "--shards", "12", "--replicas", "3", "--nodes-per-worker", "2")
	placement := c.placement()
	sameShape := func(c cluster) {
		t.Helper()
		card := must(datadir.ReadCard(c.Dir))
		if len(card.ShardHosts) != 12 || card.Replicas != 3 || card.NodesPerWorker != 2 {
			t.Errorf("%d shards, %d replicas, %d nodes a worker", len(card.ShardHosts), card.Replicas, card.NodesPerWorker)
		}
		if now := c.placement(); !maps.EqualFunc(now, placement, slices.Equal) {
			t.Errorf("the records were on %v, and are on %v", placement, now)
		}
	}
	crowd := gather(t, c.client(), "route-4")
	c.Kill()
	c.Flags = []string{"--routes", "0", "--random-kills", "0"}
	check(t, c.Restart(deadline(t)))
	sameShape(c)

	crowd.progress()
	saved := crowd.saved()
	runbook := rehearsal{t, t.TempDir(), []string{"D=" + c.Dir, "B=backups/monday"}}
	runbook.run("Backup", 0)
	runbook.run("Testing a backup", 0)
	trial := beginIn(t, filepath.Join(runbook.dir, "trial"), spawn.Options{Flags: c.Flags})
	check(t, trial.WaitReady(deadline(t)))
	sameShape(trial)
	trial.has("route-4", saved)
	check(t, trial.Stop())
	crowd.audit()

	c.Kill()
	runbook.run("Restore", 0)
	check(t, c.Restart(deadline(t)))
	sameShape(c)
	c.has("route-4", saved)

	t.Log("the disks of the cluster as it was are not those of the restored one")
	c.Kill()
	swap(t, filepath.Join(c.Dir, "store-1"), filepath.Join(c.Dir+".old", "store-1"))
	c.refuses("it is store-1 of cluster")
}

func TestABadBackupOrRestoreIsRefused(t *testing.T) {
	t.Parallel()
	c := start(t)
	crowd := gather(t, c.client(), "route-1")
	dir := t.TempDir()
	monday, tuesday, target := filepath.Join(dir, "monday"), filepath.Join(dir, "tuesday"), filepath.Join(dir, "target")
	refused := func(want string, args ...string) {
		t.Helper()
		before := contents(t, dir)
		out, err := command(t, nil, args...)
		if err == nil || !strings.Contains(out, want) {
			t.Errorf("%v: %v; want %q in:\n%s", args, err, want, out)
		}
		if !maps.Equal(before, contents(t, dir)) {
			t.Errorf("%v left files behind", args)
		}
	}
	for _, into := range []string{monday, tuesday} {
		crowd.progress()
		if out, err := command(t, nil, "backup", "--data", c.Dir, into); err != nil {
			t.Fatalf("%v: %s", err, out)
		}
	}

	refused("is not empty", "backup", "--data", c.Dir, monday)
	refused("no cluster has run", "backup", "--data", dir, target)
	revivals := []func(){c.keepDead("store-1"), c.keepDead("store-2"), c.keepDead("store-3")}
	refused("are lost or out of reach", "backup", "--data", c.Dir, target)
	for _, revive := range revivals {
		revive()
	}
	refused("in use", "restore", monday, "--data", c.Dir)
	refused("is not empty", "restore", monday, "--data", tuesday)

	dump, manifest := filepath.Join(monday, "store-3.dump.zst"), filepath.Join(monday, "backup.json")
	whole := must(os.ReadFile(dump))
	flipped := slices.Clone(whole)
	flipped[len(flipped)/2] ^= 4
	for _, tc := range []struct {
		want, file string
		bytes      []byte // nil to remove the file
	}{
		{"the backup is incomplete", dump, nil},
		{"store-3.dump.zst", dump, flipped},
		{"store-3.dump.zst", dump, whole[:len(whole)/2]},
		{"from another backup", dump, must(os.ReadFile(filepath.Join(tuesday, "store-3.dump.zst")))},
		{"of another shard", dump, must(os.ReadFile(filepath.Join(monday, "store-4.dump.zst")))},
		{"never finished", manifest, nil},
		{"has been edited", manifest, []byte(strings.Replace(string(must(os.ReadFile(manifest))), `"replicas": 5`, `"replicas": 3`, 1))},
	} {
		good := must(os.ReadFile(tc.file))
		check(t, os.Remove(tc.file))
		if tc.bytes != nil {
			check(t, os.WriteFile(tc.file, tc.bytes, 0o600))
		}
		refused(tc.want, "restore", monday, "--check")
		refused(tc.want, "restore", monday, "--data", target)
		check(t, os.WriteFile(tc.file, good, 0o600))
	}
	crowd.audit()

	t.Log("a restore that was cut short is not started")
	c.Kill()
	check(t, os.WriteFile(filepath.Join(c.Dir, datadir.RestoringFile), nil, 0o600))
	c.refuses("has not finished")
}

// A site is five machines, each a loopback address, with their cluster file.
type site struct {
	t       *testing.T
	network string
	dir     string // holds cluster.toml
	state   string // as in spawn.Options
}

// newSite writes a cluster file. Its text has NET for the site's network.
func newSite(t *testing.T, text string) site {
	s := site{t, fmt.Sprintf("127.%d.%d.", 1+rand.IntN(254), rand.IntN(256)), t.TempDir(), ""}
	if !strings.Contains(text, "nodes-per-worker") {
		text = strings.Replace(text, "[settings]\n", fmt.Sprintf("[settings]\nnodes-per-worker = %q\n", packing(t)), 1)
	}
	check(t, os.WriteFile(s.file(), []byte(strings.ReplaceAll(text, "NET", s.network)), 0o600))
	return s
}

func (s site) file() string      { return filepath.Join(s.dir, "cluster.toml") }
func (s site) host(i int) string { return fmt.Sprint(s.network, i+1) }
func (s site) data(i int) string { return filepath.Join(s.dir, s.host(i)) }

func (s site) begin(i int) cluster {
	host := s.host(i)
	return beginIn(s.t, s.data(i), spawn.Options{Env: awstest.Environment(), StateHome: s.state, Listen: host + ":8080", Admin: host + ":8081", Flags: []string{"--cluster", s.file(), "--machine", host, "--random-kills", "0"}})
}

func (s site) beginAll() (machines []cluster) {
	for i := range 5 {
		machines = append(machines, s.begin(i))
	}
	return machines
}

// foundAll is beginAll for a new cluster. If that is restored from the backup of other machines, it gives its word that those are off.
func (s site) foundAll() []cluster {
	var word []string
	isHere := func(control string) bool { return strings.HasPrefix(control, s.host(0)+":") }
	if card, _ := datadir.ReadCard(s.data(0)); card.Origin.Backup != "" && !slices.ContainsFunc(card.OriginControls, isHere) {
		word = []string{"--replace", card.Origin.Cluster}
	}
	machines := s.beginAll()
	machines[4].found(word...)
	return machines
}

// init runs `mayfly init` against a machine.
func (c cluster) init(flags ...string) (string, error) {
	args := append([]string{"init", "--admin", c.Admin}, flags...)
	if c.CA() != "" {
		args = append(args, "--ca", filepath.Join(c.Dir, datadir.CAFile))
	}
	return command(c.t, nil, args...)
}

// found founds a machine's cluster, as soon as enough of it is up. Machines that keep no landmark cannot show that they are
// an origin's own, so for those it gives its word once that is asked for.
func (c cluster) found(flags ...string) {
	c.t.Helper()
	eventually(c.t, "the cluster is founded", func() bool {
		out, err := c.init(flags...)
		if err != nil && c.StateHome == "" && strings.Contains(out, "has not shown by its landmark") {
			_, err = c.init("--replace", must(datadir.ReadCard(c.Dir)).Origin.Cluster)
		}
		return err == nil
	})
}

// fiveMachines returns the text of a cluster file, with a secret of its own.
func fiveMachines(t *testing.T, settings, firstTwo string) string {
	secret := filepath.Join(t.TempDir(), "secret")
	_, err := command(t, nil, "secret", secret)
	check(t, err)
	return fmt.Sprintf(`
[settings]
secret-file = %q
%s
[[machines]]
hosts = ["NET[1-5]"]
shards = 1
launchers = 1
[[machines]]
hosts = ["NET[1-2]"]
keepers = 1
gateways = 1
%s
`, secret, settings, firstTwo)
}

// probe has a library client call on a route. The ledger answers any query somehow.
func probe(t *testing.T, api *mayfly.Client, within time.Duration) error {
	ctx, cancel := context.WithTimeout(t.Context(), within)
	defer cancel()
	_, err := api.Read(ctx, "route-1", "morning", nil)
	return err
}

func TestTheRunbookOnFiveMachines(t *testing.T) {
	t.Parallel()
	s := newSite(t, fiveMachines(t, "routes = 2\ntls = true", "mailboxes = 1\nshards = 1"))
	machines := s.foundAll()
	c := machines[0]
	check(t, c.WaitReady(deadline(t)))
	crowds := map[string]*crowd{}
	for _, route := range []string{"route-1", "route-2"} {
		crowds[route] = gather(t, c.client(c.URL(), machines[1].URL()), route)
	}
	library := must(mayfly.Dial(machines[4].Dir))
	defer library.Close()
	refilled := func() {
		for _, name := range []string{"$catalog", "route-1", "route-2"} {
			c.settled(name)
			if crowd := crowds[name]; crowd != nil {
				crowd.progress()
			}
		}
	}
	instance := func(i int) string { return must(datadir.ReadCard(s.data(i))).Store.Instance }

	t.Log("a rolling restart keeps the instance")
	first := instance(0)
	for i, m := range machines {
		m.Kill()
		check(t, m.Restart(deadline(t)))
		refilled()
		if instance(i) != first {
			t.Fatalf("machine %d is in instance %q, not %q", i+1, instance(i), first)
		}
	}

	t.Log("a shard is lost, and a backup is taken while it refills")
	revive := c.keepDead("store-3")
	check(t, os.RemoveAll(filepath.Join(s.data(3), "store-3")))
	revive()
	eventually(t, "it is up", func() bool {
		_, metrics := c.request("GET", c.AdminURL()+"/metrics", "")
		return regexp.MustCompile(`mayfly_server_up.*"store-3".* 1\n`).MatchString(metrics)
	})
	saved := map[string]map[string]client.Booking{}
	for route, crowd := range crowds {
		saved[route] = crowd.saved()
	}
	runbook := func(i int) rehearsal {
		return rehearsal{t, s.dir, []string{"D=" + s.data(i), "B=backup", "host=" + s.host(i)}}
	}
	runbook(2).run("Backup", 0)
	for _, crowd := range crowds {
		crowd.audit()
	}

	t.Log("a library client outlasts a stop of every machine")
	for _, m := range machines {
		m.Kill()
	}
	machines = s.beginAll()
	check(t, machines[0].WaitReady(deadline(t)))
	check(t, probe(t, library, patience))
	if instance(0) == first {
		t.Error("the instance outlasted the stop")
	}

	t.Log("the restore forgets a machine, which stays out until it is restored too")
	for i, m := range machines {
		m.Kill()
		if i != 4 {
			runbook(i).run("Restore", 1)
		}
	}
	machines = s.beginAll()
	eventually(t, "it says why", func() bool { return strings.Contains(machines[4].Output(), "this machine's folder belongs to cluster") })
	if out, err := machines[0].init(); err == nil || !strings.Contains(out, s.host(4)+" belongs to cluster") {
		t.Errorf("init said %v: %s", err, out)
	}
	machines[4].Kill()
	runbook(4).run("Restore", 1)
	check(t, machines[4].BeginAgain())
	machines[4].found()
	check(t, machines[0].WaitReady(deadline(t)))
	for route, holds := range saved {
		machines[0].has(route, holds)
	}
	if err := probe(t, library, 2*time.Second); !errors.Is(err, context.DeadlineExceeded) {
		t.Errorf("a library client of the old cluster got %v", err)
	}
}

func TestABackupOfPostgreSQLIsRestoredBesideTheOriginal(t *testing.T) {
	t.Parallel()
	db := pgtest.New(t)
	url := func(name string) string {
		return strings.Replace(db.URL, "/postgres?", "/"+name+"?", 1) + "&pool_max_conns=4"
	}
	c := startWith(t, spawn.Options{Flags: []string{"--store", url("postgres"), "--shards", "6"}})
	crowd := gather(t, c.client(), "route-1")
	saved := crowd.saved()
	runbook := rehearsal{t, t.TempDir(), []string{"D=" + c.Dir, "B=backup"}}
	runbook.run("Backup", 0)
	db.Run("pg_dump", "--format=custom", "--file=dump", db.URL)
	db.Run("psql", "--command=CREATE DATABASE trial", db.URL)
	db.Run("pg_restore", "--dbname="+strings.Replace(db.URL, "/postgres?", "/trial?", 1), "dump")
	if out := runbook.run("Testing a backup", 0); !strings.Contains(out, "records were NOT loaded") {
		t.Errorf("the restore said: %s", out)
	}
	dir := filepath.Join(runbook.dir, "trial")

	refusesToStart(t, dir, "another cluster is running on it", "--store", url("postgres"))
	trial := beginIn(t, dir, spawn.Options{Flags: []string{"--routes", "0", "--store", url("trial")}})
	check(t, trial.WaitReady(deadline(t)))
	trial.has("route-1", saved)
	crowd.audit()

	check(t, trial.Stop())
	c.Kill()
	c.refuses("it is --store number 1 of 1 of cluster "+trial.id(), "--store", url("trial"))
}
