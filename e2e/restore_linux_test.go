package e2e

import (
	"os"
	"os/exec"
	"path/filepath"
	"syscall"
	"testing"

	"github.com/ferrybook/mayfly/internal/verify/spawn"
)

// Bug BK7. The data folder's parent stands for /var/lib, and can be written only under sudo.
func TestTheManualsRestoreWorksForAUserWhoOwnsOnlyTheDataFolder(t *testing.T) {
	t.Parallel()
	var unprivileged *syscall.SysProcAttr
	if os.Getuid() == 0 { // which could write anywhere
		ids := []syscall.SysProcIDMap{{ContainerID: 1, HostID: 0, Size: 1}}
		unprivileged = &syscall.SysProcAttr{Cloneflags: syscall.CLONE_NEWUSER, UidMappings: ids, GidMappings: ids}
		probe := exec.Command("true")
		if probe.SysProcAttr = unprivileged; probe.Run() != nil {
			t.Skip("root cannot give up its rights here")
		}
	}
	lib := t.TempDir()
	c := beginIn(t, filepath.Join(lib, "mayfly"), spawn.Options{StateHome: t.TempDir(), Flags: []string{"--routes", "1"}})
	check(t, c.WaitReady(deadline(t)))
	c.seatIsFree("route-1")
	manual := rehearsal{t, t.TempDir(), []string{"D=" + c.Dir, "B=backup", "LIB=" + lib}}
	manual.run("Backup", 0)
	check(t, c.Stop())

	check(t, os.Chmod(lib, 0o500))
	defer os.Chmod(lib, 0o700)
	steps := exec.CommandContext(deadline(t), "bash", "-euc", `sudo() { chmod u+w $LIB; "$@"; chmod u-w $LIB; }`+manual.block("Restore", 0))
	steps.Dir, steps.Env, steps.SysProcAttr = manual.dir, manual.environ(), unprivileged
	if out, err := steps.CombinedOutput(); err != nil {
		t.Fatalf("%v: %s", err, out)
	}
	again := beginIn(t, c.Dir, spawn.Options{StateHome: c.StateHome, Flags: c.Flags})
	check(t, again.WaitReady(deadline(t)))
	again.seatIsTaken("route-1")
}
