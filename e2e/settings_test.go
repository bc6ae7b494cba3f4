package e2e

import (
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/ferrybook/mayfly/internal/daemon/admin"
	"github.com/ferrybook/mayfly/internal/daemon/admin/live"
	"github.com/ferrybook/mayfly/internal/daemon/backup"
	"github.com/ferrybook/mayfly/internal/daemon/datadir"
	"github.com/ferrybook/mayfly/internal/daemon/membership"
)

// Bugs OP10, MV3 and MV17. The machine that was given the settings dies, and the others have never been restarted.
func TestSettingsThatOneMachineChangesAreTheClusters(t *testing.T) {
	t.Parallel()
	s := newSite(t, fiveMachines(t, "routes = 1", "mailboxes = 1"))
	machines := s.foundAll()
	c, last := machines[0], machines[4]
	check(t, c.WaitReady(deadline(t)))
	contact := s.join(5, c, "--shards", "0", "--launchers", "0")
	check(t, contact.WaitReady(deadline(t)))
	late := s.join(6, contact, "--shards", "0", "--launchers", "0")
	check(t, late.WaitReady(deadline(t)))
	succeeds(t, "", "drain", s.host(5), "--admin", c.Admin)
	late.awaitMachine(s.host(5), admin.MachineGone)
	contact.Kill()

	check(t, os.WriteFile(s.file(), []byte(strings.Replace(string(must(os.ReadFile(s.file()))), "routes = 1", "routes = 1\ntrust-disks-after = '2s'", 1)), 0o600))
	last.Kill()
	last.Flags = append(last.Flags, "--nodes-per-worker", "7")
	check(t, last.Restart(deadline(t)))
	eventually(t, "another machine has heard", func() bool {
		return must(datadir.ReadCard(c.Dir)).NodesPerWorker == 7 && must(membership.Read(c.Dir)).List.Settings["trust-disks-after"].Value == 2*time.Second
	})
	c.allSettled("route-1")
	into := filepath.Join(t.TempDir(), "backup")
	succeeds(t, "", "backup", "--data", c.Dir, into)
	if n := must(backup.ReadManifest(t.Context(), into)).NodesPerWorker; n != 7 {
		t.Errorf("the backup has --nodes-per-worker %d", n)
	}

	t.Log("a machine whose contact has left asks the seeds for the other settings")
	late.Kill()
	folder := must(datadir.Lock(late.Dir))
	stale := must(membership.Read(late.Dir))
	stale.Settings["lifetime"] = []string{"1m"}
	membership.NewStore(folder, stale)
	folder.Unlock()
	eventually(t, "it has forgotten a setting that the file lacks", func() bool { // a seed that is slow is not waited for
		check(t, late.Restart(deadline(t)))
		defer late.Kill()
		return !slices.Contains(must(membership.Read(late.Dir)).Settings["lifetime"], "1m")
	})

	t.Log("every shard restarts beside a dead machine")
	crowd := gather(t, c.client(), "route-1")
	last.Kill()
	var revivals []func()
	for _, id := range []string{"store-0", "store-1", "store-2", "store-3"} {
		revivals = append(revivals, c.keepDead(id))
	}
	for _, revive := range revivals {
		revive()
	}
	crowd.progress()
	crowd.audit()
}

// Bug TE7.
func TestARunningMachineLearnsThatRoutesSleep(t *testing.T) {
	t.Parallel()
	machines := newSite(t, fiveMachines(t, "routes = 1", "mailboxes = 1")).foundAll()
	c, last := machines[0], machines[4]
	check(t, c.WaitReady(deadline(t)))
	last.Kill()
	last.Flags = append(last.Flags, "--idle-after", "1h")
	check(t, last.Restart(deadline(t)))
	eventually(t, "another machine's admin server has heard", func() bool { return get[live.Pulse](c, "/v1/live/pulse").Sleepy })
}
