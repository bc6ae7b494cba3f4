package linux

import (
	"os"
	"syscall"
	"unsafe"

	"golang.org/x/sys/unix"
)

// SocketCloseOnExec goes with a socket's type.
const SocketCloseOnExec = syscall.SOCK_CLOEXEC

// Require returns [ErrOnly] on any other system.
func Require() error { return nil }

// Tied has a child killed when the thread that starts it ends. If pidfd is not nil, it gets the child's.
func Tied(pidfd *int) *syscall.SysProcAttr {
	return &syscall.SysProcAttr{Pdeathsig: syscall.SIGKILL, PidFD: pidfd}
}

// Peek waits as waitid does, for one child or with pid 0 for any, and leaves it to be reaped.
// It returns the child's ID, or 0 if there is none with such news.
func Peek(pid, options int) (int, error) {
	which := unix.P_PID
	if pid == 0 {
		which = unix.P_ALL
	}
	var info unix.Siginfo
	err := unix.Waitid(which, pid, &info, options|unix.WNOWAIT, nil)
	// The child's ID comes first in the part of Siginfo that has no names.
	return int((*struct {
		_   [3]int32
		_   [0]uintptr
		pid int32
	})(unsafe.Pointer(&info)).pid), err
}

// MemoryFile returns an empty file that is in no folder.
func MemoryFile(name string) (*os.File, error) {
	fd, err := unix.MemfdCreate(name, unix.MFD_CLOEXEC|unix.MFD_ALLOW_SEALING)
	if err != nil {
		return nil, os.NewSyscallError("memfd_create", err)
	}
	return os.NewFile(uintptr(fd), name), nil
}

// Seal lets nothing change a [MemoryFile] but the mappings that it already has.
func Seal(f *os.File) error {
	_, err := unix.FcntlInt(f.Fd(), unix.F_ADD_SEALS, unix.F_SEAL_FUTURE_WRITE|unix.F_SEAL_SHRINK|unix.F_SEAL_GROW|unix.F_SEAL_SEAL)
	return err
}

// Memory returns how many bytes of it the machine has.
func Memory() (uint64, error) {
	var machine unix.Sysinfo_t
	err := unix.Sysinfo(&machine)
	return uint64(machine.Totalram) * uint64(machine.Unit), err
}

// IsTerminal reports whether a descriptor is that of an open terminal.
func IsTerminal(fd int) bool {
	_, err := unix.IoctlGetTermios(fd, unix.TCGETS)
	return err == nil
}
