package supervisor

import (
	"context"
	"log/slog"
	"os"
	"os/signal"
	"path/filepath"
	"sync"
	"syscall"
	"time"

	"github.com/ferrybook/mayfly/internal/base/linux"
)

// AsService has the process outlive SIGHUP and the reader of its output, and do the
// work of init if it is a container's first. The context ends if its terminal is closed.
// Any other SIGHUP is logged with some advice.
func AsService(ctx context.Context, advice string) context.Context {
	signal.Notify(make(chan os.Signal, 1), syscall.SIGPIPE) // the write fails instead
	hangUps := make(chan os.Signal, 1)
	signal.Notify(hangUps, syscall.SIGHUP)
	ctx, stop := context.WithCancel(ctx)
	go func(hadTerminal bool) {
		defer stop()
		for <-hangUps; !hadTerminal || hasTerminal(); <-hangUps {
			slog.Warn("SIGHUP: " + advice)
		}
	}(hasTerminal())
	if os.Getpid() == 1 {
		go reapOrphans()
	}
	return ctx
}

// AsChild lets a server, and the workers that inherit this from it, outlive a SIGHUP to the whole group.
func AsChild() {
	signal.Ignore(syscall.SIGHUP)
	os.WriteFile("/proc/self/comm", []byte(filepath.Base(os.Args[0])), 0) // or ps would call it by the end of Self
}

func hasTerminal() bool { return linux.IsTerminal(syscall.Stderr) }

// awaited holds the children that a supervisor will wait for. It is locked while one is started.
var awaited = struct {
	sync.Mutex
	pids map[int]bool
}{pids: map[int]bool{}}

// reapOrphans waits for the other children, such as the workers of a launcher that has
// died. Each would otherwise keep one of the container's process IDs for good.
func reapOrphans() {
	for {
		pid, err := linux.Peek(0, syscall.WEXITED)
		awaited.Lock()
		orphan := err == nil && !awaited.pids[pid]
		if orphan {
			syscall.Wait4(pid, nil, syscall.WNOHANG, nil)
		}
		awaited.Unlock()
		if !orphan {
			time.Sleep(firstWait)
		}
	}
}
