package vouch

import (
	"time"
	"unsafe"

	"golang.org/x/sys/unix"
)

// bootClock runs on while the machine is suspended, so waking is no leap.
const bootClock = unix.CLOCK_BOOTTIME

const futexWait, futexWake = 0, 1

// ring needs no right to write the board, which workers lack.
func ring(c *cells) { unix.Syscall6(unix.SYS_FUTEX, uintptr(unsafe.Pointer(c)), futexWake, 1, 0, 0, 0) }

// awaitRing waits on the first bytes of the magic number, which never change, and reports whether there was a ring.
func awaitRing(c *cells) bool {
	timeout, unchanging := unix.NsecToTimespec(int64(time.Minute)), *(*uint32)(unsafe.Pointer(c))
	_, _, errno := unix.Syscall6(unix.SYS_FUTEX, uintptr(unsafe.Pointer(c)), futexWait, uintptr(unchanging), uintptr(unsafe.Pointer(&timeout)), 0, 0)
	return errno != unix.ETIMEDOUT && errno != unix.EINTR
}

// readBootClock makes a raw call, for the reason that package rawio gives. A leader makes several for each write.
func readBootClock() (t unix.Timespec) {
	unix.RawSyscall(unix.SYS_CLOCK_GETTIME, bootClock, uintptr(unsafe.Pointer(&t)), 0) // it fails only for a clock that does not exist
	return t
}
