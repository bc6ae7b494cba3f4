package e2e

import (
	"context"
	"os"
	"path/filepath"
	"syscall"
	"testing"
	"time"

	"github.com/ferrybook/mayfly/internal/verify/spawn"
)

// N4, XB7 and TD5, where the hypervisor speaks. A file stands in for its device.
func TestNoProcessActsOnceItsMachineHasBeenResumed(t *testing.T) {
	t.Parallel()
	device := must(os.Create(filepath.Join(t.TempDir(), "vmclock")))
	defer device.Close()
	must(device.Write([]byte{0: 'V', 'C', 'L', 'K', 8: 1, 25: 1, 4095: 0}))
	c := startWith(t, spawn.Options{Env: []string{"MAYFLY_VMCLOCK=" + device.Name()}, Flags: []string{"--routes", "1"}})
	c.seatIsFree("route-1")
	before := c.processes("store", "gateway")
	for _, n := range c.settled("route-1").Nodes {
		before = append(before, c.process(n.Worker))
	}

	c.SignalUp(syscall.SIGSTOP) // so that each process has to notice by itself
	must(device.WriteAt([]byte{1}, 104))
	brief, cancel := context.WithTimeout(t.Context(), time.Second)
	defer cancel()
	if _, err := c.client().Route("route-1").Sailing("noon").Seats(brief); err == nil {
		t.Error("the resumed machine answers")
	}
	c.SignalUp(syscall.SIGCONT)
	c.says("has been resumed from a snapshot")
	for _, p := range before {
		eventually(t, p.ID+" has ended", func() bool { return !alive(p.PID) })
	}
	c.seatIsTaken("route-1")
}
