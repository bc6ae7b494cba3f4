package loop

import (
	"runtime"
	"syscall"
	"time"
	"unsafe"
)

// nap sleeps for about d, which is short. A process on one core sleeps whole, and
// deaf: what arrives meanwhile waits in the kernel, and wakes nobody.
func nap(d time.Duration) {
	switch span := syscall.NsecToTimespec(int64(d)); {
	case d <= 0:
	case runtime.GOMAXPROCS(0) == 1:
		_, _, _ = syscall.RawSyscall(syscall.SYS_NANOSLEEP, uintptr(unsafe.Pointer(&span)), 0, 0)
	default:
		_ = syscall.Nanosleep(&span, nil)
	}
}
