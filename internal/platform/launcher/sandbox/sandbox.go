// Package sandbox holds a worker to what a function platform allows: it cannot
// accept a connection, make or change a file, or read the cluster's secrets.
//
// Linux keeps both seccomp filters and Landlock domains for each thread, and
// hands them to the thread's children for good. So the launcher confines a few
// threads once and forks from those: a worker is confined before its first
// instruction, and its start costs no more for it.
package sandbox

import "strings"

// Enforced says which of the two mechanisms the kernel accepted.
type Enforced struct {
	Seccomp  bool // no listening, and no call that makes or changes a file
	Landlock bool // no writing to any file system, or reading behind the veil; no tracing or signalling of outsiders
}

func (e Enforced) String() string {
	var names []string
	if e.Seccomp {
		names = append(names, "seccomp")
	}
	if e.Landlock {
		names = append(names, "landlock")
	}
	if names == nil {
		return "none"
	}
	return strings.Join(names, "+")
}
