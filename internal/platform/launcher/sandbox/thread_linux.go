package sandbox

import (
	"runtime"

	"golang.org/x/sys/unix"
)

// Go runs f on a new confined thread, which ends when f returns. Only that
// thread is confined: goroutines that f starts are not, but processes are.
func Go(v Veil, f func()) Enforced {
	enforced := make(chan Enforced)
	go func() {
		runtime.LockOSThread()
		if unix.Gettid() != unix.Getpid() {
			enforced <- confine(v)
			f()
			return // still locked, so the runtime retires the thread
		}
		// The main thread stands for the whole process, and never ends. Keep it
		// out of the way until another has been locked.
		defer runtime.UnlockOSThread()
		enforced <- Go(v, f)
	}()
	return <-enforced
}

func confine(v Veil) Enforced {
	if unix.Prctl(unix.PR_SET_NO_NEW_PRIVS, 1, 0, 0, 0) != nil {
		return Enforced{}
	}
	return Enforced{Landlock: landlock(v) == nil, Seccomp: seccomp() == nil}
}
