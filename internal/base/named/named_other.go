//go:build !linux

package named

import (
	"os"

	"golang.org/x/sys/unix"
)

func leadsTo(from int, name string, f *os.File) (bool, error) {
	var own, there unix.Stat_t
	err := unix.Fstat(int(f.Fd()), &own)
	if err == nil {
		err = unix.Fstatat(from, name, &there, 0)
	}
	return err == nil && own.Ino == there.Ino && own.Dev == there.Dev, os.NewSyscallError("stat", err)
}
