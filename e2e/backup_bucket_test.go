package e2e

import (
	"net/http"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"sync"
	"syscall"
	"testing"

	"github.com/ferrybook/mayfly/internal/daemon/datadir"
	"github.com/ferrybook/mayfly/internal/verify/awstest"
)

func TestOneCommandRestoresFiveMachinesFromABucket(t *testing.T) {
	t.Parallel()
	bucket, file := awstest.StartS3(t), fiveMachines(t, "routes = 2\ntls = true", "mailboxes = 1\nshards = 1")
	series := bucket.URL("series")
	says := func(fails bool, want string, args ...string) {
		t.Helper()
		if out, err := command(t, awstest.Environment(), args...); (err != nil) != fails || !strings.Contains(out, want) {
			t.Fatalf("%v: %v; want %q in:\n%s", args, err, want, out)
		}
	}
	succeeds := func(want string, args ...string) { t.Helper(); says(false, want, args...) }
	fails := func(want string, args ...string) { t.Helper(); says(true, want, args...) }
	refuses := func(method, suffix string) awstest.Meddler {
		return func(w http.ResponseWriter, r *http.Request, server http.Handler) {
			if r.Method == method && strings.HasSuffix(r.URL.Path, suffix) {
				http.Error(w, "<Error><Code>AccessDenied</Code></Error>", http.StatusForbidden)
			} else {
				server.ServeHTTP(w, r)
			}
		}
	}
	oldSite := newSite(t, file)
	old := oldSite.foundAll()
	check(t, old[0].WaitReady(deadline(t)))
	old[0].allSettled("route-1")
	old[0].allSettled("route-2")
	crowd := gather(t, old[0].client(), "route-1")

	t.Log("a plain backup that is refused halfway leaves nothing")
	bucket.Meddle(refuses(http.MethodPut, datadir.BackupFile))
	fails("AccessDenied", "backup", "--data", old[2].Dir, bucket.URL("plain"))
	bucket.Meddle(nil)
	fails("not a backup", "restore", bucket.URL("plain"), "--check")
	succeeds("Backed up", "backup", "--data", old[2].Dir, bucket.URL("plain"))
	succeeds("is whole", "restore", bucket.URL("plain"), "--check")
	fails("not empty", "backup", "--data", old[2].Dir, bucket.URL("plain"), "--incremental")

	t.Log("a series outlasts a bucket that refuses, and is pruned")
	service := exec.Command(program("mayfly"), "backup", "--data", old[2].Dir, series, "--every", "1s")
	service.Env = append(os.Environ(), awstest.Environment()...)
	check(t, service.Start())
	t.Cleanup(func() { service.Process.Kill() })
	count := func() int {
		out, _ := command(t, awstest.Environment(), "backups", series, "--json")
		return strings.Count(out, `"name"`)
	}
	eventually(t, "there are backups", func() bool { return count() > 1 })
	met := make(chan struct{}, 1)
	bucket.Meddle(func(w http.ResponseWriter, r *http.Request, server http.Handler) {
		if refuses(http.MethodPut, "store-3.outline")(w, r, server); r.Method == http.MethodPut && strings.HasSuffix(r.URL.Path, "store-3.outline") && len(met) == 0 {
			met <- struct{}{}
		}
	})
	eventually(t, "one is refused", func() bool { return len(met) > 0 })
	saved, before := crowd.saved(), count()
	bucket.Meddle(nil)
	eventually(t, "they go on", func() bool { return count() > before+1 })
	service.Process.Signal(syscall.SIGTERM)
	check(t, service.Wait())
	crowd.audit()
	succeeds("removed", "backups", "prune", series, "--keep", "0")
	if left := must(filepath.Glob(filepath.Join(bucket.Dir, "series", "*", "*"))); len(left) != 1+2*7 {
		t.Errorf("one backup of seven shards has the files %v", left)
	}

	t.Log("no machine is restored while one is away, or belongs to a cluster")
	s := newSite(t, file)
	restoreAll := []string{"restore", series, "--cluster", s.file(), "--all"}
	fails("belongs to cluster "+old[0].id(), "restore", series, "--cluster", oldSite.file(), "--all")
	fails("Nothing was changed", restoreAll...)
	machines := s.beginAll()
	eventually(t, "they all wait", func() bool {
		for _, m := range machines {
			if !strings.Contains(m.Output(), "has not joined") {
				return false
			}
		}
		return true
	})

	t.Log("the bucket refuses one machine as it fills its shard, and another is killed there")
	isFilling := func(i int) bool {
		_, err := os.Stat(filepath.Join(s.data(i), datadir.RestoringFile))
		return err == nil
	}
	killed := make(chan struct{})
	kill := sync.OnceFunc(func() { machines[3].Kill(); close(killed) })
	bucket.Meddle(func(w http.ResponseWriter, r *http.Request, server http.Handler) {
		switch {
		case strings.HasSuffix(r.URL.Path, "store-3.dump.zst") && isFilling(3):
			kill()
		case strings.HasSuffix(r.URL.Path, "store-4.dump.zst") && isFilling(4):
			<-killed
			refuses(http.MethodGet, "")(w, r, server)
		default:
			server.ServeHTTP(w, r)
		}
	})
	fails(s.host(4)+": s3://", restoreAll...)
	bucket.Meddle(nil)
	check(t, machines[3].BeginAgain())
	eventually(t, "it is run again, and finds the old cluster", func() bool {
		out, err := command(t, awstest.Environment(), restoreAll...)
		if err == nil {
			t.Fatal("both clusters sell")
		}
		return strings.Contains(out, "cluster "+old[0].id()+" still runs")
	})
	killAll(old)
	if out := (rehearsal{t, s.dir, append(awstest.Environment(), "S="+series, "OLD="+old[0].id())}).run("Restore every machine at once", 1); !strings.Contains(out, "Founded cluster") {
		t.Error(out)
	}
	check(t, machines[0].WaitReady(deadline(t)))
	machines[0].has("route-1", saved)
	fails("belongs to cluster", restoreAll...)
}
