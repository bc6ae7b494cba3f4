package sandbox

import (
	"maps"
	"os"
	"path/filepath"
	"slices"
	"strings"
)

// A Veil hides some files and folders from a worker. The zero value hides nothing.
//
// Landlock can only allow. So a veil allows all that lies beside the way to each hidden path, as it is when
// the veil is imposed. What is later made or replaced in a folder on that way is hidden too.
type Veil struct {
	program string
	file    os.FileInfo // the program's, if it has one: Landlock allows a file, and not its name
	given   []string
	hidden  []string         // given, without symbolic links
	ways    map[string]int64 // the folders above those, and when each last changed
}

// NewVeil returns a veil over some absolute paths, which leaves a program readable wherever it is.
func NewVeil(program string, paths []string) Veil {
	v := Veil{program: program, given: paths, ways: map[string]int64{}}
	v.file, _ = os.Stat(program)
	for _, path := range paths {
		if real, err := filepath.EvalSymlinks(path); err == nil {
			path = real
		}
		v.hidden = append(v.hidden, path)
	}
	for _, path := range v.hidden {
		for path != filepath.Dir(path) {
			path = filepath.Dir(path)
			if info, err := os.Stat(path); err == nil && !v.hides(path) {
				v.ways[path] = info.ModTime().UnixNano()
			}
		}
	}
	return v
}

func (v Veil) hides(path string) bool {
	return slices.ContainsFunc(v.hidden, func(hidden string) bool { return strings.HasPrefix(path+"/", hidden+"/") })
}

// Renewed returns the veil as it would be made now, and reports whether that may differ.
func (v Veil) Renewed() (_ Veil, changed bool) {
	now := NewVeil(v.program, v.given)
	replaced := now.file != nil && !os.SameFile(now.file, v.file)
	return now, replaced || !slices.Equal(now.hidden, v.hidden) || !maps.Equal(now.ways, v.ways)
}

// shown returns the files and folders that may be read. None is to be followed if it is a symbolic link.
func (v Veil) shown() (paths []string) {
	if program, err := filepath.EvalSymlinks(v.program); err == nil {
		paths = append(paths, program)
	}
	for way := range v.ways {
		entries, _ := os.ReadDir(way) // what cannot be listed stays hidden
		for _, e := range entries {
			path := filepath.Join(way, e.Name())
			if _, leadsOn := v.ways[path]; !leadsOn && !v.hides(path) && !isBulky(e) {
				paths = append(paths, path)
			}
		}
	}
	return paths
}

// isBulky reports whether an entry is a large file that is no program. It is hidden too, since a rule
// would keep its room on the disk after an operator has deleted it.
func isBulky(e os.DirEntry) bool {
	if !e.Type().IsRegular() {
		return false
	}
	info, err := e.Info()
	return err == nil && info.Size() > 16<<20 && info.Mode()&0o111 == 0
}
