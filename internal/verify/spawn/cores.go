package spawn

import (
	"fmt"
	"os"

	"github.com/prometheus/procfs"
	"golang.org/x/sys/unix"
)

// SetAside takes n of this process's cores away from it for good, and returns them for [Options.Cores].
func SetAside(n int) (*unix.CPUSet, error) {
	var own, aside unix.CPUSet
	if err := unix.SchedGetaffinity(0, &own); err != nil {
		return nil, err
	}
	if n < 1 || n >= own.Count() {
		return nil, fmt.Errorf("the cluster and the generator each need one of the %d cores", own.Count())
	}
	for core := 0; aside.Count() < n; core++ {
		if own.IsSet(core) {
			own.Clear(core)
			aside.Set(core)
		}
	}
	for range 2 { // a thread may start another meanwhile
		threads, err := procfs.AllThreads(os.Getpid())
		if err != nil {
			return nil, err
		}
		for _, thread := range threads {
			if err := unix.SchedSetaffinity(thread.PID, &own); err != nil && err != unix.ESRCH {
				return nil, err
			}
		}
	}
	return &aside, nil
}

// startOn calls start on some cores, which the process that it starts then inherits. The thread must be locked.
func startOn(cores *unix.CPUSet, start func() error) error {
	if cores == nil {
		return start()
	}
	var own unix.CPUSet
	if err := unix.SchedGetaffinity(0, &own); err != nil {
		return err
	}
	if err := unix.SchedSetaffinity(0, cores); err != nil {
		return err
	}
	defer unix.SchedSetaffinity(0, &own)
	return start()
}
