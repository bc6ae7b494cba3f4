package datadir

import (
	"os"
	"path/filepath"
	"strings"
)

// A new machine has no landmark, but its image may still say that a volume belongs at the data folder.

var fstab = "/etc/fstab"

// Unmounted returns a mount point above an absolute path, at it or in it, that the machine is set up to have, and lacks. Otherwise it is "".
func Unmounted(dir string) string {
	table, _ := os.ReadFile(fstab) // a container has none
	for line := range strings.Lines(string(table)) {
		fields := strings.Fields(line)
		if len(fields) < 2 || strings.HasPrefix(fields[0], "#") || !filepath.IsAbs(fields[1]) {
			continue
		}
		point := strings.ReplaceAll(fields[1], `\040`, " ")
		if at, data := resolved(point), resolved(dir); at != "/" && (isWithin(data, at) || isWithin(at, data)) && !isMountPoint(at) {
			return point
		}
	}
	return ""
}

// resolved follows the links in as much of an absolute path as exists.
func resolved(path string) string {
	if real, err := filepath.EvalSymlinks(path); err == nil {
		return real
	}
	if parent := filepath.Dir(path); parent != path {
		return filepath.Join(resolved(parent), filepath.Base(path))
	}
	return path
}

func isWithin(path, dir string) bool {
	inside, err := filepath.Rel(dir, path)
	return err == nil && filepath.IsLocal(inside)
}
