package e2e

import (
	"context"
	"errors"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/ferrybook/mayfly"
	"github.com/ferrybook/mayfly/internal/daemon/datadir"
	"github.com/ferrybook/mayfly/internal/verify/pgtest"
	"github.com/ferrybook/mayfly/internal/verify/spawn"
)

// The trial has the original's secret and addresses, with other folders and another database.
func TestATrialAndItsOriginalKeepTheirOwnLibraryClients(t *testing.T) {
	t.Parallel()
	db := pgtest.New(t)
	url := func(name string) string { return strings.Replace(db.URL, "/postgres?", "/"+name+"?", 1) }
	s := newSite(t, fiveMachines(t, "routes = 1", "mailboxes = 1"))
	begin := func(name string) (machines []cluster) {
		for i := range 5 {
			host := s.host(i)
			flags := []string{"--cluster", s.file(), "--machine", host, "--random-kills", "0", "--store", url(name) + "&pool_max_conns=4"}
			machines = append(machines, beginIn(t, s.data(i)+name, spawn.Options{Listen: host + ":8080", Admin: host + ":8081", Flags: flags}))
		}
		return machines
	}
	dial := func(m cluster) *mayfly.Client {
		check(t, m.WaitReady(deadline(t)))
		library := must(mayfly.Dial(m.Dir))
		t.Cleanup(func() { library.Close() })
		check(t, probe(t, library, patience))
		return library
	}
	unanswered := func(whose string, library *mayfly.Client) {
		t.Helper()
		if err := probe(t, library, 3*time.Second); !errors.Is(err, context.DeadlineExceeded) {
			t.Errorf("%s client got %v from the other cluster", whose, err)
		}
	}

	machines := begin("postgres")
	machines[4].found()
	original := dial(machines[0])
	backup := filepath.Join(s.dir, "backup")
	must(command(t, nil, "backup", "--data", machines[0].Dir, backup))
	killAll(machines)
	db.Run("pg_dump", "--format=custom", "--file=dump", db.URL)
	db.Run("psql", "--command=CREATE DATABASE trial", db.URL)
	db.Run("pg_restore", "--dbname="+url("trial"), "dump")
	for i := range 5 {
		must(command(t, nil, "restore", backup, "--data", s.data(i)+"trial", "--cluster", s.file(), "--machine", s.host(i)))
	}

	machines = begin("trial")
	machines[4].found()
	trial := dial(machines[0])
	unanswered("the original's", original)

	t.Log("a restored cluster keeps its own clients through a restart")
	killAll(machines)
	machines = begin("trial")
	check(t, probe(t, trial, patience))

	killAll(machines)
	begin("postgres")
	check(t, probe(t, original, patience))
	unanswered("the trial's", trial)
}

// Most of the catalog's records are in the database that is dumped last, and most of the new route's in the other.
func TestARouteThatIsCreatedBetweenTwoDumpsServesAfterTheRestore(t *testing.T) {
	t.Parallel()
	db := pgtest.New(t)
	url := func(name string) string { return strings.Replace(db.URL, "/postgres?", "/"+name+"?", 1) }
	flags := func(even, odd string) spawn.Options {
		return spawn.Options{Flags: []string{"--routes", "0", "--shards", "6", "--store", url(even) + "&pool_max_conns=4", "--store", url(odd) + "&pool_max_conns=4"}}
	}
	duplicate := func(name string) {
		db.Run("pg_dump", "--format=custom", "--file="+name, url(name))
		db.Run("pg_restore", "--dbname="+url(name+"2"), name)
	}
	for _, name := range []string{"even", "odd", "even2", "odd2"} {
		db.Run("psql", "--command=CREATE DATABASE "+name, db.URL)
	}
	c := startWith(t, flags("even", "odd"))
	backup, dir := filepath.Join(t.TempDir(), "backup"), filepath.Join(t.TempDir(), "data")
	must(command(t, nil, "backup", "--data", c.Dir, backup))
	duplicate("odd")
	route := c.routeWith(func(shards []string) bool {
		return slices.Contains(shards, "store-1") && slices.Contains(shards, "store-3") && slices.Contains(shards, "store-5")
	})
	duplicate("even")
	c.Kill()
	must(command(t, nil, "restore", backup, "--data", dir, "--one-instant")) // as a backup of 0.3.0 is taken unasked

	c = beginIn(t, dir, flags("even2", "odd2"))
	check(t, c.WaitReady(deadline(t)))
	c.seatIsFree(route)
}

// The original's database has nothing that the trial lacks, so only its stamp shows that it is not the trial's own, and behind.
func TestATrialThatHasRunLeavesTheOriginalsDatabaseAlone(t *testing.T) {
	t.Parallel()
	db := pgtest.New(t)
	on := func(name string) []string {
		return []string{"--routes", "1", "--shards", "5", "--store", db.URLOf(name) + "&pool_max_conns=4"}
	}
	c := start(t, on("postgres")...)
	c.seatIsFree("route-1")
	backup, dir := filepath.Join(t.TempDir(), "backup"), filepath.Join(t.TempDir(), "trial")
	succeeds(t, "Backed up", "backup", "--data", c.Dir, backup)
	check(t, c.Stop())
	db.Run("pg_dump", "--format=custom", "--file=dump", db.URL)
	db.Exec("CREATE DATABASE trial")
	db.Run("pg_restore", "--dbname="+db.URLOf("trial"), "dump")
	succeeds(t, "Restored", "restore", backup, "--data", dir)
	trial := beginIn(t, dir, spawn.Options{Flags: on("trial")})
	check(t, trial.WaitReady(deadline(t)))
	trial.runsOn()
	check(t, trial.Stop())

	refusesToStart(t, dir, "it is --store number 1 of 1 of cluster "+c.id(), on("postgres")...)
	check(t, c.Restart(deadline(t)))
	c.seatIsTaken("route-1")
}

func TestNoIndexComesAgainIfTheCardIsLostAfterARestore(t *testing.T) {
	t.Parallel()
	c := start(t, "--routes", "1")
	backup, dir := filepath.Join(t.TempDir(), "backup"), filepath.Join(t.TempDir(), "data")
	succeeds(t, "Backed up", "backup", "--data", c.Dir, backup)
	given := c.nextIndex("undone")
	c.Kill()
	succeeds(t, "Restored", "restore", backup, "--data", dir)
	c = beginIn(t, dir, spawn.Options{Flags: []string{"--routes", "1"}})
	check(t, c.WaitReady(deadline(t)))
	check(t, c.Stop())

	lost := must(datadir.ReadCard(dir))
	check(t, os.Remove(filepath.Join(dir, datadir.CardFile)))
	c = beginIn(t, dir, spawn.Options{Flags: []string{"--routes", "1", "--cluster-id", lost.Cluster}})
	check(t, c.WaitReady(deadline(t)))
	if next := c.nextIndex("new"); next <= given {
		t.Errorf("the route goes on from index %d, and had come to %d", next, given)
	}
}
