package e2e

import (
	"fmt"
	"io"
	"net/http"
	"net/http/httptest"
	"net/http/httputil"
	"net/url"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"syscall"
	"testing"

	"github.com/ferrybook/mayfly/internal/daemon/backup"
	"github.com/ferrybook/mayfly/internal/daemon/datadir"
	"github.com/ferrybook/mayfly/internal/shard"
	"github.com/ferrybook/mayfly/internal/verify/pgtest"
	"github.com/ferrybook/mayfly/internal/verify/spawn"
)

// tapDump returns a folder from which to back the cluster up, in which a shard's dumps pass through a function once they have begun.
func (c cluster) tapDump(n int, tap func(*http.Response)) (dir string) {
	card, dir := must(datadir.ReadCard(c.Dir)), c.t.TempDir()
	proxy := httputil.NewSingleHostReverseProxy(&url.URL{Scheme: "http", Host: card.ShardControls[n]})
	proxy.FlushInterval = -1
	proxy.ModifyResponse = func(r *http.Response) error {
		if r.Request.URL.Path == shard.DumpPath {
			tap(r)
		}
		return nil
	}
	server := httptest.NewServer(proxy)
	c.t.Cleanup(server.Close)
	card.ShardControls[n] = server.Listener.Addr().String()
	folder := must(datadir.Lock(dir))
	defer folder.Unlock()
	check(c.t, folder.WriteCard(card))
	return dir
}

// A heldBody gives nothing until a function has returned.
type heldBody struct {
	io.ReadCloser
	wait func()
}

func (b heldBody) Read(p []byte) (int, error) {
	b.wait()
	return b.ReadCloser.Read(p)
}

// TC5. Three of eight databases are drained while the backup is being read.
func TestABackupOfSeveralDatabasesHasTheRecordsThatMoveMeanwhile(t *testing.T) {
	t.Parallel()
	db := pgtest.New(t)
	stores := func(name string) (flags []string) {
		for i := range 8 {
			flags = append(flags, "--store", db.URLOf(fmt.Sprint(name, i))+"&pool_max_conns=3")
		}
		return flags
	}
	create := func(name string) {
		for i := range 8 {
			db.Exec(fmt.Sprint("CREATE DATABASE ", name, i))
		}
	}
	create("old")
	routes := []string{"route-1", "route-2", "route-3"}
	c := start(t, append(stores("old"), "--routes", "3", "--shards", "8", "--store-latency", "0,0")...)
	for _, route := range routes {
		c.seatIsFree(route)
	}
	c.allSettled(routes...)
	drained := shardsOf(c.settled("route-1"))[:3]

	moved, taken := make(chan struct{}), make(chan error, 1)
	release := sync.OnceFunc(func() { close(moved) })
	dir := c.tapDump(0, func(r *http.Response) { r.Body = heldBody{r.Body, func() { <-moved }} })
	defer release()
	saved := filepath.Join(t.TempDir(), "backup")
	go func() {
		_, err := backup.Take(t.Context(), dir, saved, backup.Options{})
		taken <- err
	}()
	eventually(t, "the dumps are being stored", func() bool { return len(must(filepath.Glob(saved+"/*"+datadir.DumpSuffix))) > 0 })
	for _, id := range drained {
		check(t, c.admin("PUT", "/v1/shards/"+id+"/drain", nil, nil))
	}
	eventually(t, "the route has left them", func() bool {
		return !slices.ContainsFunc(shardsOf(c.settled("route-1")), func(id string) bool { return slices.Contains(drained, id) })
	})
	release()
	check(t, <-taken)
	later := filepath.Join(t.TempDir(), "later")
	succeeds(t, "Backed up", "backup", "--data", c.Dir, later)
	c.Kill()
	succeeds(t, "The backup is whole", "restore", saved, "--check")

	t.Log("a copy by other tools is refused, by `restore` and by `up`")
	create("copy")
	db.Run("pg_dump", "--format=custom", "--file=dump", db.URLOf("old1"))
	db.Run("pg_restore", "--dbname="+db.URLOf("copy1"), "dump")
	restored, lazy := filepath.Join(t.TempDir(), "data"), filepath.Join(t.TempDir(), "data")
	if out, err := command(t, nil, append([]string{"restore", saved, "--data", restored}, stores("copy")...)...); !strings.Contains(fmt.Sprint(out, err), "--one-instant") {
		t.Fatalf("copies from different times are taken: %s, %v", out, err)
	}
	succeeds(t, "records were NOT loaded", "restore", saved, "--data", lazy)
	refusesToStart(t, lazy, "--one-instant", stores("copy")...)

	t.Log("the backup fills empty ones, after a try that was cut short")
	create("new")
	db.Run("psql", db.URLOf("new0"), "--command=CREATE SCHEMA mayfly_shard_0_loading CREATE TABLE fences (torn int)")
	for range 2 {
		check(t, os.RemoveAll(restored))
		if out := must(command(t, nil, append([]string{"restore", saved, "--data", restored}, stores("new")...)...)); strings.Contains(out, "NOT") {
			t.Errorf("the restore says: %s", out)
		}
	}
	if out, err := command(t, nil, append([]string{"restore", later, "--data", t.TempDir()}, stores("new")...)...); !strings.Contains(fmt.Sprint(out, err), "Give an empty database") {
		t.Fatalf("another backup is restored over it: %s, %v", out, err)
	}
	c = beginIn(t, restored, spawn.Options{Flags: append(stores("new"), "--routes", "0")})
	check(t, c.WaitReady(deadline(t)))
	for _, route := range routes {
		c.seatIsTaken(route)
	}
}

// UB3. The machines share one database, which each fills with its own shard.
func TestARestoreOnADatabaseNeedsNoHealedMachine(t *testing.T) {
	t.Parallel()
	db := pgtest.New(t)
	db.Exec("CREATE DATABASE restored")
	file := func(database string) string {
		return fiveMachines(t, fmt.Sprintf("routes = 2\nmove-after = '3s'\nstore = [%q]", db.URLOf(database)+"&pool_max_conns=4"), "mailboxes = 1")
	}
	s := newSite(t, file("postgres")+"[[machines]]\nhosts = ['NET6']\nshards = 1\n")
	machines := append(s.foundAll(), s.begin(5))
	c := machines[0]
	check(t, c.WaitReady(deadline(t)))
	route := c.routeWith(func(shards []string) bool { return slices.Contains(shards, "store-5") })
	c.seatIsFree(route)
	machines[5].Kill()
	var saved string
	eventually(t, "a backup does without the dead machine", func() bool {
		saved = filepath.Join(t.TempDir(), "backup")
		m, err := backup.Take(t.Context(), c.Dir, saved, backup.Options{})
		return err == nil && m.Shards[5].Host == ""
	})
	killAll(machines[:5])

	s = newSite(t, file("restored"))
	for i := range 5 {
		succeeds(t, "Restored", "restore", saved, "--data", s.data(i), "--cluster", s.file(), "--machine", s.host(i))
	}
	c = s.foundAll()[0]
	check(t, c.WaitReady(deadline(t)))
	c.seatIsTaken(route)
}

// VS4.
func TestABackupOutlivesAShardThatDiesAsItBegins(t *testing.T) {
	t.Parallel()
	c := start(t, "--routes", "1")
	c.seatIsFree("route-1")
	c.allSettled("route-1")
	victim := c.process("store-3")
	kill := sync.OnceFunc(func() { check(t, syscall.Kill(victim.PID, syscall.SIGKILL)) })
	saved := filepath.Join(t.TempDir(), "backup")
	succeeds(t, "Backed up", "backup", "--data", c.tapDump(3, func(*http.Response) { kill() }), saved)
	succeeds(t, "The backup is whole", "restore", saved, "--check")
}

// K106. The new machines have the old ones' secret.
func TestARestoreOnOtherMachinesWaitsUntilTheOldClusterHasStopped(t *testing.T) {
	t.Parallel()
	file := fiveMachines(t, "routes = 1", "mailboxes = 1")
	old := newSite(t, file).foundAll()
	check(t, old[0].WaitReady(deadline(t)))
	old[0].allSettled("route-1")
	saved, s := filepath.Join(t.TempDir(), "backup"), newSite(t, file)
	succeeds(t, "Backed up", "backup", "--data", old[0].Dir, saved)
	for i := range 5 {
		succeeds(t, "Restored", "restore", saved, "--data", s.data(i), "--cluster", s.file(), "--machine", s.host(i))
	}
	machines := s.beginAll()
	refused := func(why string) {
		eventually(t, "init says: "+why, func() bool {
			out, err := machines[4].init()
			if err == nil {
				t.Fatal("both clusters sell")
			}
			return strings.Contains(fmt.Sprint(out, err), why)
		})
	}
	refused("cluster " + old[0].id() + " still runs")

	t.Log("one machine hangs, and the others are stopped")
	check(t, syscall.Kill(old[2].PID(), syscall.SIGSTOP))
	killAll(slices.Concat(old[:2], old[3:]))
	refused("--replace " + old[0].id())
	old[2].Kill()
	refused("--replace " + old[0].id())
	machines[4].found("--replace", old[0].id())
	check(t, machines[0].WaitReady(deadline(t)))
	machines[0].seatIsFree("route-1")
}
