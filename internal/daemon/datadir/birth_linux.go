package datadir

import (
	"fmt"
	"path/filepath"

	"golang.org/x/sys/unix"
)

func statx(path string) (s unix.Statx_t, err error) {
	err = unix.Statx(unix.AT_FDCWD, path, 0, unix.STATX_INO|unix.STATX_BTIME, &s)
	return s, err
}

// BirthOf returns a folder's inode and the time when that was made, or "" if it is missing.
// A rename or a snapshot of the volume keeps both, and a copy of the files does not.
func BirthOf(path string) string {
	s, err := statx(path)
	if err != nil {
		return ""
	}
	return fmt.Sprintf("%d@%d.%09d", s.Ino, s.Btime.Sec, s.Btime.Nsec)
}

func isMountPoint(path string) bool {
	own, err := statx(path)
	parent, _ := statx(filepath.Dir(path))
	return err == nil && (own.Attributes&unix.STATX_ATTR_MOUNT_ROOT != 0 || own.Dev_major != parent.Dev_major || own.Dev_minor != parent.Dev_minor)
}
