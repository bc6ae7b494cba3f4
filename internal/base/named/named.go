// Package named tells whether an open file still has its name. One that someone has
// deleted, moved or replaced would go on taking writes, and lose them.
package named

import (
	"os"

	"golang.org/x/sys/unix"
)

// Still reports whether the path by which a file was opened leads to it. If it leads nowhere, the error says so.
func Still(f *os.File) (bool, error) { return leadsTo(unix.AT_FDCWD, f.Name(), f) }

// In is Still for a name in an open folder.
func In(folder *os.File, name string, f *os.File) (bool, error) {
	return leadsTo(int(folder.Fd()), name, f)
}
