package e2e

import (
	"errors"
	"fmt"
	"math/rand/v2"
	"net/http"
	"net/http/httptest"
	"os"
	"os/exec"
	"path"
	"path/filepath"
	"strings"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/ferrybook/mayfly/internal/daemon/admin"
	"github.com/ferrybook/mayfly/internal/daemon/datadir"
	"github.com/ferrybook/mayfly/internal/verify/awstest"
	"github.com/ferrybook/mayfly/internal/verify/spawn"
	"github.com/ferrybook/mayfly/store"
	"github.com/ferrybook/mayfly/store/bucket"
)

// The environment is this process's, so every program that a test starts has it.
func init() {
	for _, variable := range awstest.Environment() {
		name, value, _ := strings.Cut(variable, "=")
		os.Setenv(name, value)
	}
}

func startOnBucket(t *testing.T, url string, flags ...string) cluster {
	return start(t, append(flags, "--store", url, "--store-latency", "0,0")...)
}

// copyPrefix copies the server's files, whose attributes have the ETags.
func copyPrefix(t *testing.T, server *awstest.S3, from, to string) {
	check(t, os.RemoveAll(filepath.Join(server.Dir, to)))
	check(t, exec.Command("cp", "-a", filepath.Join(server.Dir, from), filepath.Join(server.Dir, to)).Run())
}

func TestAServerThatIgnoresConditionsIsRefused(t *testing.T) {
	t.Parallel()
	server, dir := awstest.StartS3(t), filepath.Join(t.TempDir(), "data")
	server.Meddle(func(w http.ResponseWriter, r *http.Request, next http.Handler) {
		if r.Method == http.MethodPut {
			next.ServeHTTP(httptest.NewRecorder(), r)
			w.Header().Set("ETag", `"granted"`)
		} else {
			next.ServeHTTP(w, r)
		}
	})
	const want = "writes that raced with If-None-Match"
	if out, err := command(t, nil, "init", "--data", dir, "--store", server.URL("p")); err == nil || !strings.Contains(out, want) {
		t.Fatalf("init says %v: %s", err, out)
	}
	succeeds(t, "founds a new cluster", "init", "--data", dir)
	refusesToStart(t, dir, want, "--store", server.URL("p"))
	refusesToStart(t, dir, "NoSuchBucket", "--store", "s3://absent/p?endpoint="+server.Direct)
	refusesToStart(t, dir, "the URL is not s3://", "--store", server.URL("p")+"&bucket=b")
}

func TestABucketThatFailsOnlyDelaysBookings(t *testing.T) {
	t.Parallel()
	server := awstest.StartS3(t)
	c := startOnBucket(t, server.URL("p"), "--routes", "1")
	crowd := gather(t, c.client(), "route-1")

	t.Log("it throttles, has conflicts, and loses answers, while shards are killed and paused")
	server.Meddle(func(w http.ResponseWriter, r *http.Request, next http.Handler) {
		switch n := rand.IntN(20); {
		case n == 0:
			http.Error(w, "<Error><Code>SlowDown</Code></Error>", http.StatusServiceUnavailable)
		case n == 1 && r.Method == http.MethodPut:
			http.Error(w, "<Error><Code>ConditionalRequestConflict</Code></Error>", http.StatusConflict)
		case n < 5:
			next.ServeHTTP(httptest.NewRecorder(), r)
			panic(http.ErrAbortHandler)
		default:
			next.ServeHTTP(w, r)
		}
	})
	paused := c.process("store-4")
	c.signal(paused, syscall.SIGSTOP)
	for _, id := range []string{"store-0", "store-1", "store-2"} {
		c.signal(c.process(id), syscall.SIGKILL)
		crowd.progress()
	}
	c.signal(paused, syscall.SIGCONT)

	t.Log("it is down")
	server.Meddle(func(w http.ResponseWriter, _ *http.Request, _ http.Handler) { w.WriteHeader(http.StatusBadGateway) })
	time.Sleep(3 * time.Second)
	server.Meddle(nil)
	crowd.progress()

	t.Log("every process is killed")
	c.restart()
	crowd.audit()
	if left, _ := filepath.Glob(filepath.Join(c.Dir, "store-*")); len(left) > 0 {
		t.Errorf("the data folder has %v", left)
	}
}

func TestAShardThatIsTakenOverGivesWayUntilItsRivalStops(t *testing.T) {
	t.Parallel()
	server := awstest.StartS3(t)
	c := startOnBucket(t, server.URL("p"), "--routes", "1")
	crowd := gather(t, c.client(), "route-1")
	was, zombie := c.settled("route-1"), c.process("store-2")
	c.signal(zombie, syscall.SIGSTOP)
	rival := must(bucket.Open(t.Context(), server.URL("p"), "store-2"))
	defer rival.Close()
	claim := must(rival.Claim(t.Context(), store.Bid{Partition: "$rival", Incarnation: 1}))
	c.signal(zombie, syscall.SIGCONT)

	for range 50 {
		check(t, rival.Write(t.Context(), claim, store.Batch{Deletes: [][]byte{{0}}}))
		time.Sleep(100 * time.Millisecond)
	}
	c.says("another process has taken the shard over")
	crowd.progress()
	eventually(t, "it takes the shard back", func() bool {
		_, err := rival.Read(t.Context(), store.Counter("$rival"))
		return errors.Is(err, bucket.ErrTaken)
	})
	c.rejoined(was, "store-2")
	crowd.audit()
}

func TestABackupOfABucketIsRestoredIntoAnEmptyPrefix(t *testing.T) {
	t.Parallel()
	server := awstest.StartS3(t)
	c := startOnBucket(t, server.URL("p"), "--routes", "1")
	crowd := gather(t, c.client(), "route-1")
	backup, dir := filepath.Join(t.TempDir(), "series"), filepath.Join(t.TempDir(), "trial")
	succeeds(t, "Backed up", "backup", "--incremental", "--data", c.Dir, backup)
	crowd.progress()
	saved := crowd.saved()
	succeeds(t, "Backed up", "backup", "--incremental", "--data", c.Dir, backup)
	if out, err := command(t, nil, "restore", backup, "--data", dir, "--store", server.URL("p")); err == nil || !strings.Contains(out, "another cluster is running on it") {
		t.Fatalf("a restore over the original says %v: %s", err, out)
	}
	if out, err := command(t, nil, "restore", backup, "--data", dir, "--store", server.URL("trial")); err != nil || strings.Contains(out, "NOT") {
		t.Fatalf("the restore says %v: %s", err, out)
	}
	trial := beginIn(t, dir, spawn.Options{Flags: []string{"--routes", "0", "--store", server.URL("trial")}})
	check(t, trial.WaitReady(deadline(t)))
	trial.has("route-1", saved)
	crowd.audit()

	check(t, trial.Stop())
	c.Kill()
	c.refuses("it is --store number 1 of 1 of cluster "+trial.id(), "--store", server.URL("trial"))
}

func TestABucketThatIsCopiedOrGoesBackNeedsARestore(t *testing.T) {
	t.Parallel()
	server := awstest.StartS3(t)
	c := startOnBucket(t, server.URL("p"), "--routes", "1")
	check(t, c.Stop())
	copyPrefix(t, server, "p", "older")
	check(t, c.Restart(deadline(t)))
	crowd := gather(t, c.client(), "route-1")
	crowd.leave()
	c.runsOn()
	check(t, c.Stop())
	copyPrefix(t, server, "p", "copy")

	c.keepsDown("store-0", "but a copy", "--store", server.URL("copy"))
	copyPrefix(t, server, "older", "p")
	c.keepsDown("store-0", "its --store is behind")

	eventually(t, "its processes have ended", func() bool { return len(runningIn(c.PID())) == 0 })
	if out, err := command(t, nil, "restore", "--in-place", "--data", c.Dir, "--store", server.URL("p")); err == nil || !strings.Contains(out, "it is behind") {
		t.Fatalf("a restore in place of the older one says %v: %s", err, out)
	}
	succeeds(t, "", "restore", "--in-place", "--data", c.Dir, "--store", server.URL("copy"))
	c.Flags = []string{"--store", server.URL("copy")}
	check(t, c.Restart(deadline(t)))
	c.has("route-1", crowd.saved())
}

func TestFiveMachinesOnABucket(t *testing.T) {
	t.Parallel()
	server := awstest.StartS3(t)
	s := newSite(t, fiveMachines(t, fmt.Sprintf("routes = 1\nstore = [%q]", server.URL("p")), "mailboxes = 1"))
	machines := s.foundAll()
	c := machines[0]
	check(t, c.WaitReady(deadline(t)))
	crowd := gather(t, c.client(c.URL(), machines[1].URL()), "route-1")

	t.Log("a machine comes back with an empty folder, and finds its shard whole")
	machines[3].Kill()
	crowd.progress()
	check(t, os.RemoveAll(s.data(3)))
	machines[3] = s.begin(3)
	check(t, machines[3].WaitReady(deadline(t)))
	c.settled("route-1")

	t.Log("a shard crashes beside a dead machine")
	machines[4].Kill()
	machines[2].signal(c.process("store-2"), syscall.SIGKILL)
	crowd.progress()
	machines[3].signal(c.process("store-3"), syscall.SIGKILL)
	crowd.audit()
}

// Bug QN2. A start looks at the machine's first shard, to see that no other cluster runs.
func TestDamageInABucketStopsOnlyItsShard(t *testing.T) {
	t.Parallel()
	server := awstest.StartS3(t)
	c := startOnBucket(t, server.URL("p"), "--routes", "1")
	crowd := gather(t, c.client(), "route-1")
	crowd.leave()
	check(t, c.Stop())
	head := filepath.Join(server.Dir, "p/store-0/head")
	whole := must(os.ReadFile(head))
	check(t, os.WriteFile(head, append([]byte{^whole[0]}, whole[1:]...), 0o600))

	began := time.Now()
	server.Meddle(func(w http.ResponseWriter, r *http.Request, next http.Handler) {
		if strings.Contains(r.URL.Path, "/check/") && time.Since(began) < 5*time.Second {
			t.Error("the check of the server competes with the recovery (bug QH2)")
		}
		next.ServeHTTP(w, r)
	})
	check(t, c.Restart(deadline(t)))
	c.staysDown("store-0", "the shard's objects are damaged")
	c.has("route-1", crowd.saved())
}

func TestFiveMachinesAreRestoredAtOnceIntoABucketThatLosesAnswers(t *testing.T) {
	t.Parallel()
	server := awstest.StartS3(t)
	on := func(prefix string) site {
		return newSite(t, fiveMachines(t, fmt.Sprintf("routes = 1\nstore = [%q]", server.URL(prefix)), "mailboxes = 1"))
	}
	old := on("p").foundAll()
	check(t, old[0].WaitReady(deadline(t)))
	old[0].allSettled("route-1")
	crowd := gather(t, old[0].client(), "route-1")
	saved := crowd.saved()
	succeeds(t, "Backed up", "backup", "--incremental", "--data", old[2].Dir, server.URL("series"))
	crowd.leave()
	killAll(old)

	server.Meddle(func(w http.ResponseWriter, r *http.Request, next http.Handler) {
		if strings.Contains(r.URL.Path, "/restored/") && rand.IntN(10) == 0 {
			next.ServeHTTP(httptest.NewRecorder(), r)
			panic(http.ErrAbortHandler)
		}
		next.ServeHTTP(w, r)
	})
	s := on("restored")
	var restores sync.WaitGroup
	for i := range 5 {
		restores.Go(func() {
			if out, err := command(t, nil, "restore", server.URL("series"), "--data", s.data(i), "--cluster", s.file(), "--machine", s.host(i)); err != nil {
				t.Errorf("the restore of machine %d says %v: %s", i, err, out)
			}
		})
	}
	if restores.Wait(); t.Failed() {
		return
	}
	machines := s.foundAll()
	check(t, machines[0].WaitReady(deadline(t)))
	machines[0].has("route-1", saved)
}

// Bug BG5.
func TestADeadMachineThatIsDrainedLeavesNoRecordInTheBucket(t *testing.T) {
	t.Parallel()
	server := awstest.StartS3(t)
	s := newSite(t, fiveMachines(t, fmt.Sprintf("routes = 0\nstore = [%q]", server.URL("p")), "mailboxes = 1"))
	machines := s.foundAll()
	c := machines[0]
	check(t, c.WaitReady(deadline(t)))
	joined := s.join(5, c)
	check(t, joined.WaitReady(deadline(t)))
	c.awaitMachine(s.host(5), admin.MachineUp)
	c.allSettled()
	hasData := func() bool { return len(must(filepath.Glob(filepath.Join(server.Dir, "p/store-4/data/*")))) > 0 }
	if machines[4].Kill(); !hasData() {
		t.Fatal("its shard has no objects")
	}
	succeeds(t, "", "drain", s.host(4), "--admin", c.Admin)
	eventually(t, "its objects are erased", func() bool { return !hasData() })

	killAll(append(machines[:4], joined)) // bug CD2
	succeeds(t, "Restored in place", "restore", "--in-place", "--data", joined.Dir, "--cluster-id", must(datadir.ReadCard(c.Dir)).Cluster)
}

// Bug K204. The bucket loses only what it is sent from just before a sale, which as a rule spans no count.
func TestABucketThatLosesItsLastWritesStaysDown(t *testing.T) {
	t.Parallel()
	server := awstest.StartS3(t)
	c := startOnBucket(t, server.URL("p"), "--routes", "1", "--replicas", "1")
	c.openNoon(10, "route-1")
	shard := c.route("route-1").Nodes[0].StoreShard
	var killed atomic.Bool
	var lostLogs sync.Map
	server.Meddle(func(w http.ResponseWriter, r *http.Request, next http.Handler) {
		writes, folder := r.Method == http.MethodPut && r.ContentLength != 0, path.Dir(r.URL.Path)
		if writes && !killed.Load() && strings.Contains(folder, "/log/") {
			lostLogs.Store(folder, nil)
		}
		if _, lost := lostLogs.Load(folder); writes && lost {
			w.Header().Set("ETag", `"lost"`)
		} else if writes && !killed.Load() { // or a checkpoint would have the sale
			w.WriteHeader(http.StatusServiceUnavailable)
		} else {
			next.ServeHTTP(w, r)
		}
	})
	c.sellSeat("route-1", "ada")
	c.Kill()
	killed.Store(true)
	c.keepsDown(shard, "its --store is behind")
}
