package supervisor

import "syscall"

// DieWithThread returns the attributes of a process that the kernel kills, even
// while it is paused, when the thread that started it ends. Start it from a
// goroutine that stays locked to its thread.
func DieWithThread() *syscall.SysProcAttr {
	return &syscall.SysProcAttr{Pdeathsig: syscall.SIGKILL}
}
