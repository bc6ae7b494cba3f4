package daemon

import (
	"io/fs"
	"math"
	"path"
	"slices"
	"strconv"
	"strings"

	"golang.org/x/sys/unix"
)

// A process that is refused a thread dies, be it a shard. So the workers leave room for the
// servers. A worker's figures include its share of the successors that are starting.
const (
	threadsPerWorker, serverThreads = 4, 120
	filesPerWorker, launcherFiles   = 3, 64
)

// workersWithinLimits returns how many workers each limit of a container or a service allows, by its name.
func workersWithinLimits(root fs.FS) map[string]int {
	threads := cgroupLimit(root, "pids", "pids.max")
	if unix.Geteuid() != 0 {
		threads = min(threads, rlimit(unix.RLIMIT_NPROC))
	}
	return map[string]int{
		"memory (MemoryMax)":                      min(cgroupLimit(root, "memory", "memory.max"), cgroupLimit(root, "memory", "memory.limit_in_bytes")) / bytesPerWorker,
		"threads (TasksMax, pids.max, ulimit -u)": (threads - serverThreads) / threadsPerWorker,
		"open files (LimitNOFILE, ulimit -n)":     (rlimit(unix.RLIMIT_NOFILE) - launcherFiles) / filesPerWorker,
	}
}

func rlimit(resource int) int {
	limit := unix.Rlimit{Cur: math.MaxInt}
	unix.Getrlimit(resource, &limit)
	return int(min(limit.Cur, math.MaxInt))
}

// cgroupLimit returns the lowest number in a file of the process's control group and
// of those above it, in either version of their layout.
func cgroupLimit(root fs.FS, controller, file string) int {
	least := math.MaxInt
	groups, _ := fs.ReadFile(root, "proc/self/cgroup")
	for line := range strings.Lines(string(groups)) {
		fields := strings.SplitN(strings.TrimSpace(line), ":", 3)
		if len(fields) < 3 || !slices.Contains([]string{"", controller}, fields[1]) {
			continue
		}
		for group, last := fields[2], ""; group != last; group, last = path.Dir(group), group {
			limit, _ := fs.ReadFile(root, path.Join("sys/fs/cgroup", fields[1], group, file))
			if n, err := strconv.Atoi(strings.TrimSpace(string(limit))); err == nil {
				least = min(least, n)
			}
		}
	}
	return least
}
