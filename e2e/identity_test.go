package e2e

import (
	"crypto/rand"
	"crypto/sha256"
	"encoding/json"
	"errors"
	"io/fs"
	"maps"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"syscall"
	"testing"

	"github.com/prometheus/procfs"

	"github.com/ferrybook/mayfly/ferrybook/client"
	"github.com/ferrybook/mayfly/internal/daemon/admin"
	"github.com/ferrybook/mayfly/internal/daemon/datadir"
	"github.com/ferrybook/mayfly/internal/verify/pgtest"
	"github.com/ferrybook/mayfly/internal/verify/spawn"
	"github.com/ferrybook/mayfly/mailbox/mailserver"
	"github.com/ferrybook/mayfly/store/diskstore"
)

// contents returns the digest of each file under dir.
func contents(t *testing.T, dir string) map[string][sha256.Size]byte {
	files := map[string][sha256.Size]byte{}
	err := filepath.WalkDir(dir, func(path string, d fs.DirEntry, err error) error {
		if err == nil && !d.IsDir() {
			files[path] = sha256.Sum256(must(os.ReadFile(path)))
		}
		return err
	})
	if !errors.Is(err, fs.ErrNotExist) {
		check(t, err)
	}
	return files
}

// refusesToStart checks that `up` explains why it will not run in a folder, and
// changes no byte there.
func refusesToStart(t *testing.T, dir, want string, flags ...string) {
	t.Helper()
	before := contents(t, dir)
	out, err := command(t, nil, append([]string{"up", "--data", dir, "--listen", "127.0.0.1:0", "--admin", "127.0.0.1:0"}, flags...)...)
	if err == nil || !strings.Contains(out, want) {
		t.Errorf("%v; want %q in:\n%s", err, want, out)
	}
	if !maps.Equal(before, contents(t, dir)) {
		t.Errorf("a start that was refused (%s) changed the folder", want)
	}
}

// refuses is refusesToStart for a cluster that has been killed.
func (c cluster) refuses(want string, flags ...string) {
	c.t.Helper()
	eventually(c.t, "its processes have ended", func() bool { return len(runningIn(c.PID())) == 0 })
	refusesToStart(c.t, c.Dir, want, flags...)
}

// keepsDown starts a cluster that has been killed, with some flags. It checks that a shard
// stays down and says why, and kills the cluster again.
func (c cluster) keepsDown(shard, want string, flags ...string) {
	c.t.Helper()
	defer func(own []string) { c.Flags = own }(c.Flags)
	if flags != nil {
		c.Flags = flags
	}
	check(c.t, c.BeginAgain())
	c.staysDown(shard, want)
	c.Kill()
}

// staysDown waits until a shard's control port says why it does not serve.
func (c cluster) staysDown(shard, want string) {
	c.t.Helper()
	eventually(c.t, shard+" stays down, because "+want, func() bool {
		out, _ := command(c.t, nil, "status", "--admin", c.Admin)
		return slices.ContainsFunc(strings.Split(out, "\n"), func(line string) bool {
			return strings.Contains(line, shard+" stays down") && strings.Contains(line, want)
		})
	})
}

// runningIn lists the live processes of a process group.
func runningIn(group int) (pids []int) {
	all, _ := procfs.AllProcs()
	for _, p := range all {
		if in, _ := syscall.Getpgid(p.PID); in != group { // to read every process's file would lengthen a pause
			continue
		}
		if stat, err := p.Stat(); err == nil && stat.State != "Z" {
			pids = append(pids, p.PID)
		}
	}
	return pids
}

func swap(t *testing.T, a, b string) {
	t.Helper()
	check(t, errors.Join(os.Rename(a, a+".swap"), os.Rename(b, a), os.Rename(a+".swap", b)))
}

func TestAShardInTheWrongPlaceIsRefused(t *testing.T) {
	t.Parallel()
	other := start(t, "--routes", "0")
	other.Kill()
	c := start(t, "--shards", "6")
	crowd := gather(t, c.client(), "route-1")
	c.allSettled("route-1") // a record that has yet to join could not do so beside two dead shards
	shard := func(c cluster, id string) string { return filepath.Join(c.Dir, id) }

	t.Log("under a running cluster")
	revive1, revive2 := c.keepDead("store-1"), c.keepDead("store-2")
	swap(t, shard(c, "store-1"), shard(c, "store-2"))
	before := contents(t, shard(c, "store-1"))
	revive1()
	revive2()
	eventually(t, "the shard says why it does not start", func() bool { return strings.Contains(c.Output(), "and should be store-1 of cluster") })
	eventually(t, "the status says so too", func() bool {
		out, _ := command(t, nil, "status", "--admin", c.Admin)
		return strings.Contains(out, "store-1 stays down") && strings.Contains(out, "and should be store-1 of cluster")
	})
	crowd.progress()
	if !maps.Equal(before, contents(t, shard(c, "store-1"))) {
		t.Error("the shard wrote to another's folder")
	}

	t.Log("across a restart")
	c.Kill()
	c.refuses("store-1: it is store-2 of cluster")
	swap(t, shard(c, "store-1"), shard(c, "store-2"))

	swap(t, shard(c, "store-3"), shard(other, "store-3"))
	c.refuses("it is store-3 of cluster " + must(datadir.ReadCard(other.Dir)).Cluster)
	swap(t, shard(c, "store-3"), shard(other, "store-3"))

	t.Log("a copy's shard is an older disk until the copy has run")
	copied := filepath.Join(t.TempDir(), "copy")
	check(t, exec.Command("cp", "-a", c.Dir, copied).Run())
	swap(t, shard(c, "store-3"), filepath.Join(copied, "store-3"))
	trial := beginIn(t, copied, spawn.Options{Flags: c.Flags})
	check(t, trial.WaitReady(deadline(t)))
	check(t, trial.Stop())
	swap(t, shard(c, "store-4"), shard(trial, "store-4"))
	c.keepsDown("store-4", "it was last used by another copy")
	swap(t, shard(c, "store-4"), shard(trial, "store-4"))

	t.Log("without the card, which has the shape")
	id := must(datadir.ReadCard(c.Dir)).Cluster
	check(t, os.Remove(filepath.Join(c.Dir, datadir.CardFile)))
	c.refuses("give --cluster-id " + id)
	c.refuses("and should be store-0 of cluster another", "--cluster-id", "another")
	c.refuses("this machine would not run it", "--cluster-id", id, "--shards", "5")

	t.Log("the cluster's ID outlasts its secret")
	check(t, os.Remove(filepath.Join(c.Dir, datadir.SecretFile)))
	c.Flags = append(c.Flags, "--cluster-id", id)
	check(t, c.Restart(deadline(t)))
	crowd.audit()
}

func TestPostgreSQLURLsInAnotherOrderAreRefused(t *testing.T) {
	t.Parallel()
	db := pgtest.New(t)
	db.Run("psql", "--command=CREATE DATABASE second", db.URL)
	first, second := db.URL, strings.Replace(db.URL, "/postgres?", "/second?", 1)
	c := start(t, "--store", first, "--store", second)
	crowd := gather(t, c.client(), "route-1")

	refusesToStart(t, filepath.Join(t.TempDir(), "another"), "to say that it is that cluster's folder", "--store", first, "--store", second)
	c.Kill()
	c.refuses("it is --store number 2 of 2", "--store", second, "--store", first)
	c.refuses("the same store twice", "--store", first, "--store", first)
	check(t, c.Restart(deadline(t)))
	crowd.audit()
}

func TestDataFromBeforeStampsIsRefusedAndLeftAlone(t *testing.T) {
	t.Parallel()
	const want = "from an older version of Mayfly"
	dir := t.TempDir()
	check(t, must(diskstore.Open(filepath.Join(dir, "store-0"))).Close())
	refusesToStart(t, dir, want)
	check(t, os.WriteFile(filepath.Join(dir, datadir.CardFile), []byte(`{"admin":"127.0.0.1:8081","replicas":5}`), 0o600))
	refusesToStart(t, dir, want)

	db := pgtest.New(t)
	db.Run("psql", "--command=CREATE SCHEMA mayfly_shard_7; CREATE TABLE mayfly_shard_7.fences (); COMMENT ON TABLE mayfly_shard_7.fences IS 'mayfly format 1'", db.URL)
	refusesToStart(t, filepath.Join(t.TempDir(), "data"), want, "--store", db.URL)
	db.Run("psql", "--command=CREATE SCHEMA mayfly_cluster", db.URL) // fails if up has made it
}

func sharedNATS(t *testing.T) (url string) {
	server := must(mailserver.Start(mailserver.Config{Listen: "127.0.0.1:0"}))
	t.Cleanup(server.Close)
	return "nats://" + server.Addr()
}

// sideBySide has crowds hold the same seats under the same keys on two clusters, while
// the workers of both are killed. Any letter that crossed would fail an audit.
func sideBySide(t *testing.T, original, copied cluster) {
	t.Helper()
	both := []cluster{original, copied}
	_, err := copied.client().Route("route-1").Sailing("only-a-test").Open(deadline(t), 8)
	check(t, err)
	crowds := []*crowd{gather(t, original.client(), "route-2"), gather(t, copied.client(), "route-2")}
	for _, c := range both {
		for _, worker := range c.processes(admin.KindWorker) {
			c.admin("POST", "/v1/processes/"+worker.ID+"/signal", admin.Signal{Signal: "KILL"}, nil) // it may have ended
		}
		for _, crowd := range crowds {
			crowd.progress()
		}
	}
	for i, c := range both {
		crowds[i].audit()
		for _, n := range c.settled("route-2").Nodes {
			if c.process(n.Worker).ID == "" {
				t.Errorf("the keeper in %s has heard from %s, which is not its own", c.Dir, n.Worker)
			}
		}
	}
	_, err = original.client().Route("route-1").Sailing("only-a-test").Seats(deadline(t))
	if !errors.Is(err, client.Code("no_such_sailing")) {
		t.Errorf("the original was asked about the copy's sailing, and said %v", err)
	}
}

func TestTwoClustersOnOneNATSNeverHearEachOther(t *testing.T) {
	t.Parallel()
	for name, makeFolder := range map[string]func(t *testing.T, original cluster, dir string){
		"a new cluster": func(*testing.T, cluster, string) {},
		"a restored backup": func(t *testing.T, original cluster, dir string) {
			runbook := rehearsal{t, filepath.Dir(dir), []string{"D=" + original.Dir, "B=backup"}}
			runbook.run("Backup", 0)
			runbook.run("Testing a backup", 0)
		},
		"a copy of every byte": func(_ *testing.T, original cluster, dir string) { original.copyTo(dir) },
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			original := start(t, "--nats", sharedNATS(t))
			crowd := gather(t, original.client(), "route-1")
			dir := filepath.Join(t.TempDir(), "trial")
			makeFolder(t, original, dir)
			copied := beginIn(t, dir, spawn.Options{Flags: original.Flags})
			check(t, copied.WaitReady(deadline(t)))
			sideBySide(t, original, copied)
			crowd.audit()
		})
	}
}

// The copy has the original's disks, ID and secret, and its cluster file was edited
// in a hurry: it still names the original's fifth machine.
func TestACopyOfFiveMachinesIsNotLetIn(t *testing.T) {
	t.Parallel()
	text := fiveMachines(t, "routes = 2\nnats = '"+sharedNATS(t)+"'", "")
	ours := newSite(t, text)
	machines := ours.foundAll()
	original := machines[0]
	check(t, original.WaitReady(deadline(t)))
	crowd := gather(t, original.client(), "route-1")

	theirs := newSite(t, strings.Replace(text, `"NET[1-5]"`, `"NET[1-4]", "`+ours.host(4)+`"`, 1))
	copyTogether(machines, theirs.data)
	for i := range machines {
		// The copy's machines are to think that they always had their names.
		card := filepath.Join(theirs.data(i), datadir.CardFile)
		renamed := strings.ReplaceAll(string(must(os.ReadFile(card))), ours.network, theirs.network)
		check(t, os.WriteFile(card, []byte(renamed), 0o600))
	}
	var copies []cluster
	for i := range 4 {
		copies = append(copies, theirs.begin(i))
	}
	instance := func(c cluster) string { return must(datadir.ReadCard(c.Dir)).Store.Instance }
	eventually(t, "the copy has an instance of its own", func() bool {
		return !slices.ContainsFunc(copies, func(c cluster) bool { return instance(c) == "" || instance(c) == instance(original) })
	})
	crowd.progress()
	if seen := get[admin.Processes](copies[0], "/v1/processes"); !slices.Equal(seen.Unreachable, []string{ours.host(4)}) {
		t.Errorf("the copy can see and signal the original's machine: %+v", seen)
	}

	t.Log("its file is mended, and the last machine joins it")
	check(t, os.WriteFile(theirs.file(), []byte(strings.ReplaceAll(text, "NET", theirs.network)), 0o600))
	copies = append(copies, theirs.begin(4))
	check(t, copies[0].WaitReady(deadline(t)))
	sideBySide(t, original, copies[0])
	crowd.audit()
	for _, c := range copies {
		if strings.Contains(c.Output(), "the shard's disk is behind") {
			t.Errorf("the whole disk in %s was found behind", c.Dir)
		}
	}
}

func TestAMachineIsAddedAndOutlastsEverySeed(t *testing.T) {
	t.Parallel()
	text := fiveMachines(t, "routes = 2", "mailboxes = 1")
	s := newSite(t, text)
	seeds := s.foundAll()
	check(t, seeds[0].WaitReady(deadline(t)))

	t.Log("a new machine joins, though only its own file lists it")
	grown := strings.ReplaceAll(text+"[[machines]]\nhosts = ['NET6']\nshards = 1\nlaunchers = 1\ngateways = 1\n", "NET", s.network)
	own := site{t, s.network, t.TempDir(), ""}
	check(t, os.WriteFile(own.file(), []byte(grown), 0o600))
	sixth := own.begin(5)
	check(t, sixth.WaitReady(deadline(t)))
	crowd := gather(t, sixth.client(), "route-1")

	t.Log("every seed is down at once")
	gateway := sixth.process("gateway-2")
	for _, m := range seeds {
		m.Kill()
	}
	seeds = s.beginAll()
	check(t, seeds[0].WaitReady(deadline(t)))
	crowd.audit()
	if !alive(gateway.PID) {
		t.Error("the seeds' return has restarted another machine's servers")
	}

	t.Log("a machine whose file lacks the new shard takes no backup")
	eventually(t, "a route is placed there", func() bool {
		name := "route-" + strings.ToLower(rand.Text())
		check(t, sixth.admin("PUT", "/v1/routes/"+name, nil, nil))
		return slices.ContainsFunc(sixth.settled(name).Nodes, func(n admin.Node) bool { return n.StoreShard == "store-5" })
	})
	card := must(datadir.ReadCard(sixth.Dir))
	card.ShardHosts, card.Store.Shards = card.ShardHosts[:5], card.Store.Shards[:5]
	behind := t.TempDir()
	check(t, os.WriteFile(filepath.Join(behind, datadir.CardFile), must(json.Marshal(card)), 0o600))
	eventually(t, "it says why", func() bool {
		out, err := command(t, nil, "backup", "--data", behind, t.TempDir())
		return err != nil && strings.Contains(out, "has a record on store-5")
	})
}
