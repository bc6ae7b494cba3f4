package e2e

import (
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"syscall"
	"testing"

	"github.com/ferrybook/mayfly/internal/daemon/admin"
	"github.com/ferrybook/mayfly/internal/daemon/datadir"
	"github.com/ferrybook/mayfly/internal/daemon/membership"
	"github.com/ferrybook/mayfly/internal/verify/spawn"
)

// Bug VP4.
func TestAJoinedMachineReturnsUnderANewName(t *testing.T) {
	t.Parallel()
	s := newSite(t, fiveMachines(t, "routes = 1", "mailboxes = 1"))
	c := s.foundAll()[0]
	check(t, c.WaitReady(deadline(t)))
	sixth := s.join(5, c)
	check(t, sixth.WaitReady(deadline(t)))
	route := c.routeWith(func(shards []string) bool { return slices.Contains(shards, "store-5") })
	ada, servers := sixth.sellSeat(route, "ada"), c.machine(s.host(5)).Servers
	crowd := gather(t, c.client(), "route-1")
	at := func(i int) []string {
		return []string{"--join", c.Admin, "--secret-file", c.secretFile(), "--machine", s.host(i), "--random-kills", "0"}
	}

	t.Log("a copy of its folder takes no new name")
	sixth.Kill()
	check(t, exec.Command("cp", "-a", sixth.Dir, s.data(7)).Run())
	refusesToStart(t, s.data(7), "is a copy of", at(7)...)

	t.Log("nor does the folder, while a machine runs in its place")
	stand := beginIn(t, s.data(8), spawn.Options{Listen: s.host(5) + ":8080", Admin: s.host(5) + ":8081", Flags: at(5)})
	check(t, stand.WaitReady(deadline(t)))
	if out, err := command(t, nil, append([]string{"up", "--data", sixth.Dir, "--listen", "127.0.0.1:0", "--admin", "127.0.0.1:0"}, at(7)...)...); err == nil || !strings.Contains(out, "which is running") {
		t.Fatalf("it takes the name of one which is running: %v\n%s", err, out)
	}
	if name := must(membership.Read(sixth.Dir)).Self.Host; name != s.host(5) {
		t.Errorf("the folder has kept the name that was refused, %s", name)
	}
	stand.Kill()

	t.Log("nor once that is silent, since it may be a clone of the volume (QK2)")
	refusesToStart(t, sixth.Dir, "has been seen to run without it", at(7)...)
	check(t, os.Remove(filepath.Join(sixth.Dir, datadir.DoubleFile)))

	t.Log("it returns elsewhere")
	moved := beginIn(t, sixth.Dir, spawn.Options{Listen: s.host(6) + ":8080", Admin: s.host(6) + ":8081", Flags: at(6)})
	check(t, moved.WaitReady(deadline(t)))
	c.awaitMachine(s.host(6), admin.MachineUp)
	if now, old := c.machine(s.host(6)).Servers, c.machine(s.host(5)); !slices.Equal(now, servers) || old.Host != "" {
		t.Errorf("it ran %v, and now %v, beside %+v", servers, now, old)
	}
	moved.Kill()
	moved.Flags = []string{"--random-kills", "0"}
	check(t, moved.Restart(deadline(t)))
	moved.hasSale(route, ada)
	crowd.audit()
}

// Bug VP8.
func TestTheOldReleasesFolderMayBeRemoved(t *testing.T) {
	t.Parallel()
	dir := t.TempDir()
	in := func(name string) string { return filepath.Join(dir, name) }
	for _, release := range []string{"one", "two"} {
		check(t, os.Mkdir(in(release), 0o755))
		check(t, exec.Command("cp", program("mayfly"), program("mayfly-worker"), in(release)).Run())
	}
	check(t, os.Symlink("one", in("current")))
	check(t, os.Symlink("current/mayfly", in("mayfly")))
	c := startWith(t, spawn.Options{Program: in("mayfly"), Flags: []string{"--routes", "1"}})
	ada := c.sellSeat("route-1", "ada")

	check(t, os.Symlink("two", in("next")))
	check(t, os.Rename(in("next"), in("current")))
	check(t, os.RemoveAll(in("one")))
	launcher := c.pidOf("launcher-0")
	check(t, syscall.Kill(launcher, syscall.SIGKILL)) // and with it every worker
	eventually(t, "the launcher is restarted", func() bool { return c.pidOf("launcher-0") != launcher })
	c.hasSale("route-1", ada)
	if name := string(must(os.ReadFile(fmt.Sprintf("/proc/%d/comm", c.pidOf("launcher-0"))))); name != "mayfly\n" {
		t.Errorf("ps calls a server %q", name)
	}
}
