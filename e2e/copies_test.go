package e2e

import (
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"syscall"
	"testing"

	"github.com/prometheus/procfs"

	"github.com/ferrybook/mayfly/internal/daemon/admin"
	"github.com/ferrybook/mayfly/internal/daemon/datadir"
)

// This file has the ways to make a folder of another time.

// copyAll copies a folder that nothing writes to.
func copyAll(t *testing.T, from, to string) {
	t.Helper()
	check(t, exec.Command("cp", "-a", from, to).Run())
}

// copyTo copies the folder of a running machine.
func (c cluster) copyTo(dir string) {
	copyTogether([]cluster{c}, func(int) string { return dir })
}

// copyTogether copies the folders of running machines as a power cut would leave them. All stop
// before any runs on: a later copy would have witnessed writes that an earlier one lacks.
func copyTogether(machines []cluster, to func(i int) string) {
	for _, m := range machines {
		m.Signal(syscall.SIGSTOP)
		defer m.Signal(syscall.SIGCONT)
	}
	for _, m := range machines {
		eventually(m.t, "the machine has stopped", func() bool { return !slices.ContainsFunc(runningIn(m.PID()), hasYetToStop) })
	}
	for i, m := range machines {
		copyAll(m.t, m.Dir, to(i))
	}
}

// copyDisk copies the folder of a running shard.
func (c cluster) copyDisk(shard admin.Process, to string) {
	c.signal(shard, syscall.SIGSTOP)
	defer c.signal(shard, syscall.SIGCONT)
	eventually(c.t, "the shard has stopped", func() bool { return !hasYetToStop(shard.PID) })
	copyAll(c.t, filepath.Join(c.Dir, shard.ID), to)
}

// hasYetToStop reports whether a process that was sent SIGSTOP may still write. Each thread stops
// in its own time. One that is starting a program never does: it waits for its stopped child.
func hasYetToStop(pid int) bool {
	threads, _ := procfs.AllThreads(pid)
	return slices.ContainsFunc(threads, func(thread procfs.Proc) bool {
		stat, err := thread.Stat()
		return err == nil && stat.State != "T" && stat.State != "Z" && (stat.State != "D" || !isForking(pid))
	})
}

func isForking(pid int) bool {
	const forkedWithoutExec = 0x40 // PF_FORKNOEXEC
	all, _ := procfs.AllProcs()
	return slices.ContainsFunc(all, func(p procfs.Proc) bool {
		stat, err := p.Stat()
		return err == nil && stat.PPID == pid && stat.Flags&forkedWithoutExec != 0
	})
}

// forgetProgress has a stopped machine's folder forget how far every shard has come.
func (c cluster) forgetProgress() {
	check(c.t, os.Remove(filepath.Join(c.Dir, datadir.ProgressFile)))
	for _, file := range must(filepath.Glob(filepath.Join(c.Dir, datadir.ProgressFile+".*"))) {
		check(c.t, os.Remove(file))
	}
}
