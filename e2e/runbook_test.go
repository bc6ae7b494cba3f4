package e2e

import (
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"syscall"
	"testing"

	"github.com/ferrybook/mayfly/internal/base/auth"
	"github.com/ferrybook/mayfly/internal/daemon/admin"
	"github.com/ferrybook/mayfly/internal/verify/pgtest"
	"github.com/ferrybook/mayfly/internal/verify/spawn"
	"github.com/ferrybook/mayfly/mailbox/mailserver"
)

func TestWorkersAreUpgradedByRecycling(t *testing.T) {
	t.Parallel()
	worker := filepath.Join(t.TempDir(), "worker")
	install := func() os.FileInfo {
		check(t, exec.Command("cp", program("mayfly-worker"), worker+".new").Run())
		check(t, os.Rename(worker+".new", worker))
		return must(os.Stat(worker))
	}
	old := install()
	c := start(t, "--worker", worker, "--lifetime", "10s")
	crowd := gather(t, c.client(), "route-1")
	install()
	eventually(t, "no worker runs the old program", func() bool {
		return !slices.ContainsFunc(c.processes(admin.KindWorker), func(p admin.Process) bool {
			runs, err := os.Stat(fmt.Sprintf("/proc/%d/exe", p.PID))
			return err == nil && os.SameFile(runs, old)
		})
	})
	crowd.audit()
}

func TestOutsideNATSServersCarryTheMail(t *testing.T) {
	t.Parallel()
	var servers []*mailserver.Server
	o := spawn.Options{Env: []string{"MAYFLY_NATS_TOKEN=theirs"}}
	for range 2 {
		s := must(mailserver.Start(mailserver.Config{Listen: "127.0.0.1:0", Security: auth.Security{Token: "theirs"}}))
		t.Cleanup(s.Close)
		servers, o.Flags = append(servers, s), append(o.Flags, "--nats", "nats://"+s.Addr())
	}
	c := startWith(t, o)
	if own := c.processes(admin.KindMailbox); len(own) > 0 {
		t.Errorf("it runs %+v", own)
	}
	crowds := []*crowd{gather(t, c.client(), "route-1"), gather(t, c.client(), "route-2")}
	servers[0].Close()
	for _, crowd := range crowds {
		crowd.audit()
	}
}

func TestBookingsOutlastACrashOfPostgreSQL(t *testing.T) {
	t.Parallel()
	db := pgtest.New(t)
	c := startWith(t, spawn.Options{Env: []string{"MAYFLY_STORE=" + db.URL}})
	crowd := gather(t, c.client(), "route-1")
	db.Kill()
	c.signal(c.process("store-1"), syscall.SIGKILL) // so that one starts during the outage
	db.Start()
	crowd.audit()
}
