package e2e

import (
	"crypto/rand"
	"crypto/sha256"
	"encoding/json"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/ferrybook/mayfly/internal/catalog"
	"github.com/ferrybook/mayfly/internal/daemon/admin"
	"github.com/ferrybook/mayfly/internal/daemon/backup"
	"github.com/ferrybook/mayfly/internal/daemon/datadir"
	"github.com/ferrybook/mayfly/internal/loop"
	"github.com/ferrybook/mayfly/internal/node/record"
	"github.com/ferrybook/mayfly/internal/node/wal"
	"github.com/ferrybook/mayfly/internal/proto/group"
	"github.com/ferrybook/mayfly/internal/proto/mail"
	"github.com/ferrybook/mayfly/internal/proto/state"
	"github.com/ferrybook/mayfly/internal/verify/pgtest"
	"github.com/ferrybook/mayfly/internal/verify/spawn"
	"github.com/ferrybook/mayfly/store"
	"github.com/ferrybook/mayfly/store/diskstore"
)

// nextIndex returns the index of a write to route-1.
func (c cluster) nextIndex(sailing string) uint64 {
	return must(c.client().Route("route-1").Sailing(sailing).Open(deadline(c.t), 20)).Index
}

// leapAhead has route-1's index leap for a restore by a clock that was a year ahead, of which then only
// its snapshots tell. It returns an index that has been given out since.
func (c cluster) leapAhead() uint64 {
	restartWith := func(restored int64) {
		c.Kill()
		card, folder := must(datadir.ReadCard(c.Dir)), must(datadir.Lock(c.Dir))
		card.Restored = restored
		check(c.t, folder.WriteCard(card))
		folder.Unlock()
		check(c.t, c.Restart(deadline(c.t)))
		check(c.t, c.WaitReady(deadline(c.t)))
	}
	restartWith(time.Now().AddDate(1, 0, 0).UnixMilli())
	c.nextIndex("leap")
	succeeds(c.t, "ferrybook", "upgrade", "--admin", c.Admin, "ferrybook", ledgerVersion) // which waits for the snapshots
	restartWith(0)
	return c.nextIndex("before")
}

const aMonthOfIndexes = 20_000 * 30 * 24 * 3600

// beginsFarAbove demands room for a month of indexes after one that was given out.
func (c cluster) beginsFarAbove(given uint64) {
	if next := c.nextIndex("after"); next <= given+aMonthOfIndexes {
		c.t.Errorf("the route goes on from index %d, and had come to %d", next, given)
	}
}

// An older program's manifest does not say when its cluster was restored.
func TestARestoreIsDatedAfterTheIndexesInItsDumps(t *testing.T) {
	t.Parallel()
	c := start(t, "--routes", "1", "--replicas", "1", "--store-latency", "0,0")
	given := c.leapAhead()
	runbook := rehearsal{t, t.TempDir(), []string{"D=" + c.Dir, "B=backup"}}
	runbook.run("Backup", 0)
	c.Kill()
	runbook.run("Restore", 0)
	check(t, c.Restart(deadline(t)))
	check(t, c.WaitReady(deadline(t)))
	c.beginsFarAbove(given)
}

func TestARestoreIsDatedAfterTheIndexesInAnOutsideStore(t *testing.T) {
	t.Parallel()
	db := pgtest.New(t)
	url := func(name string) string {
		return strings.Replace(db.URL, "/postgres?", "/"+name+"?", 1) + "&pool_max_conns=4"
	}
	c := startWith(t, spawn.Options{Flags: []string{"--store", url("postgres"), "--shards", "5", "--routes", "1", "--replicas", "1"}})
	runbook := rehearsal{t, t.TempDir(), []string{"D=" + c.Dir, "B=backup"}}
	runbook.run("Backup", 0) // which need not be repeated with each copy of the database
	given := c.leapAhead()
	c.Kill()
	db.Run("pg_dump", "--format=custom", "--file=dump", db.URL)
	db.Run("psql", "--command=CREATE DATABASE trial", db.URL)
	db.Run("pg_restore", "--dbname="+strings.Replace(db.URL, "/postgres?", "/trial?", 1), "dump")
	runbook.run("Testing a backup", 0)
	trial := beginIn(t, filepath.Join(runbook.dir, "trial"), spawn.Options{Flags: []string{"--routes", "0", "--store", url("trial")}})
	check(t, trial.WaitReady(deadline(t)))
	trial.beginsFarAbove(given)
}

// Only the seeds' dates count, and an older program's manifest does not tell them of one that only another machine's dump shows.
func TestARestoreIsDatedAfterAnEventThatNoSeedSees(t *testing.T) {
	t.Parallel()
	s := newSite(t, strings.Replace(fiveMachines(t, "routes = 6\nreplicas = 1", "mailboxes = 1"), "NET[1-5]", "NET[1-6]", 1))
	machines := append(s.beginAll(), s.begin(5))
	c := machines[0]
	c.found()
	check(t, c.WaitReady(deadline(t)))
	routes := get[admin.Routes](c, "/v1/routes").Routes
	route := routes[slices.IndexFunc(routes, func(r admin.Route) bool { return shardsOf(r)[0] == "store-5" })].Route
	open := func(sailing string) uint64 {
		return must(c.client().Route(route).Sailing(sailing).Open(deadline(t), 20)).Index
	}
	open("first")
	eventually(t, "its shard's copy of the catalog lists the route", func() bool {
		machines[5].Kill()
		defer func() { check(t, machines[5].Restart(deadline(t))); open(rand.Text()) }()
		return dateAhead(t, filepath.Join(s.data(5), "store-5"), route)
	})
	given := open("before")

	runbook := func(i int) rehearsal {
		return rehearsal{t, s.dir, []string{"D=" + s.data(i), "B=backup", "host=" + s.host(i)}}
	}
	runbook(0).run("Backup", 0)
	undate(t, filepath.Join(s.dir, "backup", datadir.BackupFile))
	for _, m := range machines {
		m.Kill()
	}
	for i := range machines {
		runbook(i).run("Restore", 1)
	}
	s.begin(5)
	c = s.foundAll()[0]
	check(t, c.WaitReady(deadline(t)))
	if next := open("after"); next <= given+aMonthOfIndexes {
		t.Errorf("the route goes on from index %d, and had come to %d", next, given)
	}
}

// dateAhead gives a route's only record the term of a loss that was accepted by a clock a year ahead, if the shard lists the route.
func dateAhead(t *testing.T, dir, route string) bool {
	var st *diskstore.Store
	eventually(t, "the shard has ended", func() bool {
		st, _ = diskstore.Open(dir)
		return st != nil
	})
	defer st.Close()
	groups := catalog.Groups(must(catalog.ReadCopy(t.Context(), st)), catalog.Live)
	i := slices.IndexFunc(groups, func(g group.Group) bool { return g.Name == route })
	if i < 0 {
		return false
	}
	partition := groups[i].Partition(1)
	newest := must(st.Read(t.Context(), wal.Newest(partition)))
	claim := must(st.Claim(t.Context(), store.Bid{Partition: partition, Incarnation: newest.Incarnation + 1}))
	values := must(st.Read(t.Context(), store.Query{Partition: partition, From: wal.Newest(partition).From}))
	l := loop.New(1)
	l.Turn(0, 0, func() {
		a := &record.Access{Loop: l, Shards: oneStore{t: t, st: st}, Group: groups[i], Self: 1, Claim: claim, Meter: &mail.Meter{}}
		wal.Open(a, must(wal.Assemble(partition, values.Items)), func() {}).SetVote(uint64(time.Now().AddDate(1, 0, 0).UnixMilli()), 0)
	})
	return true
}

// oneStore makes a write at once, and never answers.
type oneStore struct {
	store.Shards
	t  *testing.T
	st store.Store
}

func (s oneStore) Write(_ int, c store.Claim, b store.Batch, _ func(error)) {
	check(s.t, s.st.Write(s.t.Context(), c, b))
}

// undate makes a backup's manifest what an older program would have written.
func undate(t *testing.T, path string) {
	editManifest(t, path, func(m *backup.Manifest) { m.Dated = 0 })
}

func editManifest(t *testing.T, path string, edit func(*backup.Manifest)) {
	var file struct {
		Format   int             `json:"format"`
		SHA256   string          `json:"sha256"`
		Manifest backup.Manifest `json:"manifest"`
	}
	check(t, json.Unmarshal(must(os.ReadFile(path)), &file))
	edit(&file.Manifest)
	file.SHA256 = fmt.Sprintf("%x", sha256.Sum256(must(json.Marshal(file.Manifest))))
	check(t, os.WriteFile(path, must(json.Marshal(file)), 0o600))
}

func TestAnAcceptedLossIsDatedAfterTheIndexesThatAreLeft(t *testing.T) {
	t.Parallel()
	c := start(t, "--routes", "1", "--replicas", "3", "--shards", "7", "--store-latency", "0,0")
	given := c.leapAhead()
	c.wipe(shardsOf(c.route("route-1"))[:2]...)
	c.waitsForDisks("route-1")
	c.mustAcceptLoss("The loss is accepted", "route-1")
	c.beginsFarAbove(given)
}

func TestAnUpgradeThatIsLostIsMadeAgain(t *testing.T) {
	t.Parallel()
	c := deploy(t, "bank1", "--gateways", "0", "--routes", "0", "--replicas", "1", "--store-latency", "0,0")
	check(t, c.admin("PUT", "/v1/routes/isles", nil, nil))
	c.settled("isles")
	c.roll("bank2", true)
	eventually(t, "the upgrade is made", func() bool {
		return c.admin("POST", "/v1/state-machines/upgrade", map[string]any{"name": "bank", "version": 2}, nil) == nil
	})
	c.wipeAndForget(shardsOf(c.route("isles"))...)
	c.waitsForDisks("isles")
	c.mustAcceptLoss("The loss is accepted", "isles")
	eventually(t, "the route is at version 2 again", func() bool { return c.route("isles").Version == 2 })
}

// Bug U8. Each `up` took the terms that the last had raised for an event, and put the date further ahead.
func TestAnUpThatEndsBeforeARestoredClustersFirstStartMovesNoDate(t *testing.T) {
	t.Parallel()
	db := pgtest.New(t)
	url := func(name string) string { return db.URLOf(name) + "&pool_max_conns=4" }
	c := startWith(t, spawn.Options{Flags: []string{"--store", url("postgres"), "--shards", "5", "--routes", "1"}})
	rehearsal{t, filepath.Dir(c.Dir), []string{"D=" + c.Dir, "B=backup"}}.run("Backup", 0)
	c.Kill()
	card, folder := must(datadir.ReadCard(c.Dir)), must(datadir.Lock(c.Dir))
	card.Restored = time.Now().AddDate(1, 0, 0).UnixMilli() // so that a new route's index is ahead of the clock
	check(t, folder.WriteCard(card))
	folder.Unlock()
	check(t, c.Restart(deadline(t)))
	check(t, c.WaitReady(deadline(t)))
	check(t, c.admin("PUT", "/v1/routes/isles", nil, nil))
	c.allSettled("isles")
	open := func(sailing string) uint64 {
		return must(c.client().Route("isles").Sailing(sailing).Open(deadline(t), 20)).Index
	}
	given := open("before")
	c.Kill()
	db.Run("pg_dump", "--format=custom", "--file=dump", db.URL)
	db.Exec("CREATE DATABASE trial")
	db.Run("pg_restore", "--dbname="+db.URLOf("trial"), "dump")

	s := newSite(t, fiveMachines(t, fmt.Sprintf("routes = 0\nstore = [%q]", url("trial")), "mailboxes = 1"))
	for i := range 5 {
		check(t, os.Mkdir(s.data(i), 0o700))
		rehearsal{t, s.dir, []string{"D=" + s.data(i), "B=" + filepath.Join(filepath.Dir(c.Dir), "backup"), "host=" + s.host(i)}}.run("Restore", 1)
	}
	// Two machines take turns. They are too few to start.
	for range 3 {
		for i := range 2 {
			m := s.begin(i)
			m.says("Mayfly is starting")
			m.Kill()
		}
	}
	c = s.foundAll()[0]
	check(t, c.WaitReady(deadline(t)))
	const fiftyDays = 50 * 24 * 3600_000 // one event takes at most 25
	if next := open("after"); next <= given+aMonthOfIndexes || next > state.Floor(state.TimeAbove(given)+fiftyDays) {
		t.Errorf("the route goes on from index %d, and had come to %d", next, given)
	}
}

// K115.
func TestARestoreIsRefusedByAClockThatIsBeforeItsBackup(t *testing.T) {
	t.Parallel()
	c := start(t, "--routes", "1")
	c.seatIsFree("route-1")
	saved, dir, tomorrow := filepath.Join(t.TempDir(), "backup"), filepath.Join(t.TempDir(), "data"), time.Now().Add(24*time.Hour)
	succeeds(t, "Backed up", "backup", "--data", c.Dir, saved)
	c.Kill()
	editManifest(t, filepath.Join(saved, datadir.BackupFile), func(m *backup.Manifest) { m.Began = tomorrow })
	if out, err := command(t, nil, "restore", saved, "--data", dir); err == nil || !strings.Contains(fmt.Sprint(out, err), "Set the clock") {
		t.Fatalf("a clock that is a day behind restores it: %s, %v", out, err)
	}
	if _, err := os.Stat(dir); err == nil {
		t.Error("the refusal has made a folder")
	}

	t.Log("it was the backup's clock that was wrong")
	succeeds(t, "Restored", "restore", saved, "--data", dir, "--misdated")
	c = beginIn(t, dir, spawn.Options{Flags: []string{"--routes", "1"}})
	check(t, c.WaitReady(deadline(t)))
	c.seatIsTaken("route-1")
	c.beginsFarAbove(state.Floor(uint64(tomorrow.UnixMilli())))
}
