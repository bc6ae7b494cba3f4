package e2e

import (
	"fmt"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/ferrybook/mayfly/internal/daemon/admin"
	"github.com/ferrybook/mayfly/internal/verify/spawn"
)

// A stallingLog takes nothing while it is locked.
type stallingLog struct {
	sync.Mutex
	stalled atomic.Bool
}

func (l *stallingLog) Write(p []byte) (int, error) {
	if !l.TryLock() {
		l.stalled.Store(true)
		l.Lock()
	}
	defer l.Unlock()
	return len(p), nil
}

// startUnread starts a cluster, and fills the one pipe that the lines of `up`, its servers and their workers all go to.
func startUnread(t *testing.T) cluster { return startUnreadBy(t, new(stallingLog)) }

func startUnreadBy(t *testing.T, log *stallingLog) cluster {
	c := startWith(t, spawn.Options{Log: log, Flags: []string{"--routes", "1", "--log-level", "debug"}})
	log.Lock()
	t.Cleanup(log.Unlock)
	pipe, err := syscall.Open(fmt.Sprintf("/proc/%d/fd/2", c.PID()), syscall.O_WRONLY|syscall.O_NONBLOCK|syscall.O_CLOEXEC, 0)
	check(t, err)
	defer syscall.Close(pipe)
	eventually(t, "the pipe stays full", func() bool {
		n, stalled := 0, log.stalled.Load()
		for err := error(nil); err == nil; n++ {
			_, err = syscall.Write(pipe, []byte("\n"))
		}
		return stalled && n == 1
	})
	return c
}

func TestTheClusterMendsItselfWhileNobodyReadsItsLog(t *testing.T) {
	t.Parallel()
	c := startUnread(t)
	shard := c.process("store-0")
	for _, p := range append(c.processes(admin.KindWorker), shard) {
		syscall.Kill(p.PID, syscall.SIGKILL) // a worker may have left by itself
	}
	eventually(t, "the shard has been restarted", func() bool {
		pid := c.process(shard.ID).PID
		return pid != 0 && pid != shard.PID
	})
	_, err := c.client().Route("route-1").Sailing("noon").Open(deadline(t), 8)
	check(t, err)
}

// The Go runtime writes its report of a crash by itself, and waits until that is done.
func TestAServerThatCrashesIsRestartedWhileNobodyReadsTheLog(t *testing.T) {
	t.Parallel()
	c := startUnread(t)
	shard := c.process("store-0")
	check(t, syscall.Kill(shard.PID, syscall.SIGQUIT))
	time.Sleep(5 * time.Second)
	if alive(shard.PID) {
		t.Error("the shard that crashed has not ended")
	}
}

// Nor may `up` linger, since whatever restarts it waits for that.
func TestUpEndsWhenItCrashesWhileNobodyReadsTheLog(t *testing.T) {
	t.Parallel()
	var log stallingLog
	c := startUnreadBy(t, &log)
	shard := c.process("store-0")
	check(t, syscall.Kill(c.PID(), syscall.SIGQUIT))
	eventually(t, "up has ended, and taken its servers with it", func() bool { return !alive(shard.PID) })
	log.Unlock()
	defer log.Lock()
	c.Kill() // to wait for it, which takes its output being read
}
