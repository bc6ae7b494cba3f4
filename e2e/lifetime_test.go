package e2e

import (
	"fmt"
	"os"
	"strings"
	"syscall"
	"testing"

	"github.com/ferrybook/mayfly/internal/daemon/admin"
)

// Bug Z16.
func TestNoWorkerOutlivesItsLifetimeWhileItsLauncherHangs(t *testing.T) {
	t.Parallel()
	c := start(t, "--routes", "1", "--lifetime", "8s")
	workers, launcher := c.processes(admin.KindWorker), c.process("launcher-0")
	check(t, syscall.Kill(launcher.PID, syscall.SIGSTOP))
	defer syscall.Kill(launcher.PID, syscall.SIGCONT)
	if len(workers) == 0 {
		t.Fatal("there are no workers")
	}
	for _, w := range workers {
		eventually(t, w.ID+" ends", func() bool {
			stat, err := os.ReadFile(fmt.Sprintf("/proc/%d/stat", w.PID))
			return err != nil || strings.Contains(string(stat), ") Z ") // nobody reaps it
		})
	}
	check(t, syscall.Kill(launcher.PID, syscall.SIGCONT))
	c.seatIsFree("route-1")
}
