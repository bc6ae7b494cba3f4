//go:build linux

package launcher

import (
	"fmt"
	"os"
	"path/filepath"
	"sync"
	"syscall"
	"testing"
	"time"

	"github.com/ferrybook/mayfly/internal/platform/launcher/sandbox"
	"github.com/ferrybook/mayfly/internal/verify/golden"
)

// Bug K155. A thread's rules hold the files that they name, for as long as it lives.
func TestAnIdleLauncherLetsGoOfADeletedFile(t *testing.T) {
	dir := t.TempDir()
	log := filepath.Join(dir, "log")
	golden.Must(0, os.WriteFile(log, nil, 0o600))
	golden.Must(0, os.Chtimes(dir, time.Time{}, time.Now().Add(-time.Hour)))
	n := newNursery(sandbox.NewVeil("", []string{filepath.Join(dir, "data")}), 50*time.Millisecond)
	defer n.close()
	threads := make(chan int)
	n.forks <- func(*sync.WaitGroup) { threads <- syscall.Gettid() }
	thread := fmt.Sprint("/proc/self/task/", <-threads)
	golden.Must(0, os.Remove(log))
	until(t, "the thread has ended", func() bool {
		_, err := os.Stat(thread)
		return err != nil
	})
}
