package named

import (
	"os"

	"golang.org/x/sys/unix"
)

// It does not ask for the file's times. Once anyone has, Linux gives the next write
// a time of its own, and a sync may then have to write the inode too.
func leadsTo(from int, name string, f *os.File) (bool, error) {
	var own, there unix.Statx_t
	err := unix.Statx(int(f.Fd()), "", unix.AT_EMPTY_PATH, unix.STATX_INO, &own)
	if err == nil {
		err = unix.Statx(from, name, 0, unix.STATX_INO, &there)
	}
	return err == nil && own.Ino == there.Ino && own.Dev_major == there.Dev_major && own.Dev_minor == there.Dev_minor, os.NewSyscallError("statx", err)
}
