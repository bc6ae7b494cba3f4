package e2e

import (
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"maps"
	"net/http"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/ferrybook/mayfly/internal/base/httpjson"
	"github.com/ferrybook/mayfly/internal/daemon/datadir"
	"github.com/ferrybook/mayfly/internal/daemon/witness"
	"github.com/ferrybook/mayfly/internal/shard/stamp"
	"github.com/ferrybook/mayfly/internal/verify/awstest"
	"github.com/ferrybook/mayfly/internal/verify/knownissue"
	"github.com/ferrybook/mayfly/internal/verify/pgtest"
	"github.com/ferrybook/mayfly/internal/verify/spawn"
)

// This file has the accidents that would pass off an old or an empty disk as the ledger.
// To rename a folder stands for mounting a volume.

// mountOver puts a folder at a path, and keeps what was there under another name.
func mountOver(t *testing.T, path, volume, hidden string) {
	t.Helper()
	check(t, errors.Join(os.Rename(path, hidden), os.Rename(volume, path)))
}

// allSettled waits until every node of the catalog and of some routes has caught up.
func (c cluster) allSettled(routes ...string) {
	c.t.Helper()
	for _, name := range append(routes, "$catalog") {
		c.settled(name)
	}
}

// routeWith creates routes until one is placed as wanted, and returns its name once it has settled.
func (c cluster) routeWith(wanted func(shards []string) bool) (name string) {
	c.t.Helper()
	eventually(c.t, "a route is placed as wanted", func() bool {
		name = "route-" + rand.Text()
		check(c.t, c.admin("PUT", "/v1/routes/"+name, nil, nil))
		return wanted(shardsOf(c.settled(name)))
	})
	return name
}

func killAll(machines []cluster) {
	for _, m := range machines {
		m.Kill()
	}
}

// Each shard refills on its root disk, and the volumes are mounted afterwards.
func TestVolumesThatAreMountedAfterARollingRebootAreBehind(t *testing.T) {
	t.Parallel()
	machines := newSite(t, fiveMachines(t, "routes = 1", "mailboxes = 1")).foundAll()
	c := machines[0]
	check(t, c.WaitReady(deadline(t)))
	crowd := gather(t, c.client(c.URL(), machines[1].URL()), "route-1")
	shardOn := func(i int) string { return filepath.Join(machines[i].Dir, fmt.Sprint("store-", i)) }
	for i, m := range machines {
		was := c.settled("route-1")
		m.Kill()
		check(t, os.Rename(shardOn(i), shardOn(i)+".volume"))
		check(t, m.Restart(deadline(t)))
		c.refilled("route-1", was, filepath.Base(shardOn(i)))
		c.allSettled()
	}
	crowd.audit()
	c.runsOn()

	exchange := func(in, out string) {
		var revivals []func()
		for i := range machines {
			revivals = append(revivals, c.keepDead(filepath.Base(shardOn(i))))
			mountOver(t, shardOn(i), shardOn(i)+in, shardOn(i)+out)
		}
		for _, revive := range revivals {
			revive()
		}
	}
	exchange(".volume", ".root")
	c.waitsForDisks("route-1")
	c.says("the shard's disk is behind")

	t.Log("the disks that went on are put back")
	exchange(".root", ".volume")
	c.has("route-1", crowd.saved())
}

// The same, but the whole data folder is the volume. Every witness then goes back too, each to
// the moment of its own reboot, and those that know the most start last.
func TestDataFoldersThatAreMountedAfterARollingRebootAreBehind(t *testing.T) {
	t.Parallel()
	s := newSite(t, fiveMachines(t, "routes = 1", "mailboxes = 1"))
	machines := s.foundAll()
	c := machines[0]
	check(t, c.WaitReady(deadline(t)))
	for i, m := range machines {
		was := c.settled("route-1")
		m.runsOn()
		m.Kill()
		check(t, os.Rename(m.Dir, m.Dir+".volume"))
		check(t, m.Restart(deadline(t)))
		c.refilled("route-1", was, fmt.Sprint("store-", i))
		c.allSettled()
	}
	c.seatIsFree("route-1")
	killAll(machines)

	for i, m := range machines {
		mountOver(t, m.Dir, m.Dir+".volume", m.Dir+".root")
		check(t, m.BeginAgain())
		if i == 2 {
			c.says("it waits to hear from")
		}
	}
	c.waitsForDisks("route-1")
}

func TestStaleFoldersUnderTheMountPointsAreBehind(t *testing.T) {
	t.Parallel()
	c := start(t, "--routes", "1")
	c.seatIsFree("route-1")
	c.Kill()
	shard := func(id string) string { return filepath.Join(c.Dir, id) }
	for _, id := range catalogShards {
		copyAll(t, shard(id), shard(id)+".stale")
	}
	check(t, c.Restart(deadline(t)))
	crowd := gather(t, c.client(), "route-1")
	crowd.audit()
	c.runsOn()
	restartWith := func(in, out string, shards ...string) {
		c.Kill()
		for _, id := range shards {
			mountOver(t, shard(id), shard(id)+in, shard(id)+out)
		}
		check(t, c.BeginAgain())
	}

	restartWith(".stale", ".volume", catalogShards...)
	c.waitsForDisks("$catalog")
	c.waitsForDisks("route-1")

	t.Log("with two volumes it still waits, and with three the others refill")
	restartWith(".volume", ".stale", catalogShards[:2]...)
	c.waitsForDisks("route-1")
	restartWith(".volume", ".stale", catalogShards[2])
	c.has("route-1", crowd.saved())
	c.allSettled("route-1")
}

// The routes that go on refill on the empty folders. That must not cost the others their volumes.
func TestAStandInReplacesOnlyTheRecordsThatItHasRefilled(t *testing.T) {
	t.Parallel()
	c := start(t, "--shards", "8", "--routes", "0")
	missing := []string{"store-3", "store-4", "store-5", "store-6"}
	countMissing := func(shards []string) int {
		return len(slices.DeleteFunc(shards, func(id string) bool { return !slices.Contains(missing, id) }))
	}
	stops := c.routeWith(func(shards []string) bool { return countMissing(shards) >= 3 })
	goesOn := c.routeWith(func(shards []string) bool { return countMissing(shards) == 2 })
	c.seatIsFree(stops)
	c.Kill()
	mount := c.unmount(missing...)
	check(t, c.BeginAgain())
	c.waitsForDisks(stops)
	crowd := gather(t, c.client(), goesOn)
	c.allSettled(goesOn)
	c.runsOn()

	mount()
	c.seatIsTaken(stops)
	c.says("the shard's disk is behind")
	crowd.audit()
}

func TestADatabaseThatIsRestoredInPlaceIsBehind(t *testing.T) {
	t.Parallel()
	db := pgtest.New(t)
	c := start(t, "--store", db.URL)
	c.seatIsFree("route-1")
	db.Run("pg_dump", "--format=custom", "--file=dump", db.URL)
	c.seatIsFree("route-2")
	c.runsOn()
	revive := c.withoutWorkers() // whose saved tails would save the booking
	eventually(t, "the restore is not chosen to end a deadlock", func() bool {
		return db.Try("pg_restore", "--clean", "--single-transaction", "--dbname="+db.URL, "dump") == nil
	})
	revive()
	c.waitsForDisks("route-2")

	t.Log("an operator who meant it goes on from the dump")
	c.waitsForDisks("$catalog")
	c.replaceCatalog("--store", db.URL)
	c.mustAcceptLoss("It goes on from the log on", "--all")
	c.seatIsTaken("route-1")
	c.seatIsFree("route-2")
}

// Bug V10. The same under workers that run on. The route stops as before, but their saved tails have the later booking.
func TestADatabaseThatIsRestoredUnderItsWorkersUndoesNoBooking(t *testing.T) {
	t.Parallel()
	db := pgtest.New(t)
	c := start(t, "--store", db.URL)
	c.seatIsFree("route-1")
	c.settled("route-2")
	g := c.group("route-2")
	db.Run("pg_dump", "--format=custom", "--file=dump", db.URL)
	c.seatIsFree("route-2")
	c.runsOn()
	eventually(t, "the restore is not chosen to end a deadlock", func() bool {
		return db.Try("pg_restore", "--clean", "--single-transaction", "--dbname="+db.URL, "dump") == nil
	})
	c.waitsForDisks("route-2")
	c.waitsForDisks("$catalog")
	c.awaitSavedTails(g)
	c.replaceCatalog("--store", db.URL)
	c.mustAcceptLoss("with what workers remembered", "--all")
	c.seatIsTaken("route-1")
	c.seatIsTaken("route-2")
}

// The cluster moves to a copy of its database, and is once started with the old URL.
func TestTheDatabaseThatWasLeftDoesNotDisplaceItsSuccessor(t *testing.T) {
	t.Parallel()
	db := pgtest.New(t)
	db.Exec("CREATE DATABASE successor")
	c := start(t, "--routes", "1", "--store", db.URL)
	c.runsOn()
	c.Kill()
	db.Run("pg_dump", "--format=custom", "--file=dump", db.URL)
	db.Run("pg_restore", "--dbname="+db.URLOf("successor"), "dump")
	runOn := func(url string) cluster {
		return beginIn(t, c.Dir, spawn.Options{Flags: []string{"--routes", "1", "--store", url}})
	}

	c = runOn(db.URLOf("successor"))
	check(t, c.WaitReady(deadline(t)))
	c.seatIsFree("route-1")
	c.runsOn()
	for range 2 {
		c.Kill()
		c = runOn(db.URL)
		c.runsOn()
		c.waitsForDisks("route-1")
	}
	c.Kill()
	c = runOn(db.URLOf("successor"))
	check(t, c.WaitReady(deadline(t)))
	c.seatIsTaken("route-1")
}

// A cluster is once started with the name of another table, which is empty.
func TestAnEmptyTableDoesNotDisplaceTheRealOne(t *testing.T) {
	cloud := awstest.StartStorage(t)
	_, ledger := cloud.NewStore(t)
	_, empty := cloud.NewStore(t)
	c := start(t, "--routes", "1", "--store", ledger)
	c.seatIsFree("route-1")
	c.runsOn()
	c.Kill()

	c.keepsDown("store-0", "its --store is behind: it has counted to 0", "--routes", "1", "--store", empty)
	c = beginIn(t, c.Dir, spawn.Options{Flags: []string{"--routes", "1", "--store", ledger}})
	check(t, c.WaitReady(deadline(t)))
	c.seatIsTaken("route-1")
}

func TestEmptyDataFoldersFoundNothing(t *testing.T) {
	t.Parallel()
	s := newSite(t, fiveMachines(t, "routes = 1", "mailboxes = 1")+"[[machines]]\nhosts = ['NET6']\ngateways = 1\n")
	refusesInit := func(c cluster, want string) {
		t.Helper()
		eventually(t, "init says that "+want, func() bool {
			out, err := c.init()
			if err == nil {
				t.Fatalf("init succeeded: %s", out)
			}
			return strings.Contains(out, want)
		})
	}
	seeds, gateway := s.foundAll(), s.begin(5)
	check(t, gateway.WaitReady(deadline(t)))
	gateway.seatIsFree("route-1")
	refusesInit(gateway, "exists already")

	for _, m := range seeds {
		m.Kill()
		check(t, os.Rename(m.Dir, m.Dir+".volume"))
	}
	seeds = s.beginAll()
	seeds[0].says("see that the data volumes are mounted")
	refusesInit(seeds[2], s.host(5)+" belongs to cluster")
	for _, m := range seeds {
		m.Kill()
		if files := contents(t, m.Dir); len(files) > 0 {
			t.Errorf("%s has %d files", m.Dir, len(files))
		}
		mountOver(t, m.Dir, m.Dir+".volume", m.Dir+".root")
	}
	s.beginAll()
	gateway.seatIsTaken("route-1")
}

// Bug K2.
func TestInitTakesNothingThatItWouldIgnore(t *testing.T) {
	t.Parallel()
	machines := newSite(t, fiveMachines(t, "routes = 0", "mailboxes = 1")).beginAll()
	c := machines[0]
	refusesWhatIsMore := func() {
		t.Helper()
		for path, body := range map[string]any{"/v1/init": map[string]bool{"dry_run": true}, "/v1/init?dry_run=1": nil} {
			var problem *httpjson.Problem
			eventually(t, "the machine answers", func() bool {
				err := c.admin(http.MethodPost, path, body, nil)
				return err == nil || errors.As(err, &problem)
			})
			if problem == nil || problem.Status != http.StatusBadRequest {
				t.Fatalf("%s with %v: %v", path, body, problem)
			}
		}
	}
	refusesWhatIsMore()
	c.found()
	check(t, c.WaitReady(deadline(t)))
	refusesWhatIsMore()
}

// The founder goes back to a snapshot from just after `init`, and no volume is mounted.
func TestAnOldCardDoesNotFoundItsClusterAgain(t *testing.T) {
	t.Parallel()
	s := newSite(t, fiveMachines(t, "routes = 1", "mailboxes = 1"))
	machines := s.foundAll()
	c := machines[0]
	check(t, c.WaitReady(deadline(t)))
	c.seatIsFree("route-1")
	machines[1].runsOn()
	killAll(machines)

	card := must(datadir.ReadCard(c.Dir))
	card.Founding = true
	folder := must(datadir.Lock(c.Dir))
	check(t, folder.WriteCard(card))
	folder.Unlock()
	c.forgetProgress()
	var mounts []func()
	for i, m := range machines {
		mounts = append(mounts, m.unmount(fmt.Sprint("store-", i)))
	}
	c = s.beginAll()[0]
	eventually(t, "the founding is over", func() bool { return !must(datadir.ReadCard(c.Dir)).Founding })
	c.waitsForDisks("$catalog")
	for _, mount := range mounts {
		mount()
	}
	c.seatIsTaken("route-1")
}

// The first seed is late, another machine is later, and a third never comes.
func TestAClusterIsFoundedWithoutEveryMachine(t *testing.T) {
	t.Parallel()
	s := newSite(t, fiveMachines(t, "routes = 2", "mailboxes = 1")+"[[machines]]\nhosts = ['NET[6-7]']\nshards = 1\nlaunchers = 1\n")
	c := s.begin(1)
	c.says("no answer from")
	for i := 2; i < 5; i++ {
		s.begin(i)
	}
	eventually(t, "init says which seed it needs", func() bool {
		out, err := c.init()
		if err == nil {
			t.Fatalf("four seeds have founded a cluster: %s", out)
		}
		return strings.Contains(out, "needs every seed: no answer from ["+s.host(0)+"]")
	})
	s.begin(0)
	c.found()
	check(t, c.WaitReady(deadline(t)))
	crowd := gather(t, c.client(), "route-1")

	t.Log("the other machine is mended, and takes its place")
	s.begin(5)
	c.routeWith(func(shards []string) bool { return slices.Contains(shards, "store-5") })
	c.allSettled("route-1")
	c.keepDead("store-1")
	c.keepDead("store-2")
	check(t, c.admin("PUT", "/v1/routes/later", nil, nil))
	c.isNoRoute("unknown") // which only the catalog can say
	crowd.audit()
}

func TestALoneMachineSaysThatItFoundsAndAClusterIDNeverDoes(t *testing.T) {
	t.Parallel()
	c := start(t, "--routes", "0")
	id := must(datadir.ReadCard(c.Dir)).Cluster
	c.says("Founding a new cluster, " + id)
	refusesToStart(t, filepath.Join(t.TempDir(), "data"), "none of this machine's stores belongs to cluster", "--cluster-id", id)

	t.Log("machines with a cluster file take themselves for ones that have lost their disks")
	machines := newSite(t, fiveMachines(t, "routes = 1\ncluster-id = '"+id+"'", "mailboxes = 1")).beginAll()
	machines[0].waitsForDisks("$catalog")
}

// Only the other two have the newer bookings, and only their folders know of them.
func TestThreeMachinesThatAreRolledBackAreBehind(t *testing.T) {
	t.Parallel()
	s := newSite(t, fiveMachines(t, "routes = 1", "mailboxes = 1"))
	machines := s.foundAll()
	check(t, machines[0].WaitReady(deadline(t)))
	killAll(machines)
	for _, m := range machines[:3] {
		copyAll(t, m.Dir, m.Dir+".snapshot")
	}
	machines = s.beginAll()
	check(t, machines[0].WaitReady(deadline(t)))
	crowd := gather(t, machines[0].client(), "route-1")
	crowd.audit()
	machines[3].runsOn()
	machines[4].runsOn()
	killAll(machines)

	t.Log("the three are up first, and wait for the others' word")
	for i, m := range machines[:3] {
		mountOver(t, m.Dir, m.Dir+".snapshot", m.Dir+".newer")
		machines[i] = s.begin(i)
	}
	c := machines[0]
	c.says("it waits to hear from")
	machines[3], machines[4] = s.begin(3), s.begin(4)
	c.waitsForDisks("route-1")
	if trouble := c.route("route-1").Trouble; !strings.Contains(trouble, "3 of its 5 records") {
		t.Errorf("the route says %q", trouble)
	}

	t.Log("accepting the loss goes on from the newest log")
	c.waitsForDisks("$catalog")
	killAll(machines)
	for i, m := range machines {
		succeeds(t, "Restored in place", m.inPlace("--cluster", s.file(), "--machine", s.host(i))...)
	}
	c = s.foundAll()[0]
	c.awaitShards()
	c.mustAcceptLoss("store-0 behind", "--all")
	c.has("route-1", crowd.saved())
}

// Three seeds go back while the other two are off. Neither time nor a sign that the cluster
// is running may let them vouch for each other: a machine that has stayed up, or their own restart.
func TestSeedsThatAreRolledBackDoNotVouchForEachOther(t *testing.T) {
	t.Parallel()
	for name, sixth := range map[string]string{"beside a gateway": "gateways = 1", "beside a shard": "shards = 1"} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			s := newSite(t, fiveMachines(t, "routes = 1", "mailboxes = 1")+"[[machines]]\nhosts = ['NET6']\n"+sixth)
			survivor := s.begin(5)
			seeds := s.foundAll()
			check(t, seeds[0].WaitReady(deadline(t)))
			killAll(seeds)
			for _, m := range seeds[:3] {
				copyAll(t, m.Dir, m.Dir+".snapshot")
			}
			seeds = s.beginAll()
			check(t, seeds[0].WaitReady(deadline(t)))
			seeds[3].runsOn()
			seeds[4].runsOn()
			killAll(seeds)

			for i, m := range seeds[:3] {
				mountOver(t, m.Dir, m.Dir+".snapshot", m.Dir+".newer")
				seeds[i] = s.begin(i)
			}
			for i, m := range seeds[:3] {
				m.says("it waits to hear from")
				m.Kill()
				seeds[i] = s.begin(i)
				seeds[i].says("it waits to hear from")
			}
			time.Sleep(5 * time.Second) // longer than a machine waits for a seed that it can do without
			s.begin(3)
			s.begin(4)
			survivor.waitsForDisks("$catalog")
		})
	}
}

// Three seeds go back to a time when the other two were already away, so no seed knows better.
func TestAGatewayThatStaysUpKnowsThatTheSeedsAreBehind(t *testing.T) {
	t.Parallel()
	s := newSite(t, fiveMachines(t, "routes = 1", "mailboxes = 1")+"[[machines]]\nhosts = ['NET6']\ngateways = 1\n")
	seeds, gateway := s.foundAll(), s.begin(5)
	check(t, gateway.WaitReady(deadline(t)))
	gateway.seesRunOn(0, 1, 2, 3, 4)
	gateway.group("route-1")
	eventually(t, "three seeds are copied in a short pause, while the other two are dead", func() bool {
		gateway.allSettled("route-1")
		killAll(seeds[3:])
		began := time.Now()
		copyTogether(seeds[:3], func(i int) string { return seeds[i].Dir + ".snapshot" })
		if time.Since(began) < 700*time.Millisecond {
			return true
		}
		// A pause of a second counts as a restart, after which the three wait for the other two.
		for _, m := range seeds[:3] {
			check(t, os.RemoveAll(m.Dir+".snapshot"))
		}
		seeds[3], seeds[4] = s.begin(3), s.begin(4)
		gateway.seesRunOn(0, 1, 2, 3, 4)
		return false
	})
	gateway.seatIsFree("route-1")
	gateway.seesRunOn(0, 1, 2)
	killAll(seeds[:3])

	for _, m := range seeds[:3] {
		mountOver(t, m.Dir, m.Dir+".snapshot", m.Dir+".newer")
	}
	seeds = s.beginAll()
	gateway.waitsForDisks("route-1")

	t.Log("the newer folders are put back")
	killAll(seeds[:3])
	for i, m := range seeds[:3] {
		mountOver(t, m.Dir, m.Dir+".newer", m.Dir+".snapshot")
		s.begin(i)
	}
	gateway.seatIsTaken("route-1")
}

// seesRunOn is runsOn for some of the shards.
func (c cluster) seesRunOn(shards ...int) {
	c.t.Helper()
	before := must(witness.Recall(c.Dir))
	eventually(c.t, "the shards have run on", func() bool {
		now := must(witness.Recall(c.Dir))
		return !slices.ContainsFunc(shards, func(n int) bool { return now[n].Count() < before[n].Count()+4 })
	})
}

// The snapshots are from before a stop, so the seeds begin an instance that the front machine is not in.
func TestAFrontMachineKnowsThatEveryStoreMachineIsBehind(t *testing.T) {
	t.Parallel()
	s := newSite(t, fiveMachines(t, "routes = 1", "mailboxes = 1")+"[[machines]]\nhosts = ['NET6']\nkeepers = 1\ngateways = 1\n")
	stores, front := s.foundAll(), s.begin(5)
	check(t, front.WaitReady(deadline(t)))
	front.seesRunOn(0, 1, 2, 3, 4)
	front.group("route-1") // keepers know of no other routes than those in the shards' copies, once the catalog stops
	front.allSettled("route-1")
	killAll(append(stores, front))
	for _, m := range stores {
		copyAll(t, m.Dir, m.Dir+".snapshot")
	}
	stores, front = s.beginAll(), s.begin(5)
	check(t, front.WaitReady(deadline(t)))
	front.seatIsFree("route-1")
	front.runsOn()

	killAll(stores)
	for _, m := range stores {
		mountOver(t, m.Dir, m.Dir+".snapshot", m.Dir+".newer")
	}
	for _, m := range s.beginAll() {
		m.says("the shard's disk is behind")
	}
	front.waitsForDisks("route-1")
}

// Bug A38. A route of one node needs its launcher's word on the clock.
func TestARouteOfOneNodeServesWhileEveryLaunchersUpHangs(t *testing.T) {
	t.Parallel()
	text := strings.Replace(fiveMachines(t, "routes = 1\nreplicas = 1", "mailboxes = 1"), "launchers = 1\n", "", 1)
	s := newSite(t, text+"[[machines]]\nhosts = ['NET[6-10]']\nlaunchers = 1\n")
	c, launchers := s.foundAll()[0], []cluster{s.begin(5), s.begin(6), s.begin(7), s.begin(8), s.begin(9)}
	check(t, c.WaitReady(deadline(t)))
	c.seatIsFree("route-1")
	for _, m := range launchers {
		check(t, syscall.Kill(m.PID(), syscall.SIGSTOP))
		defer syscall.Kill(m.PID(), syscall.SIGCONT)
	}
	time.Sleep(12 * time.Second) // longer than their last word on the clock lasts

	opened, ctx := make(chan error, 1), deadline(t)
	go func() {
		_, err := c.client().Route("route-1").Sailing("dusk").Open(ctx, 10)
		opened <- err
	}()
	// It has five seconds. Those stand still while the cores are too busy for the catalog, which needs no such word, to answer.
	tick := time.Tick(100 * time.Millisecond)
	for range 50 {
		c.isNoRoute("unknown")
		if <-tick; len(opened) > 0 {
			check(t, <-opened)
			return
		}
	}
	t.Error("the route has not answered in five seconds")
}

// Bugs A14 and A38. While `up` is frozen, its shard must tell the witnesses itself.
func TestShardsWhoseUpsAreFrozenAnswerOnlyWhileAWitnessHearsThem(t *testing.T) {
	t.Parallel()
	machines := newSite(t, fiveMachines(t, "routes = 1", "mailboxes = 1")).foundAll()
	c := machines[0]
	check(t, c.WaitReady(deadline(t)))
	c.allSettled("route-1")
	crowd := gather(t, c.client(), "route-1")
	freeze := func(machines ...cluster) {
		for _, m := range machines {
			check(t, syscall.Kill(m.PID(), syscall.SIGSTOP))
			t.Cleanup(func() { syscall.Kill(m.PID(), syscall.SIGCONT) })
		}
	}
	t.Log("three such shards serve on, for longer than a lease, and the others hear of it")
	freeze(machines[2:]...)
	before := must(witness.Recall(c.Dir))
	eventually(t, "a witness notes their counts", func() bool {
		now := must(witness.Recall(c.Dir))
		return !slices.ContainsFunc([]int{2, 3, 4}, func(n int) bool { return now[n].Count() < before[n].Count()+6 })
	})
	crowd.progress()

	t.Log("so do all five, which then witness each other")
	freeze(machines[:2]...)
	before = must(witness.Recall(c.Dir))
	eventually(t, "a deputy notes their counts", func() bool {
		now := must(witness.Recall(c.Dir))
		return !slices.ContainsFunc([]int{1, 2, 3, 4}, func(n int) bool { return now[n].Count() < before[n].Count()+5 })
	})
	crowd.progress()

	t.Log("once no witness saves their counts, they confirm nothing")
	for _, m := range machines {
		file := filepath.Join(m.Dir, datadir.DeputyFile+stamp.Unfinished)
		eventually(t, "a folder is in the deputy's way", func() bool { return os.Mkdir(file, 0o700) == nil })
	}
	time.Sleep(6 * time.Second) // the lease, which no `up` is left to report on
	ctx, cancel := context.WithTimeout(t.Context(), 2*time.Second)
	defer cancel()
	if err := c.holdSeat(ctx, "route-1", "eve"); !errors.Is(err, context.DeadlineExceeded) {
		t.Fatalf("no witness hears of the shards, and a call got %v", err)
	}

	for _, frozen := range machines {
		check(t, syscall.Kill(frozen.PID(), syscall.SIGCONT))
	}
	for _, frozen := range machines {
		frozen.says("the shard's lease has lapsed")
		frozen.says("its machine's `up` does not answer")
		frozen.says("the shard's lease holds again")
	}
	c.allSettled("route-1")
	crowd.audit()
}

// A lone machine's folder is the only witness of its shards, and `up` is what writes it as a rule.
func TestALoneMachineServesWhileItsUpIsFrozen(t *testing.T) {
	t.Parallel()
	c := start(t, "--routes", "1")
	route := c.client().Route("route-1")
	open := func(ctx context.Context, sailing string) error {
		_, err := route.Sailing(sailing).Open(ctx, 8)
		return err
	}
	check(t, open(deadline(t), "before"))
	check(t, syscall.Kill(c.PID(), syscall.SIGSTOP))
	t.Cleanup(func() { syscall.Kill(c.PID(), syscall.SIGCONT) })

	var err error
	for i := 0; i < 30 && err == nil; i++ {
		time.Sleep(time.Second)
		ctx, cancel := context.WithTimeout(t.Context(), 5*time.Second)
		err = open(ctx, fmt.Sprint("frozen-", i))
		cancel()
	}
	check(t, syscall.Kill(c.PID(), syscall.SIGCONT))
	check(t, open(deadline(t), "after"))
	check(t, err)
}

// seatIsSoldAgain returns an error if a seat that was held can be held again.
func (c cluster) seatIsSoldAgain(route string) error {
	if c.holdSeat(deadline(c.t), route, "bob") == nil {
		return errors.New("a seat is sold twice")
	}
	return nil
}

// sellsAndGoesBack has a lone machine sell a seat, kills it, and puts back an earlier copy of its folder.
func (c cluster) sellsAndGoesBack() {
	c.Kill()
	copyAll(c.t, c.Dir, c.Dir+".snapshot")
	check(c.t, c.Restart(deadline(c.t)))
	c.seatIsFree("route-1")
	c.runsOn()
	c.Kill()
	mountOver(c.t, c.Dir, c.Dir+".snapshot", c.Dir+".newer")
}

// It leaves the same bytes as a power cut at the moment of the snapshot.
func TestALoneMachineGoesBackWhole(t *testing.T) {
	t.Parallel()
	c := start(t, "--routes", "1")
	c.sellsAndGoesBack()
	check(t, c.Restart(deadline(t)))
	knownissue.Expect(t, "N1", "a seat is sold twice", c.seatIsSoldAgain("route-1"))
}

func TestALoneMachinesWholeFolderGoesBack(t *testing.T) {
	t.Parallel()
	c := startWith(t, spawn.Options{StateHome: stateHome(), Flags: []string{"--routes", "1"}})
	c.sellsAndGoesBack()
	check(t, c.BeginAgain())
	c.waitsForDisks("$catalog")
	c.says("the data folder is older than this machine remembers")
	c.Kill()
	mountOver(t, c.Dir, c.Dir+".newer", c.Dir+".snapshot")
	check(t, c.Restart(deadline(t)))
	c.seatIsTaken("route-1")
}

// It leaves the same bytes as the first day, so only `init` can tell the two apart.
func TestALoneMachinesWholeFolderIsMissing(t *testing.T) {
	t.Parallel()
	c := start(t, "--routes", "1")
	c.seatIsFree("route-1")
	fails(t, "in use", "init", "--data", c.Dir)
	c.Kill()
	check(t, os.Rename(c.Dir, c.Dir+".volume"))
	c.refuses("holds no cluster")
	check(t, os.Mkdir(c.Dir, 0o700)) // which fails if `up` has made it
	c.refuses("holds no cluster")

	check(t, errors.Join(os.Remove(c.Dir), os.Rename(c.Dir+".volume", c.Dir)))
	before := contents(t, c.Dir)
	fails(t, "the cluster exists already", "init", "--data", c.Dir)
	card := filepath.Join(c.Dir, "cluster.json")
	check(t, os.Rename(card, c.Dir+".card"))
	fails(t, "the cluster exists already", "init", "--data", c.Dir)
	check(t, os.Rename(c.Dir+".card", card))
	if !maps.Equal(before, contents(t, c.Dir)) {
		t.Error("an init that was refused changed the folder")
	}
	check(t, c.Restart(deadline(t)))
	check(t, c.seatIsSoldAgain("route-1"))
}

func TestAMachineThatASecondRestoreForgetsStaysOut(t *testing.T) {
	t.Parallel()
	s := newSite(t, fiveMachines(t, "routes = 0", "mailboxes = 1")+"[[machines]]\nhosts = ['NET6']\nshards = 1\n")
	machines := append(s.foundAll(), s.begin(5))
	check(t, machines[0].WaitReady(deadline(t)))
	route := machines[0].routeWith(func(shards []string) bool { return slices.Contains(shards, "store-5") })
	backup := filepath.Join(s.dir, "backup")
	succeeds(t, "Backed up", "backup", "--data", machines[0].Dir, backup)
	restore := func(count int) {
		killAll(machines[:count])
		for i := range count {
			check(t, os.RemoveAll(s.data(i)))
			succeeds(t, "Restored", "restore", backup, "--data", s.data(i), "--cluster", s.file(), "--machine", s.host(i))
			machines[i] = s.begin(i)
		}
		machines[0].found()
	}
	restore(6)
	check(t, machines[0].WaitReady(deadline(t)))
	machines[0].seatIsFree(route)
	machines[5].runsOn()

	restore(5)
	if machines[0].id() == machines[5].id() {
		t.Error("two restores of one backup have one ID")
	}
	machines[5].says("this machine's folder belongs to cluster " + machines[5].id())
	machines[0].says("every shard must give its copy of the list of routes: store-5")

	t.Log("it is restored too, and the drill's bookings are gone")
	machines[5].Kill()
	check(t, os.RemoveAll(s.data(5)))
	succeeds(t, "Restored", "restore", backup, "--data", s.data(5), "--cluster", s.file(), "--machine", s.host(5))
	s.begin(5)
	machines[0].seatIsFree(route)
}

// The rest are ordinary actions, for which a healthy cluster must not be refused.

func TestAShardThatNeverExistedIsTakenOutAgain(t *testing.T) {
	t.Parallel()
	s := newSite(t, fiveMachines(t, "routes = 1", "mailboxes = 1"))
	machines := s.foundAll()
	c := machines[0]
	check(t, c.WaitReady(deadline(t)))
	crowd := gather(t, c.client(c.URL(), machines[1].URL()), "route-1")
	good := string(must(os.ReadFile(s.file())))
	takeUp := func(text string, gateways int) {
		check(t, os.WriteFile(s.file(), []byte(text), 0o600))
		eventually(t, "every machine has read the file", func() bool {
			return !slices.ContainsFunc(machines, func(m cluster) bool { return len(m.machine(s.host(2)).Servers) != 3+gateways })
		})
	}
	takeUp(good+"[[machines]]\nhosts = ['"+s.host(8)+"']\nshards = 1\n[[machines]]\nhosts = ['"+s.host(2)+"']\ngateways = 1\n", 1)
	takeUp(good, 0)
	succeeds(t, "5 shards", "backup", "--data", c.Dir, filepath.Join(s.dir, "backup"))
	for _, m := range machines[:3] {
		m.Kill()
		check(t, m.Restart(deadline(t)))
		c.allSettled("route-1")
	}
	crowd.audit()
}

func TestAMachineWithAMailboxIsReplacedUnderAnotherName(t *testing.T) {
	t.Parallel()
	s := newSite(t, fiveMachines(t, "routes = 1", "")+"[[machines]]\nhosts = ['NET3', 'NET4', 'NET5']\nmailboxes = 1\n")
	machines := s.foundAll()
	c := machines[0]
	check(t, c.WaitReady(deadline(t)))
	crowd := gather(t, c.client(), "route-1")
	machines[4].Kill()
	text := strings.NewReplacer(`[1-5]"`, `[1-4]", "`+s.host(8)+`"`, s.host(4), s.host(8)).Replace(string(must(os.ReadFile(s.file()))))
	check(t, os.WriteFile(s.file(), []byte(text), 0o600))
	check(t, s.begin(8).WaitReady(deadline(t)))
	eventually(t, "it runs the shard", func() bool { return c.process("store-4").Host == s.host(8) })
	crowd.audit()
}

func TestMachinesMoveToAnotherNetworkWithTheirDisks(t *testing.T) {
	t.Parallel()
	text := fiveMachines(t, "routes = 1", "mailboxes = 1")
	before, after := newSite(t, text), newSite(t, text)
	machines := before.foundAll()
	check(t, machines[0].WaitReady(deadline(t)))
	machines[0].seatIsFree("route-1")
	killAll(machines)
	for i := range machines {
		check(t, os.Rename(before.data(i), after.data(i)))
	}
	c := after.beginAll()[0]
	check(t, c.WaitReady(deadline(t)))
	c.seatIsTaken("route-1")
}

func TestUpStartsWhileOneDatabaseIsDown(t *testing.T) {
	t.Parallel()
	most, one := pgtest.New(t), pgtest.New(t)
	flags := []string{"--routes", "1", "--store", one.URL}
	for _, name := range []string{"a", "b", "c", "d"} {
		most.Exec("CREATE DATABASE " + name)
		flags = append(flags, "--store", most.URLOf(name))
	}
	c := start(t, flags...)
	crowd := gather(t, c.client(), "route-1")
	c.allSettled("route-1")
	one.Kill()
	c.Kill()
	check(t, c.Restart(deadline(t)))
	crowd.progress()
	one.Start()
	c.allSettled("route-1")
	crowd.audit()
}

// A power cut takes the folder's last seconds with it, and the volumes are mounted late.
func TestAFolderThatLagsDoesNotRefuseItsOwnDisks(t *testing.T) {
	t.Parallel()
	c := start(t, "--routes", "1")
	crowd := gather(t, c.client(), "route-1")
	file := filepath.Join(c.Dir, datadir.ProgressFile)
	onDisk := must(os.ReadFile(file))
	c.runsOn()
	crowd.audit()
	c.Kill()
	check(t, os.WriteFile(file, onDisk, 0o600))
	mount := c.unmount(catalogShards...)
	check(t, c.BeginAgain())
	c.waitsForDisks("$catalog")
	c.runsOn()
	mount()
	c.has("route-1", crowd.saved())
}

func TestAnOlderDataFolderDoesNotRefuseItsDatabase(t *testing.T) {
	t.Parallel()
	db := pgtest.New(t)
	c := startWith(t, spawn.Options{StateHome: stateHome(), Flags: []string{"--routes", "1", "--store", db.URL}})
	c.runsOn()
	c.copyTo(c.Dir + ".snapshot")
	c.Kill()
	db.Stop()
	db.Start() // under a boot that the snapshot has never heard of
	check(t, c.Restart(deadline(t)))
	c.seatIsFree("route-1")
	c.Kill()
	mountOver(t, c.Dir, c.Dir+".snapshot", c.Dir+".newer")
	check(t, c.Restart(deadline(t)))
	c.seatIsTaken("route-1")
}

// If their shards restarted, the route would wait for the dead machine.
func TestTheSeedsReturnWhileAMachineIsDead(t *testing.T) {
	t.Parallel()
	s := newSite(t, fiveMachines(t, "routes = 0", "mailboxes = 1")+
		"[[machines]]\nhosts = ['NET[6-8]']\nshards = 1\nlaunchers = 1\n[[machines]]\nhosts = ['NET9', 'NET10']\nshards = 1\n")
	seeds := s.foundAll()
	var others []cluster
	for i := 5; i < 10; i++ {
		others = append(others, s.begin(i))
	}
	c := seeds[0]
	for _, m := range append(others, c) { // a route that is created sooner shuns their shards
		check(t, m.WaitReady(deadline(t)))
	}

	// The route has a majority on the machines that run on, and a record on the dead one.
	route := c.routeWith(func(shards []string) bool {
		beyond := slices.DeleteFunc(shards, func(id string) bool { return slices.Contains(catalogShards, id) })
		return len(beyond) >= 4 && slices.Contains(beyond, "store-9")
	})
	c.seatIsFree(route)
	others[4].Kill()
	killAll(seeds)
	c = s.beginAll()[0]
	c.seatIsTaken(route)
}

func TestShardsRestartWhileASeedIsDead(t *testing.T) {
	t.Parallel()
	machines := newSite(t, fiveMachines(t, "routes = 1", "mailboxes = 1")).foundAll()
	c := machines[0]
	check(t, c.WaitReady(deadline(t)))
	crowd := gather(t, c.client(), "route-1")
	c.allSettled("route-1")
	machines[4].Kill()
	for _, id := range []string{"store-0", "store-1"} {
		was := c.process(id).PID
		revive := c.keepDead(id)
		route, catalog := c.route("route-1"), c.route("$catalog")
		revive()
		eventually(t, id+" has restarted", func() bool { return !slices.Contains([]int{0, was}, c.process(id).PID) })
		crowd.progress()
		// The other three records can make that progress. To restart one of them too soon is known issue L3.
		c.rejoined(route, id)
		c.rejoined(catalog, id)
	}
	crowd.audit()
}

func TestABackupDoesWithoutAShardThatIsDown(t *testing.T) {
	t.Parallel()
	c := start(t, "--shards", "8")
	crowd := gather(t, c.client(), "route-1")
	down := shardsOf(c.settled("route-1"))[0]
	c.keepDead(down)
	crowd.progress()
	saved := crowd.saved()
	dir := t.TempDir()
	backup, restored := filepath.Join(dir, "backup"), filepath.Join(dir, "restored")
	succeeds(t, down+" did not answer", "backup", "--data", c.Dir, backup)
	succeeds(t, "The backup is whole", "restore", backup, "--check")
	succeeds(t, "Restored", "restore", backup, "--data", restored)
	trial := beginIn(t, restored, spawn.Options{Flags: c.Flags})
	check(t, trial.WaitReady(deadline(t)))
	trial.has("route-1", saved)
	crowd.audit()
}
