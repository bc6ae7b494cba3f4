package e2e

import (
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/ferrybook/mayfly/internal/catalog"
	"github.com/ferrybook/mayfly/internal/daemon/admin"
	"github.com/ferrybook/mayfly/internal/daemon/datadir"
	"github.com/ferrybook/mayfly/internal/daemon/membership"
	"github.com/ferrybook/mayfly/internal/proto/members"
	"github.com/ferrybook/mayfly/internal/verify/knownissue"
	"github.com/ferrybook/mayfly/internal/verify/pgtest"
	"github.com/ferrybook/mayfly/internal/verify/spawn"
)

// Bugs TS1, TV4 and TX1. The joined machine starts before the seeds, and its contact has no shards.
func TestAJoinedMachineFollowsTheDatabaseThatWasMoved(t *testing.T) {
	t.Parallel()
	t.Run("its contact has the old file", func(t *testing.T) { followsTheDatabase(t, true, false) })
	t.Run("each seed has a URL of its own", func(t *testing.T) { followsTheDatabase(t, false, true) })
	t.Run("both", func(t *testing.T) { followsTheDatabase(t, true, true) })
}

func followsTheDatabase(t *testing.T, oldContact, seedsDiffer bool) {
	t.Parallel()
	db := pgtest.New(t)
	db.Exec("CREATE DATABASE successor")
	s := newSite(t, fiveMachines(t, fmt.Sprintf("routes = 0\nstore = %q", db.URL), "mailboxes = 1")+"[[machines]]\nhosts = ['NET6']\ngateways = 1")
	machines := s.foundAll()
	machines = append(machines, s.begin(5))
	check(t, machines[5].WaitReady(deadline(t)))
	joined := s.join(6, machines[5])
	check(t, joined.WaitReady(deadline(t)))
	killAll(append(machines, joined))
	db.Run("pg_dump", "--format=custom", "--file=dump", db.URL)
	db.Run("pg_restore", "--dbname="+db.URLOf("successor"), "dump")
	file := string(must(os.ReadFile(s.file())))
	name := func(url string) {
		check(t, os.WriteFile(s.file(), []byte(strings.Replace(file, db.URL, url, 1)), 0o600))
	}
	if !oldContact {
		name(db.URLOf("successor"))
	}
	s.begin(5).says("has not joined its cluster")
	name(db.URLOf("successor"))

	check(t, joined.BeginAgain())
	joined.says("has not joined its cluster")
	right := []string{db.URLOf("successor")}
	for i := range 5 {
		own := fmt.Sprint(db.URLOf("successor"), "&connect_timeout=", 10+i)
		if seedsDiffer {
			name(own)
		}
		if seedsDiffer && oldContact {
			right = append(right, own)
		}
		seed := s.begin(i)
		eventually(t, "it has read the file", func() bool { return seed.Output() != "" })
	}
	check(t, joined.WaitReady(deadline(t)))
	if stores := must(membership.Read(joined.Dir)).Settings["store"]; len(stores) != 1 || !slices.Contains(right, stores[0]) {
		t.Fatalf("it goes on in %s", stores)
	}
	db.Await("EXISTS (SELECT FROM pg_stat_activity WHERE datname = 'successor' AND application_name = 'mayfly_shard_5')")
}

// Bug TS1. The old database runs on, and one machine starts by the file that names it.
func TestAMachineWithAnOutdatedStoreRunsNoShard(t *testing.T) {
	t.Parallel()
	db := pgtest.New(t)
	db.Exec("CREATE DATABASE successor")
	s := newSite(t, fiveMachines(t, fmt.Sprintf("routes = 1\nstore = %q", db.URL), "mailboxes = 1"))
	machines := s.foundAll()
	check(t, machines[0].WaitReady(deadline(t)))
	machines[0].seatIsFree("route-1")
	killAll(machines)
	const onOld = "EXISTS (SELECT FROM pg_stat_activity WHERE datname = 'postgres' AND application_name LIKE 'mayfly_shard_%')"
	db.Await("NOT " + onOld)
	db.Run("pg_dump", "--format=custom", "--file=dump", db.URL)
	db.Run("pg_restore", "--dbname="+db.URLOf("successor"), "dump")

	outdated := s.begin(4)
	outdated.says("has not joined its cluster")
	file := string(must(os.ReadFile(s.file())))
	name := func(url string) {
		check(t, os.WriteFile(s.file(), []byte(strings.Replace(file, db.URL, url, 1)), 0o600))
	}
	name(db.URLOf("successor"))
	for i := range 4 {
		machines[i] = s.begin(i)
	}
	eventually(t, "the outdated machine has said so", func() bool {
		return strings.Contains(outdated.Output(), "its --store is not that of the seeds")
	})
	db.Await("EXISTS (SELECT FROM pg_stat_activity WHERE datname = 'successor' AND application_name = 'mayfly_shard_3')")
	db.Exec("SELECT 1 / (NOT " + onOld + ")::integer")

	outdated.Kill()
	name(strings.Replace(db.URLOf("successor"), "127.0.0.1", "localhost", 1)) // so only the database can show that it is the same
	s.begin(4)
	check(t, machines[0].WaitReady(deadline(t)))
	machines[0].seatIsTaken("route-1")
}

// Bug TS7.
func TestARestoredClusterKeepsItsOriginsLongerRetention(t *testing.T) {
	t.Parallel()
	machines := newSite(t, fiveMachines(t, "routes = 0\nlog-retention = '1000h'", "mailboxes = 1")).foundAll()
	awaitRetention := func(c cluster) (s members.Setting) {
		check(t, c.WaitReady(deadline(t)))
		eventually(t, "every seed has given its retention", func() bool {
			s = must(membership.Read(c.Dir)).List.Settings[members.LogRetention]
			return len(s.Words) == len(machines)
		})
		return s
	}
	awaitRetention(machines[0])
	machines[0].allSettled()
	saved := filepath.Join(t.TempDir(), "backup")
	succeeds(t, "Backed up", "backup", "--data", machines[0].Dir, saved)
	killAll(machines)

	s := newSite(t, fiveMachines(t, "routes = 0", "mailboxes = 1"))
	for i := range machines {
		succeeds(t, "Restored", "restore", saved, "--data", s.data(i), "--cluster", s.file(), "--machine", s.host(i))
	}
	if kept := awaitRetention(s.foundAll()[0]).Value; kept != 1000*time.Hour {
		t.Errorf("the log is kept for %v", kept)
	}
}

// Bug BF3.
func TestASingleMachinesBackupHasItsRetention(t *testing.T) {
	t.Parallel()
	c, saved := start(t, "--routes", "0", "--log-retention", "1000h"), filepath.Join(t.TempDir(), "backup")
	succeeds(t, "Backed up", "backup", "--data", c.Dir, saved)
	s := newSite(t, fiveMachines(t, "routes = 0", "mailboxes = 1"))
	succeeds(t, "Restored", "restore", saved, "--data", s.data(0), "--cluster", s.file(), "--machine", s.host(0))
	if kept := must(datadir.ReadCard(s.data(0))).OriginRetention; kept != 1000*time.Hour {
		t.Errorf("the restored cluster begins with %v", kept)
	}

	dir := t.TempDir()
	succeeds(t, "Restored", "restore", saved, "--data", dir, "--trial")
	check(t, beginIn(t, dir, spawn.Options{Flags: []string{"--routes", "0"}}).WaitReady(deadline(t)))
	if kept := must(datadir.ReadCard(dir)).Retention; kept != 1000*time.Hour {
		t.Errorf("a single machine that is given none runs with %v", kept)
	}
}

// Bug CC6. The machine has lost its folder, and kept its shard and its landmark.
func TestARestoreInPlaceKeepsTheRetentionWithoutAListOfMachines(t *testing.T) {
	t.Parallel()
	s := newSite(t, fiveMachines(t, "routes = 0\nlog-retention = '1000h'", "mailboxes = 1"))
	s.state = stateHome()
	machines := s.foundAll()
	c := machines[0]
	check(t, c.WaitReady(deadline(t)))
	eventually(t, "the landmark has the retention", func() bool {
		return slices.ContainsFunc(datadir.LandmarksIn(datadir.Landmarks(c.Dir)), func(l datadir.Found) bool { return l.Path == c.Dir && l.Memo(l.Cluster).Retention != 0 })
	})
	killAll(machines)
	restore := c.inPlace("--cluster", s.file(), "--machine", s.host(0), "--cluster-id", c.id())
	check(t, errors.Join(os.Remove(filepath.Join(c.Dir, datadir.CardFile)), os.Remove(filepath.Join(c.Dir, datadir.MachinesFile))))
	succeeds(t, "Restored in place", restore...)
	if kept := must(datadir.ReadCard(c.Dir)).OriginRetention; kept != 1000*time.Hour {
		t.Errorf("the restored cluster begins with %v", kept)
	}
}

// Every machine has lost its folder, none has a landmark, and their file says less than the cluster had.
func TestARestoreInPlaceKeepsTheRetentionThatOnlyTheShardsHave(t *testing.T) {
	t.Parallel()
	const longer = "log-retention = '1000h'"
	s := newSite(t, fiveMachines(t, "routes = 0\n"+longer, "mailboxes = 1"))
	machines := s.foundAll()
	retention := func(c cluster) (kept time.Duration) {
		check(t, c.WaitReady(deadline(t)))
		eventually(t, "the catalog has a retention", func() bool {
			kept = must(membership.Read(c.Dir)).List.Settings[members.LogRetention].Value
			return kept != 0
		})
		return kept
	}
	had, id := retention(machines[0]), machines[0].id()
	machines[0].allSettled()
	killAll(machines)
	check(t, os.WriteFile(s.file(), []byte(strings.Replace(string(must(os.ReadFile(s.file()))), longer, "", 1)), 0o600))
	for i, m := range machines {
		restore := m.inPlace("--cluster", s.file(), "--machine", s.host(i), "--cluster-id", id)
		check(t, errors.Join(os.Remove(filepath.Join(m.Dir, datadir.CardFile)), os.RemoveAll(filepath.Join(m.Dir, datadir.MachinesFile))))
		succeeds(t, "Restored in place", restore...)
	}
	var verdict error
	if has := retention(s.foundAll()[0]); has < had {
		verdict = fmt.Errorf("the retention is shortened from %v to %v", had, has)
	}
	knownissue.Expect(t, "CC6", "is shortened", verdict)
}

// Bugs TS3 and TS8. Every seed has lost all. One joined machine has its folder, and the other only a new disk for its shard.
func TestARestoreInPlaceTakesInJoinedMachinesThatNoSeedRemembers(t *testing.T) {
	t.Parallel()
	s := newSite(t, fiveMachines(t, "routes = 1", "mailboxes = 1"))
	machines := s.foundAll()
	c := machines[0]
	check(t, c.WaitReady(deadline(t)))
	whole := s.join(5, c, "--keepers", "1")
	check(t, whole.WaitReady(deadline(t)))
	bare := s.join(6, c)
	check(t, bare.WaitReady(deadline(t)))
	eventually(t, "the first has heard of the second", func() bool { return must(membership.Read(whole.Dir)).List.Has(s.host(6)) })
	whole.awaitCopy(5, "route-1")
	id := c.id()
	killAll(append(machines, whole, bare))

	succeeds(t, "Restored in place", whole.inPlace()...)
	restoreBare := bare.inPlace("--cluster-id", id)
	check(t, errors.Join(os.RemoveAll(bare.Dir), os.MkdirAll(filepath.Join(bare.Dir, "store-6"), 0o700)))
	succeeds(t, "store-6 is EMPTY", restoreBare...)
	for i, m := range machines {
		restore := m.inPlace("--cluster", s.file(), "--machine", s.host(i), "--cluster-id", id)
		check(t, errors.Join(os.RemoveAll(m.Dir), os.Mkdir(m.Dir, 0o700)))
		succeeds(t, "Restored in place", restore...)
	}
	check(t, whole.BeginAgain())
	machines = s.beginAll()
	for _, m := range machines {
		eventually(t, "the seed has learned of the joined machines", func() bool { return must(membership.Read(m.Dir)).List.Has(s.host(6)) })
	}
	c = machines[0]
	c.says("has not joined its cluster")
	check(t, bare.BeginAgain())
	c.found()
	eventually(t, "both are in the new cluster", func() bool { return c.id() != "" && whole.id() == c.id() && bare.id() == c.id() })
	eventually(t, "the founder can read the list of routes", func() bool { return c.listed("route-1").Stage == catalog.Live })
	c.isNoRoute("route-unknown")
	check(t, c.admin("GET", "/v1/routes/route-1", nil, new(admin.Route)))
}

// Bug UB4.
func TestAForgottenMachineIsRestoredOnASharedDatabase(t *testing.T) {
	t.Parallel()
	s := newSite(t, fiveMachines(t, fmt.Sprintf("routes = 1\nstore = %q", pgtest.New(t).URL+"&pool_max_conns=4"), "mailboxes = 1")+"[[machines]]\nhosts = ['NET6']\nshards = 1\n")
	machines := append(s.foundAll(), s.begin(5))
	check(t, machines[5].WaitReady(deadline(t)))
	machines[0].seatIsFree("route-1")
	killAll(machines)
	restore := func(i int) {
		succeeds(t, "Restored in place", machines[i].inPlace("--cluster", s.file(), "--machine", s.host(i))...)
	}
	for i := range 5 {
		restore(i)
	}
	c := s.foundAll()[0]
	c.says("every shard must give its copy of the list of routes: store-5")
	restore(5)
	s.begin(5)
	check(t, c.WaitReady(deadline(t)))
	c.seatIsTaken("route-1")
}
