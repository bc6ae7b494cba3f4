package rawio

import "golang.org/x/sys/unix"

// ReserveDescriptors has the kernel size the process's table of files now. Each time
// that it doubles the table later, it holds up every thread that wants a socket until
// all the machine's cores have passed a quiet point, which on a busy one takes long.
func ReserveDescriptors(n int) {
	fd, err := unix.FcntlInt(uintptr(unix.Stderr), unix.F_DUPFD_CLOEXEC, n)
	if err == nil {
		unix.Close(fd)
	}
}
