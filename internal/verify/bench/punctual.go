package bench

import (
	"os"
	"time"

	"github.com/prometheus/procfs"
	"golang.org/x/sys/unix"
)

// shortSlice is the least that Linux allows.
const shortSlice = 100 * time.Microsecond

// askForSlices sets the time slice of each of the process's threads, or with zero restores the usual one.
//
// A thread with a short slice gets a core as soon as it wakes, where it would wait for the end of a
// worker's turn. It gets no more time than before, and so this takes no privilege. It does nothing before
// Linux 6.12. Neither new threads nor the cluster's processes inherit it. See journal/decisions/front-again.md.
func askForSlices(slice time.Duration) {
	threads, _ := procfs.AllThreads(os.Getpid())
	for _, thread := range threads {
		if a, err := unix.SchedGetAttr(thread.PID, 0); err == nil && a.Policy == unix.SCHED_NORMAL && a.Runtime != uint64(slice) {
			a.Runtime, a.Flags = uint64(slice), unix.SCHED_FLAG_RESET_ON_FORK
			unix.SchedSetAttr(thread.PID, a, 0) // the report says how late the generator was
		}
	}
}
