package rawio

import (
	"syscall"
	"time"
	"unsafe"

	"golang.org/x/sys/unix"

	"github.com/ferrybook/mayfly/internal/base/vmclock"
)

// Read reads a socket that never blocks. It returns 0 with any error. Unlike read(2), recv(2) does
// not pass through the file system's layer, whose memory for each of thousands of sockets is cold.
func Read(fd int, b []byte) (int, error) { return transfer(unix.SYS_RECVFROM, fd, b, 0) }

// Write is like Read.
func Write(fd int, b []byte) (int, error) { return transfer(unix.SYS_SENDTO, fd, b, unix.MSG_NOSIGNAL) }

func transfer(trap uintptr, fd int, b []byte, flags uintptr) (int, error) {
	vmclock.Check() // every store call, letter and answer passes here
	n, _, errno := syscall.RawSyscall6(trap, uintptr(fd), uintptr(unsafe.Pointer(unsafe.SliceData(b))), uintptr(len(b)), flags, 0, 0)
	if errno != 0 {
		return 0, errno
	}
	return int(n), nil
}

// Nap is time.Sleep for less than the runtime's millisecond. With hold, the caller
// keeps its processor, and so a process on one core sleeps whole, and deaf: what
// arrives meanwhile waits in the kernel, and wakes nobody.
func Nap(d time.Duration, hold bool) {
	switch span := syscall.NsecToTimespec(int64(d)); {
	case d <= 0:
	case hold:
		_, _, _ = syscall.RawSyscall(syscall.SYS_NANOSLEEP, uintptr(unsafe.Pointer(&span)), 0, 0)
	default:
		_ = syscall.Nanosleep(&span, nil)
	}
}
