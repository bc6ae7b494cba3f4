package e2e

import (
	"fmt"
	"sync"
	"syscall"
	"testing"

	"github.com/ferrybook/mayfly/internal/cluster/admin"
	"github.com/ferrybook/mayfly/internal/verify/spawn"
)

// A stallingLog takes nothing while it is locked.
type stallingLog struct{ sync.Mutex }

func (l *stallingLog) Write(p []byte) (int, error) {
	l.Lock()
	defer l.Unlock()
	return len(p), nil
}

// `up`, its servers and their workers all write to one pipe.
func TestTheClusterMendsItselfWhileNobodyReadsItsLog(t *testing.T) {
	t.Parallel()
	var log stallingLog
	c := startWith(t, spawn.Options{Log: &log, Flags: []string{"--routes", "1", "--log-level", "debug"}})
	log.Lock()
	defer log.Unlock()
	pipe, err := syscall.Open(fmt.Sprintf("/proc/%d/fd/2", c.PID()), syscall.O_WRONLY|syscall.O_NONBLOCK|syscall.O_CLOEXEC, 0)
	check(t, err)
	defer syscall.Close(pipe)
	eventually(t, "the pipe stays full", func() bool {
		n := 0
		for err := error(nil); err == nil; n++ {
			_, err = syscall.Write(pipe, []byte("\n"))
		}
		return n == 1
	})

	shard := c.process("store-0")
	for _, p := range append(c.processes(admin.KindWorker), shard) {
		syscall.Kill(p.PID, syscall.SIGKILL) // a worker may have left by itself
	}
	eventually(t, "the shard has been restarted", func() bool {
		pid := c.process(shard.ID).PID
		return pid != 0 && pid != shard.PID
	})
	_, err = c.client().Route("route-1").Sailing("noon").Open(deadline(t), 8)
	check(t, err)
}
