package e2e

import (
	"net"
	"os"
	"strconv"
	"syscall"
	"testing"
	"time"

	"github.com/ferrybook/mayfly/internal/verify/spawn"
)

// The test does what systemd would.
func TestAServiceManagerRestartsAnUpThatHangs(t *testing.T) {
	t.Parallel()
	socket := "@mayfly-test-" + strconv.Itoa(os.Getpid()) + t.Name()
	manager := must(net.ListenPacket("unixgram", socket))
	defer manager.Close()
	hears := func(want string) {
		t.Helper()
		manager.SetReadDeadline(time.Now().Add(patience))
		for state := make([]byte, 100); ; {
			n, _, err := manager.ReadFrom(state)
			if check(t, err); string(state[:n]) == want {
				return
			}
		}
	}
	c := begin(t, spawn.Options{Flags: []string{"--routes", "1"}, Env: []string{"NOTIFY_SOCKET=" + socket, "WATCHDOG_USEC=20000000"}})
	hears("READY=1")
	hears("WATCHDOG=1")
	check(t, c.WaitReady(deadline(t)))
	c.seatIsFree("route-1")

	shard := c.process("store-0").PID
	for _, sig := range []syscall.Signal{syscall.SIGSTOP, syscall.SIGABRT, syscall.SIGCONT} {
		c.SignalUp(sig)
	}
	<-c.Exited()
	eventually(t, "its servers have ended too", func() bool { return !alive(shard) })
	check(t, c.BeginAgain())
	hears("READY=1")
	check(t, c.WaitReady(deadline(t)))
	c.seatIsTaken("route-1")
}
