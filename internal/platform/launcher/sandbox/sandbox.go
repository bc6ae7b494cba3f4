// Package sandbox holds a worker to what a function platform allows: it cannot
// accept a connection, and cannot make or change a file.
//
// Linux keeps both seccomp filters and Landlock domains for each thread, and
// hands them to the thread's children for good. So the launcher confines a few
// threads once and forks from those: a worker is confined before its first
// instruction, and its start costs no more for it.
package sandbox

import (
	"runtime"
	"strings"

	"golang.org/x/sys/unix"
)

// Enforced says which of the two mechanisms the kernel accepted.
type Enforced struct {
	Seccomp  bool // no listening, and no call that makes or changes a file
	Landlock bool // no writing to any file system; no tracing or signalling of outsiders
}

func (e Enforced) String() string {
	var names []string
	if e.Seccomp {
		names = append(names, "seccomp")
	}
	if e.Landlock {
		names = append(names, "landlock")
	}
	if names == nil {
		return "none"
	}
	return strings.Join(names, "+")
}

// Go runs f on a new confined thread, which ends when f returns. Only that
// thread is confined: goroutines that f starts are not, but processes are.
func Go(f func()) Enforced {
	enforced := make(chan Enforced)
	go func() {
		runtime.LockOSThread()
		if unix.Gettid() != unix.Getpid() {
			enforced <- confine()
			f()
			return // still locked, so the runtime retires the thread
		}
		// The main thread stands for the whole process, and never ends. Keep it
		// out of the way until another has been locked.
		defer runtime.UnlockOSThread()
		enforced <- Go(f)
	}()
	return <-enforced
}

func confine() Enforced {
	if unix.Prctl(unix.PR_SET_NO_NEW_PRIVS, 1, 0, 0, 0) != nil {
		return Enforced{}
	}
	return Enforced{Landlock: landlock() == nil, Seccomp: seccomp() == nil}
}
