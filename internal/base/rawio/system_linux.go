package rawio

import (
	"syscall"
	"time"
	"unsafe"
)

// Read is read(2) on a descriptor that never blocks. It returns 0 with any error.
func Read(fd int, b []byte) (int, error) { return transfer(syscall.SYS_READ, fd, b) }

// Write is write(2) on a descriptor that never blocks. It returns 0 with any error.
func Write(fd int, b []byte) (int, error) { return transfer(syscall.SYS_WRITE, fd, b) }

func transfer(trap uintptr, fd int, b []byte) (int, error) {
	n, _, errno := syscall.RawSyscall(trap, uintptr(fd), uintptr(unsafe.Pointer(unsafe.SliceData(b))), uintptr(len(b)))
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
