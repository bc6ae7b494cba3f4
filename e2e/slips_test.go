package e2e

import (
	"bufio"
	"context"
	"errors"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/ferrybook/mayfly/internal/catalog"
	"github.com/ferrybook/mayfly/internal/daemon/datadir"
	"github.com/ferrybook/mayfly/internal/daemon/witness"
	"github.com/ferrybook/mayfly/internal/node/wal"
	"github.com/ferrybook/mayfly/internal/proto/group"
	"github.com/ferrybook/mayfly/internal/records"
	"github.com/ferrybook/mayfly/internal/shard/stamp"
	"github.com/ferrybook/mayfly/internal/verify/pgtest"
	"github.com/ferrybook/mayfly/internal/verify/spawn"
	"github.com/ferrybook/mayfly/store"
	"github.com/ferrybook/mayfly/store/diskstore"
)

// fails checks that a command of mayfly fails, and says why.
func fails(t *testing.T, want string, args ...string) {
	t.Helper()
	out, err := command(t, nil, args...)
	if err == nil || !strings.Contains(out, want) {
		t.Errorf("%v: %v; want %q in:\n%s", args, err, want, out)
	}
}

func succeeds(t *testing.T, want string, args ...string) {
	t.Helper()
	out, err := command(t, nil, args...)
	if err != nil || !strings.Contains(out, want) {
		t.Fatalf("%v: %v; want %q in:\n%s", args, err, want, out)
	}
}

// runsOn waits until a machine's folder has seen each shard come further than it has now, by
// more than any witness lags.
func (c cluster) runsOn() {
	c.t.Helper()
	var before map[int]witness.History
	eventually(c.t, "the shards have counted", func() bool {
		before = must(witness.Recall(c.Dir))
		return len(before) > 0
	})
	eventually(c.t, "the shards have run on", func() bool {
		now := must(witness.Recall(c.Dir))
		for shard, was := range before {
			if now[shard].Count() < was.Count()+4 {
				return false
			}
		}
		return true
	})
}

func TestTwoMachinesThatAreAddedNeverRunOneShard(t *testing.T) {
	t.Parallel()
	text := fiveMachines(t, "routes = 1", "mailboxes = 1")
	most := newSite(t, text)
	few := site{t, most.network, t.TempDir(), ""}
	list := func(s site, added string) {
		check(t, os.WriteFile(s.file(), []byte(strings.ReplaceAll(text+added, "NET", s.network)), 0o600))
	}
	list(few, "")
	seeds := []cluster{most.begin(0), few.begin(1), most.begin(2), most.begin(3), few.begin(4)}
	seeds[0].found()
	check(t, seeds[0].WaitReady(deadline(t)))
	shardHosts := func(c cluster) []string {
		card, _ := datadir.ReadCard(c.Dir) // a new machine has none yet
		return card.ShardHosts
	}

	const inOrder, swapped = "[[machines]]\nhosts = ['NET6', 'NET7']\nshards = 1\n", "[[machines]]\nhosts = ['NET7', 'NET6']\nshards = 1\n"
	list(most, inOrder)
	list(few, swapped)
	added := []cluster{most.begin(5), few.begin(6)}
	eventually(t, "each runs a shard, and all agree on which", func() bool {
		hosts := shardHosts(seeds[0])
		return len(seeds[0].processes("store")) == 7 &&
			!slices.ContainsFunc(slices.Concat(seeds, added), func(c cluster) bool { return !slices.Equal(shardHosts(c), hosts) })
	})
	for i, c := range added {
		own := filepath.Join(c.Dir, fmt.Sprint("store-", slices.Index(shardHosts(c), most.host(5+i))))
		if folders := must(filepath.Glob(filepath.Join(c.Dir, "store-*"))); slices.ContainsFunc(folders, func(f string) bool { return f != own }) {
			t.Errorf("the machine of %s has %v", own, folders)
		}
	}

	t.Log("a running machine is given another shard")
	list(few, swapped+"[[machines]]\nhosts = ['NET7']\nshards = 1\n")
	eventually(t, "it runs it", func() bool { return seeds[0].process("store-7").Host == few.host(6) })
}

func TestATrialIsRefusedEachOfTheOriginalsDatabases(t *testing.T) {
	t.Parallel()
	db := pgtest.New(t)
	db.Exec("CREATE DATABASE one", "CREATE DATABASE two")
	stores := func(first, second string) []string {
		return []string{"--store", db.URLOf(first) + "&pool_max_conns=4", "--store", db.URLOf(second) + "&pool_max_conns=4"}
	}
	c := start(t, stores("one", "two")...)
	c.seatIsFree("route-1")
	dir := t.TempDir()
	backup, trial, copied := filepath.Join(dir, "backup"), filepath.Join(dir, "trial"), filepath.Join(dir, "copy")
	succeeds(t, "Backed up", "backup", "--data", c.Dir, backup)
	succeeds(t, "Restored", "restore", backup, "--data", trial)
	db.Run("pg_dump", "--format=custom", "--file=dump", db.URLOf("one"))
	db.Exec("CREATE DATABASE trial")
	db.Run("pg_restore", "--dbname="+db.URLOf("trial"), "dump")
	refusesToStart(t, trial, "store-1: another cluster is running on it", stores("trial", "two")...)

	t.Log("while the original is stopped")
	check(t, c.Stop())
	check(t, exec.Command("cp", "-a", c.Dir, copied).Run())
	db.Stop()
	db.Start()
	refusesToStart(t, trial, "store-1: it is the very store", stores("trial", "two")...)
	refusesToStart(t, copied, "it is the very store", stores("one", "two")...)

	t.Log("a lost data folder is restored, and takes the stores over")
	id := must(datadir.ReadCard(c.Dir)).Cluster
	heir := beginIn(t, trial, spawn.Options{Flags: append(stores("one", "two"), "--routes", "2", "--cluster-id", id)})
	check(t, heir.WaitReady(deadline(t)))
	heir.seatIsTaken("route-1")
}

func TestABackupOfMissingDisksIsNotCalledWhole(t *testing.T) {
	t.Parallel()
	c := start(t)
	dir := filepath.Join(t.TempDir(), "backup")
	fails(t, "inside the data folder", "backup", "--data", c.Dir, filepath.Join(c.Dir, "store-1", "backup"))
	c.wipe("store-0", "store-1", "store-2") // together, or a group could refill two before the third is lost
	c.waitsForDisks("route-1")
	fails(t, "most of the records of $catalog, route-", "backup", "--data", c.Dir, dir)
	succeeds(t, "PARTIAL", "backup", "--data", c.Dir, dir, "--partial")
	fails(t, "it is partial", "restore", dir, "--check")

	t.Log("neither a backup nor a shard's folder is taken for a new cluster's")
	refusesToStart(t, dir, "is a backup")
	check(t, os.Remove(filepath.Join(dir, datadir.BackupFile)))
	refusesToStart(t, dir, "is a backup")
	c.Kill()
	refusesToStart(t, filepath.Join(c.Dir, "store-4"), "is one shard's folder")
}

func TestOldDisksDoNotUndoWhatCameAfterAnAcceptedLoss(t *testing.T) {
	t.Parallel()
	c := start(t, "--shards", "8", "--routes", "0")
	route := c.routeThatSparesCatalog()
	shards, old, recent := shardsOf(c.route(route)), t.TempDir(), t.TempDir()
	c.settled("$catalog")
	c.exchangeDisks(old, recent, c.killWorkers, shards...)
	c.waitsForDisks(route)
	c.mustAcceptLoss("Everything is lost", "--all")
	c.seatIsFree(route)

	c.exchangeDisks(recent, old, func() {}, shards...)
	c.waitsForDisks(route)

	t.Log("beside the new disks, old ones are refilled")
	c.exchangeDisks(old, recent, func() {}, shards[2:]...)
	c.seatIsTaken(route)
}

func TestALostCatalogIsNotReplacedWhileAShardIsDown(t *testing.T) {
	t.Parallel()
	c := start(t, "--shards", "7")
	c.awaitCopy(6, "route-1")
	c.keepDead("store-5")
	c.wipe(catalogShards...)
	c.waitsForDisks("$catalog")
	fails(t, "restore --in-place", "accept-loss", "--admin", c.Admin, "$catalog", "--yes")

	succeeds(t, "Restored in place", c.inPlace()...)
	inUse := must(diskstore.Open(filepath.Join(c.Dir, "store-5")))
	check(t, c.BeginAgain())
	c.says("the cluster is not ready yet")
	ctx, cancel := context.WithTimeout(t.Context(), time.Second)
	defer cancel()
	if err := c.holdSeat(ctx, "unknown", "eve"); !errors.Is(err, context.DeadlineExceeded) {
		t.Errorf("without a shard that may list it, an unknown name got %v", err)
	}
	check(t, inUse.Close())
	c.isNoRoute("unknown")
}

func TestAShardWithoutItsStampRefills(t *testing.T) {
	t.Parallel()
	c := start(t)
	c.seatIsFree("route-1")
	c.Kill()
	check(t, os.Truncate(filepath.Join(c.Dir, "store-1", stamp.File), 0))
	check(t, os.Remove(filepath.Join(c.Dir, "store-2", stamp.File)))
	check(t, c.Restart(deadline(t)))
	c.says("set its data aside")
	c.seatIsTaken("route-1")
}

func TestTheOriginalsDiskIsRefusedByACopyThatHasRun(t *testing.T) {
	t.Parallel()
	c := start(t, "--routes", "0")
	copied := filepath.Join(t.TempDir(), "copy")
	c.copyTo(copied)
	trial := beginIn(t, copied, spawn.Options{Flags: c.Flags})
	check(t, trial.WaitReady(deadline(t)))
	trial.Kill()
	c.runsOn()
	c.runsOn() // by more than its folder can have lagged at the copy, too
	c.Kill()
	swap(t, filepath.Join(c.Dir, "store-3"), filepath.Join(copied, "store-3"))
	trial.keepsDown("store-3", "it was last used by another copy")
}

// Both restores have one ID, since they are of one backup and on the same hosts.
func TestTwoRestoresOfOneBackupDoNotMix(t *testing.T) {
	t.Parallel()
	lone := start(t, "--routes", "1")
	s := newSite(t, fiveMachines(t, "routes = 1", "mailboxes = 1"))
	backup := filepath.Join(s.dir, "backup")
	succeeds(t, "Backed up", "backup", "--data", lone.Dir, backup)
	check(t, lone.Stop())
	restore := func(i int) {
		succeeds(t, "Restored", "restore", backup, "--data", s.data(i), "--cluster", s.file(), "--machine", s.host(i))
	}
	run := func() []cluster {
		for i := range 5 {
			restore(i)
		}
		machines := s.foundAll()
		check(t, machines[0].WaitReady(deadline(t)))
		return machines
	}

	first := run()
	firstID := first[0].id()
	for _, m := range first {
		m.Kill()
		check(t, os.Rename(m.Dir, m.Dir+".first"))
	}
	second := run()
	m := second[3]

	t.Log("a machine is given its whole folder from the first")
	m.Kill()
	swap(t, m.Dir, m.Dir+".first")
	check(t, m.BeginAgain())
	m.says("this machine's folder belongs to cluster " + firstID)

	t.Log("it is restored again, and given only that disk")
	m.Kill()
	check(t, os.Rename(m.Dir, m.Dir+".aside"))
	restore(3)
	swap(t, filepath.Join(m.Dir, "store-3"), filepath.Join(m.Dir+".aside", "store-3"))
	m.refuses("it is store-3 of cluster "+firstID, m.Flags...)

	t.Log("what that folder remembered has cost no other shard its records")
	m.Kill()
	swap(t, m.Dir, m.Dir+".first")
	for _, m := range second {
		m.Kill()
	}
	check(t, s.beginAll()[0].WaitReady(deadline(t)))
}

func TestARealClusterInjectsOnlyWhatItIsAskedTo(t *testing.T) {
	t.Parallel()
	db := pgtest.New(t)
	file := newSite(t, "[settings]\nrandom-kills = 0.5\n[[machines]]\nhosts = ['NET1']\nshards = 5\nmailboxes = 1\nlaunchers = 1\nkeepers = 1\n")
	for want, flags := range map[string][]string{
		"--store-latency 10ms,80ms --worker-bandwidth 75 --random-kills 0.1 --cold-start 200ms": nil,
		"--cold-start 200ms":   {"--store", db.URL, "--cold-start", "200ms"},
		"--worker-bandwidth 9": {"--store", pgtest.New(t).URL, "--worker-bandwidth", "9"},
		"--random-kills 0.5":   {"--cluster", file.file(), "--machine", file.host(0)},
	} {
		dir := t.TempDir()
		succeeds(t, "founds a new cluster", "init", "--data", dir)
		args := []string{"up", "--data", dir, "--routes", "0", "--listen", "127.0.0.1:0", "--admin", "127.0.0.1:0"}
		up := exec.CommandContext(deadline(t), program("mayfly"), append(args, flags...)...)
		lines := bufio.NewScanner(must(up.StdoutPipe()))
		check(t, up.Start())
		var said string
		for said == "" && lines.Scan() {
			_, said, _ = strings.Cut(lines.Text(), "injects   ")
		}
		up.Process.Signal(syscall.SIGTERM)
		up.Wait()
		if said != want {
			t.Errorf("with %v it injects %q, and not %q", flags, said, want)
		}
	}
}

// onShard changes a shard's records while it is stopped.
func (c cluster) onShard(id string, change func(*diskstore.Store)) {
	revive := c.keepDead(id)
	defer revive()
	c.vitals(id)
	st := must(diskstore.Open(filepath.Join(c.Dir, id)))
	change(st)
	check(c.t, st.Close())
}

// group returns a route as the shards' copies of the catalog list it.
func (c cluster) group(route string) (found group.Group) {
	shards := c.shards()
	defer shards.Close()
	eventually(c.t, "a shard lists "+route, func() bool {
		entries, _ := catalog.NewCopies(shards).Load(deadline(c.t), 0)
		groups := catalog.Groups(entries, catalog.Live)
		i := slices.IndexFunc(groups, func(g group.Group) bool { return g.Name == route })
		if i >= 0 {
			found = groups[i]
		}
		return i >= 0
	})
	return found
}

// snapshotsOf returns the position of the snapshot in each of a route's records.
func (c cluster) snapshotsOf(route string) (positions []uint64) {
	shards := c.shards()
	defer shards.Close()
	for _, r := range must(records.Inspect(deadline(c.t), shards, c.group(route)))[0].Records {
		positions = append(positions, r.Root.LogIndex)
	}
	return positions
}

func TestAnUpgradeReturnsOnceItsSnapshotsAreStored(t *testing.T) {
	t.Parallel()
	c := start(t, "--routes", "1", "--store-latency", "60ms,100ms")
	c.seatIsFree("route-1")
	c.settled("route-1")
	succeeds(t, "ferrybook", "upgrade", "--admin", c.Admin, "ferrybook", ledgerVersion)
	if positions := c.snapshotsOf("route-1"); slices.Min(positions) == 0 {
		t.Errorf("the snapshots are at %v", positions)
	}
}

func TestTheLossOfALoneNodesSnapshotCanBeAccepted(t *testing.T) {
	t.Parallel()
	c := start(t, "--routes", "1", "--replicas", "1")
	c.seatIsFree("route-1")
	succeeds(t, "ferrybook", "upgrade", "--admin", c.Admin, "ferrybook", ledgerVersion)
	node, partition := c.settled("route-1").Nodes[0], c.group("route-1").Partition(1)
	c.onShard(node.StoreShard, func(st *diskstore.Store) {
		page := must(st.Read(t.Context(), store.Query{Partition: partition}))
		claim := must(st.Claim(t.Context(), store.Bid{Partition: partition, Incarnation: page.Incarnation + 1}))
		for _, it := range page.Items {
			if _, err := wal.DecodeHead(partition, it); err != nil { // so it is not part of the log
				check(t, st.Write(t.Context(), claim, store.Batch{Puts: []store.Item{{Key: it.Key, Value: []byte("rot")}}}))
			}
		}
	})
	c.signal(c.process(node.Worker), syscall.SIGKILL)
	eventually(t, "the route says so", func() bool { return strings.Contains(c.route("route-1").Trouble, "snapshot is damaged") })
	c.mustAcceptLoss("Everything is lost", "route-1")
	c.seatIsFree("route-1")
	c.mustAcceptLoss("no loss to accept", "route-1")
	c.seatIsTaken("route-1")
}
