package e2e

import (
	"crypto/rand"
	"fmt"
	"net/http"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"syscall"
	"testing"
	"time"

	"github.com/ferrybook/mayfly/ferrybook/client"
	"github.com/ferrybook/mayfly/internal/daemon/backup"
	"github.com/ferrybook/mayfly/internal/verify/spawn"
)

// backUpContinuously runs the manual's command, but every second, until it is stopped by a signal.
func (r rehearsal) backUpContinuously() (stop func(syscall.Signal) error) {
	cmd := exec.Command("bash", "-euc", "exec "+strings.Replace(strings.TrimSpace(r.block("Continuous backups", 0)), "30s", "1s", 1))
	var out strings.Builder
	cmd.Dir, cmd.Env, cmd.Stdout, cmd.Stderr = r.dir, r.environ(), &out, &out
	check(r.t, cmd.Start())
	wait := sync.OnceValue(cmd.Wait)
	stop = func(s syscall.Signal) error { cmd.Process.Signal(s); return wait() }
	r.t.Cleanup(func() { stop(syscall.SIGKILL); r.t.Log(out.String()) })
	return stop
}

// nextBackup waits for one that begins from now on, and lacks just some shards.
func nextBackup(t *testing.T, series string, without ...string) (m backup.Manifest) {
	t.Helper()
	now := time.Now()
	eventually(t, "there is a new backup", func() bool {
		if all, _ := backup.List(t.Context(), series); len(all) > 0 {
			m, _ = all[len(all)-1].Manifest()
		}
		return m.Began.After(now) && slices.Equal(m.Down(), without)
	})
	return m
}

func TestContinuousBackupsFollowAClusterThatChanges(t *testing.T) {
	t.Parallel()
	c := start(t, "--shards", "6")
	dir := t.TempDir()
	series := filepath.Join(dir, "series")
	manual := rehearsal{t, dir, []string{"D=" + c.Dir, "S=" + series}}
	stop := manual.backUpContinuously()
	crowd := gather(t, c.client(), "route-1")
	private, details := c.client().Route("route-2").Sailing("private"), rand.Text()
	must(private.Open(deadline(t), 9))
	must(private.Hold(deadline(t), client.Hold{Count: 1, Customer: "c", Details: details}))
	bulky := c.client().Route("route-1").Sailing("bulky") // so that there are tables
	must(bulky.Open(deadline(t), 480))
	var holds sync.WaitGroup
	for range 48 {
		holds.Go(func() {
			for range 10 {
				must(bulky.Hold(deadline(t), client.Hold{Count: 1, Customer: "c", Details: strings.Repeat(rand.Text(), 39)}))
			}
		})
	}
	holds.Wait()
	early := crowd.saved()
	chosen := nextBackup(t, series)

	t.Log("a route is deleted, a shard dies and comes back, and the backups are killed")
	eventually(t, "it is deleted", func() bool { return c.admin("DELETE", "/v1/routes/route-2", nil, nil) == nil })
	eventually(t, "its records are erased", func() bool {
		full := t.TempDir()
		_, err := backup.Take(t.Context(), c.Dir, full, backup.Options{})
		return err == nil && foundIn(t, full, details) == nil
	})
	was := c.settled("route-1")
	revive := c.keepDead(shardsOf(was)[0])
	nextBackup(t, series, shardsOf(was)[0])
	fails(t, "in use", "backup", "--data", c.Dir, series)
	stop(syscall.SIGKILL)
	check(t, os.MkdirAll(filepath.Join(series, "taking"), 0o700)) // as if half way
	check(t, os.WriteFile(filepath.Join(series, "taking", "store-0.dump.zst"), []byte("half"), 0o600))
	revive()
	stop = manual.backUpContinuously()
	c.refilled("route-1", was, shardsOf(was)[0])
	nextBackup(t, series)

	t.Log("a record moves")
	eventually(t, "the drain has begun", func() bool { return c.admin("PUT", "/v1/shards/"+shardsOf(was)[1]+"/drain", nil, nil) == nil })
	eventually(t, "it has moved", func() bool { return !slices.Contains(shardsOf(c.route("route-1")), shardsOf(was)[1]) })
	c.settled("route-1")
	crowd.progress()
	late := crowd.saved()
	nextBackup(t, series)
	eventually(t, "the metrics show the backups", func() bool {
		_, metrics := c.request("GET", c.AdminURL()+"/metrics", "")
		return strings.Contains(metrics, `mayfly_backup_interval_seconds{process="store-0"} 1`)
	})
	check(t, stop(syscall.SIGTERM))
	crowd.audit()
	c.Kill()
	for _, b := range must(backup.List(t.Context(), series)) {
		_, err := backup.Check(t.Context(), filepath.Join(series, b.Name))
		check(t, err)
	}

	t.Log("a chosen backup is restored, and then the latest, after the rest are pruned")
	manual.env = append(manual.env, "NAME="+chosen.Name, "B="+series)
	if out := manual.run("Choose a backup", 0); strings.Count(out, chosen.Name) < 2 {
		t.Error(out)
	}
	restored := func(c cluster, saved map[string]client.Booking, private int) {
		check(t, c.WaitReady(deadline(t)))
		c.has("route-1", saved)
		if free := must(c.client().Route("route-1").Sailing("bulky").Seats(deadline(t))).Free; free != 0 {
			t.Errorf("%d seats are free again", free)
		}
		eventually(t, fmt.Sprint("route-2 answers ", private), func() bool {
			status, _ := c.request("GET", c.URL()+"/v1/routes/route-2/sailings/private", "")
			return status == private
		})
		check(t, c.Stop())
	}
	restored(beginIn(t, filepath.Join(dir, "trial"), spawn.Options{Flags: c.Flags}), early, http.StatusOK)
	before := foundIn(t, series, details)
	manual.run("Backups", 0)
	if after := foundIn(t, series, details); before == nil || after != nil {
		t.Errorf("the deleted route's details were in %v, and are in %v", before, after)
	}
	manual.run("Restore", 0)
	check(t, c.Restart(deadline(t)))
	restored(c, late, http.StatusNotFound)
	fails(t, "name another folder", "backup", "--data", c.Dir, series)
}

// No pruning would read the damaged files for a week.
func TestContinuousBackupsDoNotGoOnRestingOnDamagedFiles(t *testing.T) {
	t.Parallel()
	c := start(t)
	series := filepath.Join(t.TempDir(), "series")
	manual := rehearsal{t, t.TempDir(), []string{"D=" + c.Dir, "S=" + series}}
	stop := manual.backUpContinuously()
	old := nextBackup(t, series)
	nextBackup(t, series)
	check(t, stop(syscall.SIGTERM))
	for _, file := range []string{"store-1.dump.zst", "store-4.dump.zst"} {
		path := filepath.Join(series, old.Name, file)
		check(t, os.Truncate(path, must(os.Stat(path)).Size()-9))
	}
	manual.backUpContinuously()
	eventually(t, "a new backup is whole", func() bool {
		_, err := backup.Check(t.Context(), filepath.Join(series, nextBackup(t, series).Name))
		return err == nil
	})
}

func TestBackupsThatFallBehindRaiseAnAlert(t *testing.T) {
	t.Parallel()
	c := start(t)
	check(t, c.testAlerts(`absent(ALERTS{alertname=~"MayflyBackup.*"})`))
	check(t, c.testAlerts(`count(ALERTS{alertname="MayflyBackupsAreBehind"})`, "mayfly_backup_timestamp_seconds", "mayfly_backup_interval_seconds"))
}
