package e2e

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/ferrybook/mayfly/internal/daemon/admin"
	"github.com/ferrybook/mayfly/internal/daemon/datadir"
	"github.com/ferrybook/mayfly/internal/shard"
	"github.com/ferrybook/mayfly/internal/shard/stamp"
	"github.com/ferrybook/mayfly/internal/verify/awstest"
	"github.com/ferrybook/mayfly/internal/verify/pgtest"
	"github.com/ferrybook/mayfly/internal/verify/spawn"
	"github.com/ferrybook/mayfly/store"
)

// id returns the ID of the machine's cluster.
func (c cluster) id() string { return must(datadir.ReadCard(c.Dir)).Cluster }

// inPlace kills a machine, and returns the command that restores it in place.
func (c cluster) inPlace(flags ...string) []string {
	c.Kill()
	eventually(c.t, "its processes have ended", func() bool { return len(runningIn(c.PID())) == 0 })
	return append([]string{"restore", "--in-place", "--data", c.Dir}, flags...)
}

// restoreInPlace kills a lone machine, restores it in place with some flags, and starts it again.
func (c cluster) restoreInPlace(flags ...string) {
	c.t.Helper()
	succeeds(c.t, "Restored in place", c.inPlace(flags...)...)
	check(c.t, c.BeginAgain())
}

// Each stamp is a step. Whichever were taken, the machine does not start until the command has been repeated.
func TestARestoreInPlaceThatIsCutShortIsRepeated(t *testing.T) {
	t.Parallel()
	other := start(t, "--routes", "0")
	other.Kill()
	c := start(t, "--routes", "1")
	c.seatIsFree("route-1")
	given, original := c.nextIndex("before"), c.id()
	fails(t, "in use", "restore", "--in-place", "--data", c.Dir)
	restore := c.inPlace()

	t.Log("a wrong disk changes nothing")
	swap(t, filepath.Join(c.Dir, "store-4"), filepath.Join(other.Dir, "store-4"))
	before := contents(t, c.Dir)
	fails(t, "it is store-4 of cluster "+other.id(), restore...)
	if !maps.Equal(before, contents(t, c.Dir)) {
		t.Error("a restore that was refused changed the folder")
	}
	swap(t, filepath.Join(c.Dir, "store-4"), filepath.Join(other.Dir, "store-4"))

	succeeds(t, "Restored in place", restore...)
	for taken := range 5 {
		for n := taken; n < 5; n++ {
			check(t, stamp.Stamp{Cluster: original, Number: n}.Replace(filepath.Join(c.Dir, fmt.Sprint("store-", n))))
		}
		c.refuses("run it again")
		succeeds(t, "Restored in place", restore...)
	}
	check(t, c.Restart(deadline(t)))
	c.seatIsTaken("route-1")
	c.beginsFarAbove(given)
	if c.id() == original {
		t.Error("the cluster has kept its ID")
	}
}

// The command itself is killed, a little later each time, and must take up whatever it has left.
func TestARestoreThatIsKilledIsRepeated(t *testing.T) {
	t.Parallel()
	old := start(t, "--routes", "1", "--shards", "6")
	ada, backup, dir := old.sellSeat("route-1", "ada"), t.TempDir(), t.TempDir()
	succeeds(t, "Backed up", "backup", backup, "--data", old.Dir)
	old.Kill()
	check(t, os.WriteFile(filepath.Join(dir, datadir.RestoringFile), nil, 0o600)) // its first step
	for life := 5 * time.Millisecond; ; life += life / 4 {
		ctx, cancel := context.WithTimeout(t.Context(), life)
		out, _ := exec.CommandContext(ctx, program("mayfly"), "restore", backup, "--data", dir).CombinedOutput()
		cancel()
		if _, err := datadir.ReadCard(dir); err == nil {
			break
		}
		if len(out) > 0 || life > patience {
			t.Fatalf("a restore that is repeated does not finish: %s", out)
		}
	}
	c := beginIn(t, dir, spawn.Options{Flags: old.Flags})
	check(t, c.WaitReady(deadline(t)))
	c.hasSale("route-1", ada)
}

func TestARestoreInPlaceNamesADiskThatIsNotMounted(t *testing.T) {
	t.Parallel()
	c := start(t, "--routes", "1", "--replicas", "1")
	ada, disk, away := c.sellSeat("route-1", "ada"), filepath.Join(c.Dir, shardsOf(c.settled("route-1"))[0]), t.TempDir()
	restore := c.inPlace()
	swap(t, disk, away)
	succeeds(t, disk+" is EMPTY", restore...)
	swap(t, disk, away)
	if out, err := command(t, nil, restore...); err != nil || strings.Contains(out, "EMPTY") {
		t.Fatalf("with all its disks: %v\n%s", err, out)
	}
	check(t, c.Restart(deadline(t)))
	c.hasSale("route-1", ada)
}

func TestAFoundingAfterARestoreOutlastsCrashes(t *testing.T) {
	t.Parallel()
	c := start(t, "--routes", "3", "--shards", "6")
	c.seatIsFree("route-3")
	given := c.nextIndex("before")
	c.restoreInPlace()
	for life := 20 * time.Millisecond; must(datadir.ReadCard(c.Dir)).Founding; life += life / 3 {
		if life > patience {
			t.Fatal("the founding does not end")
		}
		time.Sleep(life)
		c.Kill()
		check(t, c.BeginAgain())
	}
	check(t, c.WaitReady(deadline(t)))
	c.seatIsTaken("route-3")
	c.beginsFarAbove(given)
}

// A machine of the old cluster was only paused, and its shard has the database open (Z45).
func TestARestoreInPlaceOnPostgreSQLFencesTheOldCluster(t *testing.T) {
	t.Parallel()
	url := pgtest.New(t).URL + "&pool_max_conns=4"
	s := newSite(t, fiveMachines(t, fmt.Sprintf("routes = 1\nstore = [%q]", url), "mailboxes = 1")+"[[machines]]\nhosts = ['NET6']\nshards = 1\n")
	machines := append(s.foundAll(), s.begin(5))
	c := machines[0]
	check(t, c.WaitReady(deadline(t)))
	c.seatIsFree("route-1")
	c.allSettled("route-1")
	original := c.id()
	restore := func(i int) []string { return machines[i].inPlace("--cluster", s.file(), "--machine", s.host(i)) }
	fails(t, "is running", restore(0)...)
	killAll(machines[:5])
	fails(t, "store-5: another cluster is running on it", restore(4)...)
	killAll(machines)

	zombie := must(shard.Open(t.Context(), shard.Config{Cluster: original, Number: 1, URL: url})) // so the refusals left its stamps
	defer zombie.Close()
	claim := must(zombie.Claim(t.Context(), store.Bid{Partition: "p", Incarnation: 1}))
	for i := range machines {
		succeeds(t, "Restored in place", restore(i)...)
	}
	if err := zombie.Write(t.Context(), claim, store.Batch{Puts: []store.Item{{Key: []byte("k")}}}); !errors.Is(err, store.ErrRestarted) {
		t.Errorf("a write of the old cluster gets %v", err)
	}

	c = s.foundAll()[0]
	eventually(t, "the database is the new cluster's", func() bool {
		found, _, _ := shard.Inspect(t.Context(), shard.Config{URL: url})
		return found.Cluster == c.id()
	})
	s.begin(5) // which is late, and has yet to learn that ID
	check(t, c.WaitReady(deadline(t)))
	c.seatIsTaken("route-1")
	eventually(t, "the late machine has joined", func() bool { return machines[5].id() == c.id() && c.id() != original })
}

// Z59 and Z71. The trial has the original's secret and addresses, and some of the original's seeds run on.
func TestATrialNeverJoinsSeedsOfItsOriginal(t *testing.T) {
	t.Parallel()
	db := pgtest.New(t)
	url := func(name string) string { return db.URLOf(name) + "&pool_max_conns=4" }
	s := newSite(t, fiveMachines(t, fmt.Sprintf("routes = 1\nstore = [%q]", url("postgres")), "mailboxes = 1"))
	machines := s.foundAll()
	c := machines[0]
	check(t, c.WaitReady(deadline(t)))
	c.allSettled("route-1")
	backup := filepath.Join(s.dir, "backup")
	succeeds(t, "Backed up", "backup", "--data", c.Dir, backup)
	db.Run("pg_dump", "--format=custom", "--file=dump", db.URL)
	db.Exec("CREATE DATABASE trial")
	db.Run("pg_restore", "--dbname="+db.URLOf("trial"), "dump")
	killAll(machines[3:])

	restored, fresh := machines[3], machines[4]
	restore := []string{"restore", backup, "--data", restored.Dir + ".trial", "--cluster", s.file(), "--machine", s.host(3)}
	fails(t, "another cluster is running on it", restore...)
	succeeds(t, "Restored", append(restore, "--store", url("trial"))...)
	for _, m := range []cluster{restored, fresh} {
		m.Dir, m.Flags = m.Dir+".trial", append(m.Flags, "--store", url("trial"))
		check(t, m.BeginAgain())
	}
	restored.says("some seeds belong to cluster " + c.id())
	fresh.says("and should be --store number 1 of 1 of cluster " + c.id())
	fails(t, "belongs to cluster "+c.id(), "init", "--admin", restored.Admin)
	c.seatIsFree("route-1")
}

func TestOnlyACopyOfATableIsRestoredInPlace(t *testing.T) {
	cloud := awstest.StartStorage(t)
	name, url := cloud.NewStore(t)
	c := start(t, "--routes", "1", "--store-latency", "0,0", "--store", url)
	c.seatIsFree("route-1")
	c.runsOn()
	original := c.id()
	fails(t, "Restore the table under a new name", c.inPlace("--store", url, "--cluster-id", original)...)

	copied := copyTable(t, cloud, name)
	c.Flags[len(c.Flags)-1] = copied
	c.restoreInPlace("--store", copied)
	check(t, c.WaitReady(deadline(t)))
	c.seatIsTaken("route-1")
	c.Kill()
	c.refuses("it is --store number 1 of 1 of cluster "+original, "--store", url)
	check(t, c.Restart(deadline(t)))
	c.seatIsTaken("route-1")
}

// The second machine has a keeper, and all the shards answer it while the founder is held up.
func TestNoWorkerTakesANewCatalogForALostOne(t *testing.T) {
	t.Parallel()
	absent := "[[machines]]\nhosts = ['NET6']\nshards = 1\n" // for which the founder waits ten seconds
	machines := newSite(t, fiveMachines(t, "routes = 1", "mailboxes = 1")+absent).foundAll()
	check(t, machines[0].WaitReady(deadline(t)))
	for _, m := range machines {
		if strings.Contains(m.Output(), "acknowledged writes may be missing") {
			t.Fatal("a new cluster says that it may have lost writes")
		}
	}
}

// Z30 and Z31. After the backup, the old cluster deletes one route and makes another.
func TestWhatTheOldClustersListSaysLaterStaysOutOfARestore(t *testing.T) {
	t.Parallel()
	old := start(t, "--routes", "1")
	old.seatIsFree("route-1")
	old.allSettled("route-1")
	backup, dir := filepath.Join(t.TempDir(), "backup"), filepath.Join(t.TempDir(), "data")
	succeeds(t, "Backed up", "backup", backup, "--data", old.Dir)
	check(t, old.admin("DELETE", "/v1/routes/route-1", nil, nil))
	check(t, old.admin("PUT", "/v1/routes/later", nil, nil))
	old.seatIsFree("later")
	old.Kill()
	succeeds(t, "Restored", "restore", backup, "--data", dir)
	c := beginIn(t, dir, spawn.Options{Flags: old.Flags})
	check(t, c.WaitReady(deadline(t)))

	c.Kill()
	swap(t, filepath.Join(c.Dir, "store-0"), filepath.Join(old.Dir, "store-0"))
	c.refuses("it is store-0 of cluster " + old.id())
	swap(t, filepath.Join(c.Dir, "store-0"), filepath.Join(old.Dir, "store-0"))
	check(t, c.Restart(deadline(t)))
	c.seatIsTaken("route-1")
	if routes := get[admin.Routes](c, "/v1/routes").Routes; len(routes) != 1 {
		t.Errorf("the restored cluster has %+v", routes)
	}
}

// The founding waits for a machine that was forgotten, and the operator begins again on all of them.
func TestARestoreInPlaceThatIsRepeatedDuringTheFoundingPartsNoMachines(t *testing.T) {
	t.Parallel()
	s := newSite(t, fiveMachines(t, "routes = 0\nreplicas = 1", "mailboxes = 1")+"[[machines]]\nhosts = ['NET6']\nshards = 1\n")
	machines := append(s.foundAll(), s.begin(5))
	c := machines[0]
	check(t, c.WaitReady(deadline(t)))
	route := c.routeWith(func(shards []string) bool { return shards[0] == "store-5" })
	ada := c.sellSeat(route, "ada")
	restore := func(i int) []string { return machines[i].inPlace("--cluster", s.file(), "--machine", s.host(i)) }
	allCards := func(what string, of []cluster, ok func(datadir.Card) bool) {
		for _, m := range of {
			eventually(t, what, func() bool { return ok(must(datadir.ReadCard(m.Dir))) })
		}
	}

	killAll(machines)
	for i := range 5 {
		succeeds(t, "Restored in place", restore(i)...)
	}
	copy(machines, s.foundAll())
	allCards("the seeds have the new ID", machines[:5], func(card datadir.Card) bool { return card.Cluster != "" })
	killAll(machines)
	for i := range 5 {
		args := restore(i)
		before := contents(t, machines[i].Dir)
		out, _ := command(t, nil, args...)
		if !strings.Contains(out, "Restore only the machines that were left out") || !maps.Equal(before, contents(t, machines[i].Dir)) {
			t.Fatalf("a second restore is not turned away during the founding: %s", out)
		}
	}
	succeeds(t, "Restored in place", restore(5)...)
	machines = append(s.beginAll(), s.begin(5))
	check(t, machines[0].WaitReady(deadline(t)))
	machines[0].hasSale(route, ada)

	t.Log("once the founding is over, the cluster can be restored again")
	allCards("the machines have seen the catalog", machines, func(card datadir.Card) bool { return !card.AwaitsCatalog })
	killAll(machines)
	for i := range machines {
		succeeds(t, "Restored in place", restore(i)...)
	}
	machines = append(s.foundAll(), s.begin(5))
	check(t, machines[0].WaitReady(deadline(t)))
	machines[0].hasSale(route, ada)
}

// Only the first seed makes the catalog, so the founding ends with its folder.
func TestAFoundingThatHasLostItsFirstSeedIsReplaced(t *testing.T) {
	t.Parallel()
	s := newSite(t, fiveMachines(t, "routes = 1", "mailboxes = 1")+"[[machines]]\nhosts = ['NET6']\nshards = 1\n")
	machines := append(s.foundAll(), s.begin(5))
	check(t, machines[0].WaitReady(deadline(t)))
	ada := machines[0].sellSeat("route-1", "ada")
	restoreAll := func(flags ...string) {
		killAll(machines)
		for i, m := range machines {
			succeeds(t, "Restored in place", m.inPlace(append(flags, "--cluster", s.file(), "--machine", s.host(i))...)...)
		}
	}
	haveJoined := func(machines []cluster) {
		for _, m := range machines {
			eventually(t, "a shard has the new ID", func() bool {
				stamps, _ := filepath.Glob(filepath.Join(m.Dir, "*", stamp.File))
				return len(stamps) == 1 && must(stamp.ReadFolder(filepath.Dir(stamps[0]))).Cluster != ""
			})
		}
	}

	restoreAll()
	copy(machines, s.foundAll()) // which waits for the sixth
	haveJoined(machines[:5])
	machines[0].Kill()
	check(t, os.Rename(machines[0].Dir, machines[0].Dir+".lost"))
	machines[0], machines[5] = s.begin(0), s.begin(5)
	haveJoined(machines)

	restoreAll("--cluster-id", machines[1].id())
	c := append(s.foundAll(), s.begin(5))[0]
	check(t, c.WaitReady(deadline(t)))
	c.hasSale("route-1", ada)
}
